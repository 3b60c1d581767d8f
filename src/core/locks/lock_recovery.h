// Rebuilds the lock words and grants that the pool has lost, from the holders' private memory.
//
// An acquirer that misses a canary makes all missing ones pending, and raises Signal::lock_loss.
// Each node's agent then stores the words of its locks again. The acquirer makes the canaries valid
// once every unrevoked node has done so, and the extensions of the revoked ones have ended. See
// journal/bugs/lost-lock-memory.md.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/locks/lock_table.h"
#include "core/membership/membership.h"

namespace rackpool {

// Thread-safe.
class LockRecovery {
 public:
  LockRecovery(Port& port, const Layout& layout, Membership& membership)
      : port_(port), layout_(layout), membership_(membership) {}

  // Returns nullopt if this node holds the lock, and otherwise the argument for `add_lock`.
  [[nodiscard]] std::optional<std::uint64_t> begin_attempt(std::uint64_t name_hash);
  // Registers a lock that was granted after `begin_attempt` returned `loss_signal`. Returns false
  // if `restore_locks` may have missed it, and the caller must release it.
  [[nodiscard]] bool add_lock(std::uint64_t name_hash, const LockEntry& entry,
                              std::uint64_t loss_signal);
  // Call it before the release.
  void remove_lock(std::uint64_t name_hash);

  // The agent calls it with the value of Signal::lock_loss, between each poll and the next renewal.
  void restore_locks(std::uint64_t loss_signal);
  // Takes one step towards valid canaries, without waiting. An acquirer that misses a canary calls
  // it before each further attempt.
  void advance_recovery();

 private:
  // Each one names the next step.
  enum class Phase { mark_pending, wait_for_polls, wait_for_holders, mark_valid };

  // Both handle the next part of the table, and return whether that was the last.
  bool mark_pending();
  bool mark_valid();

  Port& port_;
  const Layout& layout_;
  Membership& membership_;

  Mutex locks_mutex_;
  // By name hash.
  std::map<std::uint64_t, LockEntry> held_locks_;
  // Only the agent writes it, so it reads it without the mutex.
  std::uint64_t loss_signal_ = 0;

  // Guards all below.
  Mutex recovery_mutex_;
  Phase phase_ = Phase::mark_pending;
  std::uint64_t next_bucket_ = 0;
  // Each replaces one pending canary.
  std::vector<WordOperation> validations_;
  Epoch signal_epoch_{};
  Epoch poll_epoch_{};
};

}  // namespace rackpool
