#include "services/pool_process/client_session.h"

#include "core/base/errors.h"
#include "core/fabric/transport/tcp/sparse_lines.h"

namespace rackpool::tcp {
namespace {

constexpr std::size_t kMinReceiveBytes = 16384;
// The output is sent at this size, which also bounds how long one connection occupies a thread.
constexpr std::size_t kSendThresholdBytes = 65536;
// The same for reads of tables. A recovery reads the whole index against a deadline, and a
// busy loop takes tens of milliseconds to return to a connection.
constexpr std::size_t kTableSendThresholdBytes = kMaxDataBytes * 3 / 4;
// How often a held request checks for a heal, a cut or a closed connection.
constexpr Duration kFaultPollInterval = std::chrono::milliseconds(5);

// The ports share three quarters of the descriptors. The rest are for inspection links and joins.
std::uint64_t compute_connection_share(const Geometry& geometry) {
  return sysconf(_SC_OPEN_MAX) * 3 / 4 / geometry.port_count;
}

}  // namespace

MutableBytes ClientSession::reserve_input() {
  return input_.reserve(std::max(missing_bytes_, kMinReceiveBytes));
}

void ClientSession::commit_input(std::size_t size) {
  input_.commit(size);
  arrival_time_.reset();
}

ClientSession::Action ClientSession::process_requests() {
  std::size_t threshold_bytes = kSendThresholdBytes;
  while (output_.get_size() < threshold_bytes) {
    const ParsedRequest request = parse_request(input_.get_bytes());
    if (request.state == ParsedRequest::State::malformed ||
        (!is_open_ && request.frame_bytes > sizeof(FrameHeader) + sizeof(OpenRequest))) {
      return Action::close;
    }
    if (request.state == ParsedRequest::State::incomplete) {
      missing_bytes_ = request.frame_bytes - input_.get_size();
      return Action::receive;
    }
    decode_operations(request.frame);
    if (is_held_by_fault()) return Action::wait;
    service_time_.reset();
    const bool is_reopening =
        request.frame.header.type == FrameType::open && incarnation_ == Incarnation::none;
    if (!(is_open_ && !is_reopening ? handle_request(request.frame) : handle_open(request.frame))) {
      return Action::close;
    }
    if (request.frame.header.type == FrameType::read_sparse_lines)
      threshold_bytes = kTableSendThresholdBytes;
    input_.consume(request.frame_bytes);
  }
  missing_bytes_ = 0;
  return input_.get_size() != 0 ? Action::resume : Action::receive;
}

void ClientSession::decode_operations(const Frame& frame) {
  operations_.clear();
  if (frame.header.type != FrameType::execute) return;
  for (std::size_t index = 0; index < frame.header.entry_count; ++index) {
    const auto wire = read_wire_value<WireOperation>(frame.payload, index);
    operations_.push_back({static_cast<WordOperation::Kind>(wire.kind), wire.offset, wire.operand,
                           wire.expected, 0, wire.checksum});
  }
}

bool ClientSession::is_attached() const {
  return incarnation_ == Incarnation::none ? service_.get_mapping().is_intact()
                                           : service_.get_device().is_attached(incarnation_);
}

bool ClientSession::is_held_by_fault() {
  if (incarnation_ == Incarnation::none) return false;
  const PoolMapping& mapping = service_.get_mapping();
  const FaultState faults = service_.load_faults(get_node_id(incarnation_));
  if (faults.word == 0 && service_.get_device().get_geometry().round_trip_latency_ns == 0)
    return false;
  if (!is_attached()) return false;
  const TimePoint now = get_system_runtime().get_time();
  if (!arrival_time_) arrival_time_ = now;
  if (!service_time_) {
    service_time_ = mapping.get_line_queues().reserve_round_trip(
        service_.get_device().get_geometry(), operations_, *arrival_time_);
  }
  const TimePoint due_time =
      faults.is_stalled() ? TimePoint::max() : *service_time_ + faults.get_delay();
  resume_time_ = std::min(due_time, now + kFaultPollInterval);
  return now < due_time;
}

Result<Incarnation> ClientSession::admit_client(const OpenRequest& request) {
  if (request.version != kProtocolVersion) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the pool process speaks protocol version ", kProtocolVersion,
                                  ", not version ", request.version));
  }
  RACKPOOL_TRY(service_.check_pool(request.pool_id));
  const Device& device = service_.get_device();
  switch (request.role) {
    case OpenRequest::Role::inspect:
      return Incarnation::none;
    case OpenRequest::Role::attach:
      return service_.attach(request.node_id, request.first_record_word, request.incarnation,
                             socket_);
    case OpenRequest::Role::join:
      RACKPOOL_TRY(device.check_node_id(get_node_id(request.incarnation)));
      if (request.incarnation > Incarnation{kIncarnationMask} ||
          !device.is_attached(request.incarnation)) {
        return make_error(ErrorCode::fenced, "the incarnation is not attached");
      }
      return request.incarnation;
  }
  return make_error(ErrorCode::invalid_argument,
                    concatenate("unknown connection role ", to_integer(request.role)));
}

