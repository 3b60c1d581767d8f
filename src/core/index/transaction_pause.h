// Keeps new transactions of its tenants from starting while a batch of lookups repeats, however
// long a pass takes.
//
// A pause word names the last paused epoch, so the pause of a dead reader expires. A batch never
// shortens another's pause, and ends only the one that it has stored. Each failed pass doubles the
// duration, so the batch that has failed most often owns the word. It affects only progress.
#pragma once

#include <algorithm>
#include <optional>

#include "core/index/transaction_table.h"

namespace rackpool {

class TransactionPause {
 public:
  TransactionPause(Port& port, const Layout& layout, const SectionTable& sections)
      : table_(port, layout),
        sections_(sections),
        max_tick_count_(table_.get_max_pause_tick_count()) {}

  // Call it before each pass. The previous pass began at `previous_epoch`.
  void begin_pass(Epoch previous_epoch, TenantFilter tenants) {
    // Another filter may have another pause word.
    if (tenants != tenants_) end_pause();
    tenants_ = tenants;
    const Epoch epoch = sections_.get_node_epoch();
    tick_count_ = std::min(
        std::max(2 * count_lag(previous_epoch, epoch), renewal_epoch_ ? 2 * tick_count_ + 1 : 0),
        max_tick_count_);
    store_pause(epoch);
  }
  // Call it before each read section of the pass. It takes round trips at most once per tick.
  void renew_pause() {
    const Epoch epoch = sections_.get_node_epoch();
    if (count_lag(renewal_epoch_.value_or(Epoch{}), epoch) > tick_count_ / 4) store_pause(epoch);
  }
  void end_pause() {
    if (stored_epoch_) table_.resume_transactions(*stored_epoch_, tenants_);
    stored_epoch_.reset();
  }

 private:
  void store_pause(Epoch epoch) {
    renewal_epoch_ = epoch;
    if (table_.pause_transactions(epoch + tick_count_, tenants_))
      stored_epoch_ = epoch + tick_count_;
  }

  const TransactionTable table_;
  const SectionTable& sections_;
  const std::uint64_t max_tick_count_;
  TenantFilter tenants_ = 0;
  // By how much the pause outlasts `renewal_epoch_`.
  std::uint64_t tick_count_ = 0;
  std::optional<Epoch> renewal_epoch_;
  // The last paused epoch that this batch has stored.
  std::optional<Epoch> stored_epoch_;
};

}  // namespace rackpool
