#include "qualification/torture/history/clock_alignment.h"

#include <algorithm>
#include <cstdlib>

namespace rackpool::torture {
namespace {

// 200 ppm, twice the tolerance of a server's oscillator.
std::int64_t get_max_drift(Timestamp first, Timestamp second) {
  return (std::abs(first - second) / 5000) + 1;
}

}  // namespace

Result<ClockAlignment> ClockAlignment::compute(std::span<const Record> local_samples,
                                               std::span<const Record> reference_samples) {
  ClockAlignment alignment;
  for (const Record& local : local_samples) {
    const auto equal = std::ranges::equal_range(reference_samples, local.value, {}, &Record::value);
    if (equal.begin() != reference_samples.begin()) {
      alignment.negated_lower_bounds_.push_back(
          {local.end, local.end - std::prev(equal.begin())->start});
    }
    if (equal.end() != reference_samples.end()) {
      alignment.upper_bounds_.push_back({local.start, equal.end()->end - local.start});
    }
  }
  if (alignment.upper_bounds_.empty() || alignment.negated_lower_bounds_.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "its epoch samples do not overlap those of the reference history");
  }
  tighten_bounds(alignment.upper_bounds_);
  tighten_bounds(alignment.negated_lower_bounds_);
  for (const Record& local : local_samples) {
    if (alignment.get_earliest(local.end) > alignment.get_latest(local.end)) {
      return make_error(ErrorCode::invalid_argument,
                        "its monotonic clock drifts from the reference by more than 200 ppm, or "
                        "the pool's epoch decreased");
    }
  }
  return alignment;
}

Timestamp ClockAlignment::get_earliest(Timestamp time) const {
  return time - interpolate_bound(negated_lower_bounds_, time);
}

Timestamp ClockAlignment::get_latest(Timestamp time) const {
  return time + interpolate_bound(upper_bounds_, time);
}

void ClockAlignment::tighten_bounds(std::vector<Bound>& bounds) {
  const auto tighten_bound = [](Bound& bound, const Bound& neighbour) {
    bound.offset =
        std::min(bound.offset, neighbour.offset + get_max_drift(bound.time, neighbour.time));
  };
  for (std::size_t i = 1; i < bounds.size(); ++i) tighten_bound(bounds[i], bounds[i - 1]);
  for (std::size_t i = bounds.size() - 1; i > 0; --i) tighten_bound(bounds[i - 1], bounds[i]);
}

std::int64_t ClockAlignment::interpolate_bound(const std::vector<Bound>& bounds, Timestamp time) {
  if (bounds.empty()) return 0;
  const auto next = std::ranges::lower_bound(bounds, time, {}, &Bound::time);
  const auto extend = [time](const Bound& bound) {
    return bound.offset + get_max_drift(time, bound.time);
  };
  if (next == bounds.begin()) return extend(*next);
  if (next == bounds.end()) return extend(bounds.back());
  return std::min(extend(*next), extend(*std::prev(next)));
}

}  // namespace rackpool::torture
