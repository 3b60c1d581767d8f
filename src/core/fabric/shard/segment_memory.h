// Which segments a head keeps memory for, under invariant 10 of shard_map.h. A tail keeps all.
//
// Invariants:
// 1. A segment whose lines the head stores gets its memory when a node claims it. Without that
//    memory the claim is refused, so nothing that needs two copies has one.
// 2. Nothing loads from a released segment, because the page fault would allocate memory.
// 3. Writers leave the memory of one segment to cleaners, which need it to free any.
#pragma once

#include "core/fabric/device.h"
#include "core/fabric/shard/shard_server.h"

namespace rackpool::shard {

// Whether `segment` is free in `device`, which is the memory of its shard.
[[nodiscard]] bool is_free_segment(const ShardMap& map, const Device& device, SegmentId segment);

// The const functions are thread-safe. One thread at a time calls the others. The arguments of the
// constructor must outlive it.
class SegmentMemory {
 public:
  SegmentMemory(const ShardMap& map, ShardId shard, const Device& device, ReplicaMemory& memory);

  [[nodiscard]] bool omits_lines() const { return omits_lines_; }
  // A head omits lines while its chain `is_redundant`.
  void set_role(bool is_head, bool is_redundant);
  // Returns false if `operation` claims a free segment, and the device lacks its memory.
  [[nodiscard]] bool prepare_operation(const WordOperation& operation);
  // Returns whether lines at `offset` are to be stored.
  [[nodiscard]] bool prepare_store(PoolOffset offset);
  // Returns how many bytes from `offset` on have no memory. They are zero.
  [[nodiscard]] std::uint64_t count_released_bytes(PoolOffset offset) const;
  // Copies the lines at `offset`, which are in the pool, to `output`.
  void load_lines(PoolOffset offset, MutableBytes output) const;
  // Continues to release free segments, and marked ones if it omits lines. A head does that when it
  // begins to omit lines, and whenever its device lacks memory.
  void release_next_segment();

 private:
  [[nodiscard]] PoolRange get_range(SegmentId segment) const;
  [[nodiscard]] bool is_marked(SegmentId segment) const;
  [[nodiscard]] bool allocate_segment(SegmentId segment, std::uint64_t reserved_bytes = 0);
  void release_segment(SegmentId segment);

  const ShardMap& map_;
  ShardId shard_;
  const Device& device_;
  ReplicaMemory& memory_;
  bool is_head_ = false;
  bool omits_lines_ = false;
  // By segment id. Set before the memory is released, and cleared before the next store.
  std::vector<std::atomic<bool>> is_released_;
  // The position of `release_next_segment`, and the device's count of shortages when that began.
  std::uint32_t next_segment_;
  std::uint64_t shortage_count_;
};

}  // namespace rackpool::shard
