// Which segments a head keeps memory for, under invariant 10 of shard_map.h. A tail keeps all.
//
// Invariants:
// 1. A segment whose lines the head stores gets its memory when a node claims it. Without that
//    memory the claim is refused, so nothing that needs two copies has one.
// 2. Nothing loads from a released segment, because the page fault would allocate memory.
// 3. Writers leave the memory of one segment to cleaners, which need it to free any.
// 4. The replica's mutex is released for each system call, because leases and heartbeats need it.
//    A request is atomic, so its system calls precede it. Only one that another thread has undone
//    meanwhile is repeated under the mutex.
#pragma once

#include <mutex>

#include "core/base/priority_inheriting_mutex.h"
#include "core/fabric/device.h"
#include "core/fabric/shard/shard_server.h"

namespace rackpool::shard {

// Whether `segment` is free in `device`, which is the memory of its shard.
[[nodiscard]] bool is_free_segment(const ShardMap& map, const Device& device, SegmentId segment);

using ReplicaLock = std::unique_lock<PriorityInheritingMutex>;

// The const functions are thread-safe. The caller of the others holds the replica's mutex, which
// those with a `lock` release temporarily. The arguments of the constructor must outlive it.
class SegmentMemory {
 public:
  // The outcome of an allocation ahead of a request.
  struct Allocation {
    SegmentId segment{};
    bool has_succeeded = false;
  };
  using Allocations = std::vector<Allocation>;

  SegmentMemory(const ShardMap& map, ShardId shard, const Device& device, ReplicaMemory& memory);

  [[nodiscard]] bool omits_lines() const { return omits_lines_; }
  // A head omits lines while its chain `is_redundant`.
  void set_role(bool is_head, bool is_redundant);
  // These two make the system calls of `prepare_operation` and `prepare_store`. Those then use the
  // outcomes of the latest `set_allocations`.
  void anticipate_operation(const WordOperation& operation, ReplicaLock& lock,
                            Allocations& allocations);
  void anticipate_stores(PoolRange range, ReplicaLock& lock, Allocations& allocations);
  void set_allocations(Allocations allocations) { allocations_ = std::move(allocations); }
  // Returns false if `operation` claims a free segment, and the device lacks its memory.
  [[nodiscard]] bool prepare_operation(const WordOperation& operation);
  // Returns whether lines at `offset` are to be stored.
  [[nodiscard]] bool prepare_store(PoolOffset offset);
  // Returns how many bytes from `offset` on have no memory. They are zero.
  [[nodiscard]] std::uint64_t count_released_bytes(PoolOffset offset) const;
  // Copies the lines at `offset`, which are in the pool, to `output`.
  void load_lines(PoolOffset offset, MutableBytes output) const;
  // Continues to release free segments, and marked ones if it omits lines. A replica does that when
  // it succeeds its head or begins to omit lines, and whenever its device lacks memory.
  void release_next_segment(ReplicaLock& lock);

 private:
  // A segment reads as zeros unless it is `allocated`. It becomes `changing` under the mutex, and
  // stays so for one system call.
  enum class State : std::uint8_t { allocated, released, changing };
  struct Claim {
    SegmentId segment;
    std::uint64_t reserved_bytes;
  };

  [[nodiscard]] bool is_allocated(SegmentId segment) const {
    return states_[to_integer(segment)].load() == State::allocated;
  }
  // Returns nullopt unless `operation` claims a free segment whose lines this replica would store.
  [[nodiscard]] std::optional<Claim> find_claim(const WordOperation& operation) const;
  [[nodiscard]] PoolRange get_range(SegmentId segment) const;
  [[nodiscard]] bool is_marked(SegmentId segment) const;
  // With a null `lock`, these three keep the mutex.
  [[nodiscard]] State wait_for_change(SegmentId segment, ReplicaLock* lock) const;
  // For a segment that has its memory, it only checks the reserve.
  [[nodiscard]] bool allocate_segment(const Claim& claim, ReplicaLock* lock);
  void release_segment(SegmentId segment, ReplicaLock* lock);
  // Like `allocate_segment`, but it prefers the outcome in `allocations_`.
  [[nodiscard]] bool provide_segment(const Claim& claim);

  const ShardMap& map_;
  ShardId shard_;
  const Device& device_;
  ReplicaMemory& memory_;
  bool is_head_ = false;
  bool is_tail_ = false;
  bool omits_lines_ = false;
  // By segment id.
  std::vector<std::atomic<State>> states_;
  Allocations allocations_;
  // The position of `release_next_segment`, and the device's count of shortages when that began.
  std::uint32_t next_segment_;
  std::uint64_t shortage_count_;
};

}  // namespace rackpool::shard
