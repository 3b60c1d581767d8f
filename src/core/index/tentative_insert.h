// The insert protocol that the index and the lock tables share.
//
// An inserter writes a tentative word, rereads all its buckets, and commits only if no conflicting
// insert is left. Two inserters of one key each write before they reread, so at least one of them
// sees the other: it clears a tentative insert, and withdraws before a committed one. No step waits
// for another node, so an inserter that dies blocks no node.
#pragma once

#include "core/fabric/port.h"
#include "core/index/key_buckets.h"

namespace rackpool {

enum class InsertOutcome {
  committed,
  // Another thread interfered, or the port is detached. Nothing was committed.
  retry,
  // The port was detached during the commit.
  unknown,
};

// Returns whether `words`, which were loaded from `lines`, hold a conflicting tentative insert;
// the caller then retries. Otherwise hundreds of inserters would keep clearing each other and fill
// both buckets. That insert gets a few round trips to finish, and is cleared after that.
template <typename ConflictPredicate>
[[nodiscard]] bool yield_to_tentative_insert(Port& port, const BucketArray& table, KeyLines lines,
                                             KeyWords words,
                                             ConflictPredicate is_conflicting_insert) {
  if (RACKPOOL_MUTANT(insert_beside_tentative_insert)) return false;
  constexpr int kMaxPollCount = 8;
  for (std::size_t position = 0; position < words.size(); ++position) {
    const std::uint64_t word = words[position];
    if (!Slot(word).is_tentative() || !is_conflicting_insert(word & ~Slot::kTentativeBit)) continue;
    const PoolOffset slot = get_slot_offset(lines, position);
    for (int poll_count = 0; poll_count < kMaxPollCount; ++poll_count) {
      if (port.load_word(slot) != word) return true;
    }
    RACKPOOL_EVENT(stalled_insert_cleared);
    static_cast<void>(port.compare_exchange(slot, word, table.get_empty_word(slot)));
    return true;
  }
  return false;
}

// Returns zero if the slot at `offset` held `word` and is now empty, and otherwise what it holds.
[[nodiscard]] inline std::uint64_t clear_tentative_word(Port& port, const BucketArray& table,
                                                        PoolOffset offset, std::uint64_t word) {
  RACKPOOL_EVENT(tentative_insert_cleared);
  const std::uint64_t seen = port.compare_exchange(offset, word, table.get_empty_word(offset));
  if (RACKPOOL_MUTANT(ignore_failed_clear)) return 0;
  return seen == word ? 0 : seen;
}

// Clears the conflicting tentative inserts in `words`, which were loaded after the inserter wrote
// its own word at `position`, and returns whether the inserter must withdraw.
// `is_conflicting_insert(word)` says whether a word, taken as committed, has the same fingerprint,
// and `is_same_key(offset, word)` whether a committed one is the key itself. `clear_insert(offset,
// word)` is like `clear_tentative_word`.
template <typename ConflictPredicate, typename KeyPredicate, typename Clear>
[[nodiscard]] bool has_committed_insert(KeyLines lines, KeyWords words, std::size_t position,
                                        ConflictPredicate is_conflicting_insert,
                                        KeyPredicate is_same_key, Clear clear_insert) {
  for (std::size_t index = 0; index < words.size(); ++index) {
    std::uint64_t other = index == position ? 0 : words[index];
    while (is_conflicting_insert(other & ~Slot::kTentativeBit) && other != 0 && other != kAllOnes) {
      if ((other & Slot::kTentativeBit) == 0) {
        if (!is_same_key(get_slot_offset(lines, index), other)) break;
        RACKPOOL_EVENT(insert_withdrawn);
        return true;
      }
      if (RACKPOOL_MUTANT(ignore_tentative_insert)) break;
      // A clear fails if that insert has just committed, so the word that it returns is examined.
      other = clear_insert(get_slot_offset(lines, index), other);
    }
  }
  return false;
}

// The three words that an insert's slot holds in turn.
struct InsertWords {
  std::uint64_t empty;
  // It has the bit Slot::kTentativeBit.
  std::uint64_t tentative;
  std::uint64_t committed;
};

// Inserts `own.committed` at `position` of `buckets`, which was seen to hold `own.empty`.
template <typename ConflictPredicate, typename KeyPredicate>
[[nodiscard]] InsertOutcome insert_tentatively(Port& port, const BucketArray& table,
                                               const BucketPair& buckets, std::size_t position,
                                               const InsertWords& own,
                                               ConflictPredicate is_conflicting_insert,
                                               KeyPredicate is_same_key) {
  const PoolOffset slot = buckets.get_slot_offset(position);
  const auto [empty_word, tentative, word] = own;
  if (port.compare_exchange(slot, empty_word, tentative) != empty_word) return InsertOutcome::retry;

  std::array<std::uint64_t, kPairSlotCount> words{};
  if (!RACKPOOL_MUTANT(skip_insert_reread)) port.load_word_lines(buckets.lines, words);
  const auto clear_insert = [&](PoolOffset offset, std::uint64_t other) {
    return clear_tentative_word(port, table, offset, other);
  };
  if (has_committed_insert(buckets.lines, words, position, is_conflicting_insert, is_same_key,
                           clear_insert)) {
    static_cast<void>(port.compare_exchange(slot, tentative, empty_word));
    return InsertOutcome::retry;
  }

  const std::uint64_t seen = port.compare_exchange(slot, tentative, word);
  if (seen == tentative) return InsertOutcome::committed;
  return seen == kAllOnes ? InsertOutcome::unknown : InsertOutcome::retry;
}

}  // namespace rackpool
