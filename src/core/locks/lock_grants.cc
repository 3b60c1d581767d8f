#include "core/locks/lock_grants.h"

#include <boost/container/static_vector.hpp>

#include "core/base/errors.h"
#include "core/index/index_scan.h"
#include "core/locks/grant_canary.h"

namespace rackpool {
namespace {

constexpr WordOperation::Kind kCompareExchange = WordOperation::Kind::compare_exchange;

PoolOffset get_extension_offset(const Layout& layout, PoolOffset slot) {
  return get_grant_offset(layout, slot) + layout.locks.bucket_count * kLineBytes;
}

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
          if (is_last_word_of_line(offset)) changes.push_back({kCompareExchange, offset});
        });
    const std::uint64_t extension = to_integer(membership.load_epoch()) + 1;
    for (WordOperation& change : changes) change = {kCompareExchange, change.offset, extension, 0};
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
    const HolderState grantee =
        load_holder_state(port, layout, strip_canary(loads[0].offset, loads[0].result));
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
  free_grant_ = get_free_grant(offset);
  name_ = encode_lock_name(entry_, name_hash);
  // The canaries are loaded both before and after the grants: a recovery may end, and memory may be
  // lost, between two of the loads.
  std::array<WordOperation, 3 + kPairSlotCount + kReplicaCount + 1> operations;
  for (std::size_t bucket = 0; bucket < 2; ++bucket)
    operations[bucket].offset =
        get_last_word_of_line(get_grant_offset(layout_, buckets.lines[bucket]));
  WordOperation& own = operations[2];
  const std::span grants = std::span(operations).subspan<3, kPairSlotCount>();
  for (std::size_t position = 0; position < kPairSlotCount; ++position)
    grants[position].offset = get_grant_offset(layout_, buckets.get_slot_offset(position));
  const std::span other_loads = std::span(operations).subspan<3 + kPairSlotCount, kReplicaCount>();
  std::ranges::copy(loads, other_loads.begin());
  WordOperation& name = operations.back();
  name = {kCompareExchange, get_lock_name_offset(layout_, entry_.slot), name_, 0};
  // Each repetition follows the erasure of one grant, or finds another valid canary than expected.
  while (true) {
    own = {kCompareExchange, offset, entry_.word, free_grant_};
    port_.execute(operations);
    if (!port_.confirm_round_trips()) return Outcome::detached;
    const bool has_canaries = std::ranges::none_of(
        std::span(operations).first<3 + kPairSlotCount>(), [](const WordOperation& operation) {
          return is_last_word_of_line(operation.offset) && is_canary_missing(operation.result);
        });
    LockEntry conflict{entry_.slot, strip_canary(offset, own.result)};
    for (std::size_t position = 0; position < kPairSlotCount && conflict.word == 0; ++position) {
      const LockEntry other{buckets.get_slot_offset(position),
                            strip_canary(grants[position].offset, grants[position].result)};
      if (other.slot != entry_.slot && other.word != 0 &&
          may_be_lock_of_name(port_, layout_, other, name_hash))
        conflict = other;
    }
    const bool is_written = own.result == own.expected;
    const bool is_granted = has_canaries && is_written && conflict.word == 0;
    if (is_granted || RACKPOOL_MUTANT(skip_lock_attempt_mutex)) {
      store_name(name);
      std::ranges::copy(other_loads, loads.begin());
      return Outcome::granted;
    }
    if (name.result == 0) std::ignore = port_.compare_exchange(name.offset, name_, 0);
    if (is_written) std::ignore = port_.compare_exchange(offset, entry_.word, free_grant_);
    if (!has_canaries) return Outcome::canary_missing;
    if (conflict.word == 0) {
      free_grant_ = own.result;
    } else if (const std::optional<Outcome> outcome = resolve_conflict(conflict)) {
      const bool is_other_lock =
          conflict.slot == entry_.slot && !may_be_lock_of_name(port_, layout_, conflict, name_hash);
      return is_other_lock ? Outcome::occupied : *outcome;
    }
  }
}

// A revoked holder may have left its name. Without a name, the lock only excludes more acquirers.
void LockGrant::store_name(const WordOperation& store) {
  if (store.result != 0) std::ignore = port_.compare_exchange(store.offset, store.result, name_);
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
  const PoolOffset offset = get_grant_offset(layout_, other.slot);
  std::ignore = port_.compare_exchange(offset, other.word, get_free_grant(offset));
  return std::nullopt;
}

bool LockGrant::repair_words(const WordOperation& grant, const WordOperation& word,
                             bool is_release) {
  const bool is_held = grant.result == entry_.word || word.result == entry_.word;
  for (const WordOperation& operation : {grant, word}) {
    if (operation.result == entry_.word || !port_.is_attached()) continue;
    membership_.report_damage(ControlWord::lock_word, operation.offset);
    const bool is_grant = operation.offset == grant.offset;
    // Only a LockRecovery replaces a missing canary.
    if (!is_held ||
        (is_grant && is_last_word_of_line(grant.offset) && is_canary_missing(grant.result)))
      continue;
    const std::uint64_t free_word = is_grant ? free_grant_ : 0;
    std::ignore = port_.compare_exchange(operation.offset, operation.result,
                                         is_release ? free_word : entry_.word);
  }
  return is_held;
}

bool LockGrant::verify() {
  std::array<WordOperation, 2> loads{
      {{.offset = get_grant_offset(layout_, entry_.slot)}, {.offset = entry_.slot}}};
  port_.execute(loads);
  return repair_words(loads[0], loads[1], /*is_release=*/false);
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
  const std::uint64_t no_extension = is_last_word_of_line(entry_.slot) ? 1 : 0;
  boost::container::static_vector<WordOperation, 4> operations;
  if (extension_ != 0) {
    operations.push_back(
        {kCompareExchange, get_extension_offset(layout_, entry_.slot), no_extension, extension_});
  }
  operations.push_back({kCompareExchange, get_lock_name_offset(layout_, entry_.slot), 0, name_});
  operations.push_back(
      {kCompareExchange, get_grant_offset(layout_, entry_.slot), free_grant_, entry_.word});
  operations.push_back({kCompareExchange, entry_.slot, 0, entry_.word});
  port_.execute({operations.data(), operations.size()});
  return repair_words(operations.end()[-2], operations.back(), /*is_release=*/true);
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
  for (std::size_t position = 0; position < kPairSlotCount; ++position) {
    const std::uint64_t grant =
        strip_canary(loads[2 * position].offset, loads[2 * position].result);
    const PoolOffset offset = loads[2 * position + 1].offset;
    const std::uint64_t extension = loads[2 * position + 1].result;
    if (extension == 0 && is_last_word_of_line(offset)) {
      set_missing_canaries(port, layout, membership);
      return true;
    }
    const LockEntry entry{buckets.get_slot_offset(position), grant};
    if (extension == 0 || (grant != 0 && !may_be_lock_of_name(port, layout, entry, name_hash)))
      continue;
    if (extension - 1 > epoch) {
      membership.report_damage(ControlWord::lock_word, offset);
      std::ignore = port.compare_exchange(offset, extension, epoch + 1);
      return true;
    }
    if (!membership.has_lock_extension_ended(Epoch{extension - 1})) return true;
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
    const std::uint64_t grant = strip_canary(get_grant_offset(layout, slot), grants[index]);
    if ((words[index] | grant) != 0 && is_slot_damaged(port, layout, slot)) {
      return {concatenate("the lock word at pool offset ", to_integer(slot),
                          " or its grant is damaged")};
    }
  }
  return {};
}

}  // namespace rackpool
