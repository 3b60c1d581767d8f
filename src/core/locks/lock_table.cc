#include "core/locks/lock_table.h"

#include "core/index/tentative_insert.h"

namespace rackpool {
namespace {

using Outcome = LockTable::Attempt::Outcome;

constexpr std::uint64_t kFingerprintMask = ~(kIncarnationMask | Slot::kTentativeBit);

constexpr std::uint64_t kFreeWord = 0;

Incarnation get_holder(std::uint64_t word) { return Incarnation{word & kIncarnationMask}; }

// A damaged word gives some other port, which `get_holder_state` recognises.
PoolOffset get_holder_port_offset(const Layout& layout, std::uint64_t word) {
  const std::uint32_t id = to_integer(get_node_id(get_holder(word)));
  return Geometry::get_port_offset(NodeId{id < layout.geometry.port_count ? id : 0});
}

HolderState get_holder_state(std::uint64_t word, std::uint64_t port_word) {
  const Incarnation holder = get_holder(word);
  const PortWord port = PortWord::decode(port_word);
  if (to_integer(holder) < kMaxNodeCount || holder > port.incarnation ||
      get_node_id(holder) != get_node_id(port.incarnation)) {
    return HolderState::invalid;
  }
  if (RACKPOOL_MUTANT(free_lock_of_revoking_holder) && port.state == PortState::revoking)
    return HolderState::gone;
  return port.has_revoked(holder) ? HolderState::gone : HolderState::unrevoked;
}

// Never zero. `name_bits` has 32 bits.
std::uint64_t add_name_check(const LockEntry& entry, std::uint64_t name_bits) {
  return name_bits << 32 |
         mix_bits(mix_bits(entry.word) + mix_bits(to_integer(entry.slot)) + name_bits) >> 32 | 1;
}

}  // namespace

std::uint64_t get_lock_fingerprint(std::uint64_t name_hash) {
  return name_hash << kIncarnationBits & kFingerprintMask;
}

bool is_same_lock(std::uint64_t word, std::uint64_t other) {
  return ((word ^ other) & kFingerprintMask) == 0;
}

std::uint64_t encode_lock_name(const LockEntry& entry, std::uint64_t name_hash) {
  return add_name_check(entry, mix_bits(name_hash) >> 32);
}

PoolOffset get_lock_name_offset(const Layout& layout, PoolOffset slot) {
  return layout.lock_names + (slot - layout.locks.offset);
}

bool may_be_lock_of_name(Port& port, const Layout& layout, const LockEntry& entry,
                         std::uint64_t name_hash) {
  if (!is_same_lock(entry.word, get_lock_fingerprint(name_hash))) return false;
  // Load locks have no names.
  if (entry.slot >= layout.locks.get_end_offset()) return true;
  const std::uint64_t name = port.load_word(get_lock_name_offset(layout, entry.slot));
  return name == encode_lock_name(entry, name_hash) || name != add_name_check(entry, name >> 32);
}

HolderState load_holder_state(Port& port, const Layout& layout, std::uint64_t word) {
  if (word == kFreeWord) return HolderState::gone;
  return get_holder_state(word, port.load_word(get_holder_port_offset(layout, word)));
}

std::uint64_t LockTable::hash_name(Key name) const {
  return hash_text(name.name, hash_text(name.tenant, ~layout_.parameters.hash_seed));
}

LockTable::Attempt LockTable::try_acquire(std::uint64_t name_hash,
                                          std::span<const PoolOffset> excluded_slots) {
  const BucketPair buckets = BucketPair::select(buckets_, name_hash);
  const std::uint64_t word = get_lock_fingerprint(name_hash) | to_integer(port_.get_incarnation());
  std::unique_lock lock(attempt_mutexes_[name_hash % attempt_mutexes_.size()], std::defer_lock);
  if (!RACKPOOL_MUTANT(skip_lock_attempt_mutex)) lock.lock();

  std::array<std::uint64_t, kPairSlotCount> words;
  port_.load_word_lines(buckets.lines, words);
  for (std::size_t position = 0; position < words.size(); ++position) {
    const LockEntry entry{buckets.get_slot_offset(position), words[position]};
    if (entry.word == kAllOnes && !port_.is_attached()) return {Outcome::detached};
    if (entry.word == kFreeWord || Slot(entry.word).is_tentative() ||
        !is_same_lock(word, entry.word))
      continue;
    if (load_holder_state(port_, layout_, entry.word) == HolderState::unrevoked) {
      if (may_be_lock_of_name(port_, layout_, entry, name_hash)) return {Outcome::held, entry};
      continue;
    }
    erase(entry);
    RACKPOOL_EVENT(revoked_lock_erased);
    words[position] = kFreeWord;
  }
  return insert(buckets, words, word, name_hash, excluded_slots);
}

LockTable::Attempt LockTable::insert(const BucketPair& buckets, PairWords words, std::uint64_t word,
                                     std::uint64_t name_hash,
                                     std::span<const PoolOffset> excluded_slots) {
  const auto is_conflicting_insert = [word](std::uint64_t other) {
    return is_same_lock(word, other);
  };
  if (yield_to_tentative_insert(port_, buckets_, buckets.lines, words, is_conflicting_insert))
    return {Outcome::contended};
  const auto count_empty = [words](std::size_t bucket) {
    return std::ranges::count(words.subspan(bucket * kWordsPerLine, kWordsPerLine), kFreeWord);
  };
  // Revoked holders' words would fill the table, and distort the choice of the emptier bucket.
  const bool is_crowded =
      std::min(count_empty(0), count_empty(1)) <= std::ptrdiff_t{kWordsPerLine / 2};
  if (is_crowded && erase_revoked(buckets, words)) return {Outcome::contended};
  const std::size_t first = count_empty(1) > count_empty(0) ? kWordsPerLine : 0;
  std::uint32_t usable_positions = 0;
  for (std::size_t index = 0; index < words.size(); ++index) {
    if (words[index] == kFreeWord &&
        std::ranges::count(excluded_slots, buckets.get_slot_offset(index)) == 0)
      usable_positions |= 1U << index;
  }
  if (usable_positions == 0) return {Outcome::table_full};
  const std::size_t position = usable_positions >> first != 0
                                   ? first + std::countr_zero(usable_positions >> first)
                                   : std::countr_zero(usable_positions);

  const InsertOutcome outcome = insert_tentatively(
      port_, buckets_, buckets, position, {kFreeWord, word | Slot::kTentativeBit, word},
      is_conflicting_insert, [&](PoolOffset slot, std::uint64_t other) {
        return may_be_lock_of_name(port_, layout_, {slot, other}, name_hash);
      });
  if (outcome == InsertOutcome::committed) {
    return {Outcome::acquired, {buckets.get_slot_offset(position), word}};
  }
  return {outcome == InsertOutcome::retry ? Outcome::contended : Outcome::detached};
}

bool LockTable::erase(const LockEntry& entry) {
  return port_.compare_exchange(entry.slot, entry.word, kFreeWord) == entry.word;
}

bool LockTable::erase_revoked(const BucketPair& buckets, PairWords words) {
  std::array<WordOperation, kPairSlotCount> loads;
  for (std::size_t index = 0; index < words.size(); ++index)
    loads[index].offset = get_holder_port_offset(layout_, words[index]);
  port_.execute(loads);
  std::vector<WordOperation> erasures;
  for (std::size_t index = 0; index < words.size(); ++index) {
    if (words[index] != kFreeWord &&
        get_holder_state(words[index], loads[index].result) != HolderState::unrevoked) {
      erasures.push_back({WordOperation::Kind::compare_exchange, buckets.get_slot_offset(index),
                          kFreeWord, words[index]});
    }
  }
  port_.execute(erasures);
  return !erasures.empty();
}

}  // namespace rackpool
