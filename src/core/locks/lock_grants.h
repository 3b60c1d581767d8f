// A second record of each held lock, which excludes other holders by itself.
//
// Each word of Layout::locks has a grant and an extension in Layout::lock_grants. The grant is a
// copy of the lock word, written after it and erased before it. An acquirer writes its own grant
// and then reads all grants of its buckets, so a damaged lock word cannot give a lock twice. The
// extension is zero, or one more than the epoch at which the holder last extended the lock.
//
// grant_canary.h detects lost grants. A pool that replaces another has no record of that one's
// extensions, so the last extension of each line is a canary too: `has_orphaned_extension` sets it,
// and no release clears it.
#pragma once

#include "core/locks/lock_table.h"
#include "core/membership/membership.h"

namespace rackpool {

// The grant of one committed lock word. One thread uses it at a time.
class LockGrant {
 public:
  enum class Outcome {
    granted,
    // An unrevoked incarnation holds the lock, although its lock word is gone.
    held,
    // A revoked holder's extension has not ended.
    extended,
    // Another lock's grant must stay in this slot, so the acquirer needs another slot.
    occupied,
    // One of the buckets has no valid canary.
    canary_missing,
    detached,
  };

  LockGrant(Port& port, const Layout& layout, Membership& membership, const LockEntry& entry)
      : port_(port), layout_(layout), membership_(membership), entry_(entry) {}

  // The round trip that succeeds also executes `loads`.
  [[nodiscard]] Outcome try_grant(std::uint64_t name_hash, ReplicatedCounter::Operations& loads);
  // Returns whether the grant or the lock word is intact. It does not check the attachment.
  [[nodiscard]] bool verify();
  // Keeps every other acquirer out until LeaseTiming::lock_extension after the start of this call,
  // even if this node is revoked. Returns false if the port is detached.
  [[nodiscard]] bool extend();
  // Erases the extension, the name, the grant and the lock word. Returns whether the lock was still
  // held.
  bool release();

 private:
  // Completes `store`, the first attempt to write the name.
  void store_name(const WordOperation& store);
  // Erases a conflicting grant if its holder is gone. Returns nullopt in that case.
  [[nodiscard]] std::optional<Outcome> resolve_conflict(const LockEntry& other);
  // Returns whether either operation found this lock. If only one did, it overwrites the other's
  // word.
  [[nodiscard]] bool repair_words(const WordOperation& grant, const WordOperation& word,
                                  bool is_release);

  Port& port_;
  const Layout& layout_;
  Membership& membership_;
  LockEntry entry_;
  std::uint64_t extension_ = 0;
  // What the grant replaces.
  std::uint64_t free_grant_ = 0;
  // The word in Layout::lock_names.
  std::uint64_t name_ = 0;
};

// For the holder of the lock with `name_hash`, before its first extension. Returns whether an
// earlier holder's extension may still last although its grant is missing. A missing canary counts
// as an extension at the current epoch, so the first caller in a pool waits for one whole
// extension.
[[nodiscard]] bool has_orphaned_extension(Port& port, const Layout& layout, Membership& membership,
                                          std::uint64_t name_hash);

// Describes the damaged lock words and grants, for `check`.
[[nodiscard]] std::vector<std::string> find_lock_damage(Port& port, const Layout& layout);

}  // namespace rackpool
