#include "core/index/transaction_table.h"

#include "core/base/errors.h"
#include "core/membership/lease_timing.h"
#include "core/membership/replicated_counter.h"

namespace rackpool {
namespace {

using namespace transaction_format;
using Kind = WordOperation::Kind;

constexpr std::size_t kEntryWordCount = sizeof(EntryWords) / kWordBytes;

// The low 44 bits of a marker. Its tag is that of its key, with the tentative bit.
struct MarkerFields {
  std::uint64_t serial : kSerialBits;
  std::uint64_t descriptor_index : 13;
  std::uint64_t entry_index : 6;
  std::uint64_t high_bits : 20;
};
static_assert(kMaxNodeCount * kTransactionsPerPort == 1 << 13 && kMaxAtomicWriteCount == 1 << 6);

MarkerFields decode_marker(Slot marker) { return std::bit_cast<MarkerFields>(marker.get_word()); }

// `slot` has the tag of the marker's key.
Slot encode_marker(Slot slot, MarkerFields fields) {
  return Slot((slot.get_word() & ~Slot::kRangeMask) | Slot::kMarkerBits |
              std::bit_cast<std::uint64_t>(fields));
}

// The complement of the epoch keeps the word of a new pool, zero, from pausing the first epochs.
struct PauseFields {
  std::uint64_t epoch_complement : 64 - kTenantFilterBits;
  std::uint64_t tenants : kTenantFilterBits;
};
constexpr std::uint64_t kPauseEpochMask = kAllOnes >> kTenantFilterBits;

std::uint64_t encode_pause(Epoch last_epoch, TenantFilter tenants) {
  return std::bit_cast<std::uint64_t>(
      PauseFields{~to_integer(last_epoch) & kPauseEpochMask, tenants & kAllTenants});
}
Epoch get_last_paused_epoch(std::uint64_t word) { return Epoch{~word & kPauseEpochMask}; }

std::uint64_t set_state(std::uint64_t word, State state) {
  StatusFields status = decode_status(word);
  if (state == State::free && status.state != State::committed) status.owner = 0;
  status.state = state;
  return std::bit_cast<std::uint64_t>(status);
}

PoolOffset get_port_offset(const Layout& layout, Incarnation incarnation) {
  const std::uint32_t node_id = to_integer(get_node_id(incarnation)) % layout.geometry.port_count;
  return Geometry::get_port_offset(NodeId{node_id});
}

// A damaged word names an incarnation that has never attached, which counts as revoked.
bool is_revoked(Incarnation incarnation, std::uint64_t port_word) {
  if (RACKPOOL_MUTANT(recover_live_owner)) return true;
  const PortWord port = PortWord::decode(port_word);
  return incarnation != port.incarnation || port.has_revoked(incarnation);
}

}  // namespace

struct TransactionTable::Entry {
  // The marker if the slot held it before and after the other loads, and otherwise its other word.
  Slot current;
  // What the marker stands for. Valid if `current` is still the marker.
  Slot meaning;
  PoolOffset status_offset;
  bool is_valid = false;
  // The status word, if the transaction is pending.
  std::optional<std::uint64_t> pending_status;
};

// The slot is loaded first and last. If it held the marker both times, the descriptor has not been
// reused. The first load is for a `marker` that was loaded before the caller's section began.
TransactionTable::Entry TransactionTable::load_entry(PoolOffset offset, Slot marker) const {
  const MarkerFields fields = decode_marker(marker);
  const PoolOffset status_offset =
      get_status_offset(layout_, fields.descriptor_index % get_descriptor_count(layout_));
  const PoolOffset words = status_offset + kLineBytes + fields.entry_index * sizeof(EntryWords);
  std::array<WordOperation, 6> loads{{{.offset = offset},
                                      {.offset = words + offsetof(EntryWords, slot_offset)},
                                      {.offset = words + offsetof(EntryWords, old_word)},
                                      {.offset = words + offsetof(EntryWords, new_word)},
                                      {.offset = status_offset},
                                      {.offset = offset}}};
  port_.execute(loads);
  auto& [initial, slot_offset, old_word, new_word, status_word, current] = loads;
  if (current.result == marker.get_word()) current = initial;
  const StatusFields status = decode_status(status_word.result);
  if (RACKPOOL_MUTANT(skip_marker_reload)) current.result = marker.get_word();
  if (RACKPOOL_MUTANT(read_pending_transaction) && status.state == State::pending)
    old_word = new_word;
  Entry entry{Slot(current.result), Slot(marker.get_word() & ~Slot::kTentativeBit).to_destroyed(),
              status_offset};
  const Slot meaning(status.state == State::committed ? new_word.result : old_word.result);
  // An entry may span two pages. The loss of the second zeroes `new_word`, and maybe `old_word`.
  if (status.serial == fields.serial && slot_offset.result == to_integer(offset) &&
      new_word.result != 0 && status.state != State::free && status.state <= State::aborted &&
      !meaning.is_tentative()) {
    entry.meaning = meaning;
    entry.is_valid = true;
    if (status.state == State::pending) entry.pending_status = status_word.result;
  }
  return entry;
}

Slot TransactionTable::resolve_marker(PoolOffset offset, Slot marker, bool* is_pending) const {
  RACKPOOL_EVENT(marker_resolved);
  const Entry entry = load_entry(offset, marker);
  if (is_pending != nullptr && entry.pending_status) *is_pending = true;
  return entry.current == marker ? entry.meaning : entry.current;
}

// Each repetition follows the end of another transaction.
Slot TransactionTable::resolve_slot(SectionStack& sections, PoolOffset offset, Slot slot) const {
  while (slot.is_marker()) {
    std::optional<SectionGuard> section(std::in_place, sections, std::source_location::current());
    if (RACKPOOL_MUTANT(resolve_marker_outside_section)) section.reset();
    slot = resolve_marker(offset, slot);
  }
  return slot;
}

Slot TransactionTable::replace_marker(PoolOffset offset, Slot marker, const Entry& entry) const {
  RACKPOOL_EVENT(marker_settled);
  const Slot seen(port_.compare_exchange(offset, marker.get_word(), entry.meaning.get_word()));
  return seen == marker ? entry.meaning : seen;
}

Slot TransactionTable::settle_slot(PoolOffset offset, Slot marker, bool may_abort) const {
  Slot slot = marker;
  while (slot == marker && slot.is_marker()) {
    Entry entry = load_entry(offset, slot);
    if (RACKPOOL_MUTANT(remove_marker_without_abort)) entry.pending_status.reset();
    if (entry.current != slot) {
      slot = entry.current;
    } else if (!entry.pending_status) {
      slot = replace_marker(offset, slot, entry);
    } else if (may_abort) {
      RACKPOOL_EVENT(transaction_aborted);
      static_cast<void>(port_.compare_exchange(entry.status_offset, *entry.pending_status,
                                               set_state(*entry.pending_status, State::aborted)));
    } else {
      break;
    }
  }
  return slot;
}

bool TransactionTable::is_well_formed_marker(const Layout& layout, Slot marker) {
  return decode_marker(marker).descriptor_index < get_descriptor_count(layout);
}

bool TransactionTable::is_damaged_marker(PoolOffset offset, Slot marker) const {
  const Entry entry = load_entry(offset, marker);
  return entry.current == marker && !entry.is_valid;
}

void TransactionTable::settle_blocked_changes(std::vector<WordOperation>& changes) const {
  if (RACKPOOL_MUTANT(take_marker_as_unlinked)) changes.clear();
  std::erase_if(changes,
                [](const WordOperation& change) { return !Slot(change.result).is_marker(); });
  if (!changes.empty()) settle_slot(changes[0].offset, Slot(changes[0].result));
}

void TransactionTable::recover_transactions() const {
  if (RACKPOOL_MUTANT(keep_orphaned_transaction)) return;
  recover_descriptors(1, get_descriptor_count(layout_));
}

ArenaVector<TransactionTable::Orphan> TransactionTable::find_orphans(std::uint64_t begin,
                                                                     std::uint64_t end) const {
  ArenaVector<WordOperation> statuses;
  for (std::uint64_t index = begin; index < end; ++index) {
    statuses.push_back({.offset = get_status_offset(layout_, index)});
  }
  port_.execute(statuses);
  std::erase_if(statuses, [](const WordOperation& load) {
    const StatusFields status = decode_status(load.result);
    return status.state == State::free || status.is_wrapping();
  });
  // The owner may commit until its revocation, so the status is loaded again after its port word.
  ArenaVector<WordOperation> loads;
  for (const WordOperation& status : statuses) {
    loads.push_back(
        {.offset = get_port_offset(layout_, Incarnation{decode_status(status.result).owner})});
    loads.push_back({.offset = status.offset});
  }
  port_.execute(loads);
  ArenaVector<Orphan> orphans;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    if (RACKPOOL_MUTANT(skip_status_reload)) loads[2 * index + 1] = statuses[index];
    const std::uint64_t status = loads[2 * index + 1].result;
    const Incarnation owner{decode_status(status).owner};
    if (set_state(status, State::pending) == set_state(statuses[index].result, State::pending) &&
        decode_status(status).state != State::free && is_revoked(owner, loads[2 * index].result)) {
      orphans.push_back(
          {(statuses[index].offset - layout_.transactions) / kTransactionBytes, status});
    }
  }
  return orphans;
}

