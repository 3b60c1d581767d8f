// Creating and inspecting a pool. Nothing here needs a live node.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool {

namespace detail {
struct Access;
struct InspectorState;
}  // namespace detail

// A zero selects a default that suits the pool size and the node count.
struct PoolOptions {
  // Bytes for values and pages. The index and the other control structures are additional.
  std::uint64_t pool_bytes = 0;
  // Ids below this are for nodes that name their id.
  std::uint32_t node_count = 1;
  // Further ids, for nodes that join without naming one.
  std::uint32_t application_count = 48;
  // How many values and pages the index is sized for.
  std::uint64_t index_capacity = 0;
  std::uint64_t lock_capacity = 0;
  // A power of two. A value must fit in one segment.
  std::uint64_t segment_bytes = 0;
  // The share of the pool's bytes, and of 9/8 of `index_capacity`, that one tenant's values may
  // occupy. 100 turns the quotas off.
  std::uint32_t tenant_quota_percent = 93;
  Duration renew_deadline = std::chrono::seconds(1);
  // Default: twice `renew_deadline`, and at least 2 s.
  Duration lease_duration{};
  Duration tick_interval{};
  // Whether a pool process will serve the pool. A tick then costs each node a network round trip,
  // so the default is longer.
  bool is_remote = false;
  // For how many epochs a cached object is trusted without another invalidation.
  std::uint32_t incoherence_bound = 4;
  CacheMode cache_mode = CacheMode::fast;
  // The latency profile: the cost of each round trip to the pool. Zero turns it off.
  Duration round_trip_latency{};
  // Whether nodes access the memory itself, with no simulated cache, while a pool process executes
  // their atomics. The pool's path may then be a DAX device.
  bool is_native = false;
};

// Creates the pool file at `path`, fully allocated and accessible to its owner only. Fails if the
// file exists, and with `full` if it does not fit. Nodes find a rack's pool as the file or symbolic
// link `pool` in the rack directory.
[[nodiscard]] Status create_pool(const std::filesystem::path& path, const PoolOptions& options);
// Returns the size of the file that `create_pool` makes: the segments, the index and the rest.
[[nodiscard]] Result<std::uint64_t> compute_pool_file_bytes(const PoolOptions& options);
// Converts a pool file of an earlier release to the current format, and verifies a file that was
// stopped. Node::join does both, and Inspector::open converts. Fails with `conflict` while that
// release uses the file, and with `corrupt` if it is torn. The next call completes an interrupted
// conversion.
[[nodiscard]] Status migrate_pool(const std::filesystem::path& path);
// Accepts a pool file that is refused because it is an older copy or has lost writes. It becomes a
// new pool, with a new id and higher fencing tokens. Fails with `conflict` while it is in use.
[[nodiscard]] Status restore_pool(const std::filesystem::path& path);

enum class NodeState { absent, live, fenced };

// The counts are at most 0.5 s old.
struct NodeStatus {
  NodeId id;
  NodeState state;
  Incarnation incarnation;
  // Whether the revocation of `incarnation` is complete.
  bool is_revoked = false;
  // By how many epochs the node holds back the grace period.
  std::uint64_t lag_epochs = 0;
  // Bytes of the segments that the node is writing, recovering or about to free.
  std::uint64_t owned_bytes = 0;
  // The unsealed ends of its segments, which the node's wild stores could reach.
  std::uint64_t exposed_bytes = 0;
  // Of the segments that the node wrote last. The first live node also counts those of nodes that
  // are not live, so that the sums over all nodes are the totals of the pool.
  std::uint64_t value_bytes = 0;
  std::uint64_t page_bytes = 0;
  std::uint64_t pending_reclaim_bytes = 0;
  std::uint64_t page_hit_count = 0;
  std::uint64_t page_miss_count = 0;
  // Whether the node is fenced, but its host may still write to a native pool.
  bool is_quarantined = false;
  // Bytes of the segments that cannot be reused meanwhile, plus `pinned_bytes` unless the node is
  // live.
  std::uint64_t quarantined_bytes = 0;
  // Of the segments that containers on the node's host may have mapped.
  std::uint64_t pinned_bytes = 0;
  // In a native pool, the name of the host that the node runs on, or last ran on.
  std::string host;
};

