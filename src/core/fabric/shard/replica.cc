#include "core/fabric/shard/replica.h"

namespace rackpool::shard {
namespace {

// Every change waits behind these, so they are about a millisecond of a 4 Gbit/s network.
constexpr std::size_t kMaxCopyRecordCount = 4;

std::size_t write_status(ResponseBuffer& buffer, ResponseStatus status) {
  return write_response(buffer, get_value_bytes(ResponseHeader{status}));
}

}  // namespace

std::size_t write_response(ResponseBuffer& buffer, Bytes response) {
  std::ranges::copy(response, buffer.reserve(response.size()).begin());
  return response.size();
}

Replica::Replica(const ShardMap& map, DeviceTransport& transport, ShardId shard, ReplicaId id,
                 ReplicaOrigin origin, std::unique_ptr<ReplicaMemory> memory)
    : shard_(shard),
      id_(id),
      pool_id_(map.geometry.pool_id),
      transport_(transport),
      memory_(std::move(memory)),
      state_(map, shard, memory_->get_address()),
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

std::optional<std::size_t> Replica::handle_request(const Request& request,
                                                   const ReplyAddress& address,
                                                   ResponseBuffer& buffer) {
  const RequestHeader& header = request.header;
  if (header.term == 0) return write_status(buffer, ResponseStatus::wrong_term);
  if (header.type == RequestType::replicate) return write_response(buffer, apply_record(request));
  if (request.is_read()) {
    if (const std::optional<std::size_t> size = try_read(request, buffer)) return size;
  }
  return execute_at_head(request, address, buffer);
}

std::optional<std::size_t> Replica::execute_at_head(const Request& request,
                                                    const ReplyAddress& address,
                                                    ResponseBuffer& buffer) noexcept {
  const RequestHeader& header = request.header;
  const std::scoped_lock lock(mutex_);
  if (head_term_.load() != header.term) return write_status(buffer, ResponseStatus::wrong_term);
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
    request_ticks_[request.get_entry<AttachRequest>(0).node_id] = tick_count_;
  } else if (shard_ == kRootShard && header.issuer != Incarnation::none) {
    request_ticks_[to_integer(get_node_id(header.issuer))] = tick_count_;
  }
  if (!stream_ && finish_record()) return write_response(buffer, response);
  if (stream_ && finish_record(DeferredResponse{address, std::move(response)})) return std::nullopt;
  return write_status(buffer, ResponseStatus::wrong_term);
}

bool Replica::finish_record(std::optional<DeferredResponse> response) {
  RecordBuilder& record = state_.get_record();
  ++record_count_;
  if (!memory_->is_intact() ||
      (record.has_items() && !memory_->record_progress(term_, record_count_))) {
    end_replica();
    return false;
  }
  RACKPOOL_EVENT(shard_record_created, to_integer(shard_), term_, record_count_);
  if (stream_) {
    stream_->send_record(record.take_record(), std::move(response));
  } else {
    RACKPOOL_EVENT(shard_records_committed, to_integer(shard_), term_, record_count_);
  }
  return true;
}

std::vector<std::byte> Replica::apply_record(const Request& request) noexcept {
  WireReader reader(request.data);
  const auto record = reader.read_value<RecordHeader>();
  const std::scoped_lock lock(mutex_);
  const bool is_current = is_tail_ && request.header.term == term_;
  if (!is_current && !RACKPOOL_MUTANT(acknowledge_record_of_old_term))
    return make_response(ResponseStatus::wrong_term);
  Acknowledgement acknowledgement{request.header.term, record.number, shard_, record.generation};
  if (!is_current) return make_response(ResponseStatus::success, get_value_bytes(acknowledgement));

  if (RACKPOOL_MUTANT(accept_record_after_gap) && record.number > record_count_)
    record_count_ = record.number - 1;
  if (record.is_probe == 0 && record.number == record_count_ + 1) {
    const Bytes items = reader.get_rest();
    if (!state_.apply_items(items, has_contents_) || !memory_->is_intact() ||
        (!items.empty() && !memory_->record_progress(term_, record.number))) {
      end_replica();
      return make_response(ResponseStatus::wrong_term);
    }
    record_count_ = record.number;
    RACKPOOL_EVENT(shard_records_committed, to_integer(shard_), term_, record_count_);
    if (has_contents_ && read_term_.load() == 0) {
      read_term_.store(term_);
      publish_term();
    }
  }
  acknowledgement.applied_count = record_count_;
  acknowledgement.has_gap = record.number > record_count_ + 1 ? 1 : 0;
  return make_response(ResponseStatus::success, get_value_bytes(acknowledgement));
}

