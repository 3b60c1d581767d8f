// The pool's address space, as the fabric sees it.
//
//   port words | permission words | node records | control words | segments
//
// Port and permission words are device registers: any port loads them, and only the fabric changes
// them. A record accepts uncached stores from its own node. Control words accept atomics from any
// node. Segments accept line write-backs from their owner while they are writable.
#pragma once

#include <array>
#include <cstdint>

#include "rackpool/types.h"

namespace rackpool {

inline constexpr std::uint64_t kWordBytes = 8;
inline constexpr std::uint64_t kLineBytes = 64;
inline constexpr std::uint64_t kWordsPerLine = kLineBytes / kWordBytes;
inline constexpr std::uint64_t kRecordBytes = 256;
// What a detached port reads.
inline constexpr std::uint64_t kAllOnes = ~std::uint64_t{0};
// Every pool offset is below 2^kOffsetBits (16 TiB).
inline constexpr int kOffsetBits = 44;

[[nodiscard]] constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

template <typename Enum>
[[nodiscard]] constexpr std::underlying_type_t<Enum> to_integer(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

enum class PoolOffset : std::uint64_t {};
enum class SegmentId : std::uint32_t {};

[[nodiscard]] constexpr PoolOffset operator+(PoolOffset offset, std::uint64_t bytes) {
  return PoolOffset{to_integer(offset) + bytes};
}
[[nodiscard]] constexpr std::uint64_t operator-(PoolOffset end, PoolOffset start) {
  return to_integer(end) - to_integer(start);
}

// An incarnation is a node id under the count of that id's attachments, which starts at 1. The
// fabric refuses to attach an id whose count is exhausted.
inline constexpr int kNodeIdBits = 11;
inline constexpr int kIncarnationBits = 36;
inline constexpr std::uint64_t kIncarnationMask = (std::uint64_t{1} << kIncarnationBits) - 1;
static_assert(kMaxNodeCount == 1U << kNodeIdBits);

[[nodiscard]] constexpr NodeId get_node_id(Incarnation incarnation) {
  return NodeId{static_cast<std::uint32_t>(to_integer(incarnation) % kMaxNodeCount)};
}

// A port moves through these states in order, and may skip `detached`.
enum class PortState : std::uint64_t { unused, attached, detached, revoking, revoked };

struct PortWord {
  // The port's latest incarnation.
  Incarnation incarnation = Incarnation::none;
  PortState state = PortState::unused;

  [[nodiscard]] static constexpr PortWord decode(std::uint64_t word) {
    return {Incarnation{word & kIncarnationMask}, PortState{word >> kIncarnationBits}};
  }
  [[nodiscard]] constexpr std::uint64_t encode() const {
    return to_integer(incarnation) | to_integer(state) << kIncarnationBits;
  }
  // Whether `other`, an incarnation of this port, is revoked. False for an all-ones word.
  [[nodiscard]] constexpr bool has_revoked(Incarnation other) const {
    return state <= PortState::revoked &&
           (other < incarnation || (other == incarnation && state == PortState::revoked));
  }
};

struct Permission {
  Incarnation owner = Incarnation::none;
  bool is_writable = false;
  // Bits for the layers above, which the fabric stores without interpreting them.
  std::uint16_t label = 0;

  [[nodiscard]] static constexpr Permission decode(std::uint64_t word) {
    return {Incarnation{word & kIncarnationMask}, (word >> kIncarnationBits & 1) != 0,
            static_cast<std::uint16_t>(word >> 48)};
  }
  [[nodiscard]] constexpr std::uint64_t encode() const {
    return to_integer(owner) | std::uint64_t{is_writable} << kIncarnationBits |
           std::uint64_t{label} << 48;
  }
  friend bool operator==(const Permission&, const Permission&) = default;
};

// A range of the address space in which every word equals `word`.
struct WordFill {
  PoolOffset offset{};
  std::uint64_t bytes = 0;
  std::uint64_t word = 0;
};

// Fixed when the pool is created, and stored in its header.
struct Geometry {
  // Random and non-zero.
  std::uint64_t pool_id = 0;
  std::uint64_t port_count = 0;
  std::uint64_t segment_count = 0;
  // log2 of the segment size.
  std::uint64_t segment_shift = 0;
  std::uint64_t control_bytes = 0;
  // The latency profile's cost of a round trip, or 0.
  std::uint64_t round_trip_latency_ns = 0;
  // Settings of the layers above, which the fabric stores without interpreting them.
  std::array<std::uint64_t, 24> parameters{};

  [[nodiscard]] std::uint64_t get_segment_bytes() const {
    return std::uint64_t{1} << segment_shift;
  }
  // Each port word has a line of its own.
  [[nodiscard]] static PoolOffset get_port_offset(NodeId node_id) {
    return PoolOffset{to_integer(node_id) * kLineBytes};
  }
  [[nodiscard]] PoolOffset get_permission_offset(SegmentId segment) const {
    return PoolOffset{port_count * kLineBytes + to_integer(segment) * kWordBytes};
  }
  [[nodiscard]] PoolOffset get_record_offset(NodeId node_id) const {
    return get_permission_offset(SegmentId{0}) + round_up(segment_count * kWordBytes, kLineBytes) +
           to_integer(node_id) * kRecordBytes;
  }
  [[nodiscard]] PoolOffset get_control_offset() const {
    return get_record_offset(NodeId{0}) + port_count * kRecordBytes;
  }
  // Segments are aligned to their size.
  [[nodiscard]] PoolOffset get_segment_offset(SegmentId segment) const {
    const std::uint64_t control_end = to_integer(get_control_offset()) + control_bytes;
    const std::uint64_t first = (control_end + get_segment_bytes() - 1) >> segment_shift;
    return PoolOffset{(first + to_integer(segment)) << segment_shift};
  }
  [[nodiscard]] PoolOffset get_end_offset() const {
    return get_segment_offset(SegmentId{static_cast<std::uint32_t>(segment_count)});
  }
};

}  // namespace rackpool
