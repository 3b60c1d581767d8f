// What a shard replicates: its memory, with a port table of its own, and its results. This executes
// requests on a head, and applies records on a tail. It knows no terms and no other replica.
//
// Only the root attaches ports. Another shard learns of an incarnation from its first change, and
// until then treats it as attached: its predecessors were revoked in every shard before it existed.
#pragma once

#include "core/fabric/shard/result_table.h"
#include "core/fabric/shard/shard_server.h"

namespace rackpool::shard {

struct Request {
  // Returns nullopt if a size in the untrusted `message` is inconsistent or exceeds its limit.
  [[nodiscard]] static std::optional<Request> parse(Bytes message);

  [[nodiscard]] bool is_read() const {
    return header.type == RequestType::load_words || header.type == RequestType::read_lines;
  }
  template <WireValue Entry>
  [[nodiscard]] Entry get_entry(std::size_t index) const {
    return WireReader(entries.subspan(index * sizeof(Entry))).read_value<Entry>();
  }

  RequestHeader header;
  Bytes entries;
  // What follows the entries.
  Bytes data;
  // Of a successful read's response.
  std::size_t response_bytes = sizeof(ResponseHeader);
  // For an attach, the node id's latest incarnation that has closed a connection to this device.
  Incarnation closed_incarnation = Incarnation::none;
};

[[nodiscard]] std::vector<std::byte> make_response(ResponseStatus status, Bytes body = {});
[[nodiscard]] std::vector<std::byte> make_failure_response(const Error& error);

// `port` is the word of `issuer`'s port in `shard`.
[[nodiscard]] inline bool is_attached_in_shard(const PortWord& port, Incarnation issuer,
                                               ShardId shard) {
  if (port.incarnation == issuer) return port.state == PortState::attached;
  return shard != kRootShard && port.incarnation < issuer;
}

// Returns for how long the incarnation on a port has sent no change.
using SilenceMeter = std::function<Duration(NodeId)>;

// The const functions are thread-safe. One thread at a time calls the others.
class ShardState {
 public:
  // Only the geometry and the ranges of `map` are used. It and `memory` must outlive the state.
  ShardState(const ShardMap& map, ShardId shard, ReplicaMemory& memory, const ExecutorClock& clock);

  // Writes the response to `output`, which has `request.response_bytes`, and returns its size.
  [[nodiscard]] std::size_t serve_read(const Request& request, MutableBytes output) const;
  [[nodiscard]] bool has_revoked(Incarnation incarnation) const;

  [[nodiscard]] SegmentMemory& get_segments() { return segments_; }
  // The functions for a head add their changes to this record.
  [[nodiscard]] RecordBuilder& get_record() { return executor_.get_memory().get_record(); }
  // Precedes `execute_request`, and releases `lock` for each of the request's system calls.
  void prepare_memory(const Request& request, ReplicaLock& lock);
  // Returns the response to a request that is no read.
  [[nodiscard]] std::vector<std::byte> execute_request(const Request& request,
                                                       const SilenceMeter& measure_silence);
  void detach_port(Incarnation incarnation) { executor_.detach(incarnation); }
  void detach_all_ports();
  // The next `add_copy_part` starts a copy for a replica that is all zeros.
  void begin_copy();
  // Returns false after it has added the last part. Changes may happen between two parts.
  [[nodiscard]] bool add_copy_part();

  // The time line is the only part of the memory in which the members differ: each has its own
  // host's offsets, from which it continues as the head or after a restart. This adds no record.
  void refresh_local_time();
  // For the root's head. Adds the current time to the record, if the pool has one.
  void add_current_time() { executor_.refresh_time(); }

  // For a tail. Returns false if `items` are malformed. It calls `measure_arrival` for a time line.
  [[nodiscard]] bool apply_items(Bytes items, bool& has_end_of_copy,
                                 const std::function<LineArrival()>& measure_arrival);

 private:
  struct CopyPosition {
    // What remains, in reverse order.
    std::vector<PoolRange> ranges;
    std::size_t node_index = 0;
    std::size_t slot = 0;
  };

  [[nodiscard]] bool is_own_range(PoolOffset offset, std::uint64_t size) const;
  void prefetch_word(PoolOffset offset) const;
  [[nodiscard]] FaultState load_faults(Incarnation issuer) const;
  [[nodiscard]] bool is_attached(Incarnation issuer) const;
  // The status is `success`, `stalled` or `detached`.
  [[nodiscard]] ResponseHeader check_issuer(Incarnation issuer) const;
  // Outside the root, makes `incarnation` its port's latest unless a later one is.
  void register_incarnation(Incarnation incarnation);

  // Each appends the body to `response`.
  [[nodiscard]] ResponseStatus execute_once(const Request& request,
                                            std::vector<std::byte>& response);
  void execute_operations(const Request& request, std::vector<std::byte>& response);
  void write_lines(const Request& request);
  void begin_revocations(const Request& request, std::vector<std::byte>& response);
  void finish_revocations(const Request& request);
  [[nodiscard]] Result<AttachResponse> attach_port(const AttachRequest& request,
                                                   Incarnation closed_incarnation,
                                                   const SilenceMeter& measure_silence);
  [[nodiscard]] Status change_fault(const FaultChange& change);

  void add_nonzero_lines(PoolRange range);

  const ShardMap& map_;
  ShardId shard_;
  Device device_;
  SegmentMemory segments_;
  Executor<RecordingMemory> executor_;
  ResultTable results_;
  CopyPosition copy_;
};

}  // namespace rackpool::shard
