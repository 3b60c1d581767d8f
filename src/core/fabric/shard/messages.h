// The messages of a pool of several devices. Each is a request with exactly one response, from a
// node to a device or from a head to its tail. A transport frames them and matches responses to
// requests. It needs only the limits and the two headers.
//
//   request          entries and data                    response body
//   get_map                                              the encoded map, if it is newer
//   load_words       PoolOffsets                         their words
//   read_lines       PoolRanges; none in a term check    their bytes
//   execute          ShardOperations                     their results
//   write_lines      PoolRanges, then their bytes
//   attach           one AttachRequest                   an AttachResponse
//   begin_revocation Incarnations                        each that is now `revoking`, or none
//   revoke           Incarnations
//   set_fault        one FaultChange
//   replicate        see record.h                        see record.h
//
// A head answers a `load_words` without entries once its tail has acknowledged all earlier changes.
#pragma once

#include <bit>

#include "core/fabric/shard/shard_map.h"

namespace rackpool::shard {

static_assert(std::endian::native == std::endian::little, "structures are sent as they are");

inline constexpr std::size_t kMaxEntryCount = 2048;
// Line bytes in one request or response.
inline constexpr std::size_t kMaxDataBytes = std::size_t{256} << 10;
// No request or response is larger. Neither need be aligned in memory.
inline constexpr std::size_t kMaxMessageBytes = std::size_t{512} << 10;

enum class RequestType : std::uint16_t {
  get_map = 1,
  load_words,
  read_lines,
  execute,
  write_lines,
  attach,
  begin_revocation,
  revoke,
  set_fault,
  replicate,
};

struct RequestHeader {
  RequestType type{};
  std::uint16_t entry_count = 0;
  ShardId shard{};
  // 0 in a `get_map` for any pool.
  std::uint64_t pool_id = 0;
  // In a `get_map`, the version of the sender's map.
  std::uint64_t term = 0;
  // Incarnation::none for an inspection link and for a device.
  Incarnation issuer = Incarnation::none;
  // Identify an `execute` or a `write_lines`. An issuer has one unanswered request in each slot,
  // and its sequence numbers rise.
  std::uint64_t sequence : 48 = 0;
  std::uint64_t slot : 16 = 0;
};

enum class ResponseStatus : std::uint32_t {
  // The issuer was attached to the shard after the last access.
  success = 1,
  // The replica does not serve the request's term, or ceased to. The request may have taken effect.
  wrong_term,
  // An injected fault stalls the issuer's link, and the request had no effect.
  stalled,
  detached,
  // The body is an ErrorCode of 8 bytes, and its message.
  failure,
};

struct ResponseHeader {
  ResponseStatus status{};
  // The injected delay of the issuer's link, which the link itself waits for.
  std::uint32_t delay_us = 0;
};

// A WordOperation without its result.
struct ShardOperation {
  std::uint64_t kind = 0;
  PoolOffset offset{};
  std::uint64_t operand = 0;
  std::uint64_t expected = 0;
  std::uint64_t checksum = 0;

  [[nodiscard]] WordOperation decode() const {
    return {static_cast<WordOperation::Kind>(kind), offset, operand, expected, kAllOnes, checksum};
  }
};

struct AttachRequest {
  std::uint64_t node_id = 0;
  std::uint64_t first_record_word = 0;
  Incarnation predecessor = Incarnation::none;
  // Random and not zero. It identifies the repetitions of one attach.
  std::uint64_t nonce = 0;
  // The attach revokes an incarnation that has sent nothing to the root's head for this long. If
  // that device saw no close of its connection and it was the last node, nothing else frees its
  // port.
  Duration max_silence = Duration::max();
};

struct AttachResponse {
  Incarnation incarnation = Incarnation::none;
  // 1 if `incarnation` is the port's previous one, which is now `revoking`. The sender completes
  // that revocation, and repeats its request.
  std::uint64_t needs_revocation = 0;
  // The port's FaultState.
  std::uint64_t faults = 0;
};

struct FaultChange {
  NodeId node_id{};
  // A LinkFault.
  std::uint32_t fault = 0;
  std::int64_t amount_ns = 0;
};

}  // namespace rackpool::shard
