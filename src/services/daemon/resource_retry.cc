// The node's own definitions of libc functions, which wait for a resource instead of failing.
//
// Destructors, libc, gRPC and OpenSSL allocate where a failure can only end the process, so a small
// allocation waits. Each failure shrinks the memory reserve, which lets it succeed and makes
// layer loads end with an error. A large allocation has a size that an image or a request chose,
// and does fail. To the rack, a waiting thread is a paused one, which the protocol tolerates at any
// instruction. journal/decisions/exhausted-resources.md has the alternatives.

#include <dlfcn.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <thread>

#include "services/support/memory_reserve.h"
#include "services/support/resource_wait.h"

namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxRetriedBytes = 8 << 20;
// Below the size of the buffers of a layer load, which fails instead of waiting for them.
constexpr std::size_t kMaxRetriedMappingBytes = 256 << 10;
constexpr std::chrono::microseconds kMaxRetryDelay = 50ms;
// Loads have freed their memory by then. The thread may hold any lock, so only a restart helps.
constexpr auto kAllocationTimeout = 20s;

[[noreturn]] void exit_without_memory() {
  constexpr std::string_view kMessage = "error: the node exits because it cannot allocate memory\n";
  std::ignore = ::write(STDERR_FILENO, kMessage.data(), kMessage.size());
  ::_exit(EXIT_FAILURE);
}

// realloc returns null for a size of zero.
bool is_small(std::size_t size) { return size != 0 && size <= kMaxRetriedBytes; }

// Calls the next definition of `function`: libc's, or that of a preloaded library.
template <auto function, typename... Arguments>
auto call_with_retries(const char* name, const auto& should_retry, Arguments... arguments) {
  static const auto next = reinterpret_cast<decltype(function)>(::dlsym(RTLD_NEXT, name));
  for (auto delay = 0us;; delay = std::min(2 * delay + 100us, kMaxRetryDelay)) {
    const auto result = next(arguments...);
    if (!should_retry(result)) return result;
    std::this_thread::sleep_for(delay);
  }
}

template <auto function, typename... Arguments>
void* allocate_memory(const char* name, bool may_wait, Arguments... arguments) {
  auto deadline = std::chrono::steady_clock::time_point::max();
  const auto should_retry = [&](const void* address) {
    if ((address != nullptr && address != MAP_FAILED) || !may_wait || errno != ENOMEM) [[likely]]
      return false;
    const auto now = std::chrono::steady_clock::now();
    deadline = std::min(deadline, now + kAllocationTimeout);
    if (now > deadline) exit_without_memory();
    rackpool::shrink_memory_reserve();
    return true;
  };
  return call_with_retries<function>(name, should_retry, arguments...);
}

// A timeout could only abort the node, so the log names the resource. The caller may hold any lock.
bool should_wait_in_scope(std::string_view message) {
  if (!rackpool::ResourceWaitScope::is_active()) return false;
  ++rackpool::ResourceWaitScope::retry_count;
  if (rackpool::ResourceWaitScope::should_report_wait())
    std::ignore = ::write(STDERR_FILENO, message.data(), message.size());
  return true;
}

bool should_wait_for_thread(int error) {
  return error == EAGAIN &&
         should_wait_in_scope("error: the snapshotter waits until it can create a thread\n");
}

bool should_wait_for_descriptor(int descriptor) {
  return descriptor < 0 && (errno == EMFILE || errno == ENFILE || errno == ENOMEM) &&
         should_wait_in_scope("error: the snapshotter waits for a free file descriptor\n");
}

}  // namespace

extern "C" {

void* malloc(std::size_t size) noexcept {
  return allocate_memory<malloc>("malloc", is_small(size), size);
}

void* calloc(std::size_t count, std::size_t size) noexcept {
  const bool may_wait = is_small(count) && is_small(size) && is_small(count * size);
  return allocate_memory<calloc>("calloc", may_wait, count, size);
}

void* realloc(void* address, std::size_t size) noexcept {
  return allocate_memory<realloc>("realloc", is_small(size), address, size);
}

void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept {
  return allocate_memory<aligned_alloc>("aligned_alloc", is_small(size), alignment, size);
}

// Abseil, under gRPC, maps its own memory.
void* mmap(void* address, std::size_t size, int protection, int flags, int descriptor,
           off_t offset) noexcept {
  const bool may_wait =
      flags == (MAP_PRIVATE | MAP_ANONYMOUS) && size != 0 && size <= kMaxRetriedMappingBytes;
  return allocate_memory<mmap>("mmap", may_wait, address, size, protection, flags, descriptor,
                               offset);
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*body)(void*),
                   void* argument) noexcept {
  // No new stack may take the reserve's space. That of a finished thread can still be reused.
  rackpool::refill_memory_reserve();
  return call_with_retries<pthread_create>("pthread_create", should_wait_for_thread, thread,
                                           attributes, body, argument);
}

int epoll_create1(int flags) noexcept {
  return call_with_retries<epoll_create1>("epoll_create1", should_wait_for_descriptor, flags);
}

int eventfd(unsigned count, int flags) noexcept {
  return call_with_retries<eventfd>("eventfd", should_wait_for_descriptor, count, flags);
}

}  // extern "C"
