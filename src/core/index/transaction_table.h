// The descriptors through which one compare-exchange changes up to 64 index slots.
//
// A transaction claims a descriptor, records each slot's old and new word in it, and replaces each
// slot with a marker that names its entry. It commits by changing the descriptor's state from
// `pending` to `committed`, and then replaces the markers with the new words. Invariants:
//
// 1. A marker stands for the new word if its transaction has committed, and otherwise for the old.
// 2. Any node may abort a pending transaction, and may replace a marker once the outcome is
//    decided. No node therefore depends on the owner.
// 3. A descriptor is freed only after its last marker is gone: by its owner, or by any node once
//    the owner is revoked. Each claim raises its serial number, which the markers repeat.
// 4. Descriptors are control words, so no store into the owner's fault box can lose an old word.
// 5. A descriptor that has committed is claimed again only once every follower has acknowledged it.
//    Any node may remove a follower, which then discards its results.
// 6. A serial number wraps around only after a grace period, so no marker recurs during one read
//    section. Whoever resolves, settles or recovers a marker must do so inside a section.
//
// models/transaction.pml is the model. See journal/decisions/atomic-publish.md.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <vector>

#include "core/base/runtime.h"
#include "core/base/thread_arena.h"
#include "core/fabric/port.h"
#include "core/index/overwrite_stripes.h"
#include "core/index/slot.h"
#include "core/index/transaction_format.h"
#include "core/layout/node_record.h"
#include "core/membership/section_table.h"

namespace rackpool {

// A view without state of its own. Thread-safe. On a detached port, its results are arbitrary.
class TransactionTable {
 public:
  // A read section resolves at most this many markers. Those of dead writers never exhaust it for a
  // single key.
  static constexpr std::size_t kMaxSectionMarkerCount = kPairSlotCount;

  TransactionTable(Port& port, const Layout& layout) : port_(port), layout_(layout) {}

  // Returns what the index slot at `offset`, from which `marker` was loaded, has meant at some time
  // since, or the marker of a later transaction. A damaged marker gives a destroyed slot. It takes
  // one round trip and writes nothing. Sets `*is_pending` if the transaction may still commit.
  [[nodiscard]] Slot resolve_marker(PoolOffset offset, Slot marker,
                                    bool* is_pending = nullptr) const;
  // Repeats that until the result is no marker, each time in a new section. None may be open.
  [[nodiscard]] Slot resolve_slot(SectionStack& sections, PoolOffset offset, Slot slot) const;
  // Replaces `marker`, for which it aborts a pending transaction if `may_abort`. Returns what the
  // slot then holds. It takes at most four round trips.
  Slot settle_slot(PoolOffset offset, Slot marker,
                   bool may_abort = true) const;  // NOLINT(modernize-use-nodiscard)
  // Whether `marker` names a descriptor that exists.
  [[nodiscard]] static bool is_well_formed_marker(const Layout& layout, Slot marker);
  // Whether the slot at `offset` holds `marker` although no descriptor accounts for it.
  [[nodiscard]] bool is_damaged_marker(PoolOffset offset, Slot marker) const;
  // `changes` are executed compare-exchanges on index slots. Keeps only those that met a marker,
  // and settles the first marker, so that the caller can execute them again.
  void settle_blocked_changes(std::vector<WordOperation>& changes) const;
  // Settles the transactions of revoked incarnations, and frees their descriptors. It takes one
  // round trip, or five if there are any.
  void recover_transactions() const;

  // Returns kMaxAtomicWriteCount entries for each of the descriptors at `status_offsets`.
  [[nodiscard]] ArenaVector<transaction_format::EntryWords> load_entries(
      std::span<const PoolOffset> status_offsets) const;
  void remove_revoked_followers() const;

  [[nodiscard]] PoolOffset get_counts_offset() const { return layout_.transactions; }
  [[nodiscard]] ChangeCounts load_counts() const {
    transaction_format::LineWords words;
    port_.load_word_lines({{get_counts_offset()}}, words);
    return {words[0], words[1]};
  }
  // Raises each count and stripe that is below kMinChangeCount above it, by an amount that depends
  // on `random`, so that it equals no count that a reader has loaded before the loss.
  void repair_counts(std::uint64_t random) const;
  // The same round trip loads the commit groups from `first_group_index` on into `groups`.
  [[nodiscard]] OverwriteStripes load_overwrite_stripes(std::size_t first_group_index = 0,
                                                        std::span<CommitGroup> groups = {}) const;
  [[nodiscard]] WordOperation make_key_stripe_increment(std::uint64_t key_hash) const {
    return {WordOperation::Kind::fetch_add,
            layout_.transactions + transaction_format::kStripesPosition +
                get_stripe_index(key_hash) * kWordBytes,
            kAttributedIncrement};
  }
  [[nodiscard]] WordOperation make_erase_stripe_increment(std::size_t stripe_index) const {
    return {WordOperation::Kind::fetch_add,
            get_erase_stripes_offset(layout_) + stripe_index * kWordBytes, 1};
  }
  // It must be executed before a put or an erase replaces an atomic version.
  [[nodiscard]] WordOperation make_overwrite_increment() const {
    return {WordOperation::Kind::fetch_add,
            get_counts_offset() + offsetof(ChangeCounts, overwrite_count), 1};
  }
  // Keeps new transactions of `tenants` from starting until their epoch has passed `last_epoch`, or
  // until the resumption. If a pause lasts at least as long, it adds `tenants` to that, and returns
  // false. See TransactionPause.
  // NOLINTNEXTLINE(modernize-use-nodiscard)
  bool pause_transactions(Epoch last_epoch, TenantFilter tenants = kAllTenants) const;
  // Does nothing if another batch has since paused them until another epoch.
  void resume_transactions(Epoch last_epoch, TenantFilter tenants = kAllTenants) const;
  // By how much `last_epoch` may exceed the node's epoch: the longest read section.
  [[nodiscard]] std::uint64_t get_max_pause_tick_count() const {
    return layout_.parameters.renew_deadline / layout_.parameters.tick_interval;
  }

