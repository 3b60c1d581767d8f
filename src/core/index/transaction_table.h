// The descriptors through which one compare-exchange changes up to 64 index slots.
//
// A transaction claims a descriptor, records each slot's old and new word in it, and replaces each
// slot with a marker that names its entry. It commits by changing the descriptor's state from
// `pending` to `committed`, and then replaces the markers with the new words. Invariants:
//
// 1. A marker stands for the new word if its transaction has committed, and otherwise for the old.
// 2. Any node may abort a pending transaction, and may replace a marker once the outcome is
// decided.
//    No node therefore depends on the owner.
// 3. A descriptor is freed only after its last marker is gone: by its owner, or by any node once
// the
//    owner is revoked. Each claim raises its serial number, which the markers repeat.
// 4. Descriptors are control words, so no store into the owner's fault box can lose an old word.
//
// models/transaction.pml is the model. See journal/atomic-publish.md.
#pragma once

#include <optional>
#include <vector>

#include "core/base/runtime.h"
#include "core/fabric/port.h"
#include "core/index/slot.h"
#include "core/layout/node_record.h"

namespace rackpool {

// A view without state of its own. Thread-safe. On a detached port, its results are arbitrary.
class TransactionTable {
 public:
  TransactionTable(Port& port, const Layout& layout) : port_(port), layout_(layout) {}

  // Returns what the index slot at `offset`, from which `slot` was loaded, has meant at some time
  // since. The result is no marker; a damaged marker gives a destroyed slot. Writes nothing.
  [[nodiscard]] Slot resolve_slot(PoolOffset offset, Slot slot) const;
  // The same, but also replaces the marker, for which it aborts a pending transaction. Unless
  // `may_abort`, it returns the marker of such a transaction instead.
  Slot settle_slot(PoolOffset offset, Slot slot,
                   bool may_abort = true) const;  // NOLINT(modernize-use-nodiscard)
  // Whether the slot at `offset` holds `marker` although no descriptor accounts for it.
  [[nodiscard]] bool is_damaged_marker(PoolOffset offset, Slot marker) const;
  // Executes compare-exchanges on index slots, and settles the markers that are in their way.
  void change_slots(std::span<WordOperation> changes) const;
  // Settles the transactions of revoked incarnations, and frees their descriptors. It takes one
  // round trip, or five if there are any.
  void recover_transactions() const;

  // Rises after a transaction has placed its markers, and before it commits.
  [[nodiscard]] std::uint64_t load_commit_count() const;
  // Keeps new transactions from starting while their epoch is near `epoch`, or until the
  // resumption. It affects only progress.
  void pause_transactions(Epoch epoch) const;
  void resume_transactions() const;

 private:
  friend class Transaction;
  struct Entry;
  // A descriptor whose owner is revoked.
  struct Orphan {
    std::uint64_t index;
    std::uint64_t status;
  };

  [[nodiscard]] Entry load_entry(PoolOffset offset, Slot marker) const;
  // Both take a range of descriptor indexes.
  [[nodiscard]] std::vector<Orphan> find_orphans(std::uint64_t begin, std::uint64_t end) const;
  void recover_descriptors(std::uint64_t begin, std::uint64_t end) const;
  void store_pause_word(std::uint64_t word) const;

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

  // Fails if transactions are paused at `epoch`, or the descriptors that it tried are in use.
  [[nodiscard]] bool claim_descriptor(Epoch epoch);
  // `changes` are compare-exchanges that link values in distinct slots. Returns whether each slot
  // still had its expected word.
  [[nodiscard]] bool place_markers(std::span<const WordOperation> changes);
  // Commits if `should_commit` and no other node has aborted the transaction. In every case,
  // removes the markers and frees the descriptor.
  [[nodiscard]] Outcome finish(std::span<const WordOperation> changes, bool should_commit);

  [[nodiscard]] bool is_own_marker(Slot slot) const;

 private:
  [[nodiscard]] Slot make_marker(const WordOperation& change, std::size_t entry_index) const;

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  // The current or last descriptor, and the status word that it is expected to have.
  std::optional<std::uint64_t> descriptor_index_;
  std::uint64_t status_ = 0;
  std::vector<WordOperation> operations_;
};

}  // namespace rackpool
