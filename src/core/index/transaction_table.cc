#include "core/index/transaction_table.h"

#include <cstring>

#include "core/base/errors.h"
#include "core/membership/lease_timing.h"

namespace rackpool {
namespace {

using Kind = WordOperation::Kind;

// A descriptor is a line whose first word is the status, and then the entries. The first
// descriptor is never used for a transaction, and holds the two words of the whole table.
constexpr std::uint64_t kCommitCountPosition = 0;
constexpr std::uint64_t kPausePosition = kLineBytes;

struct EntryWords {
  PoolOffset slot_offset;
  std::uint64_t old_word;
  std::uint64_t new_word;
};
constexpr std::size_t kEntryWordCount = sizeof(EntryWords) / kWordBytes;
static_assert(kLineBytes + kMaxAtomicWriteCount * sizeof(EntryWords) == kTransactionBytes);

enum class State : std::uint64_t { free, pending, committed, aborted };

constexpr int kSerialBits = 25;

struct StatusFields {
  std::uint64_t owner : kIncarnationBits;
  std::uint64_t serial : kSerialBits;
  State state : 3;
};

// The low 44 bits of a marker. Its tag is that of its key, with the tentative bit.
struct MarkerFields {
  std::uint64_t serial : kSerialBits;
  std::uint64_t descriptor_index : 13;
  std::uint64_t entry_index : 6;
  std::uint64_t high_bits : 20;
};
static_assert(kMaxNodeCount * kTransactionsPerPort == 1 << 13 && kMaxAtomicWriteCount == 1 << 6);

StatusFields decode_status(std::uint64_t word) { return std::bit_cast<StatusFields>(word); }

MarkerFields decode_marker(Slot marker) { return std::bit_cast<MarkerFields>(marker.get_word()); }

// `slot` has the tag of the marker's key.
Slot encode_marker(Slot slot, MarkerFields fields) {
  return Slot((slot.get_word() & ~Slot::kRangeMask) | Slot::kMarkerBits |
              std::bit_cast<std::uint64_t>(fields));
}

std::uint64_t set_state(std::uint64_t word, State state) {
  StatusFields status = decode_status(word);
  status.state = state;
  return std::bit_cast<std::uint64_t>(status);
}

std::uint64_t get_descriptor_count(const Layout& layout) {
  return layout.geometry.port_count * kTransactionsPerPort;
}

PoolOffset get_status_offset(const Layout& layout, std::uint64_t descriptor_index) {
  return layout.transactions + descriptor_index * kTransactionBytes;
}

}  // namespace

struct TransactionTable::Entry {
  // What the slot held after the other words were loaded.
  Slot current;
  // What the marker stands for. Valid if `current` is still the marker.
  Slot meaning;
  PoolOffset status_offset;
  bool is_valid = false;
  // The status word, if the transaction is pending.
  std::optional<std::uint64_t> pending_status;
};

// The slot is loaded last. If it still holds the marker, the descriptor has not been reused.
TransactionTable::Entry TransactionTable::load_entry(PoolOffset offset, Slot marker) const {
  const MarkerFields fields = decode_marker(marker);
  const PoolOffset status_offset =
      get_status_offset(layout_, fields.descriptor_index % get_descriptor_count(layout_));
  const PoolOffset words = status_offset + kLineBytes + fields.entry_index * sizeof(EntryWords);
  std::array<WordOperation, 5> loads{{{.offset = words + offsetof(EntryWords, slot_offset)},
                                      {.offset = words + offsetof(EntryWords, old_word)},
                                      {.offset = words + offsetof(EntryWords, new_word)},
                                      {.offset = status_offset},
                                      {.offset = offset}}};
  port_.execute(loads);
  const auto& [slot_offset, old_word, new_word, status_word, current] = loads;
  const StatusFields status = decode_status(status_word.result);
  Entry entry{RACKPOOL_MUTANT(skip_marker_reload) ? marker : Slot(current.result),
              Slot(marker.get_word() & ~Slot::kTentativeBit).to_destroyed(), status_offset};
  const bool is_new = status.state == State::committed ||
                      (RACKPOOL_MUTANT(read_pending_transaction) && status.state == State::pending);
  const Slot meaning(is_new ? new_word.result : old_word.result);
  if (status.serial == fields.serial && slot_offset.result == to_integer(offset) &&
      status.state != State::free && status.state <= State::aborted && !meaning.is_tentative()) {
    entry.meaning = meaning;
    entry.is_valid = true;
    if (status.state == State::pending) entry.pending_status = status_word.result;
  }
  return entry;
}

// Each repetition follows the end of another transaction.
Slot TransactionTable::resolve_slot(PoolOffset offset, Slot slot) const {
  while (slot.is_marker()) {
    RACKPOOL_EVENT(marker_resolved);
    const Entry entry = load_entry(offset, slot);
    slot = entry.current == slot ? entry.meaning : entry.current;
  }
  return slot;
}

Slot TransactionTable::settle_slot(PoolOffset offset, Slot slot, bool may_abort) const {
  while (slot.is_marker()) {
    const auto [current, meaning, status_offset, is_valid, pending_status] =
        load_entry(offset, slot);
    if (current != slot) {
      slot = current;
    } else if (!pending_status || RACKPOOL_MUTANT(remove_marker_without_abort)) {
      RACKPOOL_EVENT(marker_settled);
      const Slot seen(port_.compare_exchange(offset, slot.get_word(), meaning.get_word()));
      slot = seen == slot ? meaning : seen;
    } else if (may_abort) {
      RACKPOOL_EVENT(transaction_aborted);
      static_cast<void>(port_.compare_exchange(status_offset, *pending_status,
                                               set_state(*pending_status, State::aborted)));
    } else {
      break;
    }
  }
  return slot;
}

bool TransactionTable::is_damaged_marker(PoolOffset offset, Slot marker) const {
  const Entry entry = load_entry(offset, marker);
  return entry.current == marker && !entry.is_valid;
}

void TransactionTable::change_slots(std::span<WordOperation> changes) const {
  port_.execute(changes);
  for (WordOperation& change : changes) {
    while (Slot(change.result).is_marker() && !RACKPOOL_MUTANT(take_marker_as_unlinked)) {
      settle_slot(change.offset, Slot(change.result));
      port_.execute({&change, 1});
    }
  }
}

void TransactionTable::recover_transactions() const {
  if (!RACKPOOL_MUTANT(keep_orphaned_transaction))
    recover_descriptors(1, get_descriptor_count(layout_));
}

// A damaged status word names an owner that has never attached, and counts as orphaned too.
std::vector<TransactionTable::Orphan> TransactionTable::find_orphans(std::uint64_t begin,
                                                                     std::uint64_t end) const {
  std::vector<WordOperation> statuses;
  for (std::uint64_t index = begin; index < end; ++index) {
    statuses.push_back({.offset = get_status_offset(layout_, index)});
  }
  port_.execute(statuses);
  std::erase_if(statuses, [](const WordOperation& load) {
    return decode_status(load.result).state == State::free;
  });
  // The owner may commit until its revocation, so the status is loaded again after its port word.
  std::vector<WordOperation> loads;
  for (const WordOperation& status : statuses) {
    const std::uint32_t node_id =
        to_integer(get_node_id(Incarnation{decode_status(status.result).owner})) %
        layout_.geometry.port_count;
    loads.push_back({.offset = Geometry::get_port_offset(NodeId{node_id})});
    loads.push_back({.offset = status.offset});
  }
  port_.execute(loads);
  std::vector<Orphan> orphans;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    const PortWord port = PortWord::decode(loads[2 * index].result);
    const std::uint64_t status = loads[2 * index + 1].result;
    const Incarnation owner{decode_status(status).owner};
    if (set_state(status, State::pending) == set_state(statuses[index].result, State::pending) &&
        (owner != port.incarnation || port.has_revoked(owner))) {
      orphans.push_back(
          {(statuses[index].offset - layout_.transactions) / kTransactionBytes, status});
    }
  }
  return orphans;
}

