#include "membership/section_table.h"

#include <algorithm>

namespace rackpool {

SectionTable::Slot* SectionTable::claim_slot() {
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (slot.is_claimed.load() || slot.is_claimed.exchange(true)) continue;
    std::size_t used_count = used_slot_count_.load();
    while (used_count <= index && !used_slot_count_.compare_exchange_weak(used_count, index + 1)) {
    }
    return &slot;
  }
  return nullptr;
}

Epoch SectionTable::advance(Epoch epoch) {
  // Orders the new node epoch before the scan; pairs with the store in `enter`.
  if (!RACKPOOL_MUTANT(scan_slots_before_epoch_store)) node_epoch_.store(epoch);
  Epoch minimum = epoch;
  const std::size_t used_count = used_slot_count_.load();
  for (std::size_t index = 0; index < used_count; ++index) {
    RACKPOOL_SCHEDULE_POINT();
    minimum = std::min(minimum, slots_[index].epoch.load());
  }
  if (RACKPOOL_MUTANT(scan_slots_before_epoch_store)) {
    RACKPOOL_SCHEDULE_POINT();
    node_epoch_.store(epoch);
  }
  // A thread that paused before its announcement stores an old epoch, but its section has the
  // reloaded one. The quiescent epoch therefore never needs to fall.
  quiescent_epoch_ = std::max(quiescent_epoch_, minimum);
  return quiescent_epoch_;
}

}  // namespace rackpool
