#include "recovery/adoption.h"

#include "index/index_scan.h"
#include "index/slot.h"

namespace rackpool {
namespace {

Permission get_sealed_permission(const Port& port, ObjectKind kind, std::uint16_t extra_label) {
  return {port.get_incarnation(), RACKPOOL_MUTANT(adopt_as_writable),
          static_cast<std::uint16_t>(get_label(kind) | extra_label)};
}

std::vector<AdoptedSegment> claim_orphans(Port& port, const SegmentTable& table,
                                          std::span<const Permission> permissions,
                                          std::span<const PortWord> ports) {
  std::vector<AdoptedSegment> orphans;
  std::vector<WordOperation> claims;
  for (std::uint32_t id = 0; id < permissions.size(); ++id) {
    if (!is_orphaned(permissions[id], ports)) continue;
    const ObjectKind kind = get_kind(permissions[id]);
    orphans.push_back({SegmentId{id}, kind, {}});
    claims.push_back(table.make_change(SegmentId{id}, permissions[id],
                                       get_sealed_permission(port, kind, kUnscannedLabel)));
  }
  if (!claims.empty()) port.execute(claims);
  std::vector<AdoptedSegment> claimed;
  for (std::size_t index = 0; index < claims.size(); ++index) {
    if (claims[index].result == claims[index].expected)
      claimed.push_back(std::move(orphans[index]));
  }
  return claimed;
}

}  // namespace

// The order is revocation, claim, scan. Only a segment's owner links blocks of it, so once the old
// owner is revoked and the claim is made, no reference can appear behind the scan.
std::vector<AdoptedSegment> adopt_orphaned_segments(Port& port, const Layout& layout,
                                                    SegmentTable& table,
                                                    std::span<const PortWord> ports,
                                                    bool is_rollback_pending,
                                                    const std::function<bool()>& is_cancelled) {
  const std::vector<Permission> permissions = table.load_all();
  const auto needs_rollback = [ports](const Permission& permission) {
    return is_unrecovered(permission, ports);
  };
  std::vector<AdoptedSegment> segments = claim_orphans(port, table, permissions, ports);
  if (segments.empty() &&
      !(is_rollback_pending && std::ranges::any_of(permissions, needs_rollback)))
    return {};
  RACKPOOL_EVENT(adoption_started, segments.size());
  std::vector<AdoptedSegment*> by_id(layout.geometry.segment_count);
  for (AdoptedSegment& segment : segments) by_id[to_integer(segment.id)] = &segment;

  // The clears of tentative slots, then the permission changes that mark the segments as scanned.
  std::vector<WordOperation> changes;
  const std::uint64_t empty_word = layout.parameters.empty_slot_word;
  std::uint16_t visit_count = 0;
  const bool is_complete =
      scan_buckets(port, layout.index, empty_word, [&](PoolOffset slot_offset, std::uint64_t word) {
        if (++visit_count == 0 && is_cancelled()) return false;
        const Slot slot(word);
        if (!slot.is_in_bounds(layout)) return true;
        const std::size_t id = to_integer(layout.get_segment_id(slot.get_offset()));
        if (!slot.is_tentative()) {
          if (by_id[id] == nullptr) return true;
          by_id[id]->blocks.push_back({slot.get_offset(), slot_offset, slot.get_size_class()});
        } else if (needs_rollback(permissions[id]) &&
                   !RACKPOOL_MUTANT(keep_orphaned_tentative_slot)) {
          RACKPOOL_EVENT(orphaned_tentative_slot_cleared);
          changes.push_back(make_slot_clear(slot_offset, word, empty_word));
        }
        return true;
      });
  if (!is_complete) return {};
  if (RACKPOOL_MUTANT(claim_segments_after_scan)) {
    std::ranges::move(claim_orphans(port, table, table.load_all(), table.load_ports()),
                      std::back_inserter(segments));
  }

  for (const AdoptedSegment& segment : segments) {
    changes.push_back(table.make_change(segment.id,
                                        get_sealed_permission(port, segment.kind, kUnscannedLabel),
                                        get_sealed_permission(port, segment.kind, 0)));
  }
  port.execute(changes);
  return segments;
}

}  // namespace rackpool
