#include "core/fabric/pool_file/pool_mapping.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include <cerrno>
#include <csignal>
#include <mutex>
#include <thread>

#include "core/base/errors.h"
#include "core/base/priority_boost.h"
#include "core/fabric/page_protection.h"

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
      return std::ranges::any_of(mapping.list_ranges(), [&](MutableBytes range) {
        return address >= range.data() && address < range.data() + range.size();
      });
    };
    if (information->si_code > 0 && replace_mappings(contains_address)) return;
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
    action.sa_handler = handle_revocation;
    action.sa_flags = SA_RESTART | SA_ONSTACK;
    __sigaction(SIGURG, &action, nullptr);
    action.sa_sigaction = handle_bus_error;
    action.sa_flags |= SA_SIGINFO;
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
  if (size == 0) return {};
  // A segment has page tables of its own only if the address is aligned.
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

// Changes every page that holds a part of `range`.
bool protect_pages(MutableBytes range, int protection) {
  const std::uint64_t skipped_bytes = reinterpret_cast<std::uintptr_t>(range.data()) % kSealBytes;
  return mprotect(range.data() - skipped_bytes, skipped_bytes + range.size(), protection) == 0;
}

}  // namespace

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

PoolMapping::PoolMapping(std::byte* address, MutableBytes store_mapping, int protection_key,
                         const PoolFile& file)
    : address_(address),
      store_mapping_(store_mapping),
      descriptor_(ProcessLocalDescriptor::create(
          [&] { return fcntl(file.get_descriptor(), F_DUPFD_CLOEXEC, 0); })),
      protection_key_(protection_key),
      page_bytes_(file.get_page_bytes()),
      layout_(file.get_geometry()),
      device_(get_memory(layout_.address_space), file.get_geometry()) {}

DeviceMemory PoolMapping::get_memory(std::uint64_t position) const {
  std::byte* const for_loads = address_ + position;
  if (store_mapping_.empty()) return {for_loads};
  std::byte* const for_stores = store_mapping_.data() + position;
  // Without a key, a second address would only cost each atomic another TLB entry.
  return {for_loads, protection_key_ == kNoProtectionKey ? for_loads : for_stores, for_stores,
          protection_key_};
}

Result<std::unique_ptr<PoolMapping>> PoolMapping::create(const PoolFile& file, Access access) {
  constexpr int kReadWrite = PROT_READ | PROT_WRITE;
  const Geometry& geometry = file.get_geometry();
  const PoolFileLayout layout(geometry);
  const bool is_restricted = access != Access::all;
  const bool has_store_mapping =
      is_restricted && access != Access::read_only && access != Access::read_only_node;
  const bool is_mapped_node = access == Access::node || access == Access::read_only_node;
  const std::uint64_t word_bytes =
      to_integer(access == Access::node ? geometry.get_segment_offset(SegmentId{0})
                                        : geometry.get_permission_offset(SegmentId{0}));
  std::uint64_t store_bytes = layout.file_bytes;
  if (access == Access::port_words) store_bytes = layout.address_space + word_bytes;
  if (access == Access::native_host) store_bytes = layout.address_space;
  const int key = has_store_mapping ? get_protection_key() : kNoProtectionKey;

  const MappingChangeScope change_scope;
  RACKPOOL_ASSIGN(whole, map_file(file, layout.file_bytes, is_restricted ? PROT_READ : kReadWrite));
  const Result<MutableBytes> stores =
      map_file(file, has_store_mapping ? store_bytes : 0, PROT_READ);
  std::unique_ptr<PoolMapping> mapping(
      new PoolMapping(whole.data(), stores.value_or(MutableBytes{}), key, file));
  if (!stores) return tl::unexpected(stores.error());
  if (!mapping->descriptor_)
    return make_system_error("cannot duplicate the pool file's descriptor");
  bool is_protected =
      !has_store_mapping || pkey_mprotect(stores->data(), stores->size(), PROT_READ, key) == 0;
  if (is_protected && (access == Access::port_words || access == Access::node)) {
    std::byte* const words = mapping->get_memory(layout.address_space).for_word_stores;
    is_protected = pkey_mprotect(words, word_bytes, kReadWrite, key) == 0;
  }
  if (is_protected && is_mapped_node && geometry.round_trip_latency_ns != 0) {
    is_protected = protect_pages(
        whole.subspan(layout.line_queues, layout.thread_tables - layout.line_queues), kReadWrite);
  }
  if (!is_protected) return make_system_error("cannot set the page protection of the pool mapping");
  if (is_mapped_node || access == Access::native_node)
    madvise(whole.data(), get_populated_bytes(file), MADV_POPULATE_READ);
  if (!MappingRegistry::add(mapping.get())) {
    return make_error(ErrorCode::full,
                      concatenate("this process already has ", MappingRegistry::entries.size(),
                                  " pool mappings"));
  }
  RACKPOOL_TRY(mapping->open_witness(file, access));
  if (mapping->is_replaced_.load()) RACKPOOL_TRY(mapping->check_intact());
  return mapping;
}