void TransactionTable::recover_descriptors(std::uint64_t begin, std::uint64_t end) const {
  const std::vector<Orphan> orphans = find_orphans(begin, end);
  if (orphans.empty() || !port_.confirm_round_trips()) return;
  RACKPOOL_EVENT(transaction_recovered);
  std::vector<PoolOffset> lines;
  for (const Orphan& orphan : orphans) {
    for (std::uint64_t position = kLineBytes; position < kTransactionBytes;
         position += kLineBytes) {
      lines.push_back(get_status_offset(layout_, orphan.index) + position);
    }
  }
  std::vector<std::uint64_t> words(lines.size() * kWordsPerLine);
  port_.load_word_lines(lines, words);
  std::vector<EntryWords> entries(orphans.size() * kMaxAtomicWriteCount);
  std::memcpy(entries.data(), words.data(), words.size() * kWordBytes);

  // An entry that is unused, or left from an earlier transaction, names no slot with its marker.
  std::vector<WordOperation> slots;
  for (const EntryWords& entry : entries) {
    const bool is_slot = entry.slot_offset >= layout_.index.offset &&
                         entry.slot_offset < layout_.index.get_end_offset() &&
                         to_integer(entry.slot_offset) % kWordBytes == 0;
    slots.push_back({.offset = is_slot ? entry.slot_offset : layout_.transactions});
  }
  port_.execute(slots);
  std::vector<WordOperation> changes;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const Orphan& orphan = orphans[index / kMaxAtomicWriteCount];
    const StatusFields status = decode_status(orphan.status);
    const Slot slot(slots[index].result);
    if (!slot.is_marker() ||
        slot != encode_marker(slot, {status.serial, orphan.index, index % kMaxAtomicWriteCount}))
      continue;
    changes.push_back(
        {Kind::compare_exchange, slots[index].offset,
         status.state == State::committed ? entries[index].new_word : entries[index].old_word,
         slot.get_word()});
  }
  // Another node may abort a pending transaction meanwhile.
  for (const auto& [index, status] : orphans) {
    for (const std::uint64_t expected : {status, set_state(status, State::aborted)}) {
      changes.push_back({Kind::compare_exchange, get_status_offset(layout_, index),
                         set_state(status, State::free), expected});
    }
  }
  port_.execute(changes);
}

