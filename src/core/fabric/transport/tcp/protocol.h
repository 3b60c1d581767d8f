// The wire protocol between a link and the pool process.
//
// A frame is a FrameHeader and a payload. A connection starts with an `open` request, and may send
// another while it has no incarnation. Requests may be pipelined; the pool process executes them in
// order and sends one response for each.
//
//   request         payload                                    response payload
//   open            OpenRequest                                OpenResponse
//   execute         entry_count WireOperations                 entry_count results
//   read_lines      entry_count PoolRanges                     their bytes
//   write_lines     entry_count PoolRanges, then their bytes
//   revoke          entry_count Incarnations
//   inject_fault    FaultRequest
//   read_sparse_lines  one PoolRange                          its bytes, as in sparse_lines.h
#pragma once

#include <bit>
#include <cstring>
#include <type_traits>

#include "core/fabric/geometry.h"
#include "core/fabric/operations.h"

namespace rackpool::tcp {

static_assert(std::endian::native == std::endian::little, "structures are sent as they are");

// "RPoolTCP", then the version. Both lead every version's `open` request.
inline constexpr std::uint64_t kProtocolMagic = 0x5043546c6f6f5052;
inline constexpr std::uint64_t kProtocolVersion = 4;

inline constexpr std::size_t kMaxEntryCount = 512;
// Line bytes in one request or response.
inline constexpr std::size_t kMaxDataBytes = std::size_t{256} << 10;
inline constexpr std::size_t kMaxErrorMessageBytes = 1024;

enum class FrameType : std::uint16_t {
  open = 1,
  execute,
  read_lines,
  write_lines,
  revoke,
  inject_fault,
  read_sparse_lines,
  // Responses.
  success = 0x100,
  // The incarnation is not attached, and the request may have had no effect.
  detached,
  // `entry_count` is an ErrorCode, and the payload is its message.
  failure,
};

struct FrameHeader {
  FrameType type{};
  std::uint16_t entry_count = 0;
  std::uint32_t payload_bytes = 0;
};

struct OpenRequest {
  enum class Role : std::uint64_t {
    // Reads and injects faults, without a port.
    inspect,
    // Attaches a new incarnation of `node_id`; `incarnation` is its predecessor.
    attach,
    // Adds this connection to `incarnation`. Losing any of its connections detaches it.
    join,
  };
  std::uint64_t magic = kProtocolMagic;
  std::uint64_t version = kProtocolVersion;
  Role role = Role::inspect;
  // The pool that the client expects, or 0 for any.
  std::uint64_t pool_id = 0;
  Incarnation incarnation = Incarnation::none;
  std::uint64_t first_record_word = 0;
  NodeId node_id{};
  std::uint32_t padding = 0;
};

struct OpenResponse {
  Incarnation incarnation = Incarnation::none;
  // How many connections one link may have, so that the pool process has descriptors for all.
  std::uint64_t max_connection_count = 0;
  Geometry geometry;
};

struct WireOperation {
  std::uint64_t kind;
  PoolOffset offset;
  std::uint64_t operand;
  std::uint64_t expected;
  std::uint64_t checksum;
};

struct FaultRequest {
  NodeId node_id;
  std::uint32_t fault;
  std::int64_t amount_ns;
};

// A structure without padding, so that sending it discloses no other memory.
template <typename T>
concept WireType = std::has_unique_object_representations_v<T>;

template <WireType T>
[[nodiscard]] Bytes get_wire_bytes(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

// Returns element `index` of the array of T at the start of `bytes`, which must hold it.
template <WireType T>
[[nodiscard]] T read_wire_value(Bytes bytes, std::size_t index = 0) {
  T value;
  std::memcpy(static_cast<void*>(&value), bytes.data() + index * sizeof(T), sizeof(T));
  return value;
}

struct Frame {
  FrameHeader header;
  Bytes payload;
};

struct ParsedRequest {
  enum class State { complete, incomplete, malformed };
  State state;
  // The whole frame's size, or the header's while that is incomplete.
  std::size_t frame_bytes = 0;
  Frame frame;
};

// Parses the request at the start of `input`, which is untrusted. A header that exceeds a limit is
// malformed before any of its payload arrives. In a complete request, all sizes are consistent.
[[nodiscard]] ParsedRequest parse_request(Bytes input);

}  // namespace rackpool::tcp