Status PoolMapping::modify_range(MutableBytes range, const std::function<Status()>& modify) {
  const std::scoped_lock lock(switch_state_mutex_);
  const MappingChangeScope change_scope;
  if (protect_pages(range, PROT_READ | PROT_WRITE)) {
    Status status = modify();
    if (protect_pages(range, PROT_READ)) return status;
  }
  return make_system_error("cannot set the page protection of the pool mapping");
}

PoolProgress& PoolMapping::get_writable_progress() const {
  return *reinterpret_cast<PoolProgress*>(
      get_memory(layout_.address_space).for_word_stores +
      to_integer(PoolProgress::get_offset(device_.get_geometry())));
}

Status PoolMapping::open_witness(const PoolFile& file, Access access) {
  if (struct stat status = {};
      fstat(file.get_descriptor(), &status) == 0 && S_ISCHR(status.st_mode))
    return {};
  if (access != Access::all && access != Access::node) return {};
  const ProtectionKeyScope scope(protection_key_);
  PoolProgress& progress = get_writable_progress();
  RACKPOOL_ASSIGN(witness, ProgressWitness::open(file, progress, protection_key_));
  witness_ = std::move(witness);
  const bool is_first_writer =
      access == Access::all || ProgressWitness::is_unchanged_since_persisted(file);
  std::ignore = witness_->record_change(progress);
  return is_first_writer ? ProgressWitness::persist_progress(file) : Status{};
}

void PoolMapping::record_progress() {
  if (!witness_ || is_replaced_.load()) return;
  const ProtectionKeyScope scope(protection_key_);
  if (!witness_->record_change(get_writable_progress())) replace();
}

PoolMapping::~PoolMapping() {
  if (!is_in_this_process()) return;
  MappingRegistry::remove(this);
  const MappingChangeScope change_scope;
  for (const MutableBytes range : list_ranges()) munmap(range.data(), range.size());
}

bool PoolMapping::is_in_this_process() const { return !origin_.is_inherited(); }

