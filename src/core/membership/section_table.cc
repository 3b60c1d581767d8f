#include "core/membership/section_table.h"

#include <algorithm>

namespace rackpool {

SectionTable::Slot& SectionTable::claim_slot() {
  const std::lock_guard lock(slots_mutex_);
  if (!free_slots_.empty()) {
    Slot& slot = *free_slots_.back();
    free_slots_.pop_back();
    return slot;
  }
  Slot& slot = slots_.emplace_back();
  slot.previous = last_slot_.load();
  last_slot_.store(&slot);
  return slot;
}

void SectionTable::release_slot(Slot& slot) {
  const std::lock_guard lock(slots_mutex_);
  free_slots_.push_back(&slot);
}

SectionTable::OpenSection SectionTable::find_oldest_section() const {
  OpenSection oldest;
  for (const Slot* slot = last_slot_.load(); slot != nullptr; slot = slot->previous) {
    RACKPOOL_SCHEDULE_POINT(section_scan);
    if (const Epoch epoch = slot->epoch.load(); epoch < oldest.epoch)
      oldest = {epoch, slot->call_site.load(std::memory_order_relaxed)};
  }
  return oldest;
}

Epoch SectionTable::advance(Epoch epoch) {
  if (RACKPOOL_MUTANT(scan_slots_before_epoch_store)) {
    quiescent_epoch_ = std::max(quiescent_epoch_, std::min(epoch, find_oldest_section().epoch));
    RACKPOOL_SCHEDULE_POINT(node_epoch_store);
    node_epoch_.store(epoch);
    return quiescent_epoch_;
  }
  // Orders the new node epoch before the scan; pairs with the store in `enter`.
  node_epoch_.store(epoch);
  const Epoch minimum = std::min(epoch, find_oldest_section().epoch);
  // A thread that paused before its announcement stores an old epoch, but its section has the
  // reloaded one. The quiescent epoch therefore never needs to fall.
  quiescent_epoch_ = std::max(quiescent_epoch_, minimum);
  return quiescent_epoch_;
}

void SectionTable::boost_sections_before(Epoch epoch) {
  const bool has_late_section = quiescent_epoch_ < epoch;
  if (!std::exchange(has_boosts_, has_late_section) && !has_late_section) return;
  for (Slot* slot = last_slot_.load(); slot != nullptr; slot = slot->previous) {
    const Epoch section_epoch = slot->epoch.load();
    const bool is_late = has_late_section && section_epoch < epoch;
    if (slot->boosted_thread_id != 0) {
      // The end of a ScopedPriorityBoost in that thread can have ended this boost too.
      if (is_late && section_epoch == slot->boosted_epoch && slot->is_boosted.load() &&
          !get_time_sharing_policy(slot->boosted_thread_id)) {
        continue;
      }
      // A thread that left its section while it was being boosted has not ended that boost itself.
      slot->is_boosted.store(false);
      end_priority_boost(std::exchange(slot->boosted_thread_id, 0), slot->original_policy.load());
    }
    const pid_t thread_id = slot->thread_id.load();
    const std::optional<int> policy = is_late ? get_time_sharing_policy(thread_id) : std::nullopt;
    if (!policy) continue;
    slot->original_policy.store(*policy);
    slot->is_boosted.store(true);
    begin_priority_boost(thread_id, *policy);
    slot->boosted_thread_id = thread_id;
    slot->boosted_epoch = section_epoch;
  }
}

}  // namespace rackpool