ArenaVector<EntryWords> TransactionTable::load_entries(
    std::span<const PoolOffset> status_offsets) const {
  ArenaVector<PoolOffset> lines;
  for (const PoolOffset offset : status_offsets) {
    for (std::uint64_t position = kLineBytes; position < kTransactionBytes; position += kLineBytes)
      lines.push_back(offset + position);
  }
  ArenaVector<std::uint64_t> words(lines.size() * kWordsPerLine);
  port_.load_word_lines(lines, words);
  ArenaVector<EntryWords> entries(status_offsets.size() * kMaxAtomicWriteCount);
  std::ranges::copy(std::as_bytes(std::span(words)), reinterpret_cast<std::byte*>(entries.data()));
  return entries;
}

void TransactionTable::recover_descriptors(std::uint64_t begin, std::uint64_t end) const {
  const ArenaVector<Orphan> orphans = find_orphans(begin, end);
  if (orphans.empty() || !port_.confirm_round_trips()) return;
  RACKPOOL_EVENT(transaction_recovered);
  ArenaVector<PoolOffset> status_offsets;
  for (const Orphan& orphan : orphans)
    status_offsets.push_back(get_status_offset(layout_, orphan.index));
  const ArenaVector<EntryWords> entries = load_entries(status_offsets);

  // An entry that is unused, or left from an earlier transaction, names no slot with its marker.
  ArenaVector<WordOperation> slots;
  for (const EntryWords& entry : entries) {
    const bool is_slot = layout_.levels->has_slot(entry.slot_offset);
    slots.push_back({.offset = is_slot ? entry.slot_offset : layout_.transactions});
  }
  port_.execute_by_shard(slots);
  ArenaVector<WordOperation> changes;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const Orphan& orphan = orphans[index / kMaxAtomicWriteCount];
    const StatusFields status = decode_status(orphan.status);
    const Slot slot(slots[index].result);
    if (!slot.is_marker() || entries[index].new_word == 0 ||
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
                         set_state(expected, State::free), expected});
    }
  }
  port_.execute_by_shard(changes);
}