bool PoolMapping::is_intact() const {
  const auto has_pool_id = [&](std::uint64_t offset) {
    auto& header = *reinterpret_cast<PoolHeader*>(address_ + offset);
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

void PoolMapping::change_permission(WordOperation& operation) {
  const Incarnation issuer = incarnation_.load();
  const AccessChange change(device_.get_geometry(), issuer, operation);
  // No other node changes a word that names an attached owner, so a match here predicts success.
  if (device_.get_word(operation.offset).load() == operation.expected &&
      !set_writable(layout_.get_position(change.lost.offset), change.lost.size, false)) {
    device_.detach(issuer);
  }
  device_.execute(issuer, operation);
  if (operation.result == operation.expected && device_.is_attached(issuer) &&
      !set_writable(layout_.get_position(change.gained.offset), change.gained.size, true)) {
    device_.detach(issuer);
  }
}

bool PoolMapping::set_writable(std::uint64_t position, std::uint64_t size, bool is_writable) {
  // A seal splits a huge page for good. Page tables for all of 4 TB would take 8 GB, and those for
  // this much take 8 MiB.
  constexpr std::uint64_t kMaxRetainedBytes = std::uint64_t{4} << 30;
  const std::uint64_t segment_bytes = device_.get_geometry().get_segment_bytes();
  if (size == 0) return true;
  const MappingChangeScope change_scope;
  if (!is_writable && (position + size - layout_.address_space) % segment_bytes == 0) {
    if (retained_segments_.size() * segment_bytes < kMaxRetainedBytes) {
      retained_segments_.insert(position + size);
    } else if (!retained_segments_.contains(position + size)) {
      return remap_range(position + size - segment_bytes, segment_bytes);
    }
  }
  const std::uint64_t begin = position / page_bytes_ * page_bytes_;
  const std::uint64_t end = is_writable ? round_up(position + size, page_bytes_)
                                        : (position + size) / page_bytes_ * page_bytes_;
  return mprotect(store_mapping_.data() + begin, end - begin,
                  is_writable ? PROT_READ | PROT_WRITE : PROT_READ) == 0;
}

bool PoolMapping::try_allocate_range(PoolRange range) const {
  struct statfs file_system = {};
  struct stat status = {};
  if (fstatfs(descriptor_.get(), &file_system) != 0 || file_system.f_type != TMPFS_MAGIC ||
      fstat(descriptor_.get(), &status) != 0 || status.st_blocks * 512 >= status.st_size) {
    return true;
  }
  const std::uint64_t position = layout_.get_position(range.offset);
  const std::uint64_t skipped_bytes = position % page_bytes_;
  // EFAULT replaces the SIGBUS of an access. Linux before 5.14 gives EINVAL.
  return madvise(address_ + position - skipped_bytes, skipped_bytes + range.size,
                 MADV_POPULATE_READ) == 0 ||
         errno != EFAULT;
}

// The range gets the attributes of its neighbours, so that their areas merge.
bool PoolMapping::remap_range(std::uint64_t position, std::uint64_t size) const {
  void* const address = store_mapping_.data() + position;
  const ForkExclusionScope scope;
  return mmap(address, size, PROT_READ, MAP_SHARED | MAP_NORESERVE | MAP_FIXED, descriptor_.get(),
              static_cast<off_t>(position)) == address &&
         unlock_range(address, size) && madvise(address, size, MADV_DONTFORK) == 0 &&
         madvise(address, size, MADV_DONTDUMP) == 0 &&
         pkey_mprotect(address, size, PROT_READ, protection_key_) == 0;
}

std::array<MutableBytes, 2> PoolMapping::list_ranges() const {
  return {MutableBytes(address_, layout_.file_bytes), store_mapping_};
}

void PoolMapping::release_file() {
  const MappingChangeScope change_scope;
  replace_once();
  struct flock whole_file = {.l_type = F_UNLCK, .l_whence = SEEK_SET};
  fcntl(descriptor_.get(), F_OFD_SETLK, &whole_file);
}

// The port word is replaced first, so that a thread whose store is lost finds itself detached.
void PoolMapping::replace() {
  // Like the shared mapping that it replaces, a MAP_GROWSDOWN area does not count as data. Any
  // other private writable area would charge the pool's size to RLIMIT_DATA.
  constexpr long kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_GROWSDOWN;
  for (const MutableBytes range : list_ranges()) {
    if (range.empty()) continue;
    // The system calls themselves, because sanitizers intercept mmap with code that takes locks.
    // After mlockall(MCL_FUTURE), mmap allocates its whole range, but growing an unlocked page
    // allocates nothing.
    const long page = syscall(SYS_mmap, nullptr, 1L, PROT_READ | PROT_WRITE, kFlags, -1L, 0L);
    syscall(SYS_munlock, page, 1L);
    long result =
        syscall(SYS_mremap, page, 1L, range.size(), MREMAP_MAYMOVE | MREMAP_FIXED, range.data());
    // Near vm.max_map_count or RLIMIT_AS, only a replacement in place succeeds.
    if (result == -1) {
      syscall(SYS_munmap, page, 1L);
      result = syscall(SYS_mmap, range.data(), range.size(), PROT_READ | PROT_WRITE,
                       kFlags | MAP_FIXED, -1L, 0L);
    }
    // Returning to the interrupted store would break the revocation.
    if (result == -1) std::abort();
  }
  is_replaced_.store(true);
}

}  // namespace rackpool
