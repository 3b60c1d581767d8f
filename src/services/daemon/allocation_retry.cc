// The node's malloc: a small allocation never fails, but waits until it succeeds.
//
// Destructors, libc, gRPC and OpenSSL allocate where a failure can only end the process. The first
// failure releases the memory reserve, which lets the allocation succeed and makes layer loads end
// with an error. A large allocation has a size that an image or a request chose, and does fail.
// journal/exhausted-resources.md has the alternatives.

#include <dlfcn.h>
#include <malloc.h>

#include <algorithm>
#include <cstdlib>
#include <thread>

#include "services/support/memory_reserve.h"

namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxRetriedBytes = 8 << 20;
constexpr std::chrono::microseconds kMaxRetryDelay = 50ms;

// Calls the next definition of the function `name`: libc's, or that of a preloaded allocator.
template <auto function, typename... Arguments>
void* allocate_with_retries(const char* name, std::size_t size, Arguments... arguments) {
  static const auto allocate = reinterpret_cast<void* (*)(Arguments...)>(::dlsym(RTLD_NEXT, name));
  for (auto delay = 0us;; delay = std::min(2 * delay + 100us, kMaxRetryDelay)) {
    void* const address = allocate(arguments...);
    if (address != nullptr || size == 0 || size > kMaxRetriedBytes) [[likely]] {
      return address;
    }
    rackpool::release_memory_reserve();
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace

extern "C" {

void* malloc(std::size_t size) noexcept {
  return allocate_with_retries<malloc>("malloc", size, size);
}

void* calloc(std::size_t count, std::size_t size) noexcept {
  std::size_t total_bytes = 0;
  if (__builtin_mul_overflow(count, size, &total_bytes)) total_bytes = SIZE_MAX;
  return allocate_with_retries<calloc>("calloc", total_bytes, count, size);
}

void* realloc(void* address, std::size_t size) noexcept {
  return allocate_with_retries<realloc>("realloc", size, address, size);
}

void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept {
  return allocate_with_retries<aligned_alloc>("aligned_alloc", size, alignment, size);
}

}  // extern "C"