void TransactionTable::remove_revoked_followers() const {
  LineWords words;
  port_.load_words(get_control_offset(layout_, 0), words);
  for (std::size_t index = 1; index < words.size(); ++index) {
    const Incarnation follower{words[index] & kIncarnationMask};
    if (words[index] != 0 &&
        is_revoked(follower, port_.load_word(get_port_offset(layout_, follower))))
      static_cast<void>(
          port_.compare_exchange(get_control_offset(layout_, index), words[index], 0));
  }
}

OverwriteStripes TransactionTable::load_overwrite_stripes(std::size_t first_group_index,
                                                          std::span<CommitGroup> groups) const {
  OverwriteStripes stripes;
  LineWords counts;
  const std::array<LineRead, 4> reads{
      {{get_counts_offset(), std::as_writable_bytes(std::span(counts))},
       {layout_.transactions + kStripesPosition, std::as_writable_bytes(std::span(stripes.keys))},
       {get_erase_stripes_offset(layout_), std::as_writable_bytes(std::span(stripes.erases))},
       {get_commit_group_offset(layout_, first_group_index), std::as_writable_bytes(groups)}}};
  port_.load_word_ranges(std::span(reads).first(reads.size() - (groups.empty() ? 1 : 0)));
  stripes.counts = {counts[0], counts[1]};
  return stripes;
}

