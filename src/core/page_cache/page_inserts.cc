// Inserts of pages, of which a single one is the smallest batch.
#include <algorithm>

#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/bulk_call.h"
#include "core/node/session_state.h"
#include "core/page_cache/page_batch.h"
#include "core/page_cache/source_pages.h"

namespace rackpool::page_cache {
namespace {

using detail::Access;

auto get_key_parts(const PageWrite* write) { return std::tie(write->key.name, write->key.tenant); }

bool needs_two_copies(const PageWrite* write) { return !write->hint || write->keeps_two_copies; }

// Sorts `segments`, and keeps each that has a single copy, once. It omits a retained one, since a
// replaced page would lose that retention.
void keep_single_copy_segments(Member& member, ArenaVector<SegmentId>& segments) {
  std::ranges::sort(segments);
  segments.erase(std::ranges::unique(segments).begin(), segments.end());
  if (segments.empty()) return;
  ArenaVector<WordOperation> loads;
  for (const SegmentId id : segments) {
    loads.push_back({.offset = member.layout.geometry.get_permission_offset(id)});
    loads.push_back(
        {.offset = member.segments.get_word_offset(id, offsetof(SegmentWords, auxiliary))});
  }
  member.port.execute(loads);
  std::size_t count = 0;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const SegmentState state{{segments[index], Permission::decode(loads[2 * index].result)},
                             {.auxiliary = loads[2 * index + 1].result}};
    if (state.is_single_copy() &&
        !member.page_usage.is_retained(member.segments.load_state(state.id)))
      segments[count++] = segments[index];
  }
  segments.resize(count);
}

// Adds the writes whose pages are absent, or have too few copies, to `needed_writes`.
Status probe_pages(Session& session, std::span<PageWrite* const> writes,
                   ArenaVector<PageWrite*>& needed_writes) {
  Member& member = Access::get_state(session).get_member();
  while (!writes.empty()) {
    const std::size_t count = std::min(writes.size(), kMaxLargeBatchSize);
    ArenaVector<Lookup> lookups(count);
    ArenaVector<SegmentId> segments(count);
    for (std::size_t index = 0; index < count; ++index) lookups[index].key = writes[index]->key;
    RACKPOOL_TRY(look_up_large_batch(session, lookups, PageAccess::probe, segments));
    ArenaVector<SegmentId> single_copy_segments;
    for (std::size_t index = 0; index < count && member.port.has_shards(); ++index) {
      if (lookups[index].result && needs_two_copies(writes[index]))
        single_copy_segments.push_back(segments[index]);
    }
    keep_single_copy_segments(member, single_copy_segments);
    for (std::size_t index = 0; index < count; ++index) {
      PageWrite* const write = writes[index];
      const Result<ValueInfo>& page = lookups[index].result;
      const bool lacks_copy = page && needs_two_copies(write) &&
                              std::ranges::binary_search(single_copy_segments, segments[index]);
      write->replaced_version = lacks_copy ? page->version : kAbsent;
      if (!page || lacks_copy) needed_writes.push_back(write);
    }
    writes = writes.subspan(count);
  }
  return {};
}

// Leaves those of `writes` that it has attempted.
Status store_needed_pages(Session& session, ArenaVector<PageWrite*>& writes,
                          const PageWriteOptions& options, BulkCall* bulk_call) {
  ArenaVector<PageWrite*> needed_writes;
  RACKPOOL_TRY(probe_pages(session, writes, needed_writes));
  writes.assign(needed_writes.begin(), needed_writes.end());
  if (writes.empty()) return {};

  detail::SessionState& state = Access::get_state(session);
  std::optional<SectionGuard> section;
  if (RACKPOOL_MUTANT(insert_page_inside_section)) section.emplace(state.get_sections());
  return state.get_writer().insert_pages(writes, options, bulk_call);
}

// Page space returns only with its whole segment, so a duplicate is not even allocated.
Status store_pages(Session& session, std::span<PageWrite> writes, const PageWriteOptions& options,
                   bool is_bulk) {
  detail::SessionState& state = Access::get_state(session);
  RACKPOOL_TRY(state.check_process());
  Member& member = state.get_member();
  const LoadMonitor::Transfer transfer(member.load_monitor);
  member.load_monitor.wait_for_probe();
  std::optional<BulkCall> bulk_call;
  if (is_bulk && member.port.has_network_latency()) bulk_call.emplace(session);
  const SectionStack::PacedCall call(state.get_sections());

  ArenaVector<PageWrite*> writes_by_key;
  for (PageWrite& write : writes) {
    write.result = false;
    write.segment.reset();
    write.replaced_version = kAbsent;
    writes_by_key.push_back(&write);
  }
  std::ranges::sort(writes_by_key, {},
                    [](const PageWrite* write) { return std::pair(get_key_parts(write), write); });
  ArenaVector<PageWrite*> distinct_writes;
  std::ranges::unique_copy(writes_by_key, std::back_inserter(distinct_writes), {}, get_key_parts);
  std::ranges::sort(distinct_writes);
  BulkCall* const bulk_call_pointer = bulk_call ? &*bulk_call : nullptr;
  Status status = store_needed_pages(session, distinct_writes, options, bulk_call_pointer);
  if (status && member.port.has_shards()) {
    // The winner of a race may have stored a single copy, and a replaced page may have been lost.
    std::erase_if(distinct_writes, [](const PageWrite* write) {
      return write->result != false || !needs_two_copies(write);
    });
    status = store_needed_pages(session, distinct_writes, options, bulk_call_pointer);
  }
  // The pool still has the single copy.
  for (PageWrite& write : writes) {
    if (write.replaced_version != kAbsent && has_error(write.result, ErrorCode::full))
      write.result = false;
  }
  // A second insert of the same bytes is harmless, so the caller need not know the outcome.
  if (has_error(status, ErrorCode::outcome_unknown)) status.error().code = ErrorCode::fenced;
  for (std::size_t index = 1; index < writes_by_key.size(); ++index) {
    const PageWrite* const previous = writes_by_key[index - 1];
    if (!previous->result && get_key_parts(previous) == get_key_parts(writes_by_key[index]))
      writes_by_key[index]->result = previous->result;
  }
  return status;
}

}  // namespace

Status insert_pages(Session& session, std::span<PageWrite> writes,
                    const std::function<void()>& on_progress) {
  const auto finish_run = [&] {
    if (on_progress) on_progress();
    Access::get_state(session).get_member().load_monitor.wait_for_probe();
  };
  return store_pages(session, writes, {.on_progress = finish_run}, /*is_bulk=*/writes.size() > 1);
}

Result<bool> store_page(Session& session, Key key, Bytes page, bool may_wait) {
  PageWrite write{key, page};
  RACKPOOL_TRY(store_pages(session, {&write, 1}, {.may_wait = may_wait}, /*is_bulk=*/false));
  return write.result;
}

Result<bool> insert_page(Session& session, Key key, Bytes page) {
  return store_page(session, key, page, /*may_wait=*/true);
}

}  // namespace rackpool::page_cache
