// What the pool records about one segment.
//
//   free -> open -> closed -> retired -> free
//            ^--------'
//
// An open segment has one writer, which only appends. A closed one has no owner: any node may clean
// it, or reopen it to append behind its sealed prefix. A retired one waits for a grace period. The
// open segment of a failed node, and any damaged segment, is unscanned until an index audit closes
// it. The permission word holds this state; all other words are advisory or only confirm it.
#pragma once

#include <span>

#include "core/base/simulation.h"
#include "core/fabric/page_placement.h"
#include "core/heap/block.h"
#include "core/layout/layout.h"

namespace rackpool {

// Bits of Permission::label. A free segment's whole permission word is zero.
inline constexpr std::uint8_t kValueLabel = 1;
inline constexpr std::uint8_t kPageLabel = 2;
// Only a scan of the index can find all slots that reference the segment.
inline constexpr std::uint8_t kUnscannedLabel = 4;
// Every linked object has an intact header, but arbitrary bytes may lie between the objects.
inline constexpr std::uint8_t kUntiledLabel = 8;
// An open segment of a cleaner, which links nothing outside the sealed prefix.
inline constexpr std::uint8_t kCopyLabel = Permission::kRewritableLabel;
// No slot references the segment, but read sections still may.
inline constexpr std::uint8_t kRetiredLabel = 32;
// A closed segment that nobody may reopen, because a destination holds copies of all its values.
// The summary omits this bit.
inline constexpr std::uint8_t kVictimLabel = 64;

// Of a segment of a published index level, which keeps it for good.
[[nodiscard]] inline Permission make_index_permission(const Geometry& geometry,
                                                      Incarnation owner = Incarnation::none) {
  return {owner, false, Permission::kIndexLabel, geometry.get_segment_bytes()};
}

[[nodiscard]] constexpr std::uint8_t get_label(ObjectKind kind, std::uint8_t extra_label = 0) {
  return (kind == ObjectKind::page ? kPageLabel : kValueLabel) | extra_label;
}
[[nodiscard]] constexpr ObjectKind get_kind(const Permission& permission) {
  return (permission.label & kPageLabel) != 0 ? ObjectKind::page : ObjectKind::value;
}
// Whether the label is a kind and exactly `extra_label`.
[[nodiscard]] constexpr bool has_label(const Permission& permission, std::uint8_t extra_label) {
  return permission.label == get_label(get_kind(permission), extra_label);
}

// A segment's words in Layout::segment_words.
struct SegmentWords {
  // A scrambled count of the lines that hold no linked object. Any node adds to it. A stray store
  // decodes as a huge count, so it causes a needless cleaning and never a leak.
  std::uint64_t garbage;
  // Zero, or the claim of the latest cleaner: a truncated epoch above a random number.
  std::uint64_t cleaner;
  // In a page segment, the high bits of its generation, with any SingleCopyMarks::kMark. In a
  // cleaner's bound destination, the id of the victim plus one. Otherwise zero.
  std::uint64_t auxiliary;
  // A SegmentSummary, which only the owner writes. Zero while the segment is free.
  std::uint64_t summary;
};

// A second copy of what the permission word says, so that a stray store into either is noticed.
struct SegmentSummary {
  std::uint64_t label : 8;
  // Permission::sealed_bytes / kSealBytes when the segment was last closed, or copies were sealed.
  std::uint64_t sealed_count : 20;
  std::uint64_t writer_id : kNodeIdBits;
  // Random, and drawn again each time that the segment leaves the free state.
  std::uint64_t generation : 25;
};

// False if a restore, a migration or a loss of memory has zeroed the high bits. Another use of the
// segment may then have the same generation.
[[nodiscard]] constexpr bool is_unique_generation(std::uint64_t page_generation) {
  return page_generation >> 25 != 0;
}

// A page segment's words in Layout::segment_usage; see core/reclamation/page_usage.h.
struct UsageWords {
  std::uint64_t last_use;
  std::uint64_t protection;
};
// In UsageWords::last_use: the segment is to be evicted as soon as it is closed.
inline constexpr std::uint64_t kMarkedBit = std::uint64_t{1} << 63;

// A segment with its permission word.
struct Segment {
  SegmentId id;
  Permission permission;

