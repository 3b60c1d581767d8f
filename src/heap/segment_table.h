// Segment ownership, which lives in the fabric's permission words and nowhere else.
#pragma once

#include <optional>
#include <vector>

#include "fabric/port.h"
#include "heap/block.h"
#include "membership/layout.h"

namespace rackpool {

// Bits of Permission::label. A free segment's whole permission word is zero.
inline constexpr std::uint16_t kValueLabel = 1;
inline constexpr std::uint16_t kPageLabel = 2;
// The owner, if there is one, has not yet scanned the index for this segment's blocks.
inline constexpr std::uint16_t kUnscannedLabel = 4;

[[nodiscard]] constexpr std::uint16_t get_label(ObjectKind kind) {
  return kind == ObjectKind::page ? kPageLabel : kValueLabel;
}
[[nodiscard]] constexpr ObjectKind get_kind(const Permission& permission) {
  return (permission.label & kPageLabel) != 0 ? ObjectKind::page : ObjectKind::value;
}

// Thread-safe.
class SegmentTable {
 public:
  SegmentTable(Port& port, const Layout& layout, Runtime& runtime)
      : port_(port), layout_(layout), runtime_(runtime) {}

  // Returns the permissions of all segments, by segment id.
  [[nodiscard]] std::vector<Permission> load_all();
  // Returns the port words of all nodes, by node id.
  [[nodiscard]] std::vector<PortWord> load_ports();
  [[nodiscard]] WordOperation make_change(SegmentId segment, Permission expected,
                                          Permission desired) const;
  // Executes a result of `make_change`, and returns whether the permission changed.
  bool execute_change(WordOperation change);

  // Claims a free segment as writable. Returns nullopt if none is free.
  [[nodiscard]] std::optional<SegmentId> claim(ObjectKind kind);
  // Returns whether at least `count` segments have none of the bits of `labels`.
  [[nodiscard]] bool has_segments_without(std::uint16_t labels, std::uint64_t count);

  // How many segments values leave to pages and to evacuation.
  [[nodiscard]] std::uint64_t get_reserved_count() const;

 private:
  // Calls `visit(segment, permission)` once per segment, starting at `first` and wrapping around,
  // until it returns true. Returns whether it did.
  template <typename Visitor>
  bool find(std::uint64_t first, Visitor visit);

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
};

// `ports` is the result of SegmentTable::load_ports.
[[nodiscard]] inline bool is_revoked(Incarnation incarnation, std::span<const PortWord> ports) {
  const std::size_t id = to_integer(get_node_id(incarnation));
  return id < ports.size() &&
         (ports[id].has_revoked(incarnation) || (RACKPOOL_MUTANT(adopt_before_revocation_ends) &&
                                                 ports[id].state == PortState::revoking));
}

// Whether the segment is in use but has no owner that can still act.
[[nodiscard]] inline bool is_orphaned(const Permission& permission,
                                      std::span<const PortWord> ports) {
  return permission.owner == Incarnation::none ? permission != Permission{}
                                               : is_revoked(permission.owner, ports);
}

// Whether no index scan has yet found the segment's blocks for its next owner.
[[nodiscard]] inline bool is_unrecovered(const Permission& permission,
                                         std::span<const PortWord> ports) {
  return is_orphaned(permission, ports) || (permission.label & kUnscannedLabel) != 0;
}

}  // namespace rackpool
