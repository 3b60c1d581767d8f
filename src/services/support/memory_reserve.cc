#include "services/support/memory_reserve.h"

#include <sys/mman.h>

#include <array>
#include <atomic>

namespace rackpool {
namespace {

// Smaller than a thread's stack, which therefore does not fit into a released part.
constexpr std::size_t kPartBytes = 4 << 20;

constinit std::array<std::atomic<void*>, 8> parts{};

// Returns whether `part` was mapped.
bool replace_part(std::atomic<void*>& part, void* address) {
  void* const previous = part.exchange(address);
  return previous != nullptr && ::munmap(previous, kPartBytes) == 0;
}

}  // namespace

bool refill_memory_reserve() {
  for (std::atomic<void*>& part : parts) {
    if (part.load() != nullptr) continue;
    void* const address =
        ::mmap(nullptr, kPartBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) return false;
    replace_part(part, address);
  }
  return true;
}

void shrink_memory_reserve() {
  for (std::atomic<void*>& part : parts) {
    if (replace_part(part, nullptr)) return;
  }
}

}  // namespace rackpool
