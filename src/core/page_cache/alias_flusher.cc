#include "core/page_cache/alias_flusher.h"

#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/session_state.h"

namespace rackpool::page_cache {

std::uint64_t AliasFlusher::get_flushed_bytes(std::uint32_t segment_index,
                                              std::uint64_t generation) {
  const std::scoped_lock lock(mutex_);
  const Prefix& prefix = flushed_prefixes_[segment_index];
  if (RACKPOOL_MUTANT(ignore_flushed_generation)) return prefix.size;
  return prefix.generation == generation && is_unique_generation(generation) ? prefix.size : 0;
}

Status AliasFlusher::flush_ranges(Session& session, std::span<const SealedRange> ranges,
                                  const Flush& flush) {
  const Layout& layout = detail::Access::get_state(session).get_member().layout;
  const auto get_segment_offset = [&](std::uint32_t segment_index) {
    return to_integer(layout.get_segment_offset(SegmentId{segment_index}));
  };
  std::map<std::uint32_t, Prefix> prefixes;
  for (const auto& [offset, size, segment_index, generation] : ranges) {
    Prefix& prefix = prefixes[segment_index];
    prefix = {generation, std::max(prefix.size, offset + size - get_segment_offset(segment_index))};
  }
  std::vector<SealedRange> missing_ranges;
  for (const auto& [segment_index, prefix] : prefixes) {
    const std::uint64_t flushed_bytes = get_flushed_bytes(segment_index, prefix.generation);
    if (flushed_bytes >= prefix.size) continue;
    missing_ranges.push_back({get_segment_offset(segment_index) + flushed_bytes,
                              static_cast<std::uint32_t>(prefix.size - flushed_bytes),
                              segment_index, prefix.generation});
  }
  // Replacing a longer or newer prefix of a concurrent call only causes another flush.
  const auto record_prefixes = [&] {
    const std::scoped_lock lock(mutex_);
    for (const SealedRange& range : missing_ranges)
      flushed_prefixes_[range.segment_index] = prefixes[range.segment_index];
  };
  if (RACKPOOL_MUTANT(record_before_flush)) record_prefixes();
  if (!missing_ranges.empty()) RACKPOOL_TRY(flush(missing_ranges));
  record_prefixes();
  return {};
}

Result<bool> AliasFlusher::flush_sealed_pages(Session& session, std::uint64_t max_bytes,
                                              const Flush& flush) {
  RACKPOOL_TRY(session.check_attached());
  Member& member = detail::Access::get_state(session).get_member();
  const Geometry& geometry = member.layout.geometry;
  const auto get_sealed_bytes = [&](const Permission& permission) -> std::uint32_t {
    // The prefix of an unscanned segment is provisional.
    if (get_kind(permission) != ObjectKind::page || has_label(permission, kUnscannedLabel))
      return 0;
    if (RACKPOOL_MUTANT(flush_unsealed_range)) return geometry.get_segment_bytes();
    return std::min(permission.sealed_bytes, geometry.get_segment_bytes());
  };
  std::vector<std::pair<SegmentState, std::uint64_t>> candidates;
  member.segments.visit_all([&](const SegmentState& state) {
    const std::uint64_t sealed_bytes = get_sealed_bytes(state.permission);
    // Without a unique generation, `flush_ranges` flushes the segment before each use anyway.
    if (sealed_bytes == 0 || !is_unique_generation(state.get_page_generation())) return;
    const auto flushed_bytes = get_flushed_bytes(to_integer(state.id), state.get_page_generation());
    if (flushed_bytes < sealed_bytes) candidates.emplace_back(state, sealed_bytes - flushed_bytes);
  });
  std::ranges::sort(candidates, std::greater(),
                    [](const auto& entry) { return entry.first.usage.last_use & kEpochMask; });

  std::vector<SealedRange> ranges;
  for (std::uint64_t total_bytes = 0; const auto& [state, missing_bytes] : candidates) {
    if (total_bytes >= max_bytes) break;
    total_bytes += missing_bytes;
    // The prefix is loaded after the generation, because that of `state` may be of an earlier use.
    const Permission permission =
        Permission::decode(member.port.load_word(geometry.get_permission_offset(state.id)));
    std::uint64_t generation = state.get_page_generation();
    if (RACKPOOL_MUTANT(load_prefix_before_generation)) {
      member.runtime.sleep_for(member.layout.parameters.renew_deadline);
      generation = member.segments.load_state(state.id).get_page_generation();
    }
    ranges.push_back({to_integer(geometry.get_segment_offset(state.id)),
                      get_sealed_bytes(permission), to_integer(state.id), generation});
  }
  RACKPOOL_TRY(member.check_attached());
  RACKPOOL_TRY(flush_ranges(session, ranges, flush));
  return ranges.size() < candidates.size();
}

}  // namespace rackpool::page_cache
