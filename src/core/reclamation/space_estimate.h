// The space policy: when a writer may take a free segment, and which segment to clean.
//
// Each decision rests on one sample of the segment table, which is all of it in a pool of up to
// SegmentTable::kSampleSize segments. No counter exists that could be hot, or drift after a crash.
// All counts below are in segments of the sample.
#pragma once

#include <cmath>

#include "core/heap/segment_table.h"
#include "core/layout/cleaning_reserve.h"
#include "core/reclamation/page_usage.h"

namespace rackpool {

// What a node's allocations need from its cleaner.
struct SpaceDemand {
  bool is_for_values = false;
  // An allocation has found no segment.
  bool is_waiting = false;
  // It has found free segments, but no device has memory for them.
  bool lacks_memory = false;
  // Unless it is 0, a segment with a tail of this size is no victim, because waiters can reopen it.
  std::uint64_t sufficient_tail_bytes = 0;
};

class SpaceEstimate {
 public:
  struct Victim {
    // Null if no cleaning is needed or possible.
    const SegmentState* segment = nullptr;
    // The cleaning gains too little for a free segment, so the waiter needs the destination's tail.
    bool is_last_resort = false;
  };

  SpaceEstimate(const Layout& layout, SegmentTable& table, std::uint64_t seed,
                std::pmr::memory_resource* memory = std::pmr::get_default_resource());

  [[nodiscard]] std::uint64_t get_seed() const { return seed_; }
  [[nodiscard]] bool is_complete() const { return sample_.size() == layout_.get_segment_count(); }
  [[nodiscard]] std::span<const SegmentState> get_sample() const { return sample_; }
  [[nodiscard]] std::span<SegmentState> get_sample() { return sample_; }
  // Whether so few segments are free that a cleaner should look for a victim.
  [[nodiscard]] bool is_low() const { return free_count_ <= reserved_count_ + target_count_; }
  // Whether values may take `count` more segments, and still leave the reserve to pages and
  // cleaners.
  [[nodiscard]] bool permits_value_segments(double count) const {
    return get_spare_count() >= reserved_count_ + count;
  }
  // An import may take half of the reserve, because its values can pack worse than they did in the
  // pool that they were exported from.
  [[nodiscard]] bool permits_imported_segments(double count) const {
    return permits_value_segments(count - std::floor(reserved_count_ / 2));
  }
  // Pins may take half of the segments that hold no values, and never the reserve.
  // `new_pin_count` is in segments of the whole pool.
  [[nodiscard]] bool permits_pins(double new_pin_count) const {
    const double count = new_pin_count * sample_.size() / layout_.get_segment_count();
    return get_spare_count() - count >= std::max(pinned_count_ + count, reserved_count_);
  }
  // Whether writers that rely on this estimate at the same time could together take the reserve.
  [[nodiscard]] bool can_race_into_reserve() const;
  // Whether cleaners need the free segments more than writers do.
  [[nodiscard]] bool are_cleaners_starved() const;
  // Whether cleaning, perhaps after an audit, could make any room for values.
  [[nodiscard]] bool can_compact() const;
  // Estimates for the whole pool.
  [[nodiscard]] std::uint64_t estimate_free_segment_count() const {
    return scale_count(free_count_);
  }
  [[nodiscard]] std::uint64_t estimate_page_segment_count() const {
    return scale_count(page_count_);
  }
  [[nodiscard]] std::uint64_t estimate_pinned_segment_count() const {
    return scale_count(pinned_count_);
  }
  [[nodiscard]] std::uint64_t estimate_bytes_for_values() const;
  // The unused bytes of closed value segments. An open one has values past its sealed prefix.
  [[nodiscard]] double estimate_tail_bytes() const;
  // Whether the tails of value segments that are shorter than `block_bytes` together exceed the
  // segments that hold no values.
  [[nodiscard]] bool is_fragmented(std::uint64_t block_bytes) const;

  // For each of the pool's `waiter_count` older waiters, marks a free segment outside the reserve
  // and one with a long tail as open in the sample. All nodes choose the lowest ids, so that a slow
  // waiter's segment stays available during its round trips. Returns whether there was any.
  bool withhold_segments(std::uint64_t waiter_count);

  // `is_claimed` says whether another cleaner is at work on a segment. `destination_bytes` is the
  // room that this cleaner has for copies, or nullopt if a victim needs a free segment whatever its
  // garbage count says.
  [[nodiscard]] Victim choose_victim(Incarnation requester, SpaceDemand demand,
                                     const PageUsage& usage,
                                     const std::function<bool(const SegmentState&)>& is_claimed,
                                     std::optional<std::uint64_t> destination_bytes) const;

  // These two replace `can_compact` and `choose_victim` while the devices lack memory.
  [[nodiscard]] bool can_release_memory() const;
  [[nodiscard]] Victim choose_memory_victim(
      SpaceDemand demand, const PageUsage& usage,
      const std::function<bool(const SegmentState&)>& is_claimed) const;

 private:
  [[nodiscard]] double get_spare_count() const {
    return free_count_ + retired_count_ + page_count_;
  }
  [[nodiscard]] std::uint64_t scale_count(double count) const {
    return static_cast<std::uint64_t>(count * layout_.get_segment_count() / sample_.size());
  }
  [[nodiscard]] bool is_worth_cleaning(const SegmentState& state) const;

  const Layout& layout_;
  std::uint64_t segment_bytes_;
  std::uint64_t seed_;
  SegmentSample sample_;
  // How many segments values leave alone, and how many are kept free ahead of demand.
  double reserved_count_;
  double target_count_;
  double free_count_ = 0;
  double retired_count_ = 0;
  double page_count_ = 0;
  // These do not count as page segments, because they cannot be evicted.
  double pinned_count_ = 0;
  double value_garbage_count_ = 0;
  std::uint64_t max_value_tail_bytes_ = 0;
};

}  // namespace rackpool