  [[nodiscard]] ObjectKind get_kind() const { return rackpool::get_kind(permission); }
  [[nodiscard]] bool is_free() const { return permission == Permission{}; }
  [[nodiscard]] bool is_retired() const {
    return permission.owner != Incarnation::none && permission.sealed_bytes == 0 &&
           has_label(permission, kRetiredLabel);
  }
  [[nodiscard]] bool is_closed() const {
    return permission.owner == Incarnation::none && !permission.is_writable &&
           (has_label(permission, 0) || has_label(permission, kUntiledLabel) ||
            has_label(permission, kVictimLabel));
  }
  // Whether only a stray store can have written the permission word.
  [[nodiscard]] bool is_malformed(const Geometry& geometry) const {
    if (is_free() || is_closed() || permission == make_index_permission(geometry)) return false;
    const bool has_valid_label = permission.is_writable
                                     ? has_label(permission, 0) || has_label(permission, kCopyLabel)
                                     : is_retired() || permission.holds_index() ||
                                           has_label(permission, kUnscannedLabel) ||
                                           has_label(permission, kCopyLabel);
    return !has_valid_label || to_integer(permission.owner) < kMaxNodeCount ||
           to_integer(get_node_id(permission.owner)) >= geometry.port_count;
  }
};

// A snapshot, whose words were loaded in no particular order.
struct SegmentState : Segment {
  SegmentWords words;
  UsageWords usage;
  // Decoded from `words`, and at most the sealed prefix.
  std::uint64_t garbage_bytes;
  // How many of the other bytes of a value segment an audit could not prove to be linked.
  std::uint64_t uncertain_bytes;
  // Whether it is a page segment that some host may have mapped.
  bool is_pinned;

  [[nodiscard]] SegmentSummary get_summary() const {
    return std::bit_cast<SegmentSummary>(words.summary);
  }
  // Identifies one use of a page segment, with 64 random bits.
  [[nodiscard]] std::uint64_t get_page_generation() const {
    return words.auxiliary ^ get_summary().generation;
  }
  [[nodiscard]] bool is_single_copy() const {
    return SingleCopyMarks{.page_label = kPageLabel}.is_marked(permission, words.auxiliary);
  }
  [[nodiscard]] std::uint64_t get_live_bytes() const {
    return permission.sealed_bytes - garbage_bytes;
  }
  [[nodiscard]] bool may_be_empty() const { return get_live_bytes() <= uncertain_bytes; }
  // Whether it is free, or any node can make it free without a destination for copies.
  [[nodiscard]] bool is_spare() const {
    return is_free() || is_retired() ||
           (get_kind() == ObjectKind::page && is_closed() && !is_pinned);
  }
  [[nodiscard]] bool is_marked() const {
    return get_kind() == ObjectKind::page && (usage.last_use & kMarkedBit) != 0;
  }
  // Whether the segment is cleaned although no space is needed. Moving up to an eighth of a segment
  // is cheap, and keeps a writer from touching all memory of a pool that is mostly empty.
  [[nodiscard]] bool is_due(std::uint64_t segment_bytes) const {
    return is_closed() && !is_pinned &&
           (may_be_empty() || is_marked() ||
            (get_kind() == ObjectKind::value && garbage_bytes >= segment_bytes / 8 * 7 &&
             garbage_bytes > kSealBytes));
  }
  // Whether it is a value segment that is at most half written. Even if that half is garbage, a
  // writer can use the rest at once, whereas a cleaning withholds all of it for a grace period.
  [[nodiscard]] bool is_mostly_unwritten(std::uint64_t segment_bytes) const {
    return has_label(permission, 0) && get_kind() == ObjectKind::value &&
           permission.sealed_bytes <= segment_bytes / 2;
  }
  // The bytes that a node could append after reopening the segment.
  [[nodiscard]] std::uint64_t get_tail_bytes(std::uint64_t segment_bytes) const {
    const bool can_reopen = is_closed() && has_label(permission, 0) && words.cleaner == 0 &&
                            (!is_due(segment_bytes) || is_mostly_unwritten(segment_bytes)) &&
                            permission.sealed_bytes < segment_bytes;
    return can_reopen ? segment_bytes - permission.sealed_bytes : 0;
  }
};

// A destination that an interrupted cleaning has left with some linked copies. This node owns it as
// unscanned.
struct BoundDestination {
  Segment segment;
  SegmentId victim;
};

// `ports` has the port words of all nodes, by node id.
[[nodiscard]] inline bool is_revoked(Incarnation incarnation, std::span<const PortWord> ports) {
  const std::size_t id = to_integer(get_node_id(incarnation));
  return id < ports.size() && ports[id].has_revoked(incarnation);
}

}  // namespace rackpool