void Replica::handle_acknowledgement(const Acknowledgement& acknowledgement) noexcept {
  const std::scoped_lock lock(mutex_);
  if (!stream_ || acknowledgement.term != term_) return;
  stream_->handle_acknowledgement(acknowledgement);
  while (!copy_records_.empty() && copy_records_.front() <= stream_->get_acknowledged_count())
    copy_records_.pop_front();
  continue_copy();
}

void Replica::continue_copy() {
  while (has_unsent_copy_parts_ && copy_records_.size() < kMaxCopyRecordCount) {
    begin_record();
    has_unsent_copy_parts_ = state_.add_copy_part();
    if (finish_record()) copy_records_.push_back(record_count_);
  }
}

void Replica::detach_port(Incarnation incarnation) noexcept {
  const std::scoped_lock lock(mutex_);
  if (head_term_.load() == 0) return;
  begin_record();
  state_.detach_port(incarnation);
  if (state_.get_record().has_items()) finish_record();
}

void Replica::detach_all_ports() noexcept {
  const std::scoped_lock lock(mutex_);
  if (head_term_.load() == 0) return;
  begin_record();
  state_.detach_all_ports();
  finish_record();
}

void Replica::handle_tick() {
  const std::scoped_lock lock(mutex_);
  if (!memory_->is_intact()) end_replica();
  memory_->handle_tick();
  if (head_term_.load() != 0) ++tick_count_;
  if (stream_) stream_->handle_tick();
  if (RACKPOOL_MUTANT(publish_term_after_serving)) publish_term(/*is_tick=*/true);
}

std::optional<ReplicaStatus> Replica::get_status() {
  const std::scoped_lock lock(mutex_);
  if (has_ended_) return std::nullopt;
  bool is_copy_complete =
      is_tail_ ? has_contents_ : stream_ && !has_unsent_copy_parts_ && copy_records_.empty();
  if (RACKPOOL_MUTANT(report_unacknowledged_copy) && stream_)
    is_copy_complete = !has_unsent_copy_parts_;
  return ReplicaStatus{shard_, id_, term_, is_copy_complete};
}

void Replica::publish_term(bool is_tick) {
  if (has_ended_ ? RACKPOOL_MUTANT(release_memory_with_term_word)
                 : RACKPOOL_MUTANT(publish_term_after_serving) && !is_tick) {
    return;
  }
  const std::uint64_t read_term = read_term_.load();
  memory_->publisher.publish_term(id_, std::max(head_term_.load(), read_term), read_term != 0);
}

void Replica::leave_term() {
  head_term_.store(0);
  read_term_.store(0);
  publish_term();
  is_tail_ = has_unsent_copy_parts_ = false;
  copy_records_.clear();
  if (stream_) stream_->refuse_waiting_requests();
  stream_.reset();
}

void Replica::end_replica() {
  has_ended_ = true;
  leave_term();
}

bool Replica::adopt_chain(const ReplicaChain& chain) noexcept {
  const std::scoped_lock lock(mutex_);
  const bool is_head = chain.head.replica == id_;
  if (!is_head && chain.tail.replica != id_) {
    if (term_ != 0) end_replica();
    return !has_ended_;
  }
  if (has_ended_ || chain.term == term_) return !has_ended_;
  if (head_term_.load() != 0 && is_head)
    RACKPOOL_EVENT(shard_records_committed, to_integer(shard_), term_, record_count_);
  leave_term();
  const bool is_new = std::exchange(term_, chain.term) == 0 && !has_contents_;
  record_count_ = 0;
  if (chain.is_lost) return true;
  // No legal transition gives a role to other memory than this.
  if (!(is_head ? has_contents_ : is_new) && !RACKPOOL_MUTANT(promote_incomplete_tail)) {
    end_replica();
    return false;
  }
  is_tail_ = !is_head;
  if (is_tail_) return true;
  head_term_.store(term_);
  if (!chain.tail.exists()) read_term_.store(term_);
  publish_term();
  if (!chain.tail.exists()) return true;
  stream_.emplace(transport_, chain.tail.device,
                  RequestHeader{RequestType::replicate, 0, shard_, pool_id_, term_});
  state_.begin_copy();
  has_unsent_copy_parts_ = true;
  continue_copy();
  return !has_ended_;
}

}  // namespace rackpool::shard
