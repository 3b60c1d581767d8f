// The single-page operations.
#include <algorithm>
#include <set>

#include "base/errors.h"
#include "node/access.h"
#include "node/session_state.h"
#include "page_cache/evictor.h"

namespace rackpool::page_cache {

using detail::Access;

Result<std::size_t> read_page(Session& session, Key key, std::size_t offset, MutableBytes output) {
  detail::SessionState& state = Access::get_state(session);
  Member& member = state.get_member();
  Lookup lookup{key, output, offset};
  FoundObject found{};
  RACKPOOL_TRY(state.look_up(ObjectKind::page, {&lookup, 1}, {&found, 1}));
  if (lookup.result) {
    member.counters->page_hit_count.fetch_add(1, std::memory_order_relaxed);
    get_evictor(member).report_hit(member.layout.get_segment_id(found.slot.get_offset()));
    return lookup.result->size;
  }
  if (has_error(lookup.result, ErrorCode::corrupt)) {
    RACKPOOL_EVENT(damaged_page_erased);
    static_cast<void>(state.erase(ObjectKind::page, key));
    lookup.result = make_error(ErrorCode::not_found);
  }
  member.counters->page_miss_count.fetch_add(1, std::memory_order_relaxed);
  return tl::unexpected(std::move(lookup.result.error()));
}

Result<bool> insert_page(Session& session, Key key, Bytes page) {
  // Page space returns only with its whole segment, so a duplicate is not even allocated.
  RACKPOOL_ASSIGN(is_present, contains_page(session, key));
  if (is_present) return false;
  Result<Version> version = Access::get_state(session).put(ObjectKind::page, key, page, kAbsent);
  if (has_error(version, ErrorCode::conflict)) return false;
  // A second insert of the same bytes is harmless, so the caller need not know the outcome.
  if (has_error(version, ErrorCode::outcome_unknown)) version.error().code = ErrorCode::fenced;
  RACKPOOL_TRY(version);
  return true;
}

Result<bool> contains_page(Session& session, Key key) {
  Lookup lookup{key};
  RACKPOOL_TRY(Access::get_state(session).look_up(ObjectKind::page, {&lookup, 1}));
  if (has_error(lookup.result, ErrorCode::invalid_argument)) RACKPOOL_TRY(lookup.result);
  if (has_error(lookup.result, ErrorCode::corrupt)) static_cast<void>(erase_page(session, key));
  return lookup.result.has_value();
}

Status erase_page(Session& session, Key key) {
  return Access::get_state(session).erase(ObjectKind::page, key);
}

Result<std::size_t> protect_pages(Session& session, std::span<const Key> keys, Duration duration) {
  constexpr std::size_t kBatchSize = 64;
  detail::SessionState& state = Access::get_state(session);
  Member& member = state.get_member();
  std::set<SegmentId> segments;
  std::size_t present_count = 0;
  std::array<Lookup, kBatchSize> lookups;
  std::array<FoundObject, kBatchSize> found;
  for (std::size_t first = 0; first < keys.size(); first += kBatchSize) {
    const std::size_t count = std::min(kBatchSize, keys.size() - first);
    for (std::size_t index = 0; index < count; ++index) lookups[index].key = keys[first + index];
    RACKPOOL_TRY(state.look_up(ObjectKind::page, std::span(lookups).first(count), found));
    for (std::size_t index = 0; index < count; ++index) {
      if (!lookups[index].result) continue;
      ++present_count;
      segments.insert(member.layout.get_segment_id(found[index].slot.get_offset()));
    }
  }
  for (const SegmentId segment : segments) get_evictor(member).protect(segment, duration);
  return present_count;
}

Status evict_all_pages(Session& session) {
  RACKPOOL_TRY(session.check_attached());
  get_evictor(Access::get_state(session).get_member()).mark_all_segments();
  return session.check_attached();
}

}  // namespace rackpool::page_cache
