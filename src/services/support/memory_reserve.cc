#include "services/support/memory_reserve.h"

#include <sys/mman.h>

#include <atomic>

#include "core/base/errors.h"

namespace rackpool {
namespace {

constexpr std::size_t kReserveBytes = 32 << 20;

constinit std::atomic<void*> reserve{nullptr};

void replace_reserve(void* address) {
  if (void* const previous = reserve.exchange(address)) ::munmap(previous, kReserveBytes);
}

}  // namespace

Status ensure_memory_reserve() {
  if (reserve.load() != nullptr) return {};
  void* const address =
      ::mmap(nullptr, kReserveBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return make_system_error("the node is at its memory limit");
  replace_reserve(address);
  return {};
}

void release_memory_reserve() { replace_reserve(nullptr); }

}  // namespace rackpool
