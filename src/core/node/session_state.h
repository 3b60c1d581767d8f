// The implementation of Session, for values and pages alike.
#pragma once

#include <algorithm>
#include <memory>

#include "core/base/process_local.h"
#include "core/index/index_reader.h"
#include "core/index/transaction_pause.h"
#include "core/node/distinct_lookups.h"
#include "core/node/member.h"
#include "core/node/put_queue.h"
#include "core/node/session_writer.h"

namespace rackpool::detail {

// One thread uses it at a time. Every operation registers that thread with the port, and ends with
// `is_attached`.
class SessionState : public ProcessLocalState<SessionState> {
 public:
  SessionState(std::shared_ptr<Member> member, SectionTable::Slot& slot);
  ~SessionState();

  [[nodiscard]] Member& get_member() const { return *member_; }
  [[nodiscard]] const std::shared_ptr<Member>& share_member() const { return member_; }
  [[nodiscard]] SectionStack& get_sections() { return sections_; }
  // Finishes the asynchronous puts first, so that the session's writes keep their order.
  [[nodiscard]] SessionWriter& get_writer() {
    put_queue_.finish_puts();
    return writer_;
  }
  [[nodiscard]] PutQueue& get_put_queue() { return put_queue_; }
  // As in Committer.
  void finish_deferred_wait() { writer_.finish_deferred_wait(); }

  [[nodiscard]] Status get_batch(std::span<Lookup> lookups);
  [[nodiscard]] Status get_snapshot(std::span<Lookup> lookups);
  // The same, but it returns placeholders as values, and times out at `deadline`.
  [[nodiscard]] Status get_snapshot_with_placeholders(std::span<Lookup> lookups,
                                                      TimePoint deadline = TimePoint::max());
  // As `get_batch`, but the lookups may see a part of a transaction. The objects in `found` stay
  // readable while an outer section is open.
  [[nodiscard]] Status look_up(ObjectKind kind, std::span<Lookup> lookups,
                               std::span<FoundObject> found = {});
  // The same for values, but it returns placeholders too.
  [[nodiscard]] Status look_up_with_placeholders(std::span<Lookup> lookups);
  // Erases each key whose value has expired, for a read. It does not finish the asynchronous puts,
  // which may wait for space. In a read-only pool it succeeds without effect.
  [[nodiscard]] Status erase_expired_keys(std::span<const Key> keys);
  [[nodiscard]] Status repeat_after_atomic_expiry(std::span<Lookup> lookups);
  // Erases and hides the values that had expired at `reached_time`, or well before the latest pass
  // over `lookups`. Returns false, with `lookups` unchanged, if another call has changed one.
  [[nodiscard]] Result<bool> hide_overdue_values(std::span<Lookup> lookups,
                                                 ExpiryTime reached_time);
  // Returns the pool's time, or `never` without a request if that has not reached `expiry`.
  [[nodiscard]] Result<ExpiryTime> request_time_if_due(ExpiryTime expiry);
  // Opens a section for the application, in which no lookup will allocate.
  void begin_read();
  // Reads a range of an object that the open section has found.
  [[nodiscard]] Status load(const FoundObject& object, std::size_t offset, MutableBytes output);

 private:
  // As `look_up`, but it returns placeholders as values if `shows_placeholders`.
  Status read_unexpired_objects(ObjectKind kind, std::span<Lookup> lookups,
                                std::span<FoundObject> found, bool shows_placeholders);
  // As `get_batch`, but it performs repeated lookups repeatedly.
  Status read_unexpired_batch(std::span<Lookup> lookups);
  // As `get_batch` and `look_up`, but they also return placeholders and expired values.
  Status read_batch(std::span<Lookup> lookups);
  Status read_objects(ObjectKind kind, std::span<Lookup> lookups, std::span<FoundObject> found);
  // Erases the expired values that `lookups` have found, and calls `repeat`, because a conditional
  // write that began before the expiry may have replaced them. It only hides a version that no such
  // write can replace: one that had expired at its publication, or any in a read-only pool.
  Status erase_expired_values(std::span<Lookup> lookups, const std::function<Status()>& repeat);
  // Performs at least `min_count` of the first `lookups` in one section, and more as the node's
  // SectionByteBudget allows. Returns how many.
  std::size_t read_remote_section(std::span<Lookup> lookups, std::size_t min_count);
  // These three return false if a RetryLimit has ended them. They renew `pause`, if set.
  // Performs each of `lookups` once, and traces them.
  bool read_pass(std::span<Lookup> lookups, TransactionPause* pause = nullptr);
  // Repeats `lookups` until they show all or none of each transaction.
  bool repeat_batch(std::span<Lookup> lookups);
  // Repeats those of `lookups` that the reader has deferred, each in sections of its own.
  bool finish_deferred_lookups(ObjectKind kind, std::span<Lookup> lookups,
                               std::span<FoundObject> found, TransactionPause* pause = nullptr);
  [[nodiscard]] bool is_read_only() const { return member_->port.get_shard_loss() != nullptr; }
  void begin_lookups(std::size_t lookup_count);
  // Fails `lookups` if the port was detached during them, or unless `is_complete`.
  Status end_lookups(std::span<Lookup> lookups, bool is_complete);

  std::shared_ptr<Member> member_;
  SectionStack sections_;
  IndexReader reader_;
  DistinctLookups distinct_lookups_;
  SessionWriter writer_;
  PutQueue put_queue_{writer_, *this};
  // As loaded before the current call, and whether they had changed then.
  ChangeCounts known_counts_;
  bool are_counts_changing_ = true;
  // As last loaded by a snapshot.
  OverwriteStripes known_stripes_{};
  // Of the latest pass of a snapshot, or repetition of a batch.
  Duration pass_start_uptime_{};
  // A call is timed whenever this count wraps.
  std::uint8_t call_count_ = UINT8_MAX;
  TimePoint call_start_time_;
};

// Fails `requests`, which are lookups or writes, of a session that `is_inherited`.
template <typename Request>
[[gnu::cold]] Status fail_inherited_requests(std::span<Request> requests) {
  for (Request& request : requests) {
    if constexpr (std::is_same_v<Request, Lookup>) std::ranges::fill(request.output, std::byte{0});
    request.result = ProcessOrigin::make_inherited_error();
  }
  return ProcessOrigin::make_inherited_error();
}

}  // namespace rackpool::detail
