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

// Adds the writes whose pages are absent to `absent_writes`.
Status probe_pages(Session& session, std::span<PageWrite* const> writes,
                   ArenaVector<PageWrite*>& absent_writes) {
  while (!writes.empty()) {
    const std::size_t count = std::min(writes.size(), kMaxLargeBatchSize);
    ArenaVector<Lookup> lookups(count);
    for (std::size_t index = 0; index < count; ++index) lookups[index].key = writes[index]->key;
    RACKPOOL_TRY(look_up_large_batch(session, lookups, PageAccess::probe));
    for (std::size_t index = 0; index < count; ++index) {
      if (!lookups[index].result) absent_writes.push_back(writes[index]);
    }
    writes = writes.subspan(count);
  }
  return {};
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
    writes_by_key.push_back(&write);
  }
  std::ranges::sort(writes_by_key, {},
                    [](const PageWrite* write) { return std::pair(get_key_parts(write), write); });
  ArenaVector<PageWrite*> distinct_writes;
  std::ranges::unique_copy(writes_by_key, std::back_inserter(distinct_writes), {}, get_key_parts);
  std::ranges::sort(distinct_writes);
  ArenaVector<PageWrite*> absent_writes;
  RACKPOOL_TRY(probe_pages(session, distinct_writes, absent_writes));
  if (absent_writes.empty()) return {};

  std::optional<SectionGuard> section;
  if (RACKPOOL_MUTANT(insert_page_inside_section)) section.emplace(state.get_sections());
  Status status =
      state.get_writer().insert_pages(absent_writes, options, bulk_call ? &*bulk_call : nullptr);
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
