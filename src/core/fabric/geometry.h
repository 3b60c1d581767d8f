// The pool's address space, as the fabric sees it.
//
//   port words | permission words | node records | control words | segments
//
// Port and permission words are device registers: any port loads them, and only the fabric changes
// them. A record accepts uncached stores from its own node. Control words accept atomics from any
// node. A writable segment accepts line write-backs from its owner, past its sealed prefix.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>

#include "core/base/simulation.h"
#include "rackpool/types.h"

namespace rackpool {

inline constexpr std::uint64_t kWordBytes = 8;
inline constexpr std::uint64_t kLineBytes = 64;
inline constexpr std::uint64_t kWordsPerLine = kLineBytes / kWordBytes;
inline constexpr std::uint64_t kRecordBytes = 256;
// The granularity of a segment's sealed prefix: a page. The simulator's segments are about as small
// as one page, and it has no page tables.
#ifdef RACKPOOL_SIMULATION
inline constexpr std::uint64_t kSealBytes = 256;
#else
inline constexpr std::uint64_t kSealBytes = 4096;
#endif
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

struct Permission {
  static constexpr int kSealedShift = kIncarnationBits + 1;
  static constexpr int kLabelShift = 56;
  // The bit of `label` for an owner that publishes nothing outside the sealed prefix.
  static constexpr std::uint8_t kRewritableLabel = 16;
  // The whole `label` of a segment that holds buckets of the index.
  static constexpr std::uint8_t kIndexLabel = 128;

  Incarnation owner = Incarnation::none;
  bool is_writable = false;
  // Eight bits for the layers above, which the fabric interprets only in `is_write_once` and
  // `holds_index`.
  std::uint16_t label = 0;
  // The prefix that even the owner cannot write. A multiple of kSealBytes, and at most the
  // segment's size.
  std::uint64_t sealed_bytes = 0;

  [[nodiscard]] static constexpr Permission decode(std::uint64_t word) {
    return {Incarnation{word & kIncarnationMask}, (word >> kIncarnationBits & 1) != 0,
            static_cast<std::uint8_t>(word >> kLabelShift),
            (word % (std::uint64_t{1} << kLabelShift) >> kSealedShift) * kSealBytes};
  }
  [[nodiscard]] constexpr std::uint64_t encode() const {
    return to_integer(owner) | std::uint64_t{is_writable} << kIncarnationBits |
           sealed_bytes / kSealBytes << kSealedShift | std::uint64_t{label} << kLabelShift;
  }
  // Whether the owner is denied other contents for a line that it has written since the segment
  // became writable, unless they end with `get_overwrite_key`.
  [[nodiscard]] constexpr bool is_write_once() const {
    return label != 0 && (label & kRewritableLabel) == 0;
  }
  // Whether the segment accepts compare-exchanges from any node, and no line writes.
  [[nodiscard]] constexpr bool holds_index() const { return label == kIndexLabel && !is_writable; }
  // Returns the size of the segment's prefix that `issuer` cannot write.
  [[nodiscard]] constexpr std::uint64_t get_read_only_bytes(Incarnation issuer,
                                                            std::uint64_t segment_bytes) const {
    return owner == issuer && is_writable ? std::min(sealed_bytes, segment_bytes) : segment_bytes;
  }
  friend bool operator==(const Permission&, const Permission&) = default;
};

// A port moves through these states in order, and may skip `detached`.
enum class PortState : std::uint64_t { unused, attached, detached, revoking, revoked };

struct PortWord {
  static constexpr std::uint64_t kQuarantinedBit = std::uint64_t{1} << 63;

  // The port's latest incarnation.
  Incarnation incarnation = Incarnation::none;
  PortState state = PortState::unused;
  // The incarnation is revoked, but its host may still write dirty lines back into its writable
  // ranges. Only a device that cannot block a host sets this, and then refuses to attach the port.
  bool is_quarantined = false;

