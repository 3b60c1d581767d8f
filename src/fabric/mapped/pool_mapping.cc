#include "fabric/mapped/pool_mapping.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <cerrno>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/errors.h"

// The C library's other name for `sigaction`. The thread sanitizer intercepts only the usual one,
// and then defers the handler, so that an interrupted store would land after its revocation.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" int __sigaction(int signal_number, const struct sigaction* action,
                           struct sigaction* previous);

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

  // Returns whether `should_replace` chose any mapping.
  template <typename Predicate>
  static bool replace_mappings(Predicate should_replace) {
    const int saved_errno = errno;
    bool has_match = false;
    for (Entry& entry : std::span(entries).first(used_entry_count.load())) {
      if (entry.mapping.load() == nullptr) continue;
      entry.handler_count.fetch_add(1);
      if (PoolMapping* mapping = entry.mapping.load(); mapping && should_replace(*mapping)) {
        mapping->replace();
        has_match = true;
      }
      entry.handler_count.fetch_sub(1);
    }
    errno = saved_errno;
    return has_match;
  }

  // Every run checks every mapping: one thread's run says nothing about when another one resumes.
  [[gnu::flatten]] static void handle_revocation(int /*signal_number*/) {
    replace_mappings([](const PoolMapping& mapping) {
      return !mapping.is_replaced_.load() && !mapping.device_.is_attached(mapping.incarnation_);
    });
  }

  static void handle_bus_error(int signal_number, siginfo_t* information, void* context) {
    const auto* address = static_cast<const std::byte*>(information->si_addr);
    const auto contains_address = [&](const PoolMapping& mapping) {
      return address >= mapping.address_ && address < mapping.address_ + mapping.layout_.file_bytes;
    };
    if (information->si_code > 0 && replace_mappings(contains_address)) return;
    const struct sigaction action = previous_bus_action;
    if ((action.sa_flags & SA_RESETHAND) != 0) previous_bus_action = {};
    if (action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN) {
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
    action.sa_handler = handle_revocation;
    action.sa_flags = SA_RESTART | SA_ONSTACK;
    __sigaction(SIGURG, &action, nullptr);
    action.sa_sigaction = handle_bus_error;
    action.sa_flags |= SA_SIGINFO;
    sigaction(SIGBUS, &action, &previous_bus_action);
    pthread_atfork(nullptr, nullptr, clear_in_child);
  }
};

PoolMapping::PoolMapping(std::byte* address, const Geometry& geometry)
    : address_(address),
      layout_(geometry),
      device_(address + layout_.address_space, geometry),
      process_id_(getpid()) {}

Result<std::unique_ptr<PoolMapping>> PoolMapping::create(const PoolFile& file) {
  const PoolFileLayout layout(file.get_geometry());
  void* const address = mmap(nullptr, layout.file_bytes, PROT_READ | PROT_WRITE,
                             MAP_SHARED | MAP_NORESERVE, file.get_descriptor(), 0);
  if (address == MAP_FAILED) {
    return make_system_error(concatenate("cannot map the pool's ", layout.file_bytes, " bytes"));
  }
  std::unique_ptr<PoolMapping> mapping(
      new PoolMapping(static_cast<std::byte*>(address), file.get_geometry()));
  if (madvise(address, layout.file_bytes, MADV_DONTFORK) != 0) {
    return make_system_error("cannot exclude the pool mapping from child processes");
  }
  // A core dump would hold every tenant's bytes.
  madvise(address, layout.file_bytes, MADV_DONTDUMP);
  if (!MappingRegistry::add(mapping.get())) {
    return make_error(ErrorCode::full,
                      concatenate("this process already has ", MappingRegistry::entries.size(),
                                  " pool mappings"));
  }
  return mapping;
}

PoolMapping::~PoolMapping() {
  if (!is_in_this_process()) return;
  MappingRegistry::remove(this);
  munmap(address_, layout_.file_bytes);
}

bool PoolMapping::is_in_this_process() const { return getpid() == process_id_; }

bool PoolMapping::is_intact() const {
  const auto has_pool_id = [&](std::uint64_t offset) {
    auto& header = *reinterpret_cast<PoolHeader*>(address_ + offset);
    return std::atomic_ref(header.geometry.pool_id).load() == device_.get_geometry().pool_id;
  };
  return has_pool_id(0) && has_pool_id(layout_.trailer);
}

void PoolMapping::replace() {
  // The system call itself, because sanitizers intercept mmap with code that takes locks.
  const long result = syscall(SYS_mmap, address_, layout_.file_bytes, PROT_READ | PROT_WRITE,
                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED, -1L, 0L);
  // Returning to the interrupted store would break the revocation.
  if (result == -1) std::abort();
  is_replaced_.store(true);
}

}  // namespace rackpool
