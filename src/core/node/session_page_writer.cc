// SessionWriter's inserts of pages. A group of pages is appended in runs, and then committed with
// the round trips of one insert.
#include <algorithm>

#include "core/node/member.h"
#include "core/node/session_writer.h"

namespace rackpool {
namespace {

using Outcome = Commit::Outcome;

constexpr std::size_t kMaxPageGroupSize = 256;
// On a slow link, this bounds how long a stored page stays invisible.
constexpr std::size_t kMaxRunsPerCommit = 16;

}  // namespace

Status SessionWriter::insert_pages(std::span<PageWrite* const> writes,
                                   const PageWriteOptions& options, BulkCall* bulk_call) {
  port_.register_thread();
  for (const PageWrite* write : writes) RACKPOOL_TRY(check_page(write->key, write->bytes.size()));
  KeyHasher hasher(layout_, ObjectKind::page);
  while (!writes.empty()) {
    const std::size_t group_size = std::min(writes.size(), kMaxPageGroupSize);
    grow_to(publishes_, group_size);
    std::span publishes = std::span(publishes_).first(group_size);
    for (std::size_t index = 0; index < group_size; ++index) {
      objects_.prepare_publish(publishes[index], ObjectKind::page, writes[index]->key, hasher,
                               writes[index]->bytes, writes[index]->replaced_version);
      port_.prefetch_lines(publishes[index].commit.probe.buckets.lines);
    }
    while (!publishes.empty()) {
      RACKPOOL_ASSIGN(count, insert_page_prefix(writes, publishes, options, bulk_call));
      publishes = publishes.subspan(count);
      writes = writes.subspan(count);
    }
  }
  return {};
}

// An uncommitted object keeps its segment from being cleaned, so only the first run may wait for
// space.
Result<std::size_t> SessionWriter::insert_page_prefix(std::span<PageWrite* const> writes,
                                                      std::span<Publish> publishes,
                                                      const PageWriteOptions& options,
                                                      BulkCall* bulk_call) {
  std::size_t count = 0;
  for (std::size_t run_count = 0; count < publishes.size() && run_count < kMaxRunsPerCommit;
       ++run_count) {
    const PageWrite& first = *writes[count];
    const auto has_same_placement = [&](const PageWrite* write) {
      return write->hint == first.hint && write->keeps_two_copies == first.keeps_two_copies;
    };
    std::size_t end = count + 1;
    while (bulk_call != nullptr && end < publishes.size() && has_same_placement(writes[end])) ++end;
    const bool is_first = count == 0;
    const Result<std::size_t> run_size =
        objects_.append_pages(publishes.subspan(count, end - count),
                              {.hint = first.hint,
                               .keeps_two_copies = first.keeps_two_copies,
                               .may_wait = is_first && options.may_wait && !sections_.is_open(),
                               .will_be_repeated = !is_first,
                               .bulk_call = bulk_call});
    if (!run_size && !is_first) break;
    if (has_error(run_size, ErrorCode::full)) {
      for (PageWrite* write : writes.first(end)) write->result = tl::unexpected(run_size.error());
      return end;
    }
    RACKPOOL_TRY(run_size);
    count += *run_size;
    if (options.on_progress) options.on_progress();
  }
  return commit_pages(writes, publishes.first(count)).map([count] { return count; });
}

Status SessionWriter::commit_pages(std::span<PageWrite* const> writes,
                                   std::span<Publish> publishes) {
  ArenaVector<PageUsage::Insert> inserts;
  for (const Publish& publish : publishes) {
    const Slot object = publish.commit.object;
    inserts.push_back({{object.get_offset(), object.get_block_bytes()}, publish.commit.probe.hash});
  }
  page_usage_.report_inserts(inserts);
  for (std::size_t index = 0; index < publishes.size(); ++index) {
    Commit& commit = publishes[index].commit;
    // A race with another batch of the same pages leaves all undecided. It is usually over once
    // the first is decided, so the others share an attempt again.
    if (commit.outcome == Outcome::retry && index + 1 < publishes.size())
      committer_.attempt_first_writes(publishes.subspan(index));
    if (commit.outcome == Outcome::retry) committer_.commit_one(commit);
    if (commit.outcome != Outcome::committed) objects_.discard_object(commit, commit.outcome);
  }
  objects_.end_commits();
  for (std::size_t index = 0; index < publishes.size(); ++index) {
    const Commit& commit = publishes[index].commit;
    const Status status = get_commit_status(commit.outcome);
    PageWrite& write = *writes[index];
    write.result = status.map([] { return true; });
    if (status) {
      write.segment = layout_.get_segment_id(commit.object.get_offset());
    } else if (has_error(status, ErrorCode::conflict) ||
               (has_error(status, ErrorCode::corrupt) && write.replaced_version != kAbsent)) {
      write.result = false;
    } else if (!has_error(status, ErrorCode::full)) {
      return status;
    }
  }
  return {};
}

}  // namespace rackpool
