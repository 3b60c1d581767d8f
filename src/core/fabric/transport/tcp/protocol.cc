#include "core/fabric/transport/tcp/protocol.h"

#include <optional>

namespace rackpool::tcp {
namespace {

bool is_valid_header(const FrameHeader& header) {
  const std::size_t count = header.entry_count;
  const std::size_t size = header.payload_bytes;
  if (count > kMaxEntryCount) return false;
  switch (header.type) {
    case FrameType::open:
      return count == 0 && size == sizeof(OpenRequest);
    case FrameType::inject_fault:
      return count == 0 && size == sizeof(FaultRequest);
    case FrameType::execute:
      return size == count * sizeof(WireOperation);
    case FrameType::read_lines:
      return size == count * sizeof(PoolRange);
    case FrameType::read_sparse_lines:
      return count == 1 && size == sizeof(PoolRange);
    case FrameType::write_lines:
      return size >= count * sizeof(PoolRange) && size - count * sizeof(PoolRange) <= kMaxDataBytes;
    case FrameType::revoke:
      return size == count * sizeof(Incarnation);
    default:
      return false;
  }
}

// Returns the total size of the frame's ranges, or nullopt if that exceeds kMaxDataBytes.
std::optional<std::size_t> sum_range_sizes(const Frame& frame) {
  std::size_t total_bytes = 0;
  for (std::size_t index = 0; index < frame.header.entry_count; ++index) {
    const std::uint64_t size = read_wire_value<PoolRange>(frame.payload, index).size;
    if (size > kMaxDataBytes - total_bytes) return std::nullopt;
    total_bytes += size;
  }
  return total_bytes;
}

bool is_valid_payload(const Frame& frame) {
  const std::size_t count = frame.header.entry_count;
  switch (frame.header.type) {
    case FrameType::execute:
      for (std::size_t index = 0; index < count; ++index) {
        if (read_wire_value<WireOperation>(frame.payload, index).kind >
            to_integer(WordOperation::Kind::chained_compare_exchange)) {
          return false;
        }
      }
      return true;
    case FrameType::read_lines:
    case FrameType::read_sparse_lines:
      return sum_range_sizes(frame).has_value();
    case FrameType::write_lines:
      return sum_range_sizes(frame) == frame.payload.size() - count * sizeof(PoolRange);
    default:
      return true;
  }
}

}  // namespace

ParsedRequest parse_request(Bytes input) {
  using State = ParsedRequest::State;
  if (input.size() < sizeof(FrameHeader)) return {State::incomplete, sizeof(FrameHeader)};
  const auto header = read_wire_value<FrameHeader>(input);
  if (!is_valid_header(header)) return {State::malformed};
  const std::size_t frame_bytes = sizeof header + header.payload_bytes;
  if (input.size() < frame_bytes) return {State::incomplete, frame_bytes};
  const Frame frame{header, input.subspan(sizeof header, header.payload_bytes)};
  return {is_valid_payload(frame) ? State::complete : State::malformed, frame_bytes, frame};
}

}  // namespace rackpool::tcp
