// Commits to the index. Each is one compare-exchange inside a read section, which keeps the block
// that the slot referenced from being reused, and so rules out ABA.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "core/base/runtime.h"
#include "core/heap/heap.h"
#include "core/index/bucket_check.h"
#include "core/index/damage_reporter.h"
#include "core/index/insert_plan.h"
#include "core/index/object_reader.h"
#include "core/index/scratch.h"
#include "core/index/section_budget.h"
#include "core/index/transaction_table.h"
#include "core/membership/pool_clock.h"

namespace rackpool {

// The change of one key.
struct Commit {
  enum class Outcome {
    committed,
    // A concurrent unconditional publish committed instead. This one is ordered just before it, so
    // it has succeeded without ever being visible.
    superseded,
    // Within an attempt: the key's slot is to be changed.
    planned,
    retry,
    conflict,
    // The outcome depends on a version that has expired. The caller erases that and retries.
    expired,
    // The outcome depends on an expiry time, but the executor has no clock.
    missing_clock,
    // The condition cannot be evaluated, because the current version is damaged.
    corrupt,
    // The key is absent, but its buckets have a damaged slot, so it may have had a value.
    lost,
    not_found,
    index_full,
    // The key is absent, and `may_insert` is false.
    over_quota,
    // The port was detached during the commit.
    unknown,
  };

  Probe probe;
  // The object to link, whose flush is complete or deferred. An empty slot erases the key, but in a
  // transaction it only checks `expected`.
  Slot object;
  std::optional<Version> expected;
  // Both are set by each attempt. `unlinked` is the reference that it removed from the index,
  // whatever its outcome, or empty.
  Outcome outcome = Outcome::retry;
  Slot unlinked;
  // False if the tenant is at its quota of keys.
  bool may_insert = true;
  // Makes an erase end with `not_found` unless the version has expired.
  bool needs_expired_version = false;
  // In a transaction: whether `object` only stands for an absent key. It then leaves a placeholder
  // in place, unless the writer sees placeholders, and itself becomes `unlinked`.
  bool is_tombstone = false;
  // For `try_commit_in_order`: whether it may commit only after the previous one has.
  bool follows_previous = false;

  // Also true for a check in a transaction.
  [[nodiscard]] bool is_value_erase() const {
    return object.is_empty() && probe.get_kind() == ObjectKind::value;
  }
};

// Call it inside a read section. Any outcome but `committed` is valid only if `is_attached`
// succeeds afterwards. One thread uses it at a time.
class IndexWriter {
 public:
  IndexWriter(Port& port, const Layout& layout, Runtime& runtime, PoolClock& clock,
              bool supersedes_writes, const DamageReporter& damage,
              const std::optional<InsertPlan>& insert_plan)
      : port_(port),
        layout_(layout),
        runtime_(runtime),
        clock_(clock),
        supersedes_writes_(supersedes_writes),
        damage_(damage),
        insert_plan_(insert_plan),
        transaction_(port, layout, runtime),
        budget_(port, layout, runtime) {}

  // Both are called outside the read section: the first before attempts at `commit_count` commits,
  // and the second after them.
  void reserve_scratch(std::size_t commit_count) {
    if (commit_count > reserved_count_) grow_scratch(commit_count);
  }
  void report_damage() {
    for (const Slot slot : damaged_slots_) damage_.report(slot);
    damaged_slots_.clear();
  }

  // Gives the outcome `conflict` to each of `commits` whose condition is now known to fail. They
  // all have one, and need no object yet.
  void check_conditions(std::span<Commit* const> commits);
  // Makes one attempt at each of `commits`, whose keys are distinct, in the round trips of one. A
  // pending transaction on a key is aborted if `may_abort`, and otherwise causes a retry. The first
  // changes carry the deferred lines of `appender`.
  void try_commit_batch(std::span<Commit* const> commits, bool may_abort, Appender& appender);
  // The same for puts of values, whose keys may repeat. Those of one key commit in order.
  void try_commit_in_order(std::span<Commit* const> commits, Appender& appender);
  // The same for at most kMaxAtomicWriteCount values, of which it links all or none. Returns the
  // outcome for all of them. `epoch` is that of the read section. See
  // Transaction::claim_descriptor for `is_urgent`.
  [[nodiscard]] Commit::Outcome try_commit_transaction(std::span<Commit* const> commits,
                                                       bool may_abort, Epoch epoch, bool is_urgent);
  [[nodiscard]] bool supersedes_writes() const { return supersedes_writes_; }
  // Afterwards a key with a placeholder no longer has the expected version kAbsent.
  void enable_placeholders() { sees_placeholders_ = true; }
  // Later erases avoid the erase stripes of `tenants`, unless they belong to one of those.
  void set_reserved_tenants(const AvoidedTenants& tenants) { reserved_tenants_ = tenants; }
  // From `deadline` on, each attempt ends with `retry`, except an erase of an expired version.
  void set_commit_deadline(TimePoint deadline) { commit_deadline_ = deadline; }
  [[nodiscard]] bool is_past_deadline() const {
    return commit_deadline_ != TimePoint::max() && runtime_.get_time() >= commit_deadline_;
  }
  [[nodiscard]] bool is_past_deadline(const Commit& commit) const {
    return !commit.needs_expired_version && is_past_deadline();
  }
  // As Transaction::take_pause.
  [[nodiscard]] bool take_pause() { return transaction_.take_pause(); }

