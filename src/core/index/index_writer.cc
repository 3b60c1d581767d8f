#include "core/index/index_writer.h"

#include "core/base/placeholder.h"
#include "core/index/tentative_insert.h"

namespace rackpool {
namespace {

using Outcome = Commit::Outcome;

// Each conflict with another writer costs round trips inside the read section. Once an attempt has
// met this many, before and after its first change, it leaves its other commits to a retry.
constexpr std::size_t kMaxPlanningConflictCount = 4;
constexpr std::size_t kMaxInsertConflictCount = kPairSlotCount;

// The positions of one bucket of a key.
struct BucketOccupancy {
  BucketOccupancy(const Layout& layout, KeyLines lines, KeyWords words, std::size_t bucket,
                  std::span<const WordOperation> reserved_slots) {
    for (std::size_t index = 0; index < kWordsPerLine; ++index) {
      const Slot slot(words[bucket * kWordsPerLine + index]);
      empty |=
          PositionMask{slot.get_word() == layout.get_empty_word(lines[bucket] + index * kWordBytes)}
          << index;
      if (slot.get_kind() == ObjectKind::page && slot.is_committed() && slot.is_in_bounds(layout))
        pages |= 1U << index;
    }
    for (const WordOperation& reserved : reserved_slots) {
      const std::uint64_t index = (reserved.offset - lines[bucket]) / kWordBytes;
      if (index >= kWordsPerLine) continue;
      empty &= ~(1U << index);
      pages &= ~(1U << index);
    }
    empty <<= bucket * kWordsPerLine;
    pages <<= bucket * kWordsPerLine;
  }

  // Pages can always be loaded again, so a value may take their slots too.
  [[nodiscard]] int count_usable() const { return std::popcount(empty | pages); }