  [[nodiscard]] static constexpr PortWord decode(std::uint64_t word) {
    return {Incarnation{word & kIncarnationMask},
            PortState{(word & ~kQuarantinedBit) >> kIncarnationBits},
            (word & kQuarantinedBit) != 0};
  }
  [[nodiscard]] constexpr std::uint64_t encode() const {
    return to_integer(incarnation) | to_integer(state) << kIncarnationBits |
           (is_quarantined ? kQuarantinedBit : 0);
  }
  // Whether `other`, an incarnation of this port, can neither change a word nor complete a read.
  // False for an all-ones word.
  [[nodiscard]] constexpr bool has_revoked(Incarnation other) const {
    return state <= PortState::revoked &&
           (other < incarnation || (other == incarnation && state == PortState::revoked));
  }
  // Whether a new incarnation may attach.
  [[nodiscard]] constexpr bool is_free() const {
    return state == PortState::unused || (state == PortState::revoked && !is_quarantined);
  }
  // Whether other nodes may change `permission`, whose owner is an incarnation of this port.
  [[nodiscard]] bool allows_takeover(const Permission& permission) const {
    if (RACKPOOL_MUTANT(ignore_quarantine)) return has_revoked(permission.owner);
    return has_revoked(permission.owner) &&
           !(permission.is_writable && is_quarantined && permission.owner == incarnation);
  }
};

// A range of the address space and the word at each of its offsets.
struct WordFill {
  PoolOffset offset{};
  std::uint64_t bytes = 0;
  std::function<std::uint64_t(PoolOffset)> get_word;
};

// Bits that a table may XOR into its empty words, so that a copy of one is invalid elsewhere.
[[nodiscard]] constexpr std::uint64_t get_position_bits(PoolOffset offset) {
  return to_integer(offset) / kWordBytes % (1 << 20) << 17;
}

// Stored in the pool's header. Only `segment_count` can change, by taking spare segments.
struct Geometry {
  // Random and non-zero.
  std::uint64_t pool_id = 0;
  std::uint64_t port_count = 0;
  // As of the time when the pool was opened. Layout has the current count.
  std::uint64_t segment_count = 0;
  // log2 of the segment size.
  std::uint64_t segment_shift = 0;
  std::uint64_t control_bytes = 0;
  // The latency profile's cost of a round trip, or 0.
  std::uint64_t round_trip_latency_ns = 0;
  // Settings of the layers above, which the fabric stores without interpreting them.
  std::array<std::uint64_t, 23> parameters{};
  // 1 if the pool is for the native back end, and 0 if it is for those that simulate the cache.
  std::uint64_t is_native = 0;
  // The line of size_words.h among the control words, or 0 if the pool cannot grow.
  PoolOffset size_words{};
  // Each table in the address space has this many unused entries after those of the existing
  // segments, so that no offset changes when the pool grows.
  std::uint64_t spare_segment_count = 0;

  [[nodiscard]] std::uint64_t get_segment_bytes() const {
    return std::uint64_t{1} << segment_shift;
  }
  [[nodiscard]] std::uint64_t get_segment_capacity() const {
    return segment_count + spare_segment_count;
  }
  // `count` is at most the capacity.
  [[nodiscard]] Geometry with_segment_count(std::uint64_t count) const {
    Geometry result = *this;
    result.spare_segment_count = get_segment_capacity() - count;
    result.segment_count = count;
    return result;
  }
  // Each port word has a line of its own.
  [[nodiscard]] static PoolOffset get_port_offset(NodeId node_id) {
    return PoolOffset{to_integer(node_id) * kLineBytes};
  }
  [[nodiscard]] PoolOffset get_permission_offset(SegmentId segment) const {
    return PoolOffset{port_count * kLineBytes + to_integer(segment) * kWordBytes};
  }
  [[nodiscard]] PoolOffset get_record_offset(NodeId node_id) const {
    return get_permission_offset(SegmentId{0}) +
           round_up(get_segment_capacity() * kWordBytes, kLineBytes) +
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
  // The end of the largest pool that this one can grow to. A mapping extends to it.
  [[nodiscard]] PoolOffset get_capacity_end_offset() const {
    return get_end_offset() + (spare_segment_count << segment_shift);
  }
};

}  // namespace rackpool
