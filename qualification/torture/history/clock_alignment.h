// Converts one machine's timestamps to the reference machine's clock.
//
// Both machines sample the pool's epoch, which only rises. A sample with a lower epoch began before
// a sample with a higher epoch ended, and each such pair bounds the offset between the two clocks.
// An interval is converted outwards, so that uncertainty never causes a false violation.
#pragma once

#include <span>
#include <vector>

#include "qualification/torture/history/record.h"

namespace rackpool::torture {

class ClockAlignment {
 public:
  // The identity, for the reference machine itself.
  ClockAlignment() = default;

  // Both arguments are pool_sample records in time order. Fails if they do not overlap, or if they
  // contradict the assumed maximum drift of 200 ppm.
  [[nodiscard]] static Result<ClockAlignment> compute(std::span<const Record> local_samples,
                                                      std::span<const Record> reference_samples);

  // The earliest and the latest reference time at which the local clock could read `time`.
  [[nodiscard]] Timestamp get_earliest(Timestamp time) const;
  [[nodiscard]] Timestamp get_latest(Timestamp time) const;

 private:
  // An upper bound on `reference - local`, or on its negation, at one local time.
  struct Bound {
    Timestamp time;
    std::int64_t offset;
  };
  static void tighten_bounds(std::vector<Bound>& bounds);
  [[nodiscard]] static std::int64_t interpolate_bound(const std::vector<Bound>& bounds,
                                                      Timestamp time);

  std::vector<Bound> upper_bounds_;
  std::vector<Bound> negated_lower_bounds_;
};

}  // namespace rackpool::torture
