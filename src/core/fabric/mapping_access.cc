#include "core/fabric/mapping_access.h"

#include <linux/membarrier.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <mutex>
#include <optional>
#include <utility>

namespace rackpool {

MappingAccessScope::Slot& MappingAccessScope::claim_slot() {
  // A key's destructor runs after those of thread-local objects, which may use the library.
  static constinit std::optional<pthread_key_t> exit_key;
  static constinit std::once_flag once;
  std::call_once(once, [] {
    const auto release_slot = [](void*) {
      std::exchange(thread_slot, nullptr)->is_claimed.store(false);
    };
    if (pthread_key_t key{}; pthread_key_create(&key, release_slot) == 0) exit_key = key;
  });
  Slot* slot = first_slot.load();
  while (slot != nullptr && (slot->is_claimed.load() || slot->is_claimed.exchange(true)))
    slot = slot->next;
  if (slot == nullptr) {
    slot = new Slot;
    while (!first_slot.compare_exchange_weak(slot->next, slot)) {
    }
  }
  thread_slot = slot;
  if (exit_key) pthread_setspecific(*exit_key, slot);
  return *slot;
}

bool MappingAccessScope::is_mapping_in_use(const Link& link) {
  if (syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0) != 0 ||
      syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0) != 0) {
    return true;
  }
  for (const Slot* slot = first_slot.load(); slot != nullptr; slot = slot->next) {
    if (slot->link.load() == &link) return true;
  }
  return false;
}

}  // namespace rackpool
