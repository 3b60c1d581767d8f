// What a back end implements. Only Port calls a Link.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/fabric/device.h"
#include "core/fabric/geometry.h"
#include "core/fabric/operations.h"
#include "rackpool/pool.h"
#include "rackpool/result.h"

namespace rackpool {

struct ShardMap;

class Port;
class Runtime;

// Loads from a pool that is mapped into this process, without a call to the link.
struct DirectAccess {
  // Null if the back end has no direct access.
  const Device* device = nullptr;
  // While this word is non-zero, a fault or the latency profile is active and every operation goes
  // through the link.
  const std::atomic<std::uint64_t>* fault_word = nullptr;
};

// Receives the size of each further part of a batch of reads that is complete, in their order.
using ReadObserver = std::function<void(std::size_t completed_bytes)>;

// One incarnation's link to the pool. Each call is one round trip, and is complete on return.
// Once the link is detached, reads return all-ones and writes are dropped. Thread-safe.
class Link {
 public:
  virtual ~Link() = default;

  // Incarnation::none for an inspection link.
  [[nodiscard]] virtual Incarnation get_incarnation() const = 0;
  // Executes `operations` in order. Each one is atomic; the batch is not.
  virtual void execute(std::span<WordOperation> operations) = 0;
  // See Port for these three.
  virtual void execute_by_shard(std::span<WordOperation> operations) { execute(operations); }
  virtual void wait_for_shards() {}
  [[nodiscard]] virtual Duration get_failover_wait() const { return {}; }
  // Reads from any part of the address space. Each aligned word is read atomically. Unless the pool
  // has shards, the last of `reads` is read after all others.
  virtual void read_lines(std::span<const LineRead> reads) = 0;
  [[nodiscard]] virtual bool has_shards() const { return false; }
  // The latest that the link has seen, if the pool has shards.
  [[nodiscard]] virtual std::shared_ptr<const ShardMap> get_shard_map() const { return nullptr; }
  // See Port.
  [[nodiscard]] virtual const Error* get_shard_loss() const { return nullptr; }
  // As `read_lines`, but may report parts to `observer` while the rest is in flight. If the link is
  // lost meanwhile, reported parts may become all-ones too.
  virtual void stream_lines(std::span<const LineRead> reads, const ReadObserver& /*observer*/) {
    read_lines(reads);
  }
  // See Port::load_ranges_and_words.
  virtual void read_lines_and_words(std::span<const LineRead> reads,
                                    std::span<WordOperation> loads) {
    execute_by_shard(loads);
    read_lines(reads);
  }
  virtual void write_lines(std::span<const LineWrite> writes) = 0;
  // See Port for these two. A link that overrides the first to take one round trip overrides both.
  virtual void commit(std::span<const LineWrite> writes, std::span<WordOperation> operations) {
    write_lines(writes);
    if (!operations.empty()) execute_by_shard(operations);
  }
  [[nodiscard]] virtual std::size_t get_max_commit_bytes() const { return 0; }
  // Returns when no operation of `incarnations` can reach the pool again, unless this link is
  // detached. A link may revoke its own incarnation.
  virtual void revoke(std::span<const Incarnation> incarnations) = 0;
  // Latches the detachment without waiting for the pool, and releases blocked callers.
  virtual void detach() = 0;
  // See Port. A link without mappings needs nothing.
  [[nodiscard]] virtual bool try_release_mappings() { return true; }