 private:
  friend class Transaction;
  struct Entry;
  // A descriptor whose owner is revoked.
  struct Orphan {
    std::uint64_t index;
    std::uint64_t status;
  };

  [[nodiscard]] Entry load_entry(PoolOffset offset, Slot marker) const;
  [[nodiscard]] Slot replace_marker(PoolOffset offset, Slot marker, const Entry& entry) const;
  // A single tenant has the word of its CommitGroup, and all other filters share one.
  [[nodiscard]] PoolOffset get_pause_offset(TenantFilter tenants) const;
  // Returns zero unless the pause applies at `epoch`.
  [[nodiscard]] TenantFilter get_paused_tenants(std::uint64_t pause_word, Epoch epoch) const;
  // Both take a range of descriptor indexes.
  [[nodiscard]] ArenaVector<Orphan> find_orphans(std::uint64_t begin, std::uint64_t end) const;
  void recover_descriptors(std::uint64_t begin, std::uint64_t end) const;

  Port& port_;
  const Layout& layout_;
};

// The owner's side, for one transaction after another. One thread uses it at a time. After
// `claim_descriptor` has succeeded, it calls `place_markers` and then `finish`.
class Transaction {
 public:
  enum class Outcome { committed, aborted, unknown };

  Transaction(Port& port, const Layout& layout, Runtime& runtime)
      : port_(port), layout_(layout), runtime_(runtime) {}

  void reserve_scratch(std::size_t change_count) { operations_.reserve(5 * change_count + 2); }
  // Fails if one of `tenants`, whose keys the transaction changes, is paused at `epoch`, or the
  // descriptors that it tried are in use. If `is_urgent`, it removes the followers that it would
  // wait for.
  [[nodiscard]] bool claim_descriptor(Epoch epoch, bool is_urgent = false,
                                      std::span<const TenantSignature> tenants = {});
  // `changes` are compare-exchanges that link values in distinct slots. Returns whether each slot
  // still had its expected word. `evictions` empty some of those slots, in the same order. Each is
  // executed just before its slot's marker, whatever the outcome.
  [[nodiscard]] bool place_markers(std::span<const WordOperation> changes,
                                   std::span<WordOperation> evictions = {});
  // Commits if `should_commit` and no other node has aborted the transaction. In every case,
  // removes the markers and frees the descriptor.
  [[nodiscard]] Outcome finish(std::span<const WordOperation> changes, bool should_commit);

  [[nodiscard]] bool is_own_marker(Slot slot) const;
  // Returns whether a claim has failed because of a pause since the last call.
  [[nodiscard]] bool take_pause() { return std::exchange(was_paused_, false); }

 private:
  // Loads the control line and the pause words of `tenants`, and sets `was_paused_` and
  // `commit_stripes_`.
  [[nodiscard]] transaction_format::LineWords load_control_line(
      Epoch epoch, std::span<const TenantSignature> tenants);
  // Whether one of the followers in `control_line` has yet to read the descriptor.
  [[nodiscard]] bool awaits_follower(const transaction_format::LineWords& control_line,
                                     bool is_urgent) const;
  // Takes the descriptor through the grace period that follows kMaxSerial. Returns whether that has
  // ended.
  [[nodiscard]] bool try_wrap_serial();
  [[nodiscard]] bool try_claim();
  // Whether a follower's word already acknowledges the serial number of the claim, from before the
  // number wrapped around. That follower would overlook the commit.
  [[nodiscard]] bool is_serial_acknowledged(
      const transaction_format::LineWords& control_line) const;
  [[nodiscard]] Slot make_marker(const WordOperation& change, std::size_t entry_index) const;

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  // The current or last descriptor or zero, and the status word that it is expected to have.
  std::uint64_t descriptor_index_ = 0;
  std::uint64_t status_ = 0;
  bool has_markers_ = false;
  bool was_paused_ = false;
  // The commit stripes that the commit raises.
  boost::container::static_vector<PoolOffset, kMaxAtomicWriteCount> commit_stripes_;
  std::vector<WordOperation> operations_;
};

}  // namespace rackpool
