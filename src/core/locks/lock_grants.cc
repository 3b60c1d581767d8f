#include "core/locks/lock_grants.h"

#include "core/base/errors.h"
#include "core/index/index_scan.h"

namespace rackpool {
namespace {

constexpr WordOperation::Kind kCompareExchange = WordOperation::Kind::compare_exchange;

PoolOffset get_grant_offset(const Layout& layout, PoolOffset slot) {
  return layout.lock_grants + (slot - layout.locks.offset);
}

PoolOffset get_extension_offset(const Layout& layout, PoolOffset slot) {
  return get_grant_offset(layout, slot) + layout.locks.bucket_count * kLineBytes;
}

bool is_canary(PoolOffset offset) { return (to_integer(offset) + kWordBytes) % kLineBytes == 0; }

// Each epoch is loaded after its canaries, so it is later than the loss of their memory.
void set_missing_canaries(Port& port, const Layout& layout, Membership& membership) {
  constexpr std::uint64_t kPartBucketCount = 4096;
  const BucketArray extensions{get_extension_offset(layout, layout.locks.offset),
                               layout.locks.bucket_count};
  for (std::uint64_t first = 0; first < extensions.bucket_count; first += kPartBucketCount) {
    std::vector<WordOperation> changes;
    scan_buckets(
        port,
        {extensions.get_bucket_offset(first),
         std::min(kPartBucketCount, extensions.bucket_count - first)},
        [](std::uint64_t word) { return word == 0; },
        [&](PoolOffset offset, std::uint64_t) {
          if (is_canary(offset)) changes.push_back({kCompareExchange, offset});
        });
    const std::uint64_t extension = to_integer(membership.load_epoch()) + 1;
    for (WordOperation& change : changes) change.operand = extension;
    port.execute(changes);
  }
}

// A lock that is released and acquired between the loads may look damaged, but not every time.
bool is_slot_damaged(Port& port, const Layout& layout, PoolOffset slot) {
  constexpr int kAttemptCount = 100;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    std::array<WordOperation, 2> loads{
        {{.offset = get_grant_offset(layout, slot)}, {.offset = slot}}};
    port.execute(loads);
    const HolderState grantee = load_holder_state(port, layout, loads[0].result);
    if (grantee != HolderState::invalid &&
        load_holder_state(port, layout, loads[1].result) != HolderState::invalid &&
        (grantee == HolderState::gone || loads[0].result == loads[1].result)) {
      return false;
    }
  }
  return true;
}

}  // namespace

LockGrant::Outcome LockGrant::try_grant(std::uint64_t name_hash,
                                        ReplicatedCounter::Operations& loads) {
  const BucketPair buckets = BucketPair::select(layout_.locks, name_hash);
  const PoolOffset offset = get_grant_offset(layout_, entry_.slot);
  std::array<WordOperation, 1 + kPairSlotCount + kReplicaCount> operations{
      {{kCompareExchange, offset, entry_.word, 0}}};
  for (std::size_t position = 0; position < kPairSlotCount; ++position) {
    operations[1 + position].offset = get_grant_offset(layout_, buckets.get_slot_offset(position));
  }
  const std::span other_loads = std::span(operations).last<kReplicaCount>();
  std::ranges::copy(loads, other_loads.begin());
  // Each repetition follows the erasure of one grant.
  while (true) {
    port_.execute(operations);
    if (!port_.confirm_round_trips()) return Outcome::detached;
    LockEntry conflict{entry_.slot, operations[0].result};
    for (std::size_t position = 0; position < kPairSlotCount && conflict.word == 0; ++position) {
      const LockEntry other{buckets.get_slot_offset(position), operations[1 + position].result};
      if (other.slot != entry_.slot && is_same_lock(entry_.word, other.word)) conflict = other;
    }
    if (RACKPOOL_MUTANT(skip_lock_attempt_mutex)) conflict.word = 0;
    if (conflict.word == 0) {
      std::ranges::copy(other_loads, loads.begin());
      return Outcome::granted;
    }
    if (operations[0].result == 0) std::ignore = port_.compare_exchange(offset, entry_.word, 0);
    if (const std::optional<Outcome> outcome = resolve_conflict(conflict)) return *outcome;
  }
}

std::optional<LockGrant::Outcome> LockGrant::resolve_conflict(const LockEntry& other) {
  const HolderState holder = load_holder_state(port_, layout_, other.word);
  if (holder != HolderState::gone) membership_.report_damage(ControlWord::lock_word, other.slot);
  if (holder == HolderState::unrevoked) return Outcome::held;
  // The holder's last extension precedes its revocation, and so this load.
  const PoolOffset extension_offset = get_extension_offset(layout_, other.slot);
  const std::uint64_t extension = port_.load_word(extension_offset);
  if (extension != 0 && !membership_.has_lock_extension_ended(Epoch{extension - 1})) {
    const Epoch epoch = membership_.load_epoch();
    if (Epoch{extension - 1} > epoch) {
      membership_.report_damage(ControlWord::lock_word, extension_offset);
      std::ignore = port_.compare_exchange(extension_offset, extension, to_integer(epoch) + 1);
    }
    return Outcome::extended;
  }
  std::ignore = port_.compare_exchange(get_grant_offset(layout_, other.slot), other.word, 0);
  return std::nullopt;
}