  PositionMask empty = 0;
  PositionMask pages = 0;
};

std::size_t get_prefix_bytes(const Key& key) {
  return round_up(sizeof(ObjectHeader) + key.tenant.size() + key.name.size(), kLineBytes);
}

// Returns the load of up to `max_bytes` of the block of `slot` into `output`, which it advances.
[[gnu::always_inline]] inline CachedLoad plan_prefix_load(Slot slot, std::size_t max_bytes,
                                                          std::byte*& output) {
  RACKPOOL_EVENT(block_referenced, to_integer(slot.get_offset()), slot.get_block_bytes());
  const std::size_t size = std::min<std::size_t>(max_bytes, slot.get_block_bytes());
  CachedLoad load{slot.get_offset(), {std::exchange(output, output + size), size}, true};
  if (RACKPOOL_MUTANT(skip_prefix_invalidate)) load.invalidate_first = false;
  return load;
}

}  // namespace

void IndexWriter::grow_scratch(std::size_t commit_count) {
  const std::size_t count = std::bit_ceil(commit_count);
  attempts_.reserve(count);
  changes_.reserve(count);
  evictions_.reserve(std::min(count, kMaxAtomicWriteCount));
  steps_.reserve(count);
  last_steps_.reserve(2 * count);
  first_commits_.reserve(count);
  operations_.reserve(3 * count + 1);
  lines_.resize(2 * kMaxLevelCount * count);
  words_.resize(kMaxKeySlotCount * count);
  loads_.resize(count);
  prefixes_.reserve(kMaxPrefixBytes * count);
  transaction_.reserve_scratch(count);
  reserved_count_ = count;
}

void IndexWriter::record_damage(Slot slot) {
  if (damaged_slots_.size() < kPairSlotCount) damaged_slots_.push_back(slot);
}

[[gnu::always_inline]] inline void IndexWriter::load_keys(std::span<Commit* const> commits) {
  levels_ = layout_.levels->get_state();
  attempts_.resize(commits.size());
  std::size_t total_bytes = 0;
  for (std::size_t index = 0; index < commits.size(); ++index) {
    attempts_[index].commit = commits[index];
    total_bytes += get_prefix_bytes(commits[index]->probe.key);
  }
  reload_buckets();

  grow_to(prefixes_, total_bytes);
  std::byte* output = prefixes_.data();
  std::size_t load_count = 0;
  for (Attempt& attempt : attempts_) {
    const Probe& probe = attempt.commit->probe;
    attempt.matches = match_key_tag(get_words(attempt), probe.tag);
    attempt.first_prefix = {};
    if (attempt.matches == 0) continue;
    const Slot slot(attempt.words[std::countr_zero(attempt.matches)]);
    if (!slot.is_in_bounds(layout_)) continue;
    attempt.first_prefix =
        (loads_[load_count++] = plan_prefix_load(slot, get_prefix_bytes(probe.key), output)).output;
  }
  if (load_count != 0) port_.load_batch({loads_.data(), load_count});
}

void IndexWriter::reload_buckets() {
  const std::size_t level_count = levels_.level_count;
  std::size_t line_count = 0;
  for (Attempt& attempt : attempts_) {
    list_key_lines(layout_, attempt.commit->probe, level_count, &lines_[line_count]);
    attempt.lines = &lines_[line_count];
    attempt.words = &words_[line_count * kWordsPerLine];
    line_count += 2 * level_count;
  }
  port_.load_word_lines({lines_.data(), line_count}, {words_.data(), line_count * kWordsPerLine});
}

std::optional<IndexWriter::Occupant> IndexWriter::examine_slot(const Probe& probe, Slot slot) {
  budget_.start_timer();
  if (slot.is_in_bounds(layout_)) {
    const Bytes prefix = load_prefix(port_, slot, prefix_);
    if (const auto header = match_object(probe, slot, prefix)) {
      return Occupant{header->get_version(layout_), header->is_unconditional != 0,
                      header->is_atomic != 0, header->get_expiry(prefix.data())};
    }
    if (identify_object(layout_, slot, prefix)) return std::nullopt;
  }
  record_damage(slot);
  return Occupant{};
}

[[gnu::always_inline]] inline void IndexWriter::find_occupant(Attempt& attempt) {
  const Probe& probe = attempt.commit->probe;
  if (!attempt.first_prefix.empty()) {
    attempt.position = std::countr_zero(attempt.matches);
    const ObjectHeader& header = ObjectHeader::get_view(attempt.first_prefix.data());
    if (is_object_of_key(probe.key, header, header.compute_identity(probe.hash),
                         Slot(attempt.words[attempt.position]), attempt.first_prefix)) [[likely]] {
      attempt.version.emplace(header.get_version(layout_));
      attempt.expiry = header.get_expiry(attempt.first_prefix.data());
      attempt.replaces_atomic_version = header.is_atomic != 0;
      return;
    }
  }
  attempt.version = kAbsent;
  attempt.expiry = ExpiryTime::never;
  attempt.replaces_atomic_version = false;
  attempt.destroyed_positions = 0;
  for (PositionMask matches = attempt.matches; matches != 0; matches &= matches - 1) {
    const auto position = static_cast<std::size_t>(std::countr_zero(matches));
    const std::optional<Occupant> occupant = examine_slot(probe, Slot(attempt.words[position]));
    if (!occupant) continue;
    // It may be the only trace of another key's value.
    if (!occupant->version && probe.get_kind() == ObjectKind::value) {
      attempt.destroyed_positions |= PositionMask{1} << position;
      attempt.replaces_atomic_version = true;
      continue;
    }
    attempt.position = position;
    attempt.version = occupant->version;
    attempt.expiry = occupant->expiry;
    attempt.replaces_atomic_version = occupant->is_atomic;
    if (occupant->version) return;
  }
}

std::optional<bool> IndexWriter::has_expired_occupant(const Attempt& attempt) {
  if (attempt.expiry == ExpiryTime::never) return false;
  // The clock may take a round trip.
  budget_.start_timer();
  return clock_.has_expired(remove_placeholder_bit(attempt.expiry));
}

bool IndexWriter::is_key_lost(const Attempt& attempt) const {
  return attempt.destroyed_positions != 0 ||
         find_lost_bucket(layout_, attempt.commit->probe.get_kind(), get_lines(attempt),
                          get_words(attempt));
}

[[gnu::always_inline]] inline Outcome IndexWriter::plan_change(Attempt& attempt, bool may_abort,
                                                               bool is_atomic) {
  Commit& commit = *attempt.commit;
  if (RACKPOOL_MUTANT(skip_version_comparison)) commit.expected.reset();
  const Probe& probe = commit.probe;
  const KeyWords words = get_words(attempt);
  find_occupant(attempt);
  if (attempt.is_insert() || !attempt.version) {
    // The key may be behind a marker.
    for (PositionMask matches = match_key_tag(words, probe.tag | Slot::kTentativeTag); matches != 0;
         matches &= matches - 1) {
      const auto position = static_cast<std::size_t>(std::countr_zero(matches));
      if (!Slot(words[position]).is_marker()) continue;
      TransactionTable(port_, layout_)
          .settle_slot(attempt.get_slot_offset(position), Slot(words[position]), may_abort);
      return Outcome::retry;
    }
  }

  const bool is_erase = commit.object.is_empty();
  if (is_erase || commit.expected) {
    const std::optional<bool> expiry_state = has_expired_occupant(attempt);
    if (!expiry_state) return Outcome::missing_clock;
    const bool has_expired = *expiry_state;
    if (has_expired != commit.needs_expired_version)
      return has_expired ? Outcome::expired : Outcome::not_found;
    if (is_placeholder(attempt.expiry) && !has_expired && commit.expected != attempt.version) {
      if (is_erase) return Outcome::not_found;
      return commit.expected == kAbsent && !sees_placeholders_ ? Outcome::planned
                                                               : Outcome::conflict;
    }
  }
  if (attempt.is_insert() && (is_erase || commit.expected)) {
    if (is_key_lost(attempt)) return Outcome::lost;
    if (is_erase) return Outcome::not_found;
  }
  if (commit.expected && commit.expected != attempt.version) {
    return attempt.version || commit.expected == kAbsent ? Outcome::conflict : Outcome::corrupt;
  }
  return attempt.is_insert() ? plan_insert(attempt, is_atomic) : Outcome::planned;
}

void IndexWriter::plan_increments(const Attempt& attempt) {
  const Commit& commit = *attempt.commit;
  const TransactionTable table(port_, layout_);
  if (attempt.replaces_atomic_version && RACKPOOL_MUTANT(skip_overwrite_count)) return;
  operations_.push_back(table.make_key_stripe_increment(commit.probe.hash));
  if (attempt.replaces_atomic_version && !std::exchange(has_counted_overwrite_, true))
    operations_.push_back(table.make_overwrite_increment());
  const std::string_view name = commit.probe.key.tenant;
  if (!commit.is_value_erase() || std::exchange(counted_tenant_, name) == name) return;
  const TenantSignature tenant(layout_, name);
  operations_.push_back(table.make_erase_stripe_increment(
      OverwriteStripes::get_first_erase_stripe(tenant) +
      tenant.select_bit(reserved_tenants_[tenant.get_group(reserved_tenants_.size())])));
}

[[gnu::always_inline]] inline void IndexWriter::plan_changes(bool may_abort, bool is_atomic) {
  changes_.clear();
  operations_.clear();
  has_counted_overwrite_ = false;
  counted_tenant_.reset();
  insert_conflict_count_ = 0;
  budget_.reset_timer();
  std::size_t conflict_count = 0;
  // The loads may have waited for a failover.
  const bool is_late = !attempts_.empty() && is_past_deadline(*attempts_[0].commit);
  for (Attempt& attempt : attempts_) {
    Commit& commit = *attempt.commit;
    commit.unlinked = {};
    commit.outcome = !is_late && conflict_count < kMaxPlanningConflictCount &&
                             (is_atomic || !budget_.is_exhausted())
                         ? plan_change(attempt, may_abort, is_atomic)
                         : Outcome::retry;
    if (commit.outcome == Outcome::retry) ++conflict_count;
    if (commit.outcome != Outcome::planned) continue;
    commit.outcome = Outcome::retry;
    if (!is_atomic && (attempt.replaces_atomic_version || commit.is_value_erase()))
      plan_increments(attempt);
    const PoolOffset offset = attempt.get_slot_offset(attempt.position);
    Slot word = commit.object.is_empty() ? Slot(layout_.get_empty_word(offset)) : commit.object;
    if (attempt.is_insert() && !is_atomic) word = word.to_tentative();
    const bool keeps_placeholder =
        commit.is_tombstone && !sees_placeholders_ && is_placeholder(attempt.expiry);
    if (is_atomic && (commit.object.is_empty() || keeps_placeholder))
      word = Slot(attempt.words[attempt.position]);
    if (Attempt& kept = attempts_[changes_.size()]; &kept != &attempt) kept = attempt;
    changes_.push_back({WordOperation::Kind::compare_exchange, offset, word.get_word(),
                        attempt.words[attempt.position]});
  }
  attempts_.resize(changes_.size());
}

void IndexWriter::check_conditions(std::span<Commit* const> commits) {
  if (RACKPOOL_MUTANT(skip_version_comparison)) return;
  load_keys(commits);
  budget_.reset_timer();
  for (Attempt& attempt : attempts_) {
    if (budget_.is_exhausted()) break;
    Commit& commit = *attempt.commit;
    find_occupant(attempt);
    if (!attempt.version || attempt.version == commit.expected ||
        has_expired_occupant(attempt).value_or(true))
      continue;
    if (commit.expected == kAbsent && is_placeholder(attempt.expiry)) continue;
    // A key that seems absent may be behind a marker, or lost.
    if (attempt.is_insert() &&
        (match_key_tag(get_words(attempt), commit.probe.tag | Slot::kTentativeTag) != 0 ||
         is_key_lost(attempt)))
      continue;
    commit.outcome = Outcome::conflict;
  }
  // The commits report them.
  damaged_slots_.clear();
}

void IndexWriter::plan_batch(std::span<Commit* const> commits, bool may_abort) {
  load_keys(commits);
  plan_changes(may_abort, false);
}

void IndexWriter::commit_counted_changes(Appender& appender) {
  // On several devices, one ordered request would take a round trip for each change of shard.
  if (port_.has_shards()) {
    port_.execute_unordered(operations_);
    return appender.commit(changes_);
  }
  appender.send_deferred_lines();
  operations_.insert(operations_.end(), changes_.begin(), changes_.end());
  port_.execute(operations_);
  std::ranges::copy(std::span(operations_).last(changes_.size()), changes_.begin());
}

void IndexWriter::try_commit_batch(std::span<Commit* const> commits, bool may_abort,
                                   Appender& appender) {
  plan_batch(commits, may_abort);
  if (operations_.empty()) [[likely]] {
    appender.commit(changes_);
  } else {
    commit_counted_changes(appender);
  }
  // The winners of all lost races are loaded in one round trip.
  std::byte* output = prefixes_.data();
  std::size_t load_count = 0;
  for (std::size_t index = 0; index < changes_.size(); ++index) {
    if (changes_[index].result == changes_[index].expected) [[likely]]
      continue;
    Attempt& attempt = attempts_[index];
    const Commit& commit = *attempt.commit;
    const Slot winner(changes_[index].result);
    attempt.first_prefix = {};
    if (!supersedes_writes_ || commit.expected || commit.object.is_empty() || attempt.is_insert() ||
        !attempt.version || winner.get_tag() != commit.probe.tag || !winner.is_in_bounds(layout_))
      continue;
    // The reserved capacity keeps the earlier loads' outputs in place.
    grow_to(prefixes_, (load_count + 1) * kMaxPrefixBytes);
    attempt.first_prefix =
        (loads_[load_count++] = plan_prefix_load(winner, kMaxPrefixBytes, output)).output;
  }
  if (load_count != 0) port_.load_batch({loads_.data(), load_count});
  std::size_t insert_count = 0;
  for (std::size_t index = 0; index < changes_.size(); ++index) {
    const Attempt& attempt = attempts_[index];
    const WordOperation& change = changes_[index];
    Commit& commit = *attempt.commit;
    if (attempt.is_insert()) {
      if (change.result == change.expected) attempts_[insert_count++] = attempt;
    } else if (change.result == change.expected) {
      commit.outcome = Outcome::committed;
      commit.unlinked = Slot(change.expected);
    } else {
      commit.outcome = get_lost_race_outcome(attempt, Slot(change.result));
    }
  }
  if (insert_count != 0) {
    attempts_.resize(insert_count);
    finish_inserts();
  }
}

// The markers of inserts take the place of their tentative slots.
Outcome IndexWriter::try_commit_transaction(std::span<Commit* const> commits, bool may_abort,
                                            Epoch epoch, bool is_urgent) {
  load_keys(commits);
  evictions_.clear();
  plan_changes(may_abort, true);
  for (const Commit* commit : commits) {
    if (commit->outcome != Outcome::retry) return commit->outcome;
  }
  boost::container::static_vector<TenantSignature, kMaxAtomicWriteCount> tenants;
  visit_tenants(
      layout_, commits, [](const Commit* commit) { return commit->probe.key.tenant; },
      [&](const TenantSignature& tenant) { tenants.push_back(tenant); });
  if (changes_.size() != commits.size() ||
      !transaction_.claim_descriptor(epoch, is_urgent, {tenants.data(), tenants.size()}))
    return Outcome::retry;

  bool should_commit = transaction_.place_markers(changes_, evictions_);
  for (const WordOperation& eviction : evictions_) {
    const auto change = std::ranges::find(changes_, eviction.offset, &WordOperation::offset);
    if (eviction.result == eviction.expected)
      commits[change - changes_.begin()]->unlinked = Slot(eviction.expected);
  }
  std::erase_if(attempts_, [](const Attempt& attempt) { return !attempt.is_insert(); });
  if (RACKPOOL_MUTANT(skip_transaction_reread)) attempts_.clear();
  if (should_commit && !attempts_.empty()) {
    reload_buckets();
    should_commit = std::ranges::none_of(
        attempts_, [this](const Attempt& attempt) { return has_conflicting_insert(attempt); });
  }
  const Transaction::Outcome outcome = transaction_.finish(changes_, should_commit);
  if (outcome != Transaction::Outcome::committed) {
    return outcome == Transaction::Outcome::aborted ? Outcome::retry : Outcome::unknown;
  }
  for (std::size_t index = 0; index < commits.size(); ++index) {
    Commit& commit = *commits[index];
    const Slot previous(changes_[index].expected);
    if (previous.is_empty() || commit.object.is_empty()) continue;
    commit.unlinked = changes_[index].operand == previous.get_word() ? commit.object : previous;
  }
  return Outcome::committed;
}

// A hot key costs each writer at most one compare-exchange. The winner committed during this call
// unless it has the old version, which means that it is a cleaner's copy. A conditional winner has
// asserted its predecessor, so nothing can be ordered before it.
Outcome IndexWriter::get_lost_race_outcome(const Attempt& attempt, Slot winner) {
  if (winner.get_word() == kAllOnes) return Outcome::unknown;
  if (attempt.first_prefix.empty()) return Outcome::retry;
  const auto header = match_object(attempt.commit->probe, winner, attempt.first_prefix);
  if (!header) return Outcome::retry;
  if (!header->is_unconditional && !RACKPOOL_MUTANT(supersede_by_conditional_write))
    return Outcome::retry;
  if (header->get_version(layout_) == attempt.version && !RACKPOOL_MUTANT(supersede_by_evacuation))
    return Outcome::retry;
  RACKPOOL_EVENT(write_superseded);
  return Outcome::superseded;
}

void IndexWriter::mask_malformed_slots(const Attempt& attempt) {
  const std::uint32_t tag = attempt.commit->probe.tag | Slot::kTentativeTag;
  for (auto matches = match_key_tag(get_words(attempt), tag); matches != 0;
       matches &= matches - 1) {
    const int position = std::countr_zero(matches);
    const Slot slot(attempt.words[position]);
    if (!slot.is_marker() && !slot.is_in_bounds(layout_))
      attempt.words[position] = kLostSlot.get_word();
  }
}

Outcome IndexWriter::plan_insert(Attempt& attempt, bool is_atomic) {
  const Probe& probe = attempt.commit->probe;
  const KeyWords words = get_words(attempt);
  // The damaged block may be this key's, and another node may still cache it intact. No reader may
  // find it once the key has a new slot.
  for (auto positions = attempt.destroyed_positions; positions != 0; positions &= positions - 1) {
    const int position = std::countr_zero(positions);
    const Slot slot(words[position]);
    if (!slot.is_in_bounds(layout_)) continue;
    if (port_.compare_exchange(attempt.get_slot_offset(position), slot.get_word(),
                               slot.to_destroyed().get_word()) == slot.get_word())
      attempt.commit->unlinked = slot;
    return Outcome::retry;
  }
  mask_malformed_slots(attempt);
  const auto is_conflicting_insert = [&](std::uint64_t word) {
    return Slot(word).get_tag() == probe.tag;
  };
  if (yield_to_tentative_insert(port_, layout_.index, get_lines(attempt), words,
                                is_conflicting_insert))
    return Outcome::retry;
  // Two inserts of a batch that choose one slot cost a retry, but a transaction would never commit.
  const auto reserved_slots = std::span(changes_).first(is_atomic ? changes_.size() : 0);
  const bool is_value = probe.get_kind() == ObjectKind::value;
  const auto get_rank = [is_value](const BucketOccupancy& occupancy) {
    const int empty_count = std::popcount(occupancy.empty);
    return is_value ? std::pair(occupancy.count_usable(), empty_count)
                    : std::pair(empty_count, occupancy.count_usable());
  };
  const std::optional<std::size_t> planned =
      insert_plan_ ? insert_plan_->find_bucket(probe.hash) : std::nullopt;
  std::size_t bucket_count = 2 * levels_.get_insertable_count();
  if (RACKPOOL_MUTANT(insert_into_pending_level)) bucket_count = 2 * levels_.level_count;
  BucketOccupancy bucket(layout_, get_lines(attempt), words, 0, reserved_slots);
  for (std::size_t index = 1; index < bucket_count; ++index) {
    if (planned == index - 1 && bucket.count_usable() != 0) break;
    const BucketOccupancy other(layout_, get_lines(attempt), words, index, reserved_slots);
    if (get_rank(other) > get_rank(bucket) || (planned == index && other.count_usable() != 0))
      bucket = other;
  }

  const bool is_admitted = attempt.commit->may_insert;
  if (!is_admitted || bucket.count_usable() == 0) {
    if (is_key_lost(attempt)) return Outcome::lost;
    return is_admitted ? Outcome::index_full : Outcome::over_quota;
  }
  if (bucket.empty == 0) return displace_page(attempt, bucket.pages, is_atomic);
  attempt.position = std::countr_zero(bucket.empty);
  return Outcome::planned;
}

void IndexWriter::finish_inserts() {
  if (!RACKPOOL_MUTANT(skip_insert_reread)) reload_buckets();
  changes_.clear();
  for (const Attempt& attempt : attempts_) {
    const Slot object = attempt.commit->object;
    const PoolOffset offset = attempt.get_slot_offset(attempt.position);
    const std::uint64_t word =
        has_conflicting_insert(attempt) ? layout_.get_empty_word(offset) : object.get_word();
    changes_.push_back(
        {WordOperation::Kind::compare_exchange, offset, word, object.to_tentative().get_word()});
  }
  port_.execute_unordered(changes_);
  for (std::size_t index = 0; index < changes_.size(); ++index) {
    const WordOperation& change = changes_[index];
    Commit& commit = *attempts_[index].commit;
    if (change.operand != commit.object.get_word()) continue;
    if (change.result == kAllOnes) commit.outcome = Outcome::unknown;
    if (change.result == change.expected) commit.outcome = Outcome::committed;
  }
}

bool IndexWriter::has_conflicting_insert(const Attempt& attempt) {
  const Probe& probe = attempt.commit->probe;
  const auto is_conflicting_insert = [&](std::uint64_t word) {
    return Slot(word).get_tag() == probe.tag;
  };
  // A value that is destroyed, but that the plan has not seen, may be this key's.
  const auto is_known_damage = [&](PoolOffset offset) {
    for (auto positions = attempt.destroyed_positions; positions != 0; positions &= positions - 1) {
      if (attempt.get_slot_offset(std::countr_zero(positions)) == offset) return true;
    }
    return false;
  };
  const auto is_same_key = [&](PoolOffset offset, std::uint64_t word) {
    if (insert_conflict_count_ < kMaxInsertConflictCount) {
      const std::optional<Occupant> occupant = examine_slot(probe, Slot(word));
      if (!occupant || (!occupant->version && is_known_damage(offset))) return false;
    }
    ++insert_conflict_count_;
    return true;
  };
  const auto clear_insert = [this](PoolOffset offset, std::uint64_t word) -> std::uint64_t {
    if (transaction_.is_own_marker(Slot(word))) return 0;
    // As if that insert had committed, so that this one withdraws.
    if (++insert_conflict_count_ >= kMaxInsertConflictCount) return word & ~Slot::kTentativeBit;
    if (!Slot(word).is_marker()) return clear_tentative_word(port_, layout_.index, offset, word);
    if (RACKPOOL_MUTANT(insert_beside_marker)) return 0;
    return TransactionTable(port_, layout_).settle_slot(offset, Slot(word)).get_word();
  };
  mask_malformed_slots(attempt);
  KeyWords words = get_words(attempt);
  if (RACKPOOL_MUTANT(reread_first_level_only)) words = words.first(kPairSlotCount);
  return has_committed_insert(get_lines(attempt), words, attempt.position, is_conflicting_insert,
                              is_same_key, clear_insert);
}

// Inserts of pages would refill the slots that a transaction emptied in earlier attempts.
Outcome IndexWriter::displace_page(Attempt& attempt, PositionMask page_positions, bool is_atomic) {
  for (auto skipped = runtime_.get_random() % std::popcount(page_positions); skipped > 0;
       --skipped) {
    page_positions &= page_positions - 1;
  }
  const auto position = static_cast<std::size_t>(std::countr_zero(page_positions));
  const std::uint64_t page = attempt.words[position];
  const PoolOffset slot = attempt.get_slot_offset(position);
  RACKPOOL_EVENT(page_displaced);
  const std::uint64_t empty_word = layout_.get_empty_word(slot);
  if (is_atomic) {
    evictions_.push_back({WordOperation::Kind::compare_exchange, slot, empty_word, page});
    attempt.position = position;
    attempt.words[position] = empty_word;
    return Outcome::planned;
  }
  if (port_.compare_exchange(slot, page, empty_word) == page) attempt.commit->unlinked = Slot(page);
  return Outcome::retry;
}

}  // namespace rackpool
