// Which segments a head keeps memory for, under invariant 10 of shard_map.h. It allocates the
// second copy of a value segment when a node claims that segment.
#pragma once

#include "core/fabric/device.h"
#include "core/fabric/shard/shard_server.h"

namespace rackpool::shard {

// One thread uses it at a time. The arguments of the constructor must outlive it.
class SegmentMemory {
 public:
  SegmentMemory(const ShardMap& map, ShardId shard, const Device& device, ReplicaMemory& memory);

  [[nodiscard]] bool omits_lines() const { return omits_lines_; }
  // `omits_lines` is whether the replica is a head with a complete tail.
  void set_omits_lines(bool omits_lines);
  // Returns false if `operation` claims a free segment for values, and the device lacks its memory.
  [[nodiscard]] bool prepare_operation(const WordOperation& operation);
  // Returns whether lines at `offset` are to be stored.
  [[nodiscard]] bool prepare_store(PoolOffset offset);
  // Returns how many bytes from `offset` on have no memory. They are zero.
  [[nodiscard]] std::uint64_t count_released_bytes(PoolOffset offset) const;
  // Continues to release the free and marked segments that it has held before it omitted lines.
  void release_next_segment();

 private:
  [[nodiscard]] PoolRange get_range(SegmentId segment) const;
  [[nodiscard]] Permission load_permission(SegmentId segment) const;
  [[nodiscard]] bool is_marked(SegmentId segment) const;
  [[nodiscard]] bool allocate_segment(SegmentId segment);
  void release_segment(SegmentId segment);

  const ShardMap& map_;
  ShardId shard_;
  const Device& device_;
  ReplicaMemory& memory_;
  bool omits_lines_ = false;
  // By segment id.
  std::vector<bool> is_released_;
  std::uint32_t next_segment_ = 0;
};

}  // namespace rackpool::shard
