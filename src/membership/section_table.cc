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

void SectionTable::boost_sections_before(Epoch epoch) {
  // A thread that left its section while it was being boosted has not ended that boost itself.
  std::erase_if(boosts_, [epoch](const Boost& boost) {
    if (boost.epoch < epoch && boost.slot->epoch.load() == boost.epoch) return false;
    boost.slot->is_boosted.store(false);
    set_priority_boost(boost.thread_id, false);
    return true;
  });
  if (quiescent_epoch_ >= epoch) return;
  for (Slot& slot : std::span(slots_).first(used_slot_count_.load())) {
    const Boost boost{&slot, slot.epoch.load(), slot.thread_id.load()};
    if (boost.epoch >= epoch || slot.is_boosted.load() || !has_default_priority(boost.thread_id))
      continue;
    slot.is_boosted.store(true);
    set_priority_boost(boost.thread_id, true);
    boosts_.push_back(boost);
  }
}

}  // namespace rackpool