  // See Port for these three.
  [[nodiscard]] virtual bool has_network_latency() const { return false; }
  // Memory takes about 500 ns at 8 GB/s, and a network 100 us at 10 GB/s.
  [[nodiscard]] virtual std::uint64_t get_round_trip_bytes() const {
    return has_network_latency() ? 1 << 20 : 4 << 10;
  }
  virtual void wait_for_admission(Duration /*timeout*/) {}
  // The pointers stay valid until `try_release_mappings`, or the end of an earlier
  // MappingAccessScope.
  [[nodiscard]] virtual DirectAccess get_direct_access() { return {}; }
  // Null if the link is silent. Otherwise the pool acknowledges each round trip after checking the
  // port, and the link sets this flag before it returns from one that was not acknowledged.
  [[nodiscard]] virtual const std::atomic<bool>* get_loss_flag() const { return nullptr; }
  // From now on, threads with ThreadPriority::lease never wait for other threads' round trips.
  // Called at most once, before any of them starts.
  virtual void reserve_lease_channel() {}
  // The fabric can afford one lease renewal in the whole rack per this duration. On one host,
  // a renewal wakes the node twice and the executor once.
  [[nodiscard]] virtual Duration get_renewal_cost() const { return std::chrono::microseconds(100); }
  // Detaches another node's `incarnation` if its process has certainly ended. A back end whose pool
  // process notices that needs nothing.
  virtual void detach_if_exited(Incarnation /*incarnation*/) {}
  // Prepares the calling thread for its first access. Repeating it is harmless.
  virtual void register_thread() {}
  // Port passes a function that lists its cache's dirty lines, without locking or switching
  // threads, so that a simulated crash can write back any subset. It is valid until ~Link.
  virtual void set_dirty_line_source(const std::function<std::vector<LineWrite>()>& /*source*/) {}
  // Returns the atomics of all nodes on the busiest line, or 0 without the latency profile.
  [[nodiscard]] virtual std::uint64_t count_busiest_line_atomics() { return 0; }
};

struct AttachOptions {
  NodeId node_id{};
  // The record is zeroed, and its first word set to this result, before the port reads as attached.
  // It is called once, after the preparations that can block on this machine.
  std::function<Result<std::uint64_t>()> make_first_record_word = [] { return std::uint64_t{0}; };
  // An operation that has waited this long for a stalled or silent link detaches the port.
  Duration link_timeout{};
  // This node's previous incarnation, if any. Attach revokes it first.
  Incarnation predecessor = Incarnation::none;
  // How many nodes may load the fabric as this one does.
  std::uint64_t node_count = 1;
};

// A pool, whose header has been validated. Thread-safe. Its links may outlive it.
class Fabric {
 public:
  virtual ~Fabric() = default;

  [[nodiscard]] virtual const Geometry& get_geometry() const = 0;
  // Attaches a new incarnation. A previous one that is detached, or whose process or connection is
  // gone, is revoked first. Fails with `conflict` while another incarnation holds the port, and
  // with `unavailable` while the link is cut or stalled.
  [[nodiscard]] virtual Result<std::unique_ptr<Link>> attach(const AttachOptions& options) = 0;
  // Returns a link that can only read, has no port and is not subject to injected faults.
  [[nodiscard]] virtual Result<std::unique_ptr<Link>> open_inspection_link() = 0;
  // Returns the port of one of this fabric's links. A back end that simulates the cache gives it
  // `cache_bytes`: a power of two, and at least 4 KiB if the pool exceeds 256 GiB.
  [[nodiscard]] virtual std::unique_ptr<Port> create_port(std::unique_ptr<Link> link,
                                                          Runtime& runtime, CacheMode cache_mode,
                                                          std::size_t cache_bytes) const = 0;
  // `create_port` in two steps. The first allocates the cache, and needs no link. Its result may be
  // called once, with any fabric of the same pool.
  using PortFactory = std::function<std::unique_ptr<Port>(const Fabric&, std::unique_ptr<Link>)>;
  [[nodiscard]] virtual PortFactory prepare_port(Runtime& runtime, CacheMode cache_mode,
                                                 std::size_t cache_bytes) const;
  [[nodiscard]] virtual Status inject_fault(NodeId node_id, LinkFault fault, Duration amount) = 0;
  // Records an operator's statement that the host of a fenced node, or without `node_id` that of
  // the pool process, can no longer reach the pool. A back end that revokes by itself needs none.
  [[nodiscard]] virtual Status confirm_fence(std::optional<NodeId> /*node_id*/) {
    return make_error(ErrorCode::invalid_argument, "only a native pool quarantines hosts");
  }
  // The same statement for everything that ran on the host `host_name`.
  [[nodiscard]] virtual Status confirm_host_fence(std::string_view /*host_name*/) {
    return Fabric::confirm_fence(std::nullopt);
  }
  // Sets the names of the hosts in `status`, if the back end records them.
  virtual void add_host_names(PoolStatus& /*status*/) const {}
};

// Creates a pool file with `geometry`, whose address space is zero apart from `fills`, of which a
// later one overrides an earlier one. The file appears only once it is complete. For a native pool,
// `path` may be a DAX device, whose segments keep their contents; it fails with `conflict` if that
// holds data. All of the file's blocks are allocated, unless a test sets `is_sparse`.
[[nodiscard]] Status create_pool_file(const std::filesystem::path& path, const Geometry& geometry,
                                      std::span<const WordFill> fills = {}, bool is_sparse = false);

// Connects to the pool at `location` through the back end that serves it.
[[nodiscard]] Result<std::shared_ptr<Fabric>> open_fabric(const PoolLocation& location);

}  // namespace rackpool
