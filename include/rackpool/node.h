// Joining a rack. A node is trusted with the data of every tenant: tenants are namespaces inside
// the library, not a defence against the process that links it.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "rackpool/result.h"
#include "rackpool/session.h"
#include "rackpool/types.h"

namespace rackpool {

struct NodeEvent {
  enum class Kind {
    joined,       // This node attached as `incarnation`.
    fenced,       // This node's `incarnation` was fenced.
    fenced_peer,  // This node revoked `incarnation`; see also JoinOptions::logs_fences.
    recovered,    // This node rolled back the writes in progress of fenced incarnations.
    pool_replaced,
    // This node found a checksum mismatch in the `size` bytes at `pool_offset`.
    damage_detected,
  };
  Kind kind;
  NodeId node_id;
  Incarnation incarnation;
  std::string reason;
  std::uint64_t pool_offset = 0;
  std::uint64_t size = 0;
};

struct JoinOptions {
  PoolLocation location;
  // Default: a free id among those that the pool reserves for applications.
  std::optional<NodeId> node_id;
  // Default: the mode that the pool was created with.
  std::optional<CacheMode> cache_mode;
  // Capacity of the private cache. A power of two.
  std::size_t cache_bytes = std::size_t{1} << 20;
  // Whether to rejoin a pool that has replaced the one first joined. Every value is gone in that
  // case, so by default open_session fails with `corrupt` instead.
  bool accept_new_pool = false;
  // Whether `on_event` writes to the rack's logs, as a daemon's does. It then also receives
  // `fenced_peer` for the fences by nodes that do not set this.
  bool logs_fences = false;
  // Called on the library's threads, and for `damage_detected` inside any call of a session. It
  // must be thread-safe, must return quickly and must not call the node.
  std::function<void(const NodeEvent&)> on_event;
};

// Totals since the join, over all incarnations.
struct NodeCounters {
  std::uint64_t fence_count = 0;
  std::uint64_t freed_block_count = 0;
  std::uint64_t refused_count = 0;
  std::uint64_t page_hit_count = 0;
  std::uint64_t page_miss_count = 0;
  std::uint64_t evicted_bytes = 0;
  std::uint64_t evacuated_bytes = 0;
  // Checksum mismatches, including those of pages that were then loaded again.
  std::uint64_t damage_count = 0;
  // Of each session's lookups of values and pages, the first and then every 256th. A batch is one.
  DurationCounts lookup_durations;
};

// A member of the rack. It renews its lease on threads of its own, and rejoins as a new
// incarnation when it is fenced. Thread-safe.
class Node {
 public:
  [[nodiscard]] static Result<Node> join(const JoinOptions& options = {});

  Node(Node&&) noexcept;
  Node& operator=(Node&&) noexcept;
  // Calls `leave`.
  ~Node();

  // Leaves the rack without delaying any other node. Sessions that still exist become fenced, and
  // `open_session` fails with `unavailable` from then on. The last user of a `file` pool waits
  // until the pool is on a disk, and fails if the pool would not survive a reboot.
  Status leave();

  // Opens a session on the current incarnation. While the node is fenced, waits up to `timeout`
  // for the rejoin and then fails with `unavailable`. Any number of sessions may be open.
  [[nodiscard]] Result<Session> open_session(Duration timeout = std::chrono::seconds(10));

  [[nodiscard]] NodeId get_id() const;
  [[nodiscard]] NodeCounters get_counters() const;

 private:
  friend struct detail::Access;
  explicit Node(std::unique_ptr<detail::NodeCore> state);
  std::unique_ptr<detail::NodeCore> state_;
};

}  // namespace rackpool
