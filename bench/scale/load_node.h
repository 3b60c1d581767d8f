// A node process that inserts its share of the keys and then runs the load that its parent sets.
#pragma once

#include <atomic>
#include <chrono>

#include "rackpool/types.h"

namespace rackpool::bench {

using Clock = std::chrono::steady_clock;

struct KeySet {
  std::uint64_t key_count = 0;
  // A multiple of 16.
  std::uint64_t value_bytes = 64;
  // 0 is uniform.
  double zipf = 0;
};

// The bytes that a value occupies with its header, tenant and key. Exact up to 1 KiB.
[[nodiscard]] inline std::uint64_t get_block_bytes(const KeySet& keys) {
  constexpr std::uint64_t kOverheadBytes = 46;
  return (keys.value_bytes + kOverheadBytes + 63) / 64 * 64;
}

enum class NodeTask : std::uint32_t { none, insert_keys, insert_pages, run_load, verify_keys };

// In memory that a node shares with its parent.
struct NodeChannel {
  // Written by the parent before `task`. The range is of key ranks or of page numbers.
  std::uint64_t begin;
  std::uint64_t end;
  double puts_per_s;
  double lookups_per_s;
  // The node resets it when it has finished any task but `run_load`, which the parent ends.
  std::atomic<NodeTask> task;

  // Written by the node.
  alignas(64) std::atomic<bool> has_joined;
  std::atomic<std::uint64_t> put_count;
  std::atomic<std::uint64_t> lookup_count;
  std::atomic<std::uint64_t> refused_count;
  std::atomic<std::uint64_t> fence_count;
  std::atomic<std::uint64_t> moved_bytes;
  // If set, the node kills itself as soon as it has revoked another, before it can roll back.
  std::atomic<bool> fails_in_recovery;
};

inline constexpr std::uint64_t kPageBytes = 64 << 10;

// Exits with code 1 after a wrong answer, a checksum mismatch or an unexpected error.
[[noreturn]] void run_load_node(const PoolLocation& location, NodeId node_id, const KeySet& keys,
                                NodeChannel& channel);

}  // namespace rackpool::bench