std::uint64_t TransactionTable::load_commit_count() const {
  return port_.load_word(layout_.transactions + kCommitCountPosition);
}

// The complement keeps the word of a new pool, zero, from pausing the first epochs.
void TransactionTable::pause_transactions(Epoch epoch) const {
  RACKPOOL_EVENT(transactions_paused);
  store_pause_word(~to_integer(epoch));
}

void TransactionTable::resume_transactions() const { store_pause_word(0); }

void TransactionTable::store_pause_word(std::uint64_t word) const {
  const PoolOffset offset = layout_.transactions + kPausePosition;
  static_cast<void>(port_.compare_exchange(offset, port_.load_word(offset), word));
}

bool Transaction::claim_descriptor(Epoch epoch) {
  constexpr int kMaxAttemptCount = 4;
  const std::uint64_t pause_word = port_.load_word(layout_.transactions + kPausePosition);
  if (pause_word != 0) {
    const std::uint64_t skew =
        LeaseTiming(layout_.parameters, port_.has_network_latency()).get_max_epoch_skew();
    if (to_integer(epoch) + skew - ~pause_word <= 2 * skew) return false;
  }
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (!descriptor_index_) {
      descriptor_index_ = 1 + runtime_.get_random() % (get_descriptor_count(layout_) - 1);
    }
    StatusFields claimed = decode_status(set_state(status_, State::pending));
    claimed.owner = to_integer(port_.get_incarnation());
    ++claimed.serial;
    const std::uint64_t seen =
        port_.compare_exchange(get_status_offset(layout_, *descriptor_index_), status_,
                               std::bit_cast<std::uint64_t>(claimed));
    if (seen == status_) {
      status_ = std::bit_cast<std::uint64_t>(claimed);
      return true;
    }
    if (decode_status(seen).state == State::free) {
      status_ = seen;
      continue;
    }
    // No rollback follows damage to a status word, so a crowded table is repaired here.
    if (attempt + 1 == kMaxAttemptCount) {
      TransactionTable(port_, layout_)
          .recover_descriptors(*descriptor_index_, *descriptor_index_ + 1);
    }
    descriptor_index_.reset();
  }
  return false;
}

