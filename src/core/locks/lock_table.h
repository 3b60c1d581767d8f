// Rack-wide locks. A lock is one word in the control region: bits 0-35 are the holder, bit 47 is
// the tentative bit, and the other 27 bits are a fingerprint of the name. It needs no allocation,
// lies in no fault box, and is free the moment that its holder is revoked.
//
// Two names that share a bucket and a fingerprint exclude each other, which is safe, unless the
// holder's word in Layout::lock_names proves that they differ. That has 32 more bits of the name's
// hash, above a check of those, the slot and the lock word.
#pragma once

#include <array>
#include <optional>

#include "core/base/runtime.h"
#include "core/fabric/port.h"
#include "core/index/slot.h"

namespace rackpool {

// A committed lock word and where it is.
struct LockEntry {
  PoolOffset slot{};
  std::uint64_t word = 0;

  friend bool operator==(const LockEntry&, const LockEntry&) = default;
};

// Returns the bits of a lock word that depend on its name.
[[nodiscard]] std::uint64_t get_lock_fingerprint(std::uint64_t name_hash);
// Whether two lock words have the same fingerprint.
[[nodiscard]] bool is_same_lock(std::uint64_t word, std::uint64_t other);

// Returns the word for Layout::lock_names while `entry` is the lock with `name_hash`.
[[nodiscard]] std::uint64_t encode_lock_name(const LockEntry& entry, std::uint64_t name_hash);
[[nodiscard]] PoolOffset get_lock_name_offset(const Layout& layout, PoolOffset slot);
// Returns false if `entry`, which was loaded before the call, is not the lock with `name_hash`.
[[nodiscard]] bool may_be_lock_of_name(Port& port, const Layout& layout, const LockEntry& entry,
                                       std::uint64_t name_hash);

enum class HolderState {
  unrevoked,
  // It is revoked, or the word is free.
  gone,
  // The word is damaged: it names an incarnation that never existed.
  invalid,
};

// `word` is a lock word that was loaded before the call.
[[nodiscard]] HolderState load_holder_state(Port& port, const Layout& layout, std::uint64_t word);

// Thread-safe.
class LockTable {
 public:
  struct Attempt {
    enum class Outcome { acquired, held, contended, table_full, detached };
    Outcome outcome;
    // This node's entry if `acquired`, and the holder's if `held`.
    LockEntry entry{};
  };

  LockTable(Port& port, const Layout& layout, BucketArray buckets)
      : port_(port), layout_(layout), buckets_(buckets) {}

  [[nodiscard]] std::uint64_t hash_name(Key name) const;
  // It takes none of `excluded_slots`.
  [[nodiscard]] Attempt try_acquire(std::uint64_t name_hash,
                                    std::span<const PoolOffset> excluded_slots = {});
  // Returns whether `entry` was still there.
  bool erase(const LockEntry& entry);

 private:
  [[nodiscard]] Attempt insert(const BucketPair& buckets, PairWords words, std::uint64_t word,
                               std::uint64_t name_hash, std::span<const PoolOffset> excluded_slots);
  // Erases those of `words` whose holders are revoked. Returns whether there were any.
  bool erase_revoked(const BucketPair& buckets, PairWords words);

  Port& port_;
  const Layout& layout_;
  BucketArray buckets_;
  // Two threads of one node would write identical tentative words, and one could commit the
  // other's. Attempts with the same fingerprint therefore take turns.
  std::array<Mutex, 64> attempt_mutexes_;
};

}  // namespace rackpool
