#include "core/fabric/shard/replica.h"

namespace rackpool::shard {
namespace {

std::size_t write_status(ResponseBuffer& buffer, ResponseStatus status) {
  return write_response(buffer, get_value_bytes(ResponseHeader{status}));
}

// Tells the simulator that no failover can undo the records up to `position`.
void report_commit([[maybe_unused]] ShardId shard, [[maybe_unused]] RecordPosition position) {
  RACKPOOL_EVENT(shard_records_committed, to_integer(shard), position.term, position.number);
}

}  // namespace

std::size_t write_response(ResponseBuffer& buffer, Bytes response) {
  std::ranges::copy(response, buffer.reserve(response.size()).begin());
  return response.size();
}

Replica::Replica(const ShardMap& map, DeviceTransport& transport, ShardId shard, ReplicaId id,
                 ReplicaOrigin origin, std::unique_ptr<ReplicaMemory> memory,
                 const ExecutorClock& clock)
    : shard_(shard),
      id_(id),
      pool_id_(map.geometry.pool_id),
      transport_(transport),
      runtime_(clock.get_runtime()),
      memory_(std::move(memory)),
      state_(map, shard, *memory_, clock),
      has_contents_(origin != ReplicaOrigin::empty),
      request_ticks_(shard == kRootShard ? kMaxNodeCount : 0) {
  // The results of their requests are gone, and the latest may be incomplete.
  if (origin == ReplicaOrigin::restored && !RACKPOOL_MUTANT(keep_ports_after_restore))
    state_.detach_all_ports();
}

std::optional<std::size_t> Replica::try_read(const Request& request, ResponseBuffer& buffer) {
  const std::uint64_t term = request.header.term;
  if (request.header.entry_count == 0 && head_term_.load() == term)
    return write_status(buffer, ResponseStatus::success);
  if (read_term_.load() != term) return std::nullopt;
  const std::size_t size = state_.serve_read(request, buffer.reserve(request.response_bytes));
  // In a later term, this memory may have changes that the tail lacks.
  if (read_term_.load() != term || !memory_->is_intact()) return std::nullopt;
  return size;
}

bool Replica::must_wait_for_records(const RequestHeader& header) {
  if (header.type != RequestType::load_words || header.entry_count != 0 ||
      head_term_.load() != header.term) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  return stream_ && stream_->has_unacknowledged_records();
}

std::optional<std::size_t> Replica::handle_request(const Request& request,
                                                   const ReplyAddress& address,
                                                   ResponseBuffer& buffer) {
  const RequestHeader& header = request.header;
  if (header.term == 0) return write_status(buffer, ResponseStatus::wrong_term);
  if (header.type == RequestType::replicate) return apply_record(request, address, buffer);
  if (request.is_read() && !must_wait_for_records(header)) {
    if (const std::optional<std::size_t> size = try_read(request, buffer)) return size;
  }
  return execute_in_stream(request, address, buffer);
}

std::optional<std::size_t> Replica::execute_in_stream(const Request& request,
                                                      const ReplyAddress& address,
                                                      ResponseBuffer& buffer) noexcept {
  const RequestHeader& header = request.header;
  ReplicaLock lock(mutex_);
  if (head_term_.load() == header.term) state_.prepare_memory(request, lock);
  // The sender of a read at a head that omits lines has not yet seen that the tail is complete.
  const bool is_served = is_receiver_ ? request.is_read() && stream_ && term_ == header.term
                                      : head_term_.load() == header.term &&
                                            !(request.is_read() && header.entry_count != 0 &&
                                              state_.get_segments().omits_lines());
  if (!is_served) return write_status(buffer, ResponseStatus::wrong_term);
  begin_record(request.entries.size() + request.data.size() + sizeof(ItemHeader) +
               sizeof(ResultKey));
  std::vector<std::byte> response;
  if (request.is_read()) {
    // The acknowledgement of an empty record covers all that this read sees, and checks the term.
    response.resize(request.response_bytes);
    response.resize(state_.serve_read(request, response));
    if (RACKPOOL_MUTANT(read_head_without_stream)) return write_response(buffer, response);
  } else {
    response = state_.execute_request(request, [this](NodeId node_id) {
      return static_cast<std::int64_t>(tick_count_ - request_ticks_[to_integer(node_id)]) *
             ShardServer::kTickInterval;
    });
  }
  if (shard_ == kRootShard && header.type == RequestType::attach &&
      state_.get_record().has_items()) {
    record_request(NodeId(request.get_entry<AttachRequest>(0).node_id));
  } else if (shard_ == kRootShard && header.issuer != Incarnation::none) {
    record_request(get_node_id(header.issuer));
  }
  if (!finish_record()) return write_status(buffer, ResponseStatus::wrong_term);
  if (!stream_ || RACKPOOL_MUTANT(respond_before_tail)) {
    send_record();
    return write_response(buffer, response);
  }
  send_record(DeferredResponse{address, std::move(response)});
  return std::nullopt;
}

bool Replica::finish_record() {
  if (!is_receiver_) ++position_.number;
  if (!memory_->is_intact() || (state_.get_record().has_items() &&
                                !memory_->record_progress(position_.term, position_.number))) {
    end_replica();
    return false;
  }
  if (read_term_.load() != 0 && state_.get_record().has_items())
    memory_->publisher.publish_change();
  if (is_receiver_) return true;
  RACKPOOL_EVENT(shard_record_created, to_integer(shard_), position_.term, position_.number);
  if (!stream_ || has_unsent_copy_parts_) report_commit(shard_, position_);
  return true;
}

std::uint64_t Replica::send_record(std::optional<DeferredResponse> response) {
  if (!stream_) return 0;
  return stream_->send_record(state_.get_record().take_record(), position_, std::move(response));
}

std::optional<std::size_t> Replica::apply_record(const Request& request,
                                                 const ReplyAddress& address,
                                                 ResponseBuffer& buffer) noexcept {
  WireReader reader(request.data);
  const auto record = reader.read_value<RecordHeader>();
  const std::scoped_lock lock(mutex_);
  const auto make_acknowledgement = [&](std::uint64_t applied_count, bool has_gap) {
    return make_response(ResponseStatus::success,
                         get_value_bytes(Acknowledgement{request.header.term, applied_count, shard_,
                                                         record.generation, has_gap}));
  };
  if (!is_receiver_ || request.header.term != term_) {
    if (RACKPOOL_MUTANT(acknowledge_record_of_old_term))
      return write_response(buffer, make_acknowledgement(record.number, false));
    return write_status(buffer, ResponseStatus::wrong_term);
  }

  if (RACKPOOL_MUTANT(accept_record_after_gap) && record.number > received_count_)
    received_count_ = record.number - 1;
  if (record.is_probe == 0 && record.number == received_count_ + 1) {
    // A stream that continues in a new term starts with records that may have arrived already.
    const bool is_repeated = has_contents_ && record.position <= position_;
    const Bytes items = is_repeated ? Bytes() : reader.get_rest();
    begin_record(items.size());
    state_.get_record().add_items(items);
    position_ = std::max(position_, record.position);
    received_count_ = record.number;
    if (!state_.apply_items(items, has_contents_,
                            [&] { return transport_.measure_arrival(address); }) ||
        !finish_record()) {
      end_replica();
      return write_status(buffer, ResponseStatus::wrong_term);
    }
    if (has_unsent_copy_parts_) report_commit(shard_, position_);
    if (stream_ && !RACKPOOL_MUTANT(acknowledge_before_joiner)) {
      send_record(
          DeferredResponse{address, make_acknowledgement(received_count_, false), received_count_});
      return std::nullopt;
    }
    confirmed_count_ = received_count_;
    if (send_record() == 0) report_commit(shard_, position_);
    if (!stream_ && has_contents_ && read_term_.load() == 0) {
      read_term_.store(term_);
      publish_term();
    }
  }
  return write_response(
      buffer, make_acknowledgement(confirmed_count_, record.number > received_count_ + 1));
}

void Replica::handle_acknowledgement(const Acknowledgement& acknowledgement) noexcept {
  const std::scoped_lock lock(mutex_);
  if (!stream_ || acknowledgement.term != term_) return;
  confirmed_count_ = std::max(confirmed_count_, stream_->handle_acknowledgement(acknowledgement));
  if (copy_window_.is_empty()) return;
  copy_window_.remove_records(stream_->get_acknowledged_count(), runtime_.get_uptime());
  continue_copy();
}

void Replica::continue_copy() {
  while (has_unsent_copy_parts_ && !copy_window_.is_full()) {
    begin_record();
    has_unsent_copy_parts_ = state_.add_copy_part();
    // Invariant 11 of shard_map.h.
    if (!has_unsent_copy_parts_ && !(is_receiver_ && RACKPOOL_MUTANT(read_tail_during_move))) {
      read_term_.store(0);
      publish_term();
    }
    if (!finish_record()) return;
    copy_window_.add_record(send_record(), runtime_.get_uptime());
  }
}

void Replica::detach_port(Incarnation incarnation) noexcept {
  const std::scoped_lock lock(mutex_);
  if (head_term_.load() == 0) return;
  begin_record();
  state_.detach_port(incarnation);
  if (state_.get_record().has_items() && finish_record()) send_record();
}

void Replica::detach_all_ports() noexcept {
  const std::scoped_lock lock(mutex_);
  if (head_term_.load() == 0) return;
  begin_record();
  state_.detach_all_ports();
  if (finish_record()) send_record();
}

// A tail can tell only when the latest data has arrived, so that data must have a recent time.
void Replica::send_time_to_silent_tail() {
  constexpr std::uint64_t kTicksPerRecord = 10;
  if (shard_ != kRootShard || head_term_.load() == 0 || tick_count_ % kTicksPerRecord != 0) return;
  begin_record();
  state_.add_current_time();
  if (state_.get_record().has_items() && finish_record()) send_record();
}

void Replica::handle_tick() {
  memory_->handle_tick();
  ReplicaLock lock(mutex_);
  if (!memory_->is_intact()) end_replica();
  if (head_term_.load() != 0) ++tick_count_;
  if (term_ != 0 && has_contents_ && !has_ended_) state_.refresh_local_time();
  if (stream_ && !stream_->handle_tick()) send_time_to_silent_tail();
  if (RACKPOOL_MUTANT(publish_term_after_serving)) publish_term(/*is_tick=*/true);
  state_.get_segments().release_next_segment(lock);
}

std::optional<ReplicaStatus> Replica::get_status() {
  const std::scoped_lock lock(mutex_);
  if (has_ended_) return std::nullopt;
  const bool is_acknowledged =
      copy_window_.is_empty() || RACKPOOL_MUTANT(report_unacknowledged_copy);
  return ReplicaStatus{
      shard_, id_, term_,
      is_receiver_ ? has_contents_ : stream_ && !has_unsent_copy_parts_ && is_acknowledged};
}

void Replica::publish_term(bool is_tick) {
  if (has_ended_ ? RACKPOOL_MUTANT(release_memory_with_term_word)
                 : RACKPOOL_MUTANT(publish_term_after_serving) && !is_tick) {
    return;
  }
  const std::uint64_t read_term = read_term_.load();
  const std::uint64_t term = std::max(head_term_.load(), read_term);
  memory_->publisher.publish_term(id_, term != 0 && memory_->is_intact() ? term : 0,
                                  read_term != 0);
}

void Replica::leave_term() {
  head_term_.store(0);
  read_term_.store(0);
  publish_term();
  is_receiver_ = has_unsent_copy_parts_ = false;
  copy_window_ = CopyWindow();
  if (stream_) stream_->refuse_waiting_requests();
}

void Replica::end_replica() {
  has_ended_ = true;
  leave_term();
  stream_.reset();
}

void Replica::update_stream(const ReplicaChain& chain) {
  if (!is_receiver_ && chain.is_tail_complete && stream_)
    return stream_->continue_in_term(chain.tail.device, term_);
  stream_.reset();
  const ChainMember& next = is_receiver_ ? chain.joiner : chain.tail;
  if (!next.exists() || next.replica == id_) return;
  stream_.emplace(transport_, next.device,
                  RequestHeader{RequestType::replicate, 0, shard_, pool_id_, term_});
  state_.begin_copy();
  copy_window_ = CopyWindow(/*is_move=*/is_receiver_);
  has_unsent_copy_parts_ = true;
  continue_copy();
}

bool Replica::adopt_chain(const ReplicaChain& chain) noexcept {
  const std::scoped_lock lock(mutex_);
  if (!chain.has_member(id_)) {
    if (term_ != 0) end_replica();
    return !has_ended_;
  }
  if (has_ended_) return false;
  const bool is_head = chain.head.replica == id_;
  state_.get_segments().set_role(is_head, chain.is_redundant());
  if (chain.term == term_) return true;
  const bool is_new = std::exchange(term_, chain.term) == 0 && !has_contents_;
  const bool was_complete_receiver = is_receiver_ && has_contents_;
  leave_term();
  if (chain.is_lost) {
    stream_.reset();
    return true;
  }
  // No legal transition gives a role to other memory than this.
  if (!(is_head ? has_contents_ : is_new || was_complete_receiver) &&
      !RACKPOOL_MUTANT(promote_incomplete_tail)) {
    end_replica();
    return false;
  }
  is_receiver_ = !is_head;
  confirmed_count_ = received_count_ = 0;
  if (is_head) {
    RACKPOOL_EVENT(shard_records_inherited, to_integer(shard_), position_.term, position_.number);
    RACKPOOL_EVENT(shard_term_began, to_integer(shard_), term_);
    position_ = {term_, 0};
    head_term_.store(term_);
  }
  if (has_contents_ && !(is_head && chain.is_tail_complete)) {
    report_commit(shard_, position_);
    read_term_.store(term_);
  }
  publish_term();
  update_stream(chain);
  return !has_ended_;
}

}  // namespace rackpool::shard