void TransactionTable::repair_counts(std::uint64_t random) const {
  ArenaVector<WordOperation> additions;
  const auto add_if_lost = [&](PoolOffset offset, std::uint64_t count) {
    if (count < kMinChangeCount)
      additions.push_back({Kind::fetch_add, offset, kMinChangeCount + (random >> 8)});
  };
  std::array<CommitGroup, CommitGroup::kCount> groups;
  const auto [counts, keys, erases] = load_overwrite_stripes(0, groups);
  add_if_lost(get_counts_offset(), counts.commit_count);
  add_if_lost(get_counts_offset() + offsetof(ChangeCounts, overwrite_count),
              counts.overwrite_count);
  for (std::size_t index = 0; index < keys.size(); ++index)
    add_if_lost(layout_.transactions + kStripesPosition + index * kWordBytes, keys[index]);
  for (std::size_t index = 0; index < erases.size(); ++index)
    add_if_lost(get_erase_stripes_offset(layout_) + index * kWordBytes, erases[index]);
  for (std::size_t index = 0; index < groups.size(); ++index) {
    for (int bit = 0; bit < kTenantFilterBits; ++bit)
      add_if_lost(get_commit_stripe_offset(layout_, index, bit), groups[index].stripes[bit]);
  }
  port_.execute(additions);
}

PoolOffset TransactionTable::get_pause_offset(TenantFilter tenants) const {
  const std::optional<std::size_t> group_index = find_tenant_group(tenants, CommitGroup::kCount);
  return group_index ? get_commit_group_offset(layout_, *group_index)
                     : get_control_offset(layout_, 0);
}

bool TransactionTable::pause_transactions(Epoch last_epoch, TenantFilter tenants) const {
  RACKPOOL_EVENT(transactions_paused);
  const PoolOffset offset = get_pause_offset(tenants);
  const std::uint64_t word = port_.load_word(offset);
  const Epoch other_epoch = get_last_paused_epoch(word);
  const bool is_shorter = other_epoch >= last_epoch && get_paused_tenants(word, last_epoch) != 0;
  const std::uint64_t new_word = encode_pause(is_shorter ? other_epoch : last_epoch,
                                              tenants | std::bit_cast<PauseFields>(word).tenants);
  return new_word != word && port_.compare_exchange(offset, word, new_word) == word && !is_shorter;
}

void TransactionTable::resume_transactions(Epoch last_epoch, TenantFilter tenants) const {
  const PoolOffset offset = get_pause_offset(tenants);
  // Each repetition follows the addition of a tenant.
  for (std::uint64_t word = port_.load_word(offset); get_last_paused_epoch(word) == last_epoch;) {
    const std::uint64_t found = port_.compare_exchange(offset, word, 0);
    if (std::exchange(word, found) == found) return;
  }
}

// A word that is further ahead than any pause, even for a node whose epoch lags, is damage.
TenantFilter TransactionTable::get_paused_tenants(std::uint64_t pause_word, Epoch epoch) const {
  const std::uint64_t skew =
      compute_lease_timing(layout_, port_.has_network_latency()).get_max_epoch_skew();
  const bool is_active = to_integer(get_last_paused_epoch(pause_word)) + skew - to_integer(epoch) <=
                         2 * skew + get_max_pause_tick_count() * 5 / 4;
  return is_active ? std::bit_cast<PauseFields>(pause_word).tenants : 0;
}

bool Transaction::awaits_follower(const LineWords& control_line, bool is_urgent) const {
  if (RACKPOOL_MUTANT(ignore_followers)) return false;
  const StatusFields status = decode_status(status_);
  for (std::size_t index = 1; index < control_line.size() && status.has_committed(); ++index) {
    if (control_line[index] == 0) continue;
    const PoolOffset offset = get_status_offset(layout_, descriptor_index_) + index * kWordBytes;
    if (port_.load_word(offset) == status.get_acknowledgement()) continue;
    if (!is_urgent) return true;
    std::ignore =
        port_.compare_exchange(get_control_offset(layout_, index), control_line[index], 0);
  }
  return false;
}

