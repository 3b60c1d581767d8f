// A session's publishes and erases, for values and pages alike.
#pragma once

#include <set>

#include "core/index/index_writer.h"
#include "core/index/key_reservation.h"
#include "core/index/object_writer.h"
#include "core/node/member.h"

namespace rackpool {

// One thread uses it at a time. Every operation registers that thread with the port, and ends with
// `is_attached` unless a successful commit has proved the attachment.
class SessionWriter {
 public:
  SessionWriter(Member& member, SectionStack& sections);

  // Validates the key and the size, and returns the request for a block that holds them. It waits
  // for space only if `may_wait`, and never inside a read section.
  [[nodiscard]] Result<AllocationRequest> make_request(ObjectKind kind, const Key& key,
                                                       std::size_t value_size,
                                                       bool may_wait = true);
  [[nodiscard]] Result<Version> put(ObjectKind kind, const Key& key, Bytes value,
                                    const std::optional<Version>& expected, bool may_wait = true);
  [[nodiscard]] Status erase(ObjectKind kind, const Key& key,
                             const std::optional<Version>& expected = {});
  // As in Session.
  [[nodiscard]] Status put_batch(std::span<Write> writes);
  [[nodiscard]] Status put_atomic(std::span<Write> writes);
  // Call it after leaving a read section. A write cannot wait for another writer's key reservation
  // while the section retains references, so it waits here instead.
  void finish_deferred_wait() {
    if (deferred_filter_ != 0 && !sections_.is_open()) [[unlikely]] {
      wait_for_reservation(std::exchange(deferred_filter_, 0));
    }
  }

 private:
  // A validated write on its way to the index.
  struct Publish {
    Commit commit;
    ObjectHeader header{};
    Bytes value;
    // Where its result goes, in a batch.
    Write* write;
  };

  // The consecutive failed attempts of one call.
  struct Failures {
    int count = 0;
    // When the first ended.
    TimePoint start_time;
    // The `count` at the last call of `find_busy_keys`.
    int sampled_count = 0;
  };

  // What has been refused in one call, so that a batch does not wait in vain for each write.
  struct Refusals {
    // After a refusal for lack of space, no write waits.
    bool is_pool_full = false;
    // Their writes still wait for space, but not for their quota.
    std::set<std::string_view> over_quota_tenants;
  };

  // Sets all of `publish` but the offset of its object.
  void prepare_publish(Publish& publish, ObjectKind kind, const Key& key, KeyHasher& hasher,
                       Bytes value, const std::optional<Version>& expected);
  // Allocates one range for as many of the first `publishes` as may share it, and writes their
  // objects. Returns their count, also if the allocation has failed with `status`. It first
  // charges values to their tenant's quota, unless they are part of an atomic publish. That passes
  // `atomic_wait_duration`, the sum of its waits for space. A batch passes `refusals`, to which a
  // failure is added.
  std::size_t append_objects(std::span<Publish> publishes, bool may_wait, Status& status,
                             Duration* atomic_wait_duration = nullptr,
                             Refusals* refusals = nullptr);
  // Performs a non-empty prefix of `writes`, and returns its size.
  std::size_t put_group(std::span<Write> writes, Refusals& refusals);
  // Sets the outcome `conflict` where a condition already fails, so that no object is written: a
  // slot of a torn file may reference any object of its key. Returns whether there is any.
  bool check_conditions(std::span<Publish> publishes);
  void commit_group(std::span<Publish> publishes);
  Status prepare_atomic(std::span<Write> writes);
  Status charge_atomic();
  Status commit_atomic(std::span<Publish> publishes);

  // Repeats `attempt(may_abort)` on `commits`, each time in a section of its own, until it returns
  // another outcome than `retry`, the port is detached, or `deadline` has passed. An attempt may
  // postpone `deadline`.
  template <typename Attempt>
  Commit::Outcome retry_commits(std::span<Commit* const> commits, Attempt attempt,
                                const TimePoint& deadline = TimePoint::max());
  // Whether `filter`, from KeyReservation::get_foreign_filter, has a value's key of `commits`.
  [[nodiscard]] bool has_reserved_key(std::uint64_t filter, std::span<Commit* const> commits) const;
  void wait_for_reservation(std::uint64_t filter) const;
  // Call it after each failed attempt at `commits`, of which it reserves the busy keys in time.
  void record_failure(std::span<Commit* const> commits);
  // Returns the filter of those keys of an atomic publish whose slots have changed since the
  // previous call, or zero unless `has_previous_sample`.
  std::uint64_t find_busy_keys(std::span<Commit* const> commits, bool has_previous_sample);
  void commit_one(Commit& commit);
  Status get_commit_status(Commit::Outcome outcome);
  // The same for the transaction of `commits_`.
  Status get_atomic_status(Commit::Outcome outcome);
  // Adds the block of `slot`, if it has one, to `discarded_`.
  void discard_block(Slot slot, bool is_refused = false);
  // The same for the object of `commit`, which has ended with another `outcome` than `committed`.
  void discard_object(const Commit& commit, Commit::Outcome outcome);
  // The same for the block that `commit` has unlinked, which it also credits to the quota.
  void discard_unlinked(const Commit& commit);
  // Counts the blocks in `discarded_` as garbage, and ends the appender's commits.
  void finish_commits();
  std::uint64_t take_sequence_number();

  Member& member_;
  SectionStack& sections_;
  IndexWriter index_;
  KeyReservation reservation_;
  Appender appender_;
  ObjectWriter objects_;
  ByteQuota::Writer quota_writer_;
  const std::uint64_t lease_tick_count_;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t end_sequence_ = 0;
  // Whether the current commits have sampled the index, so that `over_quota` is final.
  bool has_sampled_index_ = false;
  // The filter of the last reservation that a write in the open section has ignored, or zero.
  std::uint64_t deferred_filter_ = 0;

  // Scratch for one call.
  std::vector<Publish> publishes_;
  std::vector<Commit*> commits_;
  std::vector<Commit*> conditional_commits_;
  Failures failures_;
  // For each key, the sum of the slots with its tag that `find_busy_keys` has last loaded.
  std::array<std::uint64_t, kMaxAtomicWriteCount> slot_sums_{};
  // Blocks that were unlinked, or will never be linked.
  std::vector<Appender::Discarded> discarded_;
};

}  // namespace rackpool
