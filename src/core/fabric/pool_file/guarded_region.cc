#include "core/fabric/pool_file/guarded_region.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <cerrno>
#include <csignal>
#include <mutex>
#include <thread>

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/fabric/geometry.h"

namespace rackpool {

// The mappings of this process, in a table that signal handlers read without locks.
struct MappingRegistry {
  struct Entry {
    std::atomic<GuardedRegion*> mapping;
    // Handlers that may be using `mapping`. Its destructor waits for them.
    std::atomic<int> handler_count;
  };

  // A fabric, a link and a retiring link for each node id.
  static inline constinit std::array<Entry, 3 * kMaxNodeCount> entries{};
  static inline constinit std::atomic<std::size_t> used_entry_count{0};
  static inline struct sigaction previous_bus_action = {};

  static bool add(GuardedRegion* mapping) {
    static std::once_flag once;
    std::call_once(once, install_handlers);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      GuardedRegion* expected = nullptr;
      if (!entries[index].mapping.compare_exchange_strong(expected, mapping)) continue;
      for (std::size_t used = used_entry_count.load(); used <= index;) {
        used_entry_count.compare_exchange_strong(used, index + 1);
      }
      return true;
    }
    return false;
  }

  static void remove(const GuardedRegion* mapping) {
    for (Entry& entry : std::span(entries).first(used_entry_count.load())) {
      if (entry.mapping.load() != mapping) continue;
      entry.mapping.store(nullptr);
      while (entry.handler_count.load() != 0) {
        std::this_thread::sleep_for(std::chrono::microseconds(50));
      }
    }
  }

  // Returns whether a mapping contains `address`.
  static bool replace_mapping_at(const std::byte* address) {
    const int saved_errno = errno;
    bool has_match = false;
    for (Entry& entry : std::span(entries).first(used_entry_count.load())) {
      if (entry.mapping.load() == nullptr) continue;
      entry.handler_count.fetch_add(1);
      if (GuardedRegion* mapping = entry.mapping.load();
          mapping != nullptr && address >= mapping->address_ &&
          address < mapping->address_ + mapping->get_size()) {
        mapping->map_zero_pages((address - mapping->address_) / mapping->part_bytes_.load());
        has_match = true;
      }
      entry.handler_count.fetch_sub(1);
    }
    errno = saved_errno;
    return has_match;
  }

  static void handle_bus_error(int signal_number, siginfo_t* information, void* context) {
    if (information->si_code > 0 &&
        replace_mapping_at(static_cast<const std::byte*>(information->si_addr))) {
      return;
    }
    const struct sigaction action = previous_bus_action;
    if (action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN) {
      if ((action.sa_flags & SA_RESETHAND) != 0) previous_bus_action = {};
      // The mask that the kernel would have given that handler, which may leave with `longjmp`.
      sigset_t mask;
      sigorset(&mask, &static_cast<const ucontext_t*>(context)->uc_sigmask, &action.sa_mask);
      if ((action.sa_flags & SA_NODEFER) == 0) sigaddset(&mask, SIGBUS);
      pthread_sigmask(SIG_SETMASK, &mask, nullptr);
      return (action.sa_flags & SA_SIGINFO) != 0
                 ? action.sa_sigaction(signal_number, information, context)
                 : action.sa_handler(signal_number);
    }
    // Only a fault ends a process that ignores the signal.
    if (action.sa_handler == SIG_IGN && information->si_code <= 0) return;
    sigaction(SIGBUS, &action, nullptr);
    raise(SIGBUS);
  }

  // The parent's mappings do not exist in a child.
  static void clear_in_child() {
    for (Entry& entry : std::span(entries).first(used_entry_count.exchange(0))) {
      entry.mapping.store(nullptr);
      entry.handler_count.store(0);
    }
  }

  static void install_handlers() {
    struct sigaction action = {};
    action.sa_sigaction = handle_bus_error;
    action.sa_flags = SA_RESTART | SA_ONSTACK | SA_SIGINFO;
    sigaction(SIGBUS, &action, &previous_bus_action);
    pthread_atfork(nullptr, nullptr, clear_in_child);
  }
};

namespace {

// Sanitizers replace munlock with a function that does nothing.
bool unlock_range(void* address, std::uint64_t size) {
  return syscall(SYS_munlock, address, size) == 0;
}

// Returns null on failure. The caller has a ForkExclusionScope.
void* map_shared_file(void* address, std::size_t size, int descriptor, int protection) {
  // After mlockall(MCL_FUTURE), an accessible mapping would fault in the whole pool.
  void* const mapping =
      mmap(address, size, PROT_NONE,
           MAP_SHARED | MAP_NORESERVE | (address != nullptr ? MAP_FIXED : 0), descriptor, 0);
  if (mapping == MAP_FAILED) return nullptr;
  // A core dump would hold every tenant's bytes.
  madvise(mapping, size, MADV_DONTDUMP);
  if (madvise(mapping, size, MADV_DONTFORK) == 0 && unlock_range(mapping, size) &&
      mprotect(mapping, size, protection) == 0) {
    return mapping;
  }
  if (address == nullptr) munmap(mapping, size);
  return nullptr;
}

}  // namespace

