#include "core/reclamation/space_estimate.h"

#include <algorithm>
#include <cmath>

namespace rackpool {
namespace {

// A value segment with at least this share of garbage is cleaned before any page is evicted:
// copying three bytes is far cheaper than fetching one again.
constexpr double kCheapGarbageShare = 0.25;
// Below this share, only an allocation that would otherwise be refused justifies the copying.
constexpr double kMinGarbageShare = 1.0 / 64;
// While devices lack memory, cleaners pause at this many retired segments.
constexpr double kMaxReleasingCount = 2;

bool holds_values(const SegmentState& state) {
  return !state.is_free() && !state.is_retired() && state.get_kind() == ObjectKind::value;
}

// The eviction of single-copy pages returns no memory, because a tail keeps its whole shard.
bool has_two_copy_pages(const SegmentState& state) {
  return state.get_kind() == ObjectKind::page && !state.is_pinned && !state.is_single_copy();
}

double get_garbage_share(const SegmentState& state) {
  return state.get_live_bytes() == 0
             ? 1
             : static_cast<double>(state.garbage_bytes) / state.permission.sealed_bytes;
}

// A node appends to one page segment. Its other open ones are full, and its next sealing closes
// them.
std::size_t count_closing_page_segments(std::span<const SegmentState> sample, Incarnation owner) {
  const std::size_t open_count = std::ranges::count_if(sample, [&](const SegmentState& state) {
    return state.permission.is_writable && state.permission.owner == owner &&
           state.get_kind() == ObjectKind::page;
  });
  return open_count == 0 ? 0 : open_count - 1;
}

}  // namespace

SpaceEstimate::SpaceEstimate(const Layout& layout, SegmentTable& table, std::uint64_t seed,
                             std::pmr::memory_resource* memory)
    : layout_(layout),
      segment_bytes_(layout.geometry.get_segment_bytes()),
      seed_(seed),
      sample_(table.load_sample(seed, memory)) {
  const std::uint64_t count = sample_.size();
  reserved_count_ = count_reserved_segments(count);
  // Cleaning takes a grace period, so it runs ahead of demand: of one node that loads at the
  // registry's rate, and of many nodes that each claim a segment at the same time.
  const std::uint64_t node_count = layout.get_node_count() * count / layout.get_segment_count();
  target_count_ = std::max(count / 32 + 1, std::min(node_count / 2, count / 8));
  for (const SegmentState& state : sample_) {
    if (holds_values(state)) {
      value_garbage_count_ += static_cast<double>(state.garbage_bytes) / segment_bytes_;
      max_value_tail_bytes_ = std::max(max_value_tail_bytes_, state.get_tail_bytes(segment_bytes_));
    } else if (state.is_pinned) {
      ++pinned_count_;
    } else {
      ++(state.is_free() ? free_count_ : state.is_retired() ? retired_count_ : page_count_);
    }
  }
}

// Each port claims one segment at a time. A small pool can also fill while a writer is preempted.
bool SpaceEstimate::can_race_into_reserve() const {
  const double margin_count = get_spare_count() - 2 * reserved_count_;
  return is_complete() || margin_count <= 0 ||
         scale_count(margin_count) <= layout_.get_usable_port_count();
}

// The rate of cleaning is proportional to the spare segments, each of which is retired for a grace
// period, and its yield to the garbage. Their product is greatest when the two are equal.
bool SpaceEstimate::are_cleaners_starved() const {
  return free_count_ + page_count_ <= std::min(retired_count_, reserved_count_) / 2 &&
         get_spare_count() < value_garbage_count_;
}

// The gain must exceed the fillers that the cleaning itself writes, or it would never end. It
// writes one in each destination: usually a tail and a free segment.
bool SpaceEstimate::is_worth_cleaning(const SegmentState& state) const {
  return holds_values(state) && state.is_closed() &&
         (state.may_be_empty() || state.garbage_bytes + state.uncertain_bytes >= 2 * kSealBytes);
}

bool SpaceEstimate::can_compact() const {
  return std::ranges::any_of(sample_, [this](const SegmentState& state) {
    return has_label(state.permission, kCopyLabel) ||
           has_label(state.permission, kUnscannedLabel) ||
           (is_worth_cleaning(state) &&
            (get_spare_count() > 0 || state.get_live_bytes() <= max_value_tail_bytes_));
  });
}

double SpaceEstimate::estimate_tail_bytes() const {
  double bytes = 0;
  for (const SegmentState& state : sample_) {
    if (holds_values(state) && state.is_closed())
      bytes += segment_bytes_ - std::min(state.permission.sealed_bytes, segment_bytes_);
  }
  return static_cast<double>(scale_count(bytes));
}

bool SpaceEstimate::withhold_segments(std::uint64_t waiter_count) {
  const std::uint64_t max_count = waiter_count * sample_.size() / layout_.get_segment_count();
  if (max_count == 0) return false;
  const auto free_count = static_cast<std::uint64_t>(
      std::clamp(get_spare_count() - reserved_count_, 0.0, static_cast<double>(max_count)));
  reserved_count_ += static_cast<double>(free_count);
  std::uint64_t marked_free_count = 0;
  std::uint64_t marked_tail_count = 0;
  for (SegmentState& state : sample_) {
    const bool has_long_tail = holds_values(state) && state.get_tail_bytes(segment_bytes_) >=
                                                          get_long_tail_bytes(layout_.geometry);
    if (state.is_free() ? marked_free_count++ < free_count
                        : has_long_tail && marked_tail_count++ < max_count)
      state.permission.is_writable = true;
  }
  return free_count + marked_tail_count != 0;
}

std::uint64_t SpaceEstimate::estimate_bytes_for_values() const {
  double bytes =
      (static_cast<double>(sample_.size()) - reserved_count_ - pinned_count_) * segment_bytes_;
  for (const SegmentState& state : sample_)
    bytes -= holds_values(state) ? state.get_live_bytes() : 0;
  return scale_count(std::max(bytes, 0.0));
}

bool SpaceEstimate::is_fragmented(std::uint64_t block_bytes) const {
  std::uint64_t unusable_bytes = 0;
  for (const SegmentState& state : sample_) {
    const std::uint64_t tail_bytes = state.get_tail_bytes(segment_bytes_);
    if (holds_values(state) && tail_bytes < block_bytes) unusable_bytes += tail_bytes;
  }
  return unusable_bytes > get_spare_count() * segment_bytes_;
}

SpaceEstimate::Victim SpaceEstimate::choose_victim(
    Incarnation requester, SpaceDemand demand, const PageUsage& usage,
    const std::function<bool(const SegmentState&)>& is_claimed,
    std::optional<std::uint64_t> destination_bytes) const {
  // What other cleaners are about to free.
  double evicted_count = 0;
  double compacted_count = 0;
  const SegmentState* sparsest = nullptr;
  std::vector<const SegmentState*> pages;
  for (const SegmentState& state : sample_) {
    if (!state.is_closed() || state.is_pinned) continue;
    if (demand.sufficient_tail_bytes != 0 && holds_values(state) &&
        state.get_tail_bytes(segment_bytes_) >= demand.sufficient_tail_bytes)
      continue;
    const bool is_page = state.get_kind() == ObjectKind::page;
    if (is_claimed(state)) {
      evicted_count += is_page ? 1 : 0;
      compacted_count += is_page ? 0 : static_cast<double>(state.garbage_bytes) / segment_bytes_;
    } else if (is_page) {
      pages.push_back(&state);
    } else if ((sparsest == nullptr || get_garbage_share(state) > get_garbage_share(*sparsest)) &&
               is_worth_cleaning(state)) {
      sparsest = &state;
    }
  }

  const double available_count = free_count_ + retired_count_ + evicted_count + compacted_count;
  const double spare_count = get_spare_count() + compacted_count;
  const bool has_destination =
      sparsest != nullptr &&
      (free_count_ > 0 ||
       (destination_bytes &&
        sparsest->get_live_bytes() <= std::max(*destination_bytes, max_value_tail_bytes_)));
  const double share = has_destination ? get_garbage_share(*sparsest) : 0;
  // Values cannot be served from elsewhere. If they use the free segments up faster than grace
  // periods end, as beside a slow node, more segments must be on their way.
  const bool is_outrun = demand.is_for_values && free_count_ <= retired_count_ / 8;
  // While a value waits, cleaners get the whole reserve as destinations.
  const double target_count =
      std::max({target_count_, is_outrun ? std::min(retired_count_ * 2, sample_.size() / 4.0) : 0,
                demand.is_for_values && demand.is_waiting ? reserved_count_ : 0});
  if (available_count < target_count && share >= kCheapGarbageShare) return {sparsest};

  // Where values leave little space, keeping the target free would evict every page.
  const double cache_count = available_count + static_cast<double>(pages.size());
  const double limit = std::floor(demand.is_waiting ? cache_count / 2 + 1 : cache_count / 3);
  if (!pages.empty() && available_count < std::min(target_count, limit)) {
    // A fast load can fill a small pool between two sealings. Its own pages must compete too.
    // The segments of another node do not count: it may be paused or quarantined.
    if (!demand.is_for_values && count_closing_page_segments(sample_, requester) > pages.size())
      return {};
    const SegmentState* const coldest = usage.choose_coldest(pages);
    const bool has_no_other_space =
        demand.is_waiting && available_count == free_count_ &&
        (demand.is_for_values || count_closing_page_segments(sample_, requester) == 0);
    if (has_no_other_space || !usage.is_retained(*coldest)) return {coldest};
  }

  if (!demand.is_for_values || !has_destination) return {};
  const bool needs_headroom =
      spare_count < reserved_count_ + std::max(2.0, reserved_count_ / 4) || are_cleaners_starved();
  if (needs_headroom && share >= kMinGarbageShare) return {sparsest};
  if (demand.is_waiting && spare_count < reserved_count_ + 1) return {sparsest, true};
  return {};
}

bool SpaceEstimate::can_release_memory() const {
  return std::ranges::any_of(sample_, [&](const SegmentState& state) {
    return state.is_retired() || has_two_copy_pages(state) ||
           has_label(state.permission, kCopyLabel) ||
           (is_worth_cleaning(state) && get_garbage_share(state) >= kMinGarbageShare);
  });
}

SpaceEstimate::Victim SpaceEstimate::choose_memory_victim(
    SpaceDemand demand, const PageUsage& usage,
    const std::function<bool(const SegmentState&)>& is_claimed) const {
  const SegmentState* sparsest = nullptr;
  std::vector<const SegmentState*> pages;
  for (const SegmentState& state : sample_) {
    if (!state.is_closed() || is_claimed(state)) continue;
    if (has_two_copy_pages(state)) {
      pages.push_back(&state);
    } else if ((sparsest == nullptr || get_garbage_share(state) > get_garbage_share(*sparsest)) &&
               is_worth_cleaning(state)) {
      sparsest = &state;
    }
  }
  // Their memory is about to return.
  if (retired_count_ >= kMaxReleasingCount) return {};
  const double share = sparsest != nullptr ? get_garbage_share(*sparsest) : 0;
  if (demand.is_for_values && share >= (pages.empty() ? kMinGarbageShare : kCheapGarbageShare))
    return {sparsest};
  return {pages.empty() ? nullptr : usage.choose_coldest(pages)};
}

}  // namespace rackpool
