#include "core/fabric/pool_file/pool_mapping.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cerrno>
#include <csignal>
#include <mutex>
#include <thread>

#include "core/base/errors.h"
#include "core/base/priority_boost.h"
#include "core/fabric/line_copy.h"

namespace rackpool {

// The mappings of this process, in a table that signal handlers read without locks.
struct MappingRegistry {
  struct Entry {
    std::atomic<PoolMapping*> mapping;
    // Handlers that may be using `mapping`. Its destructor waits for them.
    std::atomic<int> handler_count;
  };

  // A fabric, a link and a retiring link for each node id.
  static inline constinit std::array<Entry, 3 * kMaxNodeCount> entries{};
  static inline constinit std::atomic<std::size_t> used_entry_count{0};
  static inline struct sigaction previous_bus_action = {};

  static bool add(PoolMapping* mapping) {
    static std::once_flag once;
    std::call_once(once, install_handlers);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      PoolMapping* expected = nullptr;
      if (!entries[index].mapping.compare_exchange_strong(expected, mapping)) continue;
      for (std::size_t used = used_entry_count.load(); used <= index;) {
        used_entry_count.compare_exchange_strong(used, index + 1);
      }
      return true;
    }
    return false;
  }

  static void remove(const PoolMapping* mapping) {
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
      if (PoolMapping* mapping = entry.mapping.load();
          mapping != nullptr && address >= mapping->memory_.data() &&
          address < mapping->memory_.data() + mapping->memory_.size()) {
        mapping->map_zero_pages();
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

// A change of a mapping waits for the file's `i_mmap_rwsem`, which all nodes of a host share, while
// it holds its process's `mmap_lock`, which the lease thread needs for a page fault or an
// allocation. Neither lock inherits priority, so one preempted holder would delay the leases of all
// waiters.
using MappingChangeScope = ScopedPriorityBoost;

// Sanitizers replace munlock with a function that does nothing.
bool unlock_range(void* address, std::uint64_t size) {
  return syscall(SYS_munlock, address, size) == 0;
}

Result<MutableBytes> map_file(const PoolFile& file, std::uint64_t size, int protection) {
  // Huge pages need an aligned address.
  constexpr std::uint64_t kAlignmentBytes = 2 << 20;
  const auto fail = [&] {
    return make_system_error(concatenate("cannot map the pool's ", size, " bytes"));
  };
  const std::uint64_t mapped_bytes = round_up(size, file.get_page_bytes());
  auto* const reserved =
      static_cast<std::byte*>(mmap(nullptr, mapped_bytes + kAlignmentBytes, PROT_NONE,
                                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  if (reserved == MAP_FAILED) return fail();
  const std::uint64_t skipped_bytes = -reinterpret_cast<std::uintptr_t>(reserved) % kAlignmentBytes;
  std::byte* const address = reserved + skipped_bytes;
  if (skipped_bytes != 0) munmap(reserved, skipped_bytes);
  munmap(address + mapped_bytes, kAlignmentBytes - skipped_bytes);
  const ForkExclusionScope scope;
  // After mlockall(MCL_FUTURE), an accessible mapping would fault in the whole pool.
  if (mmap(address, size, PROT_NONE, MAP_SHARED | MAP_NORESERVE | MAP_FIXED, file.get_descriptor(),
           0) != address ||
      madvise(address, size, MADV_DONTFORK) != 0 || !unlock_range(address, size) ||
      mprotect(address, size, protection) != 0) {
    munmap(address, size);
    return fail();
  }
  // A core dump would hold every tenant's bytes.
  madvise(address, size, MADV_DONTDUMP);
  return MutableBytes(address, size);
}

// A fault inside a read section waits for its huge page's lock, which a preempted thread of another
// node may hold for longer than a lease. So existing huge pages are mapped at once, up to about
// 50 ms worth of them.
std::uint64_t get_populated_bytes(const PoolFile& file) {
  constexpr std::uint64_t kMaxBytes = std::uint64_t{64} << 30;
  struct stat status = {};
  const bool has_huge_pages = fstat(file.get_descriptor(), &status) == 0 &&
                              status.st_blksize == 2 << 20 &&
                              status.st_blocks * 512 >= status.st_size;
  return has_huge_pages ? std::min(PoolFileLayout(file.get_geometry()).file_bytes, kMaxBytes) : 0;
}

}  // namespace

PoolMapping::PoolMapping(MutableBytes memory, const PoolFile& file)
    : memory_(memory),
      page_bytes_(file.get_page_bytes()),
      populated_bytes_(get_populated_bytes(file)),
      layout_(file.get_geometry()),
      device_(memory.data() + layout_.address_space, file.get_geometry()) {}

Result<std::unique_ptr<PoolMapping>> PoolMapping::create(const PoolFile& file, Access access) {
  const MappingChangeScope change_scope;
  RACKPOOL_ASSIGN(memory,
                  map_file(file, PoolFileLayout(file.get_geometry()).file_bytes,
                           access == Access::read_write ? PROT_READ | PROT_WRITE : PROT_READ));
  std::unique_ptr<PoolMapping> mapping(new PoolMapping(memory, file));
  if (MappingRegistry::add(mapping.get())) return mapping;
  return make_error(
      ErrorCode::full,
      concatenate("this process already has ", MappingRegistry::entries.size(), " pool mappings"));
}

PoolMapping::~PoolMapping() {
  if (!is_in_this_process()) return;
  MappingRegistry::remove(this);
  const MappingChangeScope change_scope;
  munmap(memory_.data(), memory_.size());
}

PortLine PoolMapping::load_port_line(NodeId node_id) const {
  PortLine line{};
  copy_lines(device_.get_address(Geometry::get_port_offset(node_id)),
             reinterpret_cast<std::byte*>(&line), sizeof line);
  return line;
}

bool PoolMapping::is_intact() const {
  const auto has_pool_id = [&](std::uint64_t offset) {
    auto& header = *reinterpret_cast<PoolHeader*>(memory_.data() + offset);
    return std::atomic_ref(header.geometry.pool_id).load() == device_.get_geometry().pool_id;
  };
  return has_pool_id(0) && has_pool_id(layout_.trailer);
}

Status PoolMapping::check_intact() const {
  if (is_intact()) return {};
  return make_error(ErrorCode::io_error,
                    "cannot access the pool file: its file system is full or failing, or the file "
                    "was truncated or overwritten");
}

bool PoolMapping::set_writable(std::uint64_t position, std::uint64_t size, bool is_writable) {
  RACKPOOL_ASSERT(position + size <= layout_.address_space);
  const std::uint64_t begin = position / page_bytes_ * page_bytes_;
  const MappingChangeScope change_scope;
  return mprotect(memory_.data() + begin, round_up(position + size, page_bytes_) - begin,
                  is_writable ? PROT_READ | PROT_WRITE : PROT_READ) == 0;
}

void PoolMapping::populate_range(std::uint64_t position, std::uint64_t size) const {
  const MappingChangeScope change_scope;
  madvise(memory_.data() + position, size, MADV_POPULATE_READ);
}

void PoolMapping::replace() {
  if (is_replaced_.load()) return;
  const MappingChangeScope change_scope;
  map_zero_pages();
}

void PoolMapping::map_zero_pages() {
  // Like the shared mapping that it replaces, a MAP_GROWSDOWN area does not count as data. Any
  // other private writable area would charge the pool's size to RLIMIT_DATA.
  constexpr long kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_GROWSDOWN;
  // The system calls themselves, because sanitizers intercept mmap with code that takes locks.
  // After mlockall(MCL_FUTURE), mmap allocates its whole range, but growing an unlocked page
  // allocates nothing.
  const long page = syscall(SYS_mmap, nullptr, 1L, PROT_READ | PROT_WRITE, kFlags, -1L, 0L);
  syscall(SYS_munlock, page, 1L);
  long result =
      syscall(SYS_mremap, page, 1L, memory_.size(), MREMAP_MAYMOVE | MREMAP_FIXED, memory_.data());
  // Near vm.max_map_count or RLIMIT_AS, only a replacement in place succeeds.
  if (result == -1) {
    syscall(SYS_munmap, page, 1L);
    result = syscall(SYS_mmap, memory_.data(), memory_.size(), PROT_READ | PROT_WRITE,
                     kFlags | MAP_FIXED, -1L, 0L);
  }
  // The caller relies on a port that reads as detached.
  if (result == -1) std::abort();
  is_replaced_.store(true);
}

}  // namespace rackpool