// The epoch is loaded after the status, so it is as late as each section that has seen a marker.
bool Transaction::try_wrap_serial() {
  const auto load_counter = [this](PoolOffset offset) {
    ReplicatedCounter::Operations loads = ReplicatedCounter(layout_, offset).make_loads();
    port_.execute(loads);
    return ReplicatedCounter::decode(loads);
  };
  const std::uint64_t safe_epoch = load_counter(layout_.safe_epoch).get_minimum();
  const std::uint64_t epoch = load_counter(layout_.epoch).get_median();
  const StatusFields status = decode_status(status_);
  // The start is in the past, or damaged, unless it lies from `safe_epoch` to `epoch`.
  if (status.is_wrapping())
    return ((status.owner - safe_epoch) & kIncarnationMask) > epoch - safe_epoch;
  const StatusFields wrapping{epoch & kIncarnationMask, kMaxSerial, State::wrapping};
  std::ignore = port_.compare_exchange(get_status_offset(layout_, descriptor_index_), status_,
                                       std::bit_cast<std::uint64_t>(wrapping));
  return false;
}

bool Transaction::try_claim() {
  StatusFields claimed = decode_status(status_);
  if (claimed.state != State::free && !claimed.is_wrapping()) return false;
  if (claimed.serial == kMaxSerial && !try_wrap_serial()) return false;
  // A zero status may be lost memory, whose transaction still has markers with its serial number.
  if (status_ == 0) claimed.serial = runtime_.get_random() % (kMaxSerial / 2);
  if (RACKPOOL_MUTANT(reuse_serial)) --claimed.serial;
  ++claimed.serial;
  claimed.owner = to_integer(port_.get_incarnation());
  claimed.state = State::pending;
  const std::uint64_t expected = std::exchange(status_, std::bit_cast<std::uint64_t>(claimed));
  const PoolOffset offset = get_status_offset(layout_, descriptor_index_);
  return port_.compare_exchange(offset, expected, status_) == expected;
}

bool Transaction::is_serial_acknowledged(const LineWords& control_line) const {
  for (std::size_t index = 1; index < control_line.size(); ++index) {
    const PoolOffset offset = get_status_offset(layout_, descriptor_index_) + index * kWordBytes;
    if (control_line[index] != 0 &&
        port_.load_word(offset) == decode_status(status_).get_acknowledgement())
      return true;
  }
  return false;
}

LineWords Transaction::load_control_line(Epoch epoch, std::span<const TenantSignature> tenants) {
  const TransactionTable table(port_, layout_);
  boost::container::static_vector<PoolOffset, CommitGroup::kCount + 1> lines{
      get_control_offset(layout_, 0)};
  for (const TenantSignature& tenant : tenants) {
    const PoolOffset line = table.get_pause_offset(tenant.get_bits());
    if (std::ranges::count(lines, line) == 0) lines.push_back(line);
  }
  std::array<std::uint64_t, (CommitGroup::kCount + 1) * kWordsPerLine> words;
  port_.load_word_lines({lines.data(), lines.size()}, {words.data(), lines.size() * kWordsPerLine});
  const TenantFilter shared_filter = table.get_paused_tenants(words[0], epoch);
  was_paused_ = false;
  commit_stripes_.clear();
  for (const TenantSignature& tenant : tenants) {
    const auto line = std::ranges::find(lines, table.get_pause_offset(tenant.get_bits()));
    const TenantFilter paused_tenants =
        shared_filter |
        table.get_paused_tenants(words[(line - lines.begin()) * kWordsPerLine], epoch);
    was_paused_ |= tenant.is_in_filter(paused_tenants);
    commit_stripes_.push_back(get_commit_stripe_offset(
        layout_, tenant.get_group(CommitGroup::kCount), tenant.select_bit(paused_tenants)));
  }
  LineWords control_line;
  std::copy_n(words.begin(), kWordsPerLine, control_line.begin());
  return control_line;
}

// The followers are loaded after the status. One that registers later has no need of that commit.
bool Transaction::claim_descriptor(Epoch epoch, bool is_urgent,
                                   std::span<const TenantSignature> tenants) {
  constexpr int kMaxAttemptCount = 4;
  const TransactionTable table(port_, layout_);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (attempt != 0 || descriptor_index_ == 0) {
      descriptor_index_ = 1 + runtime_.get_random() % get_claimable_descriptor_count(layout_);
      status_ = port_.load_word(get_status_offset(layout_, descriptor_index_));
    }
    const LineWords control_line = load_control_line(epoch, tenants);
    if (was_paused_) return false;
    if (awaits_follower(control_line, is_urgent)) continue;
    // Each follower has acknowledged a commit, and so no later serial number.
    const bool was_committed = decode_status(status_).has_committed();
    while (try_claim()) {
      if (was_committed || !is_serial_acknowledged(control_line)) return true;
      const std::uint64_t pending = std::exchange(status_, set_state(status_, State::free));
      std::ignore =
          port_.compare_exchange(get_status_offset(layout_, descriptor_index_), pending, status_);
    }
  }
  // No rollback follows damage to a status word, so a crowded table is repaired here.
  table.recover_descriptors(descriptor_index_, descriptor_index_ + 1);
  table.remove_revoked_followers();
  descriptor_index_ = 0;
  return false;
}