bool LockGrant::repair_words(const WordOperation& grant, const WordOperation& word,
                             std::uint64_t replacement) {
  const bool is_held = grant.result == entry_.word || word.result == entry_.word;
  for (const WordOperation& operation : {grant, word}) {
    if (operation.result == entry_.word || !port_.is_attached()) continue;
    membership_.report_damage(ControlWord::lock_word, operation.offset);
    if (is_held)
      std::ignore = port_.compare_exchange(operation.offset, operation.result, replacement);
  }
  return is_held;
}

bool LockGrant::verify() {
  std::array<WordOperation, 2> loads{
      {{.offset = get_grant_offset(layout_, entry_.slot)}, {.offset = entry_.slot}}};
  port_.execute(loads);
  return repair_words(loads[0], loads[1], entry_.word);
}

bool LockGrant::extend() {
  const std::uint64_t extension = to_integer(membership_.load_epoch()) + 1;
  const PoolOffset offset = get_extension_offset(layout_, entry_.slot);
  // The first attempt fails if a revoked holder left its extension.
  while (port_.confirm_round_trips()) {
    const std::uint64_t seen = port_.compare_exchange(offset, extension_, extension);
    if (std::exchange(extension_, seen) != seen) continue;
    extension_ = extension;
    return port_.confirm_round_trips();
  }
  return false;
}

bool LockGrant::release() {
  // An extension at epoch 0 has ended.
  const std::uint64_t no_extension = is_canary(entry_.slot) ? 1 : 0;
  std::array<WordOperation, 3> operations{
      {{kCompareExchange, get_extension_offset(layout_, entry_.slot), no_extension, extension_},
       {kCompareExchange, get_grant_offset(layout_, entry_.slot), 0, entry_.word},
       {kCompareExchange, entry_.slot, 0, entry_.word}}};
  port_.execute(std::span(operations).subspan(extension_ == 0 ? 1 : 0));
  return repair_words(operations[1], operations[2], 0);
}

// A release clears the extension before the grant, so the grant is loaded first.
bool has_orphaned_extension(Port& port, const Layout& layout, Membership& membership,
                            std::uint64_t name_hash) {
  const BucketPair buckets = BucketPair::select(layout.locks, name_hash);
  std::array<WordOperation, 2 * kPairSlotCount> loads;
  for (std::size_t position = 0; position < kPairSlotCount; ++position) {
    loads[2 * position].offset = get_grant_offset(layout, buckets.get_slot_offset(position));
    loads[2 * position + 1].offset =
        get_extension_offset(layout, buckets.get_slot_offset(position));
  }
  port.execute(loads);
  const std::uint64_t epoch = to_integer(membership.load_epoch());
  // Epochs are at least one tick apart. A node that has just joined has no other measure.
  const std::uint64_t max_age_epochs =
      membership.get_timing().lock_extension / layout.parameters.tick_interval + 1;
  for (std::size_t position = 0; position < kPairSlotCount; ++position) {
    const std::uint64_t grant = loads[2 * position].result;
    const PoolOffset offset = loads[2 * position + 1].offset;
    const std::uint64_t extension = loads[2 * position + 1].result;
    if (extension == 0 && is_canary(offset)) {
      set_missing_canaries(port, layout, membership);
      return true;
    }
    if (extension == 0 || (grant != 0 && !is_same_lock(grant, get_lock_fingerprint(name_hash))))
      continue;
    if (extension - 1 > epoch) {
      membership.report_damage(ControlWord::lock_word, offset);
      std::ignore = port.compare_exchange(offset, extension, epoch + 1);
      return true;
    }
    if (epoch - (extension - 1) <= max_age_epochs &&
        !membership.has_lock_extension_ended(Epoch{extension - 1})) {
      return true;
    }
  }
  return false;
}

std::vector<std::string> find_lock_damage(Port& port, const Layout& layout) {
  std::vector<std::uint64_t> words(layout.locks.bucket_count * kWordsPerLine);
  std::vector<std::uint64_t> grants(words.size());
  port.load_words(layout.locks.offset, words);
  port.load_words(layout.lock_grants, grants);
  for (std::size_t index = 0; index < words.size(); ++index) {
    const PoolOffset slot = layout.locks.offset + index * kWordBytes;
    if ((words[index] | grants[index]) != 0 && is_slot_damaged(port, layout, slot)) {
      return {concatenate("the lock word at pool offset ", to_integer(slot),
                          " or its grant is damaged")};
    }
  }
  return {};
}

}  // namespace rackpool
