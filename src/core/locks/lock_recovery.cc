#include "core/locks/lock_recovery.h"

#include "core/index/index_scan.h"
#include "core/locks/grant_canary.h"

namespace rackpool {
namespace {

constexpr WordOperation::Kind kCompareExchange = WordOperation::Kind::compare_exchange;
// It bounds one step, which may run inside a read section.
constexpr std::uint64_t kPartBucketCount = 4096;

}  // namespace

std::optional<std::uint64_t> LockRecovery::begin_attempt(std::uint64_t name_hash) {
  const std::lock_guard lock(locks_mutex_);
  if (held_locks_.contains(name_hash)) return std::nullopt;
  return loss_signal_;
}

bool LockRecovery::add_lock(std::uint64_t name_hash, const LockEntry& entry,
                            std::uint64_t loss_signal) {
  const std::lock_guard lock(locks_mutex_);
  if (loss_signal != loss_signal_) return false;
  held_locks_[name_hash] = entry;
  return true;
}

void LockRecovery::remove_lock(std::uint64_t name_hash) {
  const std::lock_guard lock(locks_mutex_);
  held_locks_.erase(name_hash);
}

void LockRecovery::restore_locks(std::uint64_t loss_signal) {
  if (loss_signal == loss_signal_) return;
  const std::lock_guard lock(locks_mutex_);
  loss_signal_ = loss_signal;
  if (held_locks_.empty()) return;
  std::vector<WordOperation> canaries;
  canaries.reserve(held_locks_.size());
  for (const auto& [name_hash, entry] : held_locks_)
    canaries.push_back({.offset = get_last_word_of_line(get_grant_offset(layout_, entry.slot))});
  port_.execute(canaries);

  std::vector<WordOperation> stores;
  for (auto canary = canaries.begin(); const auto& [name_hash, entry] : held_locks_) {
    if (!is_canary_missing(canary++->result)) continue;
    stores.push_back({kCompareExchange, entry.slot, entry.word, 0});
    // A grant in place of the canary would admit acquirers before the other nodes have finished.
    if (!is_last_word_of_line(entry.slot))
      stores.push_back({kCompareExchange, get_grant_offset(layout_, entry.slot), entry.word, 0});
  }
  // Any other word belongs to an attempt that the missing canary fails.
  std::optional<PoolOffset> lost_offset;
  while (!stores.empty() && port_.is_attached()) {
    port_.execute(stores);
    std::erase_if(stores, [&](const WordOperation& store) {
      if (store.result == store.expected) lost_offset = store.offset;
      return store.result == store.expected || store.result == store.operand;
    });
    for (WordOperation& store : stores)
      store = {kCompareExchange, store.offset, store.operand, store.result};
  }
  if (lost_offset) membership_.report_damage(ControlWord::lock_word, *lost_offset);
}

// A node polls the signals after each store of its lease. So it has polled after one grace period,
// and has returned from `restore_locks` after a second one.
void LockRecovery::advance_recovery() {
  const std::unique_lock lock(recovery_mutex_, std::try_to_lock);
  if (!lock) return;
  switch (phase_) {
    case Phase::mark_pending:
      if (!mark_pending() || validations_.empty()) return;
      // The signal may have lost its memory too, and an increment could repeat its old value.
      port_.fetch_add(layout_.get_signal_offset(Signal::lock_loss),
                      to_integer(membership_.load_epoch()) + 1);
      signal_epoch_ = membership_.load_epoch();
      phase_ = Phase::wait_for_polls;
      return;
    case Phase::wait_for_polls:
      if (!membership_.has_grace_period_ended(signal_epoch_)) return;
      poll_epoch_ = membership_.load_epoch();
      phase_ = Phase::wait_for_holders;
      return;
    case Phase::wait_for_holders:
      if (!membership_.has_grace_period_ended(poll_epoch_) ||
          !membership_.has_lock_extension_ended(signal_epoch_)) {
        return;
      }
      phase_ = Phase::mark_valid;
      [[fallthrough]];
    case Phase::mark_valid:
      if (mark_valid()) phase_ = Phase::mark_pending;
  }
}

// A later loss turns a pending canary into zero or another pending one, so its validation fails.
bool LockRecovery::mark_pending() {
  const BucketArray part{layout_.lock_grants + next_bucket_ * kLineBytes,
                         std::min(kPartBucketCount, layout_.locks.bucket_count - next_bucket_)};
  const std::uint64_t pending =
      kPendingCanary | (mix_bits(to_integer(membership_.load_epoch())) & ~kCanaryTypeMask);
  std::vector<WordOperation> changes;
  scan_buckets(port_, part, is_canary_missing, [&](PoolOffset offset, std::uint64_t) {
    if (is_last_word_of_line(offset)) changes.push_back({kCompareExchange, offset, pending, 0});
  });
  port_.execute(changes);
  for (const WordOperation& change : changes) {
    if (!is_canary_missing(change.result)) continue;
    const std::uint64_t word = change.result == 0 ? pending : change.result;
    validations_.push_back({kCompareExchange, change.offset, kValidCanary, word});
  }
  next_bucket_ = (next_bucket_ + part.bucket_count) % layout_.locks.bucket_count;
  return next_bucket_ == 0;
}

bool LockRecovery::mark_valid() {
  const std::size_t count = std::min<std::size_t>(kPartBucketCount, validations_.size());
  port_.execute(std::span(validations_).last(count));
  validations_.resize(validations_.size() - count);
  return validations_.empty();
}

}  // namespace rackpool