 private:
  // What an attempt has loaded for one commit.
  struct Attempt {
    Commit* commit;
    // Its buckets in all levels, and their slots.
    const PoolOffset* lines;
    std::uint64_t* words;
    // The positions of the slots with the key's tag, and the first one's header and key, if loaded.
    PositionMask matches;
    Bytes first_prefix;
    // Set with its change: the position of the slot, and the version that it replaces, if readable.
    std::size_t position;
    std::optional<Version> version;
    ExpiryTime expiry;
    bool replaces_atomic_version;
    // For an insert: those of `matches` that belong to a value whose key is unreadable.
    PositionMask destroyed_positions;

    [[nodiscard]] PoolOffset get_slot_offset(std::size_t slot_position) const {
      return lines[slot_position / kWordsPerLine] + slot_position % kWordsPerLine * kWordBytes;
    }
    [[nodiscard]] bool is_insert() const { return version == kAbsent; }
  };

  // The object of a key, or one whose key is too damaged to read, which has no version. Such a page
  // counts as the key whose fingerprint it has, and is replaced. Such a value is left alone.
  struct Occupant {
    std::optional<Version> version;
    bool is_unconditional = false;
    bool is_atomic = true;
    ExpiryTime expiry{};
  };

  // One commit of `try_commit_in_order`.
  struct Step {
    Commit* commit;
    // The previous step with the same key, if any.
    const Step* previous;
    // Of its final compare-exchange, if it `is_ready` for that.
    PoolOffset offset;
    std::uint64_t expected;
    std::size_t wave;
    bool is_ready;
    // Whether the slot may hold its tentative word.
    bool is_tentative;
  };

  [[nodiscard]] KeyLines get_lines(const Attempt& attempt) const {
    return {attempt.lines, 2 * levels_.level_count};
  }
  [[nodiscard]] KeyWords get_words(const Attempt& attempt) const {
    return {attempt.words, kPairSlotCount * levels_.level_count};
  }
  void grow_scratch(std::size_t commit_count);
  void record_damage(Slot slot);
  // Fills `attempts_`, in two round trips.
  void load_keys(std::span<Commit* const> commits);
  // Keeps the attempts that need a change, and fills `changes_` with one for each of them. Sets the
  // outcome of the others. Unless `is_atomic`, fills `operations_` with the increments of the
  // counts and stripes that must precede the changes.
  void plan_changes(bool may_abort, bool is_atomic);
  void plan_increments(const Attempt& attempt);
  // With the outcome `planned`, both set `attempt.position`.
  Commit::Outcome plan_change(Attempt& attempt, bool may_abort, bool is_atomic);
  Commit::Outcome plan_insert(Attempt& attempt, bool is_atomic);
  // For a key that its buckets lack: whether it may have had a slot that is damaged.
  [[nodiscard]] bool is_key_lost(const Attempt& attempt) const;
  void find_occupant(Attempt& attempt);
  [[nodiscard]] std::optional<bool> has_expired_occupant(const Attempt& attempt);
  std::optional<Occupant> examine_slot(const Probe& probe, Slot slot);
  // Replaces the malformed tentative slots of the key's fingerprint with kLostSlot in the loaded
  // words, so that they are not cleared.
  void mask_malformed_slots(const Attempt& attempt);
  // Empties one of the slots in `page_positions`, or leaves that to the transaction if `is_atomic`.
  Commit::Outcome displace_page(Attempt& attempt, PositionMask page_positions, bool is_atomic);

  void plan_batch(std::span<Commit* const> commits, bool may_abort);
  // Executes the increments in `operations_`, and then `changes_`.
  void commit_counted_changes(Appender& appender);
  // The stages of `try_commit_in_order`. The first fills `steps_` and `first_commits_`, and the
  // second places the tentative slots. The third returns the number of waves.
  void link_repeated_keys(std::span<Commit* const> commits);
  void prepare_steps(Appender& appender);
  [[nodiscard]] std::size_t assign_waves();
  void execute_wave(std::size_t wave, Appender& appender);

  Commit::Outcome get_lost_race_outcome(const Attempt& attempt, Slot winner);
  // Completes the inserts in `attempts_`, whose tentative slots are written.
  void finish_inserts();
  // Loads the buckets of `attempts_` again.
  void reload_buckets();
  // Clears the uncommitted inserts of the attempt's key, and returns whether it has a committed
  // one.
  bool has_conflicting_insert(const Attempt& attempt);

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  PoolClock& clock_;
  bool supersedes_writes_;
  bool sees_placeholders_ = false;
  AvoidedTenants reserved_tenants_{};
  TimePoint commit_deadline_ = TimePoint::max();
  const DamageReporter& damage_;
  // An import may set it before the first commit.
  const std::optional<InsertPlan>& insert_plan_;
  Transaction transaction_;
  SectionBudget budget_;

  // Scratch for one call.
  std::size_t reserved_count_ = 0;
  // As known in the read section of the attempt.
  LevelState levels_;
  std::size_t insert_conflict_count_ = 0;
  boost::container::static_vector<Slot, kPairSlotCount> damaged_slots_;
  // Whether `operations_` raises the overwrite count, and the last tenant whose erase stripe it
  // raises.
  bool has_counted_overwrite_ = false;
  std::optional<std::string_view> counted_tenant_;
  std::vector<Attempt> attempts_;
  std::vector<WordOperation> changes_;
  // Each empties the page's slot that one of a transaction's `changes_` takes.
  std::vector<WordOperation> evictions_;
  std::vector<Step> steps_;
  // A hash table of each key's last step.
  std::vector<const Step*> last_steps_;
  std::vector<Commit*> first_commits_;
  std::vector<WordOperation> operations_;
  std::vector<PoolOffset> lines_;
  LineAlignedVector<std::uint64_t> words_;
  std::vector<CachedLoad> loads_;
  LineAlignedVector<std::byte> prefixes_;
  PrefixBuffer prefix_;
};

}  // namespace rackpool
