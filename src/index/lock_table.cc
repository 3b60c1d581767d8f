#include "index/lock_table.h"

#include "heap/segment_table.h"
#include "index/index_scan.h"
#include "index/tentative_insert.h"

namespace rackpool {
namespace {

using Outcome = LockTable::Attempt::Outcome;

constexpr std::uint64_t kFingerprintMask = ~(kIncarnationMask | Slot::kTentativeBit);

constexpr std::uint64_t kFreeWord = 0;

Incarnation get_holder(std::uint64_t word) { return Incarnation{word & kIncarnationMask}; }

bool is_rival(std::uint64_t word, std::uint64_t other) {
  return ((word ^ other) & kFingerprintMask) == 0;
}

}  // namespace

std::uint64_t LockTable::hash_name(Key name) const {
  return hash_text(name.name, hash_text(name.tenant, ~layout_.parameters.hash_seed));
}

LockTable::Attempt LockTable::try_acquire(std::uint64_t name_hash) {
  const BucketPair buckets = BucketPair::select(buckets_, name_hash);
  const std::uint64_t fingerprint = name_hash << kIncarnationBits & kFingerprintMask;
  const std::uint64_t word = fingerprint | to_integer(port_.get_incarnation());
  std::unique_lock lock(attempt_mutexes_[name_hash % attempt_mutexes_.size()], std::defer_lock);
  if (!RACKPOOL_MUTANT(skip_lock_attempt_mutex)) lock.lock();

  std::array<std::uint64_t, kPairSlotCount> words;
  port_.load_word_lines(buckets.lines, words);
  for (std::size_t position = 0; position < words.size(); ++position) {
    const LockEntry entry{buckets.get_slot_offset(position), words[position]};
    if (entry.word == kAllOnes) return {Outcome::detached};
    if (entry.word == kFreeWord || Slot(entry.word).is_tentative() || !is_rival(word, entry.word))
      continue;
    if (!erase_if_revoked(entry)) return {Outcome::held, entry};
    RACKPOOL_EVENT(revoked_lock_erased);
    words[position] = kFreeWord;
  }
  return insert(buckets, words, word);
}

LockTable::Attempt LockTable::insert(const BucketPair& buckets, PairWords words,
                                     std::uint64_t word) {
  const auto is_rival_word = [word](std::uint64_t other) { return is_rival(word, other); };
  if (yield_to_tentative_rival(port_, buckets_, buckets, words, is_rival_word))
    return {Outcome::contended};
  const auto count_empty = [words](std::size_t bucket) {
    return std::ranges::count(words.subspan(bucket * kWordsPerLine, kWordsPerLine), kFreeWord);
  };
  const std::size_t first = count_empty(1) > count_empty(0) ? kWordsPerLine : 0;
  const auto position = static_cast<std::size_t>(
      std::find(words.begin() + first, words.end(), kFreeWord) - words.begin());
  if (position == words.size()) {
    for (std::size_t index = 0; index < words.size(); ++index) {
      if (erase_if_revoked({buckets.get_slot_offset(index), words[index]})) {
        return {Outcome::contended};
      }
    }
    return {Outcome::table_full};
  }

  const InsertOutcome outcome = insert_tentatively(
      port_, buckets_, buckets, position, {kFreeWord, word | Slot::kTentativeBit, word},
      is_rival_word, [](std::uint64_t) { return true; });
  if (outcome == InsertOutcome::committed) {
    return {Outcome::acquired, {buckets.get_slot_offset(position), word}};
  }
  return {outcome == InsertOutcome::retry ? Outcome::contended : Outcome::detached};
}

bool LockTable::erase(const LockEntry& entry) {
  return port_.compare_exchange(entry.slot, entry.word, kFreeWord) == entry.word;
}

bool LockTable::erase_if_revoked(const LockEntry& entry) {
  const Incarnation holder = get_holder(entry.word);
  const NodeId node_id = get_node_id(holder);
  if (to_integer(node_id) >= layout_.geometry.port_count) return false;
  const PortWord port = PortWord::decode(port_.load_word(Geometry::get_port_offset(node_id)));
  if (!port.has_revoked(holder) &&
      !(RACKPOOL_MUTANT(free_lock_of_revoking_holder) && port.state == PortState::revoking)) {
    return false;
  }
  erase(entry);
  return true;
}

void LockTable::erase_revoked(std::span<const PortWord> ports) {
  std::vector<WordOperation> clears;
  scan_buckets(
      port_, buckets_,
      [ports](std::uint64_t word) {
        return word != kFreeWord && is_revoked(get_holder(word), ports);
      },
      [&](PoolOffset slot, std::uint64_t word) {
        clears.push_back(make_slot_clear(slot, word, kFreeWord));
      });
  port_.execute(clears);
}

}  // namespace rackpool
