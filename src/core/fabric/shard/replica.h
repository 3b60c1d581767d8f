// One copy of a shard, and its role in the shard's chain.
#pragma once

#include <mutex>

#include "core/fabric/shard/copy_window.h"
#include "core/fabric/shard/record_stream.h"
#include "core/fabric/shard/shard_state.h"

namespace rackpool::shard {

// Copies `response` into `buffer`, and returns its size.
[[nodiscard]] std::size_t write_response(ResponseBuffer& buffer, Bytes response);

// Thread-safe. No call switches simulated threads. A failed allocation in the middle of a change
// ends the process, because the members would otherwise differ.
class Replica {
 public:
  // Only the geometry and the ranges of `map` are used. It and `transport` must outlive the
  // replica.
  Replica(const ShardMap& map, DeviceTransport& transport, ShardId shard, ReplicaId id,
          ReplicaOrigin origin, std::unique_ptr<ReplicaMemory> memory, const ExecutorClock& clock);

  // See ShardServer for these five.
  [[nodiscard]] std::optional<std::size_t> handle_request(const Request& request,
                                                          const ReplyAddress& address,
                                                          ResponseBuffer& buffer);
  void handle_acknowledgement(const Acknowledgement& acknowledgement) noexcept;
  void detach_port(Incarnation incarnation) noexcept;
  void handle_tick();
  // Returns nullopt if the replica has ended.
  [[nodiscard]] std::optional<ReplicaStatus> get_status();

  // Does nothing unless it is a head.
  void detach_all_ports() noexcept;
  // For the root. It ends the node's silence; see AttachRequest::max_silence.
  void record_request(NodeId node_id) {
    request_ticks_[to_integer(node_id)].store(tick_count_.load(), std::memory_order_relaxed);
  }
  [[nodiscard]] bool has_revoked(Incarnation incarnation) const {
    return state_.has_revoked(incarnation);
  }
  // `chain` is no older than that of the previous call. Returns false if the replica has ended,
  // as it does when it ceases to be a member.
  [[nodiscard]] bool adopt_chain(const ReplicaChain& chain) noexcept;

 private:
  // Whether it is an empty `load_words` at a head whose changes wait for the tail.
  [[nodiscard]] bool must_wait_for_records(const RequestHeader& header);
  // Returns the size of the response, or nullopt if the replica does not serve the read's term.
  [[nodiscard]] std::optional<std::size_t> try_read(const Request& request, ResponseBuffer& buffer);
  [[nodiscard]] std::optional<std::size_t> execute_in_stream(const Request& request,
                                                             const ReplyAddress& address,
                                                             ResponseBuffer& buffer) noexcept;
  [[nodiscard]] std::optional<std::size_t> apply_record(const Request& request,
                                                        const ReplyAddress& address,
                                                        ResponseBuffer& buffer) noexcept;

  // The caller of the following holds `mutex_`.

  void begin_record(std::size_t expected_bytes = 0) {
    state_.get_record().begin_record(stream_.has_value(), expected_bytes);
  }
  // Gives the record its position. Returns false if the replica has ended instead.
  bool finish_record();
  // Sends the record, if there is a stream, and returns its number.
  std::uint64_t send_record(std::optional<DeferredResponse> response = std::nullopt);
  void continue_copy();
  void send_time_to_silent_tail();
  // Follows each change of `head_term_` or `read_term_`, for rules 3 and 5 of direct_reader.h.
  void publish_term(bool is_tick = false);
  // Continues, starts or ends the stream to the next member of `chain`.
  void update_stream(const ReplicaChain& chain);
  void leave_term();
  void end_replica();

  const ShardId shard_;
  const ReplicaId id_;
  const std::uint64_t pool_id_;
  DeviceTransport& transport_;
  Runtime& runtime_;
  const std::unique_ptr<ReplicaMemory> memory_;

  // The terms in which this replica is the head, and in which it serves reads at once, or 0. Both
  // change under `mutex_`, before the first change of a later term.
  std::atomic<std::uint64_t> head_term_{0};
  std::atomic<std::uint64_t> read_term_{0};

  // Leases and heartbeats take it, so see invariant 4 of segment_memory.h.
  PriorityInheritingMutex mutex_;
  ShardState state_;
  // The latest term of which it was a member.
  std::uint64_t term_ = 0;
  // Whether it is the tail or the joiner.
  bool is_receiver_ = false;
  bool has_ended_ = false;
  // False while a copy has not arrived completely.
  bool has_contents_;
  // Of the latest record that it has created or applied.
  RecordPosition position_;
  // The records of `term_` that it has received, and those of them for which no joiner is awaited.
  std::uint64_t received_count_ = 0;
  std::uint64_t confirmed_count_ = 0;

  // From a head to its tail, or from a tail to the joiner.
  std::optional<RecordStream> stream_;
  CopyWindow copy_window_;
  bool has_unsent_copy_parts_ = false;

  // For the root's head: by node id, the value of `tick_count_` at its latest request. A poll for
  // the map counts too, and does not take `mutex_`.
  std::vector<std::atomic<std::uint64_t>> request_ticks_;
  std::atomic<std::uint64_t> tick_count_{0};
};

}  // namespace rackpool::shard