bool ClientSession::handle_open(const Frame& frame) {
  if (frame.header.type != FrameType::open) return false;
  const auto request = read_wire_value<OpenRequest>(frame.payload);
  if (request.magic != kProtocolMagic) return false;
  const Result<Incarnation> incarnation = admit_client(request);
  if (!incarnation) {
    append_failure(incarnation.error());
    return false;
  }
  is_open_ = true;
  incarnation_ = *incarnation;
  const Geometry& geometry = service_.get_device().get_geometry();
  append_header(FrameType::success, sizeof(OpenResponse));
  output_.append(
      get_wire_bytes(OpenResponse{incarnation_, compute_connection_share(geometry), geometry}));
  return true;
}

bool ClientSession::handle_request(const Frame& frame) {
  const std::size_t response_begin = output_.get_size();
  switch (frame.header.type) {
    case FrameType::execute:
      service_.execute(incarnation_, operations_);
      append_header(FrameType::success, operations_.size() * kWordBytes);
      for (const WordOperation& operation : operations_) {
        output_.append(get_wire_bytes(operation.result));
      }
      break;
    case FrameType::read_lines:
      read_lines(frame);
      break;
    case FrameType::read_sparse_lines:
      read_sparse_lines(read_wire_value<PoolRange>(frame.payload));
      break;
    case FrameType::write_lines:
      write_lines(frame);
      break;
    case FrameType::revoke:
      for (std::size_t index = 0; index < frame.header.entry_count; ++index) {
        service_.revoke(incarnation_, read_wire_value<Incarnation>(frame.payload, index));
      }
      append_header(FrameType::success, 0);
      break;
    case FrameType::inject_fault: {
      const auto request = read_wire_value<FaultRequest>(frame.payload);
      const Status status = service_.inject_fault(
          request.node_id, static_cast<LinkFault>(request.fault), Duration(request.amount_ns));
      status ? append_header(FrameType::success, 0) : append_failure(status.error());
      break;
    }
    default:
      return false;
  }
  // A successful response therefore proves that the port was attached after the last access.
  if (is_attached()) return true;
  output_.truncate(response_begin);
  append_header(FrameType::detached, 0);
  return false;
}

void ClientSession::read_lines(const Frame& frame) {
  const Device& device = service_.get_device();
  std::size_t total_bytes = 0;
  for (std::size_t index = 0; index < frame.header.entry_count; ++index) {
    const auto range = read_wire_value<PoolRange>(frame.payload, index);
    total_bytes += range.size;
    // Overlaps the cache misses of a batch of small reads.
    if (range.size != 0 && device.is_line_range(range.offset, range.size)) {
      __builtin_prefetch(device.get_address(range.offset));
      __builtin_prefetch(device.get_address(range.offset + (range.size - kLineBytes)));
    }
  }
  append_header(FrameType::success, total_bytes);
  for (std::size_t index = 0; index < frame.header.entry_count; ++index) {
    const auto range = read_wire_value<PoolRange>(frame.payload, index);
    service_.read_lines(incarnation_, {range.offset, output_.extend(range.size)});
  }
}

void ClientSession::read_sparse_lines(PoolRange range) {
  // One pair for each event loop, not for each of its hundreds of connections.
  thread_local ByteQueue lines;
  thread_local ByteQueue encoding;
  const MutableBytes bytes = lines.reserve(kMaxDataBytes).first(range.size);
  service_.read_lines(incarnation_, {range.offset, bytes});
  const MutableBytes space = encoding.reserve(get_max_sparse_bytes(range.size));
  const std::size_t size = encode_sparse_lines(range.offset, bytes, space);
  append_header(FrameType::success, size);
  output_.append(space.first(size));
}

void ClientSession::write_lines(const Frame& frame) {
  Bytes data = frame.payload.subspan(frame.header.entry_count * sizeof(PoolRange));
  for (std::size_t index = 0; index < frame.header.entry_count; ++index) {
    const auto range = read_wire_value<PoolRange>(frame.payload, index);
    service_.write_lines(incarnation_, {range.offset, data.first(range.size)});
    data = data.subspan(range.size);
  }
  append_header(FrameType::success, 0);
}

void ClientSession::append_header(FrameType type, std::size_t payload_bytes,
                                  std::uint16_t entry_count) {
  output_.append(
      get_wire_bytes(FrameHeader{type, entry_count, static_cast<std::uint32_t>(payload_bytes)}));
}

void ClientSession::append_failure(const Error& error) {
  const Bytes message = to_bytes(std::string_view(error.message).substr(0, kMaxErrorMessageBytes));
  append_header(FrameType::failure, message.size(), static_cast<std::uint16_t>(error.code));
  output_.append(message);
}

}  // namespace rackpool::tcp
