// Keeps a node that retakes a lock in a loop from starving another node's waiter, which only polls
// and so rarely finds the lock free.
//
// The waiter takes an entry in the table of load locks, which a fence frees. A node that has just
// released the lock waits a bounded time for that entry to disappear. The entry is only a hint:
// its loss or damage changes the order of the holders, and never their exclusion.
#pragma once

#include <optional>

#include "core/base/hash.h"
#include "core/locks/lock_table.h"

namespace rackpool {

// Not thread-safe.
class LockReservation {
 public:
  // `name_hash` is that of the lock.
  LockReservation(LockTable& load_locks, std::uint64_t name_hash)
      : load_locks_(load_locks), entry_hash_(mix_bits(~name_hash)) {}
  LockReservation(const LockReservation&) = delete;
  ~LockReservation() {
    if (entry_) load_locks_.erase(*entry_);
  }

  [[nodiscard]] bool is_held() const { return entry_.has_value(); }

  void try_acquire() {
    if (entry_) return;
    const LockTable::Attempt attempt = load_locks_.try_acquire(entry_hash_);
    if (attempt.outcome == Outcome::acquired) entry_ = attempt.entry;
  }

  // Requires !is_held().
  [[nodiscard]] bool is_held_by_another_thread() {
    const LockTable::Attempt attempt = load_locks_.try_acquire(entry_hash_);
    if (attempt.outcome == Outcome::acquired) load_locks_.erase(attempt.entry);
    return attempt.outcome == Outcome::held;
  }

 private:
  using Outcome = LockTable::Attempt::Outcome;

  LockTable& load_locks_;
  const std::uint64_t entry_hash_;
  std::optional<LockEntry> entry_;
};

}  // namespace rackpool
