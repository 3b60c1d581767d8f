// The single-page operations.
#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/page_cache/page_batch.h"
#include "core/page_cache/page_pins.h"
#include "rackpool/page_cache.h"

namespace rackpool::page_cache {

using detail::Access;

Status look_up_pages(Session& session, std::span<Lookup> lookups, PageAccess access) {
  if (lookups.size() > kMaxPageBatchSize) {
    const auto error = make_error(ErrorCode::invalid_argument,
                                  concatenate("the batch has ", lookups.size(),
                                              " lookups, but the limit is ", kMaxPageBatchSize));
    for (Lookup& lookup : lookups) lookup.result = error;
    return error;
  }
  return look_up_large_batch(session, lookups, access);
}

Status look_up_large_batch(Session& session, std::span<Lookup> lookups, PageAccess access,
                           std::span<SegmentId> segments) {
  detail::SessionState& state = Access::get_state(session);
  if (state.is_inherited()) return detail::fail_inherited_requests(lookups);
  Member& member = state.get_member();
  const LoadMonitor::Transfer transfer(member.load_monitor);
  boost::container::small_vector<FoundObject, kMaxPageBatchSize> found(lookups.size());
  RACKPOOL_TRY(state.look_up(ObjectKind::page, lookups, {found.data(), found.size()}));
  boost::container::small_vector<SegmentId, kMaxPageBatchSize> hit_segments;
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    Lookup& lookup = lookups[index];
    if (lookup.result) {
      hit_segments.push_back(member.layout.get_segment_id(found[index].slot.get_offset()));
      if (!segments.empty()) segments[index] = hit_segments.back();
    } else if (has_error(lookup.result, ErrorCode::corrupt)) {
      RACKPOOL_EVENT(damaged_page_erased);
      static_cast<void>(state.get_writer().erase_page(lookup.key));
      lookup.result = make_error(ErrorCode::not_found);
    } else if (!has_error(lookup.result, ErrorCode::not_found)) {
      return tl::unexpected(lookup.result.error());
    }
  }
  if (access == PageAccess::read) {
    const std::size_t hit_count = hit_segments.size();
    member.page_usage.report_hits({hit_segments.data(), hit_count});
    member.counters->page_hit_count.fetch_add(hit_count, std::memory_order_relaxed);
    if (hit_count != lookups.size()) member.counters->page_miss_count += lookups.size() - hit_count;
  }
  return {};
}

Result<std::size_t> read_page(Session& session, Key key, std::size_t offset, MutableBytes output) {
  Lookup lookup{key, output, offset};
  RACKPOOL_TRY(look_up_pages(session, {&lookup, 1}, PageAccess::read));
  RACKPOOL_TRY(lookup.result);
  return lookup.result->size;
}

Result<bool> contains_page(Session& session, Key key) {
  Lookup lookup{key};
  RACKPOOL_TRY(look_up_pages(session, {&lookup, 1}, PageAccess::probe));
  return lookup.result.has_value();
}

Status erase_page(Session& session, Key key) {
  RACKPOOL_TRY(Access::get_state(session).check_process());
  return Access::get_state(session).get_writer().erase_page(key);
}

Result<std::size_t> protect_pages(Session& session, std::span<const Key> keys, Duration duration) {
  return protect_pages(session, keys, duration, std::nullopt);
}

// Passes each segment of the present pages to `update_segments` once, and returns their number.
static Result<std::size_t> update_page_segments(
    Session& session, std::span<const Key> keys,
    const std::function<void(PageUsage&, std::span<const SegmentId>)>& update_segments) {
  detail::SessionState& state = Access::get_state(session);
  RACKPOOL_TRY(state.check_process());
  Member& member = state.get_member();
  const std::size_t batch_size = member.port.has_network_latency() ? 512 : 64;
  std::vector<SegmentId> segments;
  std::size_t present_count = 0;
  std::vector<Lookup> lookups(std::min(batch_size, keys.size()));
  std::vector<FoundObject> found(lookups.size());
  for (std::size_t first = 0; first < keys.size(); first += batch_size) {
    const std::size_t count = std::min(batch_size, keys.size() - first);
    for (std::size_t index = 0; index < count; ++index) lookups[index].key = keys[first + index];
    RACKPOOL_TRY(state.look_up(ObjectKind::page, std::span(lookups).first(count), found));
    for (std::size_t index = 0; index < count; ++index) {
      if (!lookups[index].result) continue;
      ++present_count;
      segments.push_back(member.layout.get_segment_id(found[index].slot.get_offset()));
    }
  }
  std::ranges::sort(segments);
  segments.erase(std::ranges::unique(segments).begin(), segments.end());
  for (std::span rest(segments); !rest.empty();) {
    const std::span batch = rest.first(std::min(batch_size, rest.size()));
    update_segments(member.page_usage, batch);
    rest = rest.subspan(batch.size());
  }
  return present_count;
}

Result<std::size_t> protect_pages(Session& session, std::span<const Key> keys, Duration duration,
                                  std::optional<Duration> use_age) {
  return update_page_segments(session, keys, [&](PageUsage& usage, auto segments) {
    usage.protect_segments(segments, duration, use_age);
  });
}

Result<std::size_t> retain_pages(Session& session, std::span<const Key> keys, Duration duration) {
  return update_page_segments(session, keys, [&](PageUsage& usage, auto segments) {
    usage.retain_segments(segments, duration);
  });
}

Status evict_all_pages(Session& session) {
  RACKPOOL_TRY(session.check_attached());
  Member& member = Access::get_state(session).get_member();
  // The owner of an open segment sees the mark when it next seals.
  member.segments.visit_all([&member](const SegmentState& segment) {
    if (segment.get_kind() != ObjectKind::page || segment.is_retired()) return;
    member.page_usage.mark_segment(segment.id);
    member.cleaning.enqueue_segments({&segment.id, 1});
  });
  return session.check_attached();
}

}  // namespace rackpool::page_cache