Slot Transaction::make_marker(const WordOperation& change, std::size_t entry_index) const {
  return encode_marker(Slot(change.operand),
                       {decode_status(status_).serial, descriptor_index_, entry_index});
}

bool Transaction::is_own_marker(Slot slot) const {
  return has_markers_ && slot.is_marker() &&
         decode_marker(slot).descriptor_index == descriptor_index_;
}

// Control words accept only atomics, so each entry word is set by adding a difference.
bool Transaction::place_markers(std::span<const WordOperation> changes,
                                std::span<WordOperation> evictions) {
  RACKPOOL_ASSERT(changes.size() <= kMaxAtomicWriteCount);
  const PoolOffset entries = get_status_offset(layout_, descriptor_index_) + kLineBytes;
  std::array<std::uint64_t, kMaxAtomicWriteCount * kEntryWordCount> previous_words;
  const std::size_t end_index = changes.size() * kEntryWordCount;
  const std::size_t word_count = std::min(end_index + 1, previous_words.size());
  port_.load_words(entries, {previous_words.data(), round_up(word_count, kWordsPerLine)});
  operations_.clear();
  const auto set_next_word = [&](std::uint64_t word) {
    const std::size_t index = operations_.size();
    operations_.push_back(
        {Kind::fetch_add, entries + index * kWordBytes, word - previous_words[index]});
  };
  for (const WordOperation& change : changes) {
    for (const std::uint64_t word : {to_integer(change.offset), change.expected, change.operand})
      set_next_word(word);
  }
  if (end_index < word_count && previous_words[end_index] != 0) set_next_word(0);
  has_markers_ = true;
  const std::size_t first_slot_index = operations_.size();
  auto eviction = evictions.begin();
  for (std::size_t index = 0; index < changes.size(); ++index) {
    if (eviction != evictions.end() && eviction->offset == changes[index].offset)
      operations_.push_back(*eviction++);
    operations_.push_back({Kind::compare_exchange, changes[index].offset,
                           make_marker(changes[index], index).get_word(), changes[index].expected});
  }
  port_.execute_by_shard(operations_);
  bool has_all_markers = true;
  eviction = evictions.begin();
  for (const WordOperation& operation : std::span(operations_).subspan(first_slot_index)) {
    if (Slot(operation.operand).is_marker()) {
      has_all_markers &= operation.result == operation.expected;
    } else {
      *eviction++ = operation;
    }
  }
  if (RACKPOOL_MUTANT(ignore_missing_marker)) return true;
  return has_all_markers;
}

Transaction::Outcome Transaction::finish(std::span<const WordOperation> changes,
                                         bool should_commit) {
  const PoolOffset status_offset = get_status_offset(layout_, descriptor_index_);
  Outcome outcome = Outcome::aborted;
  if (should_commit) {
    const TransactionTable table(port_, layout_);
    operations_ = {{Kind::fetch_add, table.get_counts_offset(),
                    commit_stripes_.empty() ? 1 : kAttributedIncrement}};
    for (const PoolOffset offset : commit_stripes_)
      operations_.push_back({Kind::fetch_add, offset, 1});
    operations_.push_back(
        {Kind::compare_exchange, status_offset, set_state(status_, State::committed), status_});
    port_.execute(operations_);
    if (operations_.back().result == status_) outcome = Outcome::committed;
    if (operations_.back().result == kAllOnes) outcome = Outcome::unknown;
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
  status_ = set_state(decided, State::free);
  has_markers_ = false;
  operations_.push_back({Kind::compare_exchange, status_offset, status_, decided});
  if (RACKPOOL_MUTANT(free_descriptor_before_markers)) std::ranges::reverse(operations_);
  if (outcome != Outcome::unknown) port_.execute_by_shard(operations_);
  return outcome;
}

}  // namespace rackpool