struct PoolStatus {
  std::uint64_t pool_id = 0;
  // Whether the pool is reached through a pool process, so that each access waits for the network.
  bool is_remote = false;
  // With every default resolved.
  PoolOptions options;
  std::uint64_t epoch = 0;
  std::uint64_t safe_epoch = 0;
  // The node that advanced `epoch` last.
  std::optional<NodeId> ticking_node;
  std::uint64_t capacity_bytes = 0;
  // Bytes of free segments, plus the bytes of other segments that no value or page occupies.
  std::uint64_t free_bytes = 0;
  std::uint64_t free_segment_bytes = 0;
  // Bytes of cleaned segments that wait for the end of a grace period.
  std::uint64_t pending_reclaim_bytes = 0;
  // Segments of revoked incarnations whose partial updates are not rolled back yet.
  std::uint64_t unrecovered_segment_count = 0;
  // Ids below `options.node_count`, then the application ids that are in use.
  std::vector<NodeStatus> nodes;
  // Of the segments that at least one node has pinned.
  std::uint64_t pinned_bytes = 0;
  // The host whose pool process may be serving a native pool. Empty if any host can start one.
  std::string server_host;
};

// Both count against PoolOptions::index_capacity. In a full index, a value displaces a page.
struct IndexUsage {
  std::uint64_t value_count = 0;
  std::uint64_t page_count = 0;
};

struct CheckReport {
  std::uint64_t value_count = 0;
  std::uint64_t page_count = 0;
  // Total size of the blocks that the index references.
  std::uint64_t referenced_bytes = 0;
  std::uint64_t tentative_count = 0;
  std::uint64_t problem_count = 0;
  // Descriptions of the first 100 problems.
  std::vector<std::string> problems;
};

enum class LinkFault {
  stall,  // Operations wait until `heal`; none is lost.
  cut,    // Detaches the node, and refuses its attach until `heal`.
  heal,   // Ends a stall, a cut and a delay.
  delay,  // Adds `amount` to each round trip. Zero removes the delay.
};

// A read-only connection to a pool that holds no lease. Thread-safe.
class Inspector {
 public:
  [[nodiscard]] static Result<Inspector> open(const PoolLocation& location);

  Inspector(Inspector&&) noexcept;
  Inspector& operator=(Inspector&&) noexcept;
  ~Inspector();

  // Reads one word, where a status has 320 bytes for each node.
  [[nodiscard]] Result<std::uint64_t> get_epoch();
  // Does not wait. Only a running node fences others, so the last nodes to fail still read as live.
  [[nodiscard]] Result<PoolStatus> get_status();
  // Waits for the next epoch, which proves that some node runs. If none begins within
  // `lease_duration`, the nodes that held a lease are reported as fenced, although nobody has
  // revoked them and they continue if the whole rack was only stalled.
  [[nodiscard]] Result<PoolStatus> get_verified_status();
  // Reads 64 KiB of the index, whatever its size. The error is about 1% of the index's capacity.
  [[nodiscard]] Result<IndexUsage> estimate_index_usage();
  // Verifies the index, every object and segment ownership. Safe while nodes write.
  [[nodiscard]] Result<CheckReport> check();
  [[nodiscard]] Status inject_fault(NodeId node_id, LinkFault fault, Duration amount = {});
  // States that the host of a quarantined node, or without `node_id` that of the pool process, can
  // no longer reach a native pool. If that is false, the host can destroy other nodes' data.
  [[nodiscard]] Status confirm_fence(std::optional<NodeId> node_id);
  // States that the host `host_name` is powered off. Any host can then start the pool process,
  // which ends that host's quarantines and pins.
  [[nodiscard]] Status confirm_host_fence(std::string_view host_name);

 private:
  friend struct detail::Access;
  explicit Inspector(std::unique_ptr<detail::InspectorState> state);
  std::unique_ptr<detail::InspectorState> state_;
};

}  // namespace rackpool
