// Repeats a session's commits until each has an outcome, and keeps contended writers from starving.
#pragma once

#include "core/index/key_reservation.h"
#include "core/membership/membership.h"
#include "core/node/object_appender.h"

namespace rackpool {

// One thread uses it at a time. It passes each block that an attempt unlinks to `objects`.
class Committer {
 public:
  Committer(Port& port, const Layout& layout, Runtime& runtime, Membership& membership,
            const SignalBoard& signals, SectionStack& sections, IndexWriter& index,
            ObjectAppender& objects);

  // Sets the outcome `conflict` where a condition already fails, so that no object is written: a
  // slot of a torn file may reference any object of its key. Returns whether there is any.
  bool check_conditions(std::span<Publish> publishes);
  // Sets `commit.outcome`. It is `retry` only after a timeout, the commit deadline or a fence.
  void commit_one(Commit& commit);
  // Makes one attempt at the first write of each key, in the round trips of one. If a key's first
  // writes are unconditional, it attempts the last of those, whose success supersedes the earlier
  // ones. Over a network, it repeats that with the undecided writes while enough of them succeed.
  // The other writes keep the outcome `retry`.
  void attempt_first_writes(std::span<Publish> publishes);
  // The same, but for all writes, and none commits before one that it follows. The write before the
  // first is complete. Returns how many it has committed.
  std::size_t attempt_in_order(std::span<Publish> publishes);
  // Commits all of `publishes` or none. Returns `retry` after `get_transaction_timeout` or a fence.
  [[nodiscard]] Commit::Outcome commit_transaction(std::span<Publish> publishes);
  [[nodiscard]] Duration get_transaction_timeout() const;

  // The session's snapshots use it too, so that their erases of expired values do not wait for it.
  [[nodiscard]] KeyReservation& get_reservation() { return reservation_; }

  // Call it after leaving a read section. A write cannot wait for another writer's key reservation
  // while the section retains references, so it waits here instead.
  void finish_deferred_wait() {
    if (deferred_filter_ != 0 && !sections_.is_open()) [[unlikely]] {
      wait_for_reservation(std::exchange(deferred_filter_, 0));
    }
  }

 private:
  // The consecutive failed attempts of one call.
  struct Failures {
    int count = 0;
    // When the first ended.
    TimePoint start_time;
    // The `count` at the last call of `find_busy_keys`.
    int sampled_count = 0;
  };

  // Repeats `attempt(may_abort)` on `commits`, each time in a section of its own, until it returns
  // another outcome than `retry`, the port is detached, or `deadline` has passed. An attempt may
  // postpone `deadline`.
  template <typename Attempt>
  Commit::Outcome retry_commits(std::span<Commit* const> commits, Attempt attempt,
                                const TimePoint& deadline = TimePoint::max());
  // One attempt of `attempt_first_writes`, at the writes with the outcome `retry`. Returns whether
  // another one would probably take fewer round trips than single commits.
  bool attempt_undecided_writes(std::span<Publish> publishes);
  // As in KeyReservation. It also passes the filters' tenants to `index_`.
  bool update_foreign_filters();
  // Returns the summary of another writer's reservation with a value's key of `commits`, or zero.
  [[nodiscard]] std::uint64_t find_foreign_filter(std::span<Commit* const> commits);
  void wait_for_reservation(std::uint64_t filter) const;
  // Call it after each failed attempt at `commits`, of which it reserves the busy keys in time.
  void record_failure(std::span<Commit* const> commits);
  // Returns the filter of those keys of an atomic publish whose slots have changed since the
  // previous call, which is empty unless `has_previous_sample`.
  KeyFilter find_busy_keys(std::span<Commit* const> commits, bool has_previous_sample);

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  const Membership& membership_;
  SectionStack& sections_;
  IndexWriter& index_;
  ObjectAppender& objects_;
  KeyReservation reservation_;
  // The filter of the last reservation that a write in the open section has ignored, or zero.
  std::uint64_t deferred_filter_ = 0;

  // Scratch for one call.
  std::vector<Commit*> commits_;
  // Each commit with the index in `commits_` of the one that supersedes it.
  std::vector<std::pair<Commit*, std::size_t>> superseded_;
  Failures failures_;
  // For each key, the sum of the slots with its tag that `find_busy_keys` has last loaded.
  std::array<std::uint64_t, kMaxAtomicWriteCount> slot_sums_{};
};

}  // namespace rackpool
