// One device's replicas, as a state machine without threads, timers or I/O. Event loops pass it
// messages, and a controller passes it memory and maps.
//
// A controller does the following, where "commit" is a compare-and-swap of the stored map:
// - Creation: `add_replica(initial)` on the shard's preferred device, and commit `place_head`.
// - Failover: commit `remove_member`, for a replica whose device is silent or does not list it.
// - Repair, and a new pool's second copies: `add_replica(empty)` on another device, and commit
//   `add_tail`. When `list_replicas` on either device reports the copy, commit `complete_tail`.
// - A move: `add_replica(empty)` on a third device, and commit `begin_move`. When `list_replicas`
//   on that device reports the copy, commit `finish_move`.
// - After all members have restarted: `add_replica(restored)` and commit `restore_head`, or else
//   commit `mark_lost`.
// - `adopt_map` for each stored map that it sees, on every device.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/base/runtime.h"
#include "core/fabric/executor/executor_clock.h"
#include "core/fabric/shard/messages.h"
#include "core/fabric/shard/term_word.h"

namespace rackpool::shard {

// A replica's own image of the pool's whole address space, of which it accesses only
// ShardMap::list_ranges. The server destroys it on any thread, after the replica's last access.
class ReplicaMemory {
 public:
  virtual ~ReplicaMemory() = default;

  // Aligned to a line.
  [[nodiscard]] virtual std::byte* get_address() = 0;
  // Called after changes and before their acknowledgement, by one thread at a time. Of two complete
  // members' memories, the one with the greater (`term`, `record_number`) has all changes of the
  // other. Returns false if the memory is lost, which ends the replica.
  [[nodiscard]] virtual bool record_progress(std::uint64_t /*term*/,
                                             std::uint64_t /*record_number*/) {
    return true;
  }
  // Returns the segments that have no memory when the replica is added. They are zero.
  [[nodiscard]] virtual std::vector<SegmentId> list_absent_segments() const { return {}; }
  // It rises whenever the device lacks memory for any of its replicas.
  [[nodiscard]] virtual std::uint64_t get_shortage_count() const { return 0; }
  // These two may overlap any call for another range. An allocation, even of an empty range, fails
  // unless the device has `reserved_bytes` more. A released range reads as zeros.
  [[nodiscard]] virtual bool allocate_range(PoolRange /*range*/, std::uint64_t /*reserved_bytes*/) {
    return true;
  }
  virtual void release_range(PoolRange range) {
    std::fill_n(get_address() + to_integer(range.offset), range.size, std::byte{});
  }
  // Checked after each read.
  [[nodiscard]] virtual bool is_intact() const;
  // Called every kTickInterval. It may overlap the other calls.
  virtual void handle_tick() {}

  // Set before the first store, if nodes map the memory.
  TermPublisher publisher;
};

enum class ReplicaOrigin : std::uint8_t {
  // It has the words of a new pool.
  initial,
  // It is all zeros.
  empty,
  // An earlier process left it. Every incarnation that it knows is detached.
  restored,
};

struct ReplicaStatus {
  ShardId shard{};
  ReplicaId replica = ReplicaId::none;
  // 0 until an adopted map names the replica.
  std::uint64_t term = 0;
  // Whether this replica, or else the tail of this head, has the whole copy.
  bool is_copy_complete = false;
};

// What nodes and commands have sent to a device.
struct NodeTraffic {
  bool has_request = false;
  // A link polls all devices in rotation for the map, and only while one of its calls waits.
  std::uint64_t poll_count = 0;
  // The same without commands and joining nodes, which may run on any machine.
  bool has_attached_request = false;
  std::uint64_t attached_poll_count = 0;
};

// Names a request's connection and its position there. The server only passes it back.
struct ReplyAddress {
  std::uint64_t connection = 0;
  std::uint64_t tag = 0;
};

// What a transport implements on a device. The server calls it from any thread that calls the
// server, and holds a lock meanwhile. So each call copies the message, and neither blocks nor calls
// the server. Flushing once for each iteration of an event loop combines the messages.
class DeviceTransport {
 public:
  virtual ~DeviceTransport() = default;

  // Sends the response to a deferred request. It is dropped if the connection has closed.
  virtual void send_response(const ReplyAddress& address, Bytes response) = 0;
  // Sends a request to `handle_request` of `device`, and passes its response to this device's
  // `handle_peer_response`. Either may be lost, as while there is no connection. The requests for
  // one `shard` should arrive in order; any disorder costs a retransmission.
  virtual void send_peer_request(DeviceId device, ShardId shard, Bytes request) = 0;
  // For the request of another device that the calling thread is handling.
  [[nodiscard]] virtual LineArrival measure_arrival(const ReplyAddress& /*address*/) { return {}; }
};

// Receives an immediate response, so that a read is copied only once.
class ResponseBuffer {
 public:
  virtual ~ResponseBuffer() = default;

  // Returns `size` writable bytes. A further call for the same request replaces them.
  [[nodiscard]] virtual MutableBytes reserve(std::size_t size) = 0;
};

// Thread-safe. The changes of one shard take turns; reads at a tail or a sole member do not.
class ShardServer {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(10);

  // `map` is any stored map of the pool. `transport` must outlive the server. Each replica gets
  // a copy of `clock`, and follows the pool's time only if that has a line.
  ShardServer(DeviceId device, const ShardMap& map, DeviceTransport& transport,
              const ExecutorClock& clock = ExecutorClock(get_system_runtime()));
  ~ShardServer();

  // For event loops.

  // Handles an untrusted request of a node or a device. Returns the size of the response, which
  // starts the last reservation in `buffer`. Returns nullopt if it is deferred: `send_response`
  // then gets it exactly once, possibly before this returns.
  [[nodiscard]] std::optional<std::size_t> handle_request(Bytes request,
                                                          const ReplyAddress& address,
                                                          ResponseBuffer& buffer);
  void handle_peer_response(Bytes response);
  // To be called when a node has closed a connection of the lease lane, with the `issuer` of its
  // latest request that had one. The root's head detaches the port at once. A device that becomes
  // the head later revokes it at the next attach of that node id.
  void detach_port(Incarnation incarnation);
  // To be called every kTickInterval, by one thread that serves no requests. It retransmits lost
  // records, and may release a segment of each replica.
  void handle_tick();

  // For the controller.

  // The replica serves once an adopted map names `replica`, and is dropped when a later one does
  // not. It replaces another of `shard`, but fails with `conflict` if that is a member.
  [[nodiscard]] Status add_replica(ShardId shard, ReplicaId replica, ReplicaOrigin origin,
                                   std::unique_ptr<ReplicaMemory> memory);
  // Drops the replica of `shard`, if any. Fails with `conflict` if it is a member.
  [[nodiscard]] Status remove_replica(ShardId shard);
  // `map` must have been stored. One that is not newer than the current one is ignored.
  void adopt_map(const ShardMap& map);
  [[nodiscard]] std::shared_ptr<const ShardMap> get_map() const;
  [[nodiscard]] std::vector<ReplicaStatus> list_replicas() const;
  // Returns the traffic since the previous call.
  [[nodiscard]] NodeTraffic take_node_traffic();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rackpool::shard