Result<std::unique_ptr<GuardedRegion>> GuardedRegion::reserve(std::uint64_t part_bytes,
                                                              std::size_t part_count) {
  return reserve_near(nullptr, part_bytes, part_count);
}

// Linux on x86-64 places a program and its other mappings above 85 TiB, or below 1 TiB. It ignores
// a hint whose range is not free.
Result<std::unique_ptr<GuardedRegion>> GuardedRegion::reserve_growable(std::uint64_t size) {
  constexpr std::uint64_t kMinAddress = std::uint64_t{1} << 40;
  constexpr std::uint64_t kAddressRangeBytes = std::uint64_t{64} << 40;
  const std::uint64_t hint = kMinAddress + get_system_runtime().get_random() % kAddressRangeBytes;
  return reserve_near(std::bit_cast<void*>(round_up(hint, kHugePageBytes)), size, 1);
}

Result<std::unique_ptr<GuardedRegion>> GuardedRegion::reserve_near(void* hint,
                                                                   std::uint64_t part_bytes,
                                                                   std::size_t part_count) {
  const std::uint64_t size = part_bytes * part_count;
  auto* const reserved = static_cast<std::byte*>(mmap(
      hint, size + kHugePageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  if (reserved == MAP_FAILED)
    return make_system_error(concatenate("cannot map the pool's ", size, " bytes"));
  const std::uint64_t skipped_bytes = -reinterpret_cast<std::uintptr_t>(reserved) % kHugePageBytes;
  std::byte* const address = reserved + skipped_bytes;
  if (skipped_bytes != 0) munmap(reserved, skipped_bytes);
  munmap(address + size, kHugePageBytes - skipped_bytes);
  std::unique_ptr<GuardedRegion> region(new GuardedRegion(address, part_bytes, part_count));
  if (MappingRegistry::add(region.get())) return region;
  return make_error(
      ErrorCode::full,
      concatenate("this process already has ", MappingRegistry::entries.size(), " pool mappings"));
}

GuardedRegion::~GuardedRegion() {
  if (!is_in_this_process()) return;
  MappingRegistry::remove(this);
  const MappingChangeScope change_scope;
  munmap(address_, get_size());
}

// If `map_zero_pages` overlaps it, the new range may keep the file. SIGBUS then replaces that too.
bool GuardedRegion::try_grow(std::uint64_t size, std::uint64_t page_bytes) {
  const std::uint64_t old_size = part_bytes_.load();
  if (size <= old_size) return true;
  const MappingChangeScope change_scope;
  if (mremap(address_ + old_size - page_bytes, page_bytes, page_bytes + size - old_size, 0) ==
      MAP_FAILED) {
    return false;
  }
  part_bytes_.store(size);
  return true;
}

void GuardedRegion::register_thread() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGBUS);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

bool GuardedRegion::map_file(MutableBytes range, int descriptor, int protection) {
  const ForkExclusionScope scope;
  return map_shared_file(range.data(), range.size(), descriptor, protection) != nullptr;
}

bool GuardedRegion::remap_file(MutableBytes range, int descriptor) {
  const ForkExclusionScope scope;
  void* const mapping = map_shared_file(nullptr, range.size(), descriptor, PROT_READ);
  if (mapping == nullptr) return false;
  if (mremap(mapping, range.size(), range.size(), MREMAP_MAYMOVE | MREMAP_FIXED, range.data()) !=
      MAP_FAILED) {
    return true;
  }
  munmap(mapping, range.size());
  return false;
}

void GuardedRegion::map_zero_pages(std::size_t part_index) const {
  const MutableBytes part = get_part(part_index);
  // Like the shared mapping that it replaces, a MAP_GROWSDOWN area does not count as data. Any
  // other private writable area would charge the pool's size to RLIMIT_DATA.
  constexpr long kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_GROWSDOWN;
  // The system calls themselves, because sanitizers intercept mmap with code that takes locks.
  // After mlockall(MCL_FUTURE), mmap allocates its whole range, but growing an unlocked page
  // allocates nothing.
  const long page = syscall(SYS_mmap, nullptr, 1L, PROT_READ | PROT_WRITE, kFlags, -1L, 0L);
  syscall(SYS_munlock, page, 1L);
  long result =
      syscall(SYS_mremap, page, 1L, part.size(), MREMAP_MAYMOVE | MREMAP_FIXED, part.data());
  // Near vm.max_map_count or RLIMIT_AS, only a replacement in place succeeds.
  if (result == -1) {
    syscall(SYS_munmap, page, 1L);
    result = syscall(SYS_mmap, part.data(), part.size(), PROT_READ | PROT_WRITE, kFlags | MAP_FIXED,
                     -1L, 0L);
  }
  // The caller relies on a port that reads as detached.
  if (result == -1) std::abort();
}

}  // namespace rackpool
