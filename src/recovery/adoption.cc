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
  // By segment id. The last entry stands for every offset outside the segments.
  std::vector<std::uint8_t> needs_rollback(permissions.size() + 1);
  std::ranges::transform(
      permissions, needs_rollback.begin(),
      [ports](const Permission& permission) { return is_unrecovered(permission, ports); });
  std::vector<AdoptedSegment> segments = claim_orphans(port, table, permissions, ports);
  if (segments.empty() && !(is_rollback_pending && std::ranges::count(needs_rollback, 1) != 0))
    return {};
  RACKPOOL_EVENT(adoption_started, segments.size());
  std::vector<AdoptedSegment*> by_id(layout.geometry.segment_count);
  for (AdoptedSegment& segment : segments) by_id[to_integer(segment.id)] = &segment;

  // The clears of tentative slots, then the permission changes that mark the segments as scanned.
  std::vector<WordOperation> changes;
  const auto is_relevant = [flags = needs_rollback.data(), last_id = permissions.size(),
                            data_begin = layout.data_begin,
                            shift = layout.geometry.segment_shift](std::uint64_t word) {
    return flags[std::min<std::uint64_t>((Slot(word).get_offset() - data_begin) >> shift,
                                         last_id)] != 0;
  };
  const auto visit = [&](PoolOffset slot_offset, std::uint64_t word) {
    const Slot slot(word);
    if (!slot.is_in_bounds(layout)) return;
    AdoptedSegment* const segment = by_id[to_integer(layout.get_segment_id(slot.get_offset()))];
    if (!slot.is_tentative()) {
      if (segment == nullptr) return;
      segment->blocks.push_back({slot.get_offset(), slot_offset, slot.get_size_class()});
    } else if (!RACKPOOL_MUTANT(keep_orphaned_tentative_slot)) {
      RACKPOOL_EVENT(orphaned_tentative_slot_cleared);
      changes.push_back(make_slot_clear(slot_offset, word, layout.get_empty_word(slot_offset)));
    }
  };
  if (!scan_buckets(port, layout.index, is_relevant, visit, is_cancelled)) return {};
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