Slot Transaction::make_marker(const WordOperation& change, std::size_t entry_index) const {
  return encode_marker(Slot(change.operand),
                       {decode_status(status_).serial, *descriptor_index_, entry_index});
}

bool Transaction::is_own_marker(Slot slot) const {
  return slot.is_marker() && decode_status(status_).state == State::pending &&
         decode_marker(slot).descriptor_index == descriptor_index_;
}

// Control words accept only atomics, so each entry word is set by adding a difference.
bool Transaction::place_markers(std::span<const WordOperation> changes) {
  RACKPOOL_ASSERT(changes.size() <= kMaxAtomicWriteCount);
  const PoolOffset entries = get_status_offset(layout_, *descriptor_index_) + kLineBytes;
  std::array<std::uint64_t, kMaxAtomicWriteCount * kEntryWordCount> previous_words;
  port_.load_words(
      entries, {previous_words.data(), round_up(changes.size() * kEntryWordCount, kWordsPerLine)});
  operations_.clear();
  for (const WordOperation& change : changes) {
    for (const std::uint64_t word : {to_integer(change.offset), change.expected, change.operand}) {
      const std::size_t index = operations_.size();
      operations_.push_back(
          {Kind::fetch_add, entries + index * kWordBytes, word - previous_words[index]});
    }
  }
  for (std::size_t index = 0; index < changes.size(); ++index) {
    operations_.push_back({Kind::compare_exchange, changes[index].offset,
                           make_marker(changes[index], index).get_word(), changes[index].expected});
  }
  port_.execute(operations_);
  return std::ranges::all_of(
      std::span(operations_).last(changes.size()), [](const WordOperation& operation) {
        return operation.result == operation.expected || RACKPOOL_MUTANT(ignore_missing_marker);
      });
}

Transaction::Outcome Transaction::finish(std::span<const WordOperation> changes,
                                         bool should_commit) {
  const PoolOffset status_offset = get_status_offset(layout_, *descriptor_index_);
  Outcome outcome = Outcome::aborted;
  if (should_commit) {
    operations_ = {
        {Kind::fetch_add, layout_.transactions + kCommitCountPosition, 1},
        {Kind::compare_exchange, status_offset, set_state(status_, State::committed), status_}};
    port_.execute(operations_);
    if (operations_[1].result == status_) outcome = Outcome::committed;
    if (operations_[1].result == kAllOnes) outcome = Outcome::unknown;
  }

  const bool is_committed = outcome == Outcome::committed;
  const std::uint64_t decided =
      set_state(status_, is_committed ? State::committed : State::aborted);
  operations_.clear();
  if (!should_commit)
    operations_.push_back({Kind::compare_exchange, status_offset, decided, status_});
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const WordOperation& change = changes[index];
    operations_.push_back({Kind::compare_exchange, change.offset,
                           is_committed ? change.operand : change.expected,
                           make_marker(change, index).get_word()});
  }
  status_ = set_state(status_, State::free);
  operations_.push_back({Kind::compare_exchange, status_offset, status_, decided});
  if (RACKPOOL_MUTANT(free_descriptor_before_markers)) std::ranges::reverse(operations_);
  if (outcome != Outcome::unknown) port_.execute(operations_);
  return outcome;
}

}  // namespace rackpool
