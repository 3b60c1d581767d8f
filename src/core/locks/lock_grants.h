// A second record of each held lock, which excludes other holders by itself.
//
// Each word of Layout::locks has a grant and an extension in Layout::lock_grants. The grant is a
// copy of the lock word, written after it and erased before it. An acquirer writes its own grant
// and then reads all grants of its buckets, so a damaged lock word cannot give a lock twice. The
// extension is zero, or one more than the epoch at which the holder last extended the lock.
//
// Lost memory is zero too, and so is a pool that replaces another. The last extension of each line
// is therefore a canary: `has_orphaned_extension` sets it, and no release clears it.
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
  // Erases the extension, the grant and the lock word. Returns whether the lock was still held.
  bool release();

 private:
  // Erases a conflicting grant if its holder is gone. Returns nullopt in that case.
  [[nodiscard]] std::optional<Outcome> resolve_conflict(const LockEntry& other);
  // Returns whether either operation found this lock. If only one did, it overwrites the other's
  // word.
  [[nodiscard]] bool repair_words(const WordOperation& grant, const WordOperation& word,
                                  std::uint64_t replacement);

  Port& port_;
  const Layout& layout_;
  Membership& membership_;
  LockEntry entry_;
  std::uint64_t extension_ = 0;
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
