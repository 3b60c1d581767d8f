#include "core/fabric/shard/shard_state.h"

#include "core/fabric/executor/exchange_chain.h"

namespace rackpool::shard {
namespace {

// How much memory one part of a copy covers. The simulator's pools have about 100 KiB.
#ifdef RACKPOOL_SIMULATION
constexpr std::size_t kCopyPartBytes = 4096;
#else
constexpr std::size_t kCopyPartBytes = 128 << 10;
#endif
// With these, the last part of a copy still fits a message.
constexpr std::size_t kMaxCopiedRangeCount = kMaxMessageBytes / 4 / sizeof(PackedRange);

std::optional<std::size_t> get_entry_bytes(RequestType type) {
  switch (type) {
    case RequestType::get_map:
    case RequestType::replicate:
      return 0;
    case RequestType::load_words:
    case RequestType::begin_revocation:
    case RequestType::revoke:
      return kWordBytes;
    case RequestType::read_lines:
    case RequestType::write_lines:
      return sizeof(PoolRange);
    case RequestType::execute:
      return sizeof(ShardOperation);
    case RequestType::attach:
      return sizeof(AttachRequest);
    case RequestType::set_fault:
      return sizeof(FaultChange);
  }
  return std::nullopt;
}

// The root keeps the nonce of a port's latest attach in that port's line.
PoolOffset get_nonce_offset(NodeId node_id) {
  return Geometry::get_port_offset(node_id) + offsetof(PortLine, unused);
}

}  // namespace

std::optional<Request> Request::parse(Bytes message) {
  WireReader reader(message);
  Request request{reader.read_value<RequestHeader>()};
  const RequestType type = request.header.type;
  const std::size_t count = request.header.entry_count;
  const std::optional<std::size_t> entry_bytes = get_entry_bytes(type);
  if (!entry_bytes || count > kMaxEntryCount || message.size() > kMaxMessageBytes ||
      request.header.issuer > Incarnation{kIncarnationMask} ||
      ((type == RequestType::attach || type == RequestType::set_fault) && count != 1)) {
    return std::nullopt;
  }
  request.entries = reader.read_bytes(count * *entry_bytes);
  request.data = reader.get_rest();
  if (reader.is_truncated()) return std::nullopt;
  if (type == RequestType::replicate) return request;

  std::size_t line_bytes = 0;
  if (type == RequestType::read_lines || type == RequestType::write_lines) {
    for (std::size_t index = 0; index < count; ++index) {
      const std::uint64_t size = request.get_entry<PoolRange>(index).size;
      if (size > kMaxDataBytes - line_bytes) return std::nullopt;
      line_bytes += size;
    }
  }
  if (request.data.size() != (type == RequestType::write_lines ? line_bytes : 0))
    return std::nullopt;
  request.response_bytes += type == RequestType::load_words ? count * kWordBytes : line_bytes;
  return request;
}

std::vector<std::byte> make_response(ResponseStatus status, Bytes body) {
  std::vector<std::byte> response;
  append_value(response, ResponseHeader{status});
  append_bytes(response, body);
  return response;
}

std::vector<std::byte> make_failure_response(const Error& error) {
  const auto code = static_cast<std::uint64_t>(error.code);
  std::vector<std::byte> response = make_response(ResponseStatus::failure, get_value_bytes(code));
  append_bytes(response, to_bytes(error.message));
  return response;
}

ShardState::ShardState(const ShardMap& map, ShardId shard, ReplicaMemory& memory,
                       const ExecutorClock& clock)
    : map_(map),
      shard_(shard),
      device_(memory.get_address(), map.geometry),
      segments_(map, shard, device_, memory),
      executor_(device_, clock),
      results_(map.geometry.port_count) {
  executor_.get_memory().set_segments(segments_);
}

bool ShardState::is_own_range(PoolOffset offset, std::uint64_t size) const {
  const ShardExtent extent = map_.find_extent(offset);
  return extent.shard == shard_ && is_range_below(offset, size, extent.end);
}

// Overlaps the cache misses of a batch's changes.
void ShardState::prefetch_word(PoolOffset offset) const {
  if (device_.is_word(offset)) prefetch_for_store(device_.get_address(offset));
}

FaultState ShardState::load_faults(Incarnation issuer) const {
  if (!device_.has_port(issuer)) return {};
  return {device_.get_word(PortLine::get_faults_offset(get_node_id(issuer))).load()};
}

bool ShardState::is_attached(Incarnation issuer) const {
  if (issuer == Incarnation::none) return true;
  if (!device_.has_port(issuer)) return false;
  return is_attached_in_shard(device_.load_port(get_node_id(issuer)), issuer, shard_);
}

bool ShardState::has_revoked(Incarnation incarnation) const {
  return device_.has_port(incarnation) &&
         device_.load_port(get_node_id(incarnation)).has_revoked(incarnation);
}

ResponseHeader ShardState::check_issuer(Incarnation issuer) const {
  const FaultState faults = load_faults(issuer);
  if (faults.is_cut() || !is_attached(issuer)) return {ResponseStatus::detached};
  if (faults.is_stalled()) return {ResponseStatus::stalled};
  const auto delay = std::chrono::ceil<std::chrono::microseconds>(faults.get_delay());
  return {ResponseStatus::success, static_cast<std::uint32_t>(delay.count())};
}

void ShardState::register_incarnation(Incarnation incarnation) {
  if (shard_ == kRootShard || !device_.has_port(incarnation)) return;
  const NodeId node_id = get_node_id(incarnation);
  if (device_.load_port(node_id).incarnation >= incarnation) return;
  executor_.get_written_lines().clear_port(node_id);
  executor_.get_memory().update_word(Geometry::get_port_offset(node_id), [&](std::uint64_t) {
    return PortWord{incarnation, PortState::attached}.encode();
  });
}

std::size_t ShardState::serve_read(const Request& request, MutableBytes output) const {
  const Incarnation issuer = request.header.issuer;
  const std::size_t count = request.header.entry_count;
  ResponseHeader header = check_issuer(issuer);
  MutableBytes rest = output.subspan(sizeof header);
  bool is_denied = false;
  if (request.header.type == RequestType::read_lines) {
    // Overlaps the cache misses of a batch of small reads. A prefetch cannot fault.
    for (std::size_t index = 0; index < count; ++index) {
      const PoolOffset offset = request.get_entry<PoolRange>(index).offset;
      if (device_.is_word(offset)) __builtin_prefetch(device_.get_address(offset));
    }
  }
  for (std::size_t index = 0; index < count && header.status == ResponseStatus::success; ++index) {
    const PoolRange range = request.header.type == RequestType::read_lines
                                ? request.get_entry<PoolRange>(index)
                                : PoolRange{request.get_entry<PoolOffset>(index), kWordBytes};
    const MutableBytes bytes = rest.first(range.size);
    rest = rest.subspan(range.size);
    const bool is_own = is_own_range(range.offset, range.size);
    if (is_own && device_.is_line_range(range.offset, range.size)) {
      segments_.load_lines(range.offset, bytes);
    } else if (is_own && request.header.type == RequestType::load_words &&
               device_.is_word(range.offset)) {
      const std::uint64_t word = segments_.count_released_bytes(range.offset) == 0
                                     ? device_.get_word(range.offset).load()
                                     : 0;
      std::ranges::copy(get_value_bytes(word), bytes.begin());
    } else {
      std::ranges::fill(bytes, std::byte{0xff});
      is_denied = issuer != Incarnation::none;
    }
  }
  order_loads();  // The copies, then the port word.
  if (is_denied || !is_attached(issuer)) header = {ResponseStatus::detached};
  std::memcpy(output.data(), &header, sizeof header);
  return header.status == ResponseStatus::success ? output.size() : sizeof header;
}

void ShardState::prepare_memory(const Request& request, ReplicaLock& lock) {
  SegmentMemory::Allocations allocations;
  const RequestHeader& header = request.header;
  const std::size_t count = is_attached(header.issuer) ? header.entry_count : 0;
  for (std::size_t index = 0; header.type == RequestType::execute && index < count; ++index) {
    const WordOperation operation = request.get_entry<ShardOperation>(index).decode();
    if (device_.is_permission_change(operation) && is_own_range(operation.offset, kWordBytes))
      segments_.anticipate_operation(operation, lock, allocations);
  }
  for (std::size_t index = 0; header.type == RequestType::write_lines && index < count; ++index) {
    const auto range = request.get_entry<PoolRange>(index);
    if (is_own_range(range.offset, range.size))
      segments_.anticipate_stores(range, lock, allocations);
  }
  segments_.set_allocations(std::move(allocations));
}

std::vector<std::byte> ShardState::execute_request(const Request& request,
                                                   const SilenceMeter& measure_silence) {
  const Incarnation issuer = request.header.issuer;
  ResponseHeader header = check_issuer(issuer);
  std::vector<std::byte> response(sizeof header);
  if (header.status != ResponseStatus::success) return make_response(header.status);
  switch (request.header.type) {
    case RequestType::attach: {
      const Result<AttachResponse> result = attach_port(
          request.get_entry<AttachRequest>(0), request.closed_incarnation, measure_silence);
      if (!result) return make_failure_response(result.error());
      append_value(response, *result);
      break;
    }
    case RequestType::set_fault:
      if (const Status status = change_fault(request.get_entry<FaultChange>(0)); !status)
        return make_failure_response(status.error());
      break;
    case RequestType::begin_revocation:
      begin_revocations(request, response);
      break;
    case RequestType::revoke:
      finish_revocations(request);
      break;
    default:
      if (const ResponseStatus status = execute_once(request, response);
          status != ResponseStatus::success) {
        return make_response(status);
      }
  }
  std::memcpy(response.data(), &header, sizeof header);
  return response;
}

ResponseStatus ShardState::execute_once(const Request& request, std::vector<std::byte>& response) {
  const ResultKey key{request.header.issuer, request.header.sequence, request.header.slot};
  const bool is_inspection = key.issuer == Incarnation::none;
  const ResultTable::Entry* const entry = is_inspection ? nullptr : results_.find_entry(key);
  if (entry != nullptr && !RACKPOOL_MUTANT(skip_result_table)) {
    RACKPOOL_EVENT(shard_change_repeated);
    append_bytes(response, entry->body);
    // Nothing waits for the response to a request whose slot has been reused.
    return entry->key.sequence == key.sequence ? ResponseStatus::success
                                               : ResponseStatus::wrong_term;
  }
  RACKPOOL_EVENT(shard_change_executed);
  register_incarnation(key.issuer);
  request.header.type == RequestType::execute ? execute_operations(request, response)
                                              : write_lines(request);
  if (!is_attached(key.issuer)) return ResponseStatus::detached;
  if (!is_inspection) {
    const Bytes body = Bytes(response).subspan(sizeof(ResponseHeader));
    results_.store_result(key, body);
    get_record().add_item(ItemKind::result, {}, get_value_bytes(key), body);
  }
  return ResponseStatus::success;
}

void ShardState::execute_operations(const Request& request, std::vector<std::byte>& response) {
  const Incarnation issuer = request.header.issuer;
  ExchangeChain chain;
  for (std::size_t index = 0; index < request.header.entry_count; ++index)
    prefetch_word(request.get_entry<ShardOperation>(index).offset);
  response.reserve(response.size() + request.header.entry_count * kWordBytes);
  // Overlaps the cache misses of the atomics, each of which would wait for its own.
  for (std::size_t index = 0; index < request.header.entry_count; ++index) {
    const PoolOffset offset = request.get_entry<ShardOperation>(index).offset;
    if (device_.is_word(offset)) __builtin_prefetch(device_.get_address(offset));
  }
  for (std::size_t index = 0; index < request.header.entry_count; ++index) {
    WordOperation operation = request.get_entry<ShardOperation>(index).decode();
    chain.execute_operation(operation, [&](WordOperation& plain) {
      plain.result = kAllOnes;
      if (!is_own_range(plain.offset, kWordBytes)) return executor_.detach(issuer);
      if (segments_.prepare_operation(plain)) return executor_.execute(issuer, plain);
      // The claim fails, and its own operand as the result tells the node why.
      plain.result = plain.operand;
    });
    append_value(response, operation.result);
  }
}

void ShardState::write_lines(const Request& request) {
  const Incarnation issuer = request.header.issuer;
  // So that the simulator checks the sealed prefix, which then alone stops a wild store.
  const auto forget_written_lines = [&] {
    if (RACKPOOL_RARE_PATH(forget_written_lines))
      executor_.get_written_lines().clear_port(get_node_id(issuer));
  };
  WireReader data(request.data);
  for (std::size_t index = 0; index < request.header.entry_count; ++index) {
    const auto range = request.get_entry<PoolRange>(index);
    const LineWrite write{range.offset, data.read_bytes(range.size)};
    forget_written_lines();
    is_own_range(range.offset, range.size) ? executor_.write_lines(issuer, write)
                                           : executor_.detach(issuer);
    forget_written_lines();
  }
}

void ShardState::begin_revocations(const Request& request, std::vector<std::byte>& response) {
  const bool is_allowed = shard_ == kRootShard && request.header.issuer != Incarnation::none;
  for (std::size_t index = 0; index < request.header.entry_count; ++index) {
    const auto victim = request.get_entry<Incarnation>(index);
    append_value(response,
                 is_allowed && executor_.begin_revocation(victim) ? victim : Incarnation::none);
  }
}

// The sender may itself be revoked by now. The root's `revoking` is its authority.
void ShardState::finish_revocations(const Request& request) {
  for (std::size_t index = 0; index < request.header.entry_count; ++index) {
    const auto victim = request.get_entry<Incarnation>(index);
    if (victim > Incarnation{kIncarnationMask} || !device_.has_port(victim)) continue;
    register_incarnation(victim);
    if (shard_ != kRootShard || device_.load_port(get_node_id(victim)).state == PortState::revoking)
      executor_.finish_revocation(victim);
  }
}

Result<AttachResponse> ShardState::attach_port(const AttachRequest& request,
                                               Incarnation closed_incarnation,
                                               const SilenceMeter& measure_silence) {
  if (shard_ != kRootShard || request.nonce == 0)
    return make_error(ErrorCode::invalid_argument, "an attach needs the root shard and a nonce");
  const NodeId node_id{
      static_cast<std::uint32_t>(std::min<std::uint64_t>(request.node_id, UINT32_MAX))};
  RACKPOOL_TRY(device_.check_node_id(node_id));
  const FaultState faults = executor_.load_faults(node_id);
  const PortWord port = device_.load_port(node_id);
  RecordingMemory& memory = executor_.get_memory();
  if (memory.peek_word(get_nonce_offset(node_id)) == request.nonce)
    return AttachResponse{port.incarnation, 0, faults.word};
  RACKPOOL_TRY(faults.check_attachable(node_id));
  if ((port.state != PortState::attached || port.incarnation == request.predecessor ||
       port.incarnation == closed_incarnation || measure_silence(node_id) > request.max_silence) &&
      executor_.begin_revocation(port.incarnation)) {
    return AttachResponse{port.incarnation, 1, faults.word};
  }
  RACKPOOL_ASSIGN(incarnation, executor_.attach(node_id, request.first_record_word));
  memory.update_word(get_nonce_offset(node_id), [&](std::uint64_t) { return request.nonce; });
  return AttachResponse{incarnation, 0, faults.word};
}

Status ShardState::change_fault(const FaultChange& change) {
  RACKPOOL_TRY(device_.check_node_id(change.node_id));
  FaultState faults = executor_.load_faults(change.node_id);
  RACKPOOL_TRY(
      faults.apply_fault(static_cast<LinkFault>(change.fault), Duration(change.amount_ns)));
  executor_.set_faults(change.node_id, faults);
  return {};
}

void ShardState::detach_all_ports() {
  for (std::uint32_t id = 0; id < map_.geometry.port_count; ++id)
    executor_.detach(device_.load_port(NodeId{id}).incarnation);
}

void ShardState::begin_copy() {
  copy_ = {map_.list_ranges(shard_)};
  std::ranges::reverse(copy_.ranges);
}

// A line that is zero needs no item: the tail's is zero too, or a record has made it so.
void ShardState::add_nonzero_lines(PoolRange range) {
  static constexpr std::array<std::byte, kLineBytes> kZeroLine{};
  const Bytes bytes(device_.get_address(range.offset), range.size);
  std::size_t run_begin = 0;
  for (std::size_t position = 0; position <= bytes.size(); position += kLineBytes) {
    if (position < bytes.size() && std::memcmp(&bytes[position], kZeroLine.data(), kLineBytes) != 0)
      continue;
    if (run_begin < position) {
      get_record().add_item(ItemKind::lines, range.offset + run_begin,
                            bytes.subspan(run_begin, position - run_begin));
    }
    run_begin = position + kLineBytes;
  }
}

bool ShardState::add_copy_part() {
  std::size_t remaining_bytes = kCopyPartBytes;
  while (!copy_.ranges.empty() && remaining_bytes != 0) {
    PoolRange& range = copy_.ranges.back();
    std::size_t size = std::min(range.size, segments_.count_released_bytes(range.offset));
    if (size == 0) {
      // It ends with the segment, since a load from a released one would allocate its memory.
      const std::uint64_t segment_bytes = map_.geometry.get_segment_bytes();
      size = std::min(
          {range.size, remaining_bytes, segment_bytes - to_integer(range.offset) % segment_bytes});
      add_nonzero_lines({range.offset, size});
      remaining_bytes -= size;
    }
    range = {range.offset + size, range.size - size};
    if (range.size == 0) copy_.ranges.pop_back();
  }
  if (!copy_.ranges.empty()) return true;

  if (RACKPOOL_MUTANT(skip_result_copy)) copy_.node_index = map_.geometry.port_count;
  for (; copy_.node_index < map_.geometry.port_count; ++copy_.node_index, copy_.slot = 0) {
    const std::span entries = results_.get_entries(copy_.node_index);
    for (; copy_.slot < entries.size(); ++copy_.slot) {
      if (get_record().get_size() >= kCopyPartBytes) return true;
      if (const auto& [key, body] = entries[copy_.slot]; key.issuer != Incarnation::none)
        get_record().add_item(ItemKind::result, {}, get_value_bytes(key), body);
    }
  }
  // The copied line may be much older than its arrival.
  if (shard_ == kRootShard && !RACKPOOL_MUTANT(copy_without_time)) executor_.refresh_time();
  std::vector<PackedRange> ranges = executor_.get_written_lines().list_unsealed_ranges(device_);
  ranges.resize(std::min(ranges.size(), kMaxCopiedRangeCount));
  get_record().add_item(ItemKind::end_of_copy, {}, std::as_bytes(std::span(ranges)));
  return false;
}

void ShardState::refresh_local_time() {
  if (shard_ != kRootShard) return;
  get_record().begin_record(/*is_sent=*/false, 0);
  executor_.refresh_time();
}

bool ShardState::apply_items(Bytes items, bool& has_end_of_copy,
                             const std::function<LineArrival()>& measure_arrival) {
  DirectMemory memory(device_);
  for (WireReader headers(items); !headers.get_rest().empty();) {
    const auto item = headers.read_value<ItemHeader>();
    if (!headers.read_bytes(item.size).empty() && item.kind != ItemKind::result)
      prefetch_word(item.offset);
  }
  WireReader reader(items);
  while (!reader.get_rest().empty()) {
    const auto item = reader.read_value<ItemHeader>();
    WireReader contents(reader.read_bytes(item.size));
    if (reader.is_truncated()) return false;
    if (item.kind == ItemKind::word && item.size == kWordBytes && device_.is_word(item.offset)) {
      const std::atomic_ref word = device_.get_word(item.offset);
      const WordOperation change{WordOperation::Kind::compare_exchange, item.offset,
                                 contents.read_value<std::uint64_t>(), word.load()};
      word.store(change.operand, std::memory_order_release);
      if (device_.is_permission_change(change)) executor_.handle_permission_change(change);
    } else if (ExecutorClock& clock = executor_.get_clock();
               item.kind == ItemKind::lines && item.size == kLineBytes &&
               item.offset == clock.get_line_offset() &&
               !(RACKPOOL_MUTANT(keep_tail_offset) && clock.is_running())) {
      // The record for a joiner also gets the line, which is then current.
      executor_.get_memory().store_lines(
          {item.offset,
           clock.adopt_line(contents.read_value<TimeLine>(), measure_arrival()).get_bytes()});
    } else if (item.kind == ItemKind::lines && device_.is_line_range(item.offset, item.size)) {
      memory.store_lines({item.offset, contents.get_rest()});
      // A copy also has the lines of a segment's earlier use.
      if (has_end_of_copy) executor_.inherit_lines({item.offset, item.size});
    } else if (item.kind == ItemKind::result) {
      const auto key = contents.read_value<ResultKey>();
      if (!device_.has_port(key.issuer)) return false;
      results_.store_result(key, contents.get_rest());
    } else if (item.kind == ItemKind::end_of_copy) {
      has_end_of_copy = true;
      while (contents.get_rest().size() >= sizeof(PackedRange))
        executor_.inherit_lines(contents.read_value<PackedRange>().unpack_range());
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace rackpool::shard
