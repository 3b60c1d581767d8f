// The levels of the index, as one process knows them.
//
// The index grows by a further level, in which each key has two more buckets, so no slot ever
// moves. The first level is in the control region, and each further one in segments of its own.
// Buckets are numbered through all levels in order.
//
// Invariant: a slot of a level is used only after every unrevoked incarnation knows that level, and
// every read section that began without it has ended; see core/node/index_growth.h. A level that a
// thread does not know is therefore empty.
#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "core/layout/bucket_array.h"

namespace rackpool {

inline constexpr std::size_t kMaxLevelCount = 4;
inline constexpr std::uint64_t kMaxIndexCapacity = std::uint64_t{1} << 35;

// It only rises, in the order of `pack`. The default is that of a new pool.
struct LevelState {
  static constexpr int kCapacityBits = 36;

  std::size_t level_count = 1;
  // The last level is read, but takes no key yet.
  bool is_pending = false;
  // Zero stands for PoolParameters::index_capacity.
  std::uint64_t capacity = 0;

  [[nodiscard]] static constexpr LevelState unpack(std::uint64_t value) {
    const std::uint64_t phase = value >> kCapacityBits;
    return {(phase + 1) / 2 + 1, phase % 2 != 0, value % (std::uint64_t{1} << kCapacityBits)};
  }
  [[nodiscard]] constexpr std::uint64_t pack() const {
    return (2 * (level_count - 1) - (is_pending ? 1 : 0)) << kCapacityBits | capacity;
  }
  [[nodiscard]] std::size_t get_insertable_count() const {
    return level_count - (is_pending ? 1 : 0);
  }
};

// Thread-safe and lock-free. LevelDirectory::refresh adds levels, which then never change.
class IndexLevels {
 public:
  IndexLevels(const Geometry& geometry, const BucketArray& first_level,
              std::uint64_t initial_capacity);

  [[nodiscard]] LevelState get_state() const {
    return LevelState::unpack(state_.load(std::memory_order_acquire));
  }
  [[nodiscard]] std::size_t get_level_count() const { return get_state().level_count; }
  [[nodiscard]] bool has_further_levels() const {
    return state_.load(std::memory_order_acquire) >> LevelState::kCapacityBits != 0;
  }
  // The number of values and pages that the index is sized for.
  [[nodiscard]] std::uint64_t get_capacity() const {
    return std::max(get_state().capacity, initial_capacity_);
  }

  // `level` is at most the level count for the first, and below it for the second.
  [[nodiscard]] std::uint64_t get_first_bucket(std::size_t level) const {
    return first_buckets_[level].load(std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint64_t get_bucket_count(std::size_t level) const {
    return get_first_bucket(level + 1) - get_first_bucket(level);
  }
  [[nodiscard]] std::uint64_t get_total_bucket_count() const {
    return get_first_bucket(get_level_count());
  }
  // `position` counts from the level's first bucket.
  [[nodiscard]] PoolOffset get_bucket_offset(std::size_t level, std::uint64_t position) const {
    if (level == 0) return first_level_.get_bucket_offset(position);
    const std::uint64_t bytes = position * kLineBytes;
    const SegmentId segment = get_segment(get_first_segment(level) + (bytes >> segment_shift_));
    return data_begin_ + (std::uint64_t{to_integer(segment)} << segment_shift_) +
           (bytes & ((std::uint64_t{1} << segment_shift_) - 1));
  }
  // Returns from 1 to `max_count` contiguous buckets that start with the known bucket `first`.
  [[nodiscard]] BucketArray get_extent(std::uint64_t first,
                                       std::uint64_t max_count = UINT64_MAX) const;

  // Of all further levels. `index` is below their count.
  [[nodiscard]] std::uint64_t get_segment_count() const {
    return get_first_segment(get_level_count());
  }
  [[nodiscard]] SegmentId get_segment(std::uint64_t index) const {
    return std::atomic_ref(segments_[index]).load(std::memory_order_relaxed);
  }
  [[nodiscard]] std::uint64_t count_segments(std::uint64_t bucket_count) const {
    return ((bucket_count * kLineBytes - 1) >> segment_shift_) + 1;
  }
  // Both take linear time.
  [[nodiscard]] bool has_segment(SegmentId id) const;
  [[nodiscard]] bool has_slot(PoolOffset offset) const;

 private:
  friend class LevelDirectory;

  [[nodiscard]] std::uint64_t get_first_segment(std::size_t level) const {
    return first_segments_[level].load(std::memory_order_relaxed);
  }

  // A packed LevelState. It is stored after all that describes its levels.
  std::atomic<std::uint64_t> state_{0};
  const BucketArray first_level_;
  const PoolOffset data_begin_;
  const std::uint64_t segment_shift_;
  const std::uint64_t initial_capacity_;
  // By level.
  std::array<std::atomic<std::uint64_t>, kMaxLevelCount + 1> first_buckets_{};
  std::array<std::atomic<std::uint64_t>, kMaxLevelCount + 1> first_segments_{};
  // It has room for every segment, because the agent must not allocate. Unused pages cost nothing.
  const std::unique_ptr<SegmentId[]> segments_;
};

}  // namespace rackpool
