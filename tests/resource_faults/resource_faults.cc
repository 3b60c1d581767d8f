// A preloaded library that makes one kind of resource run out at every point of rackpool-node.
//
// A point is a call stack. The first call from each stack fails, and so do all calls of that kind
// for `outage_ns` afterwards. A test that repeats an operation until nothing fails has therefore
// seen a failure at each point, those of the error paths included. The test controls the library
// through the file that $RACKPOOL_FAULT_FILE names.

#include <dlfcn.h>
#include <execinfo.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <string_view>

namespace {

enum class Resource : std::uint64_t { none, threads, memory, mappings, descriptors, disk };

struct FaultFile {
  // Written by the test.
  std::atomic<Resource> resource;
  std::atomic<std::int64_t> outage_ns;
  // Written by the node.
  std::atomic<std::uint64_t> point_count;
};

FaultFile* fault_file = nullptr;
std::atomic<std::int64_t> outage_end_ns{0};
// By the hash of the call stack.
std::array<std::atomic_flag, 1 << 24> has_failed;
[[gnu::tls_model("initial-exec")]] thread_local bool is_unwinding = false;

std::size_t hash_call_stack() {
  std::array<void*, 16> frames{};
  is_unwinding = true;
  ::backtrace(frames.data(), frames.size());
  is_unwinding = false;
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(&frames), sizeof frames});
}

[[gnu::constructor]] void map_fault_file() {
  if (std::string_view(program_invocation_short_name) != "rackpool-node") return;
  // The first call loads the unwinder.
  hash_call_stack();
  const long descriptor =
      ::syscall(SYS_openat, AT_FDCWD, std::getenv("RACKPOOL_FAULT_FILE"), O_RDWR);
  fault_file = reinterpret_cast<FaultFile*>(::syscall(
      SYS_mmap, nullptr, sizeof(FaultFile), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0L));
  ::close(descriptor);
}

bool should_fail(Resource resource) {
  if (fault_file == nullptr || fault_file->resource != resource || is_unwinding) return false;
  const std::int64_t now_ns = std::chrono::steady_clock::now().time_since_epoch().count();
  if (now_ns >= outage_end_ns) {
    if (has_failed[hash_call_stack() % has_failed.size()].test_and_set()) return false;
    outage_end_ns = now_ns + fault_file->outage_ns;
    ++fault_file->point_count;
  }
  constexpr std::array kErrorNumbers{0, EAGAIN, ENOMEM, ENOMEM, EMFILE, ENOSPC};
  errno = kErrorNumbers[static_cast<std::size_t>(resource)];
  return true;
}

bool should_fail_open(long flags) {
  return should_fail(Resource::descriptors) ||
         ((flags & O_CREAT) != 0 && should_fail(Resource::disk));
}

// The log stays writable, so that it shows why a node has ended.
bool should_fail_write(int descriptor) {
  struct stat status{};
  return descriptor > STDERR_FILENO && ::fstat(descriptor, &status) == 0 &&
         S_ISREG(status.st_mode) && should_fail(Resource::disk);
}

}  // namespace

// Defines the libc function `name`, which returns `failure` if `condition` holds. On x86-64, the
// six registers of a call carry the arguments of any of these functions.
#define INTERPOSE(name, failure, condition)                                            \
  extern "C" long interpose_##name(long, long, long, long, long, long) __asm__(#name); \
  long interpose_##name(long first, long second, long third, long fourth, long fifth,  \
                        long sixth) {                                                  \
    static const auto next =                                                           \
        reinterpret_cast<decltype(&interpose_##name)>(::dlsym(RTLD_NEXT, #name));      \
    return (condition) ? (failure) : next(first, second, third, fourth, fifth, sixth); \
  }

INTERPOSE(pthread_create, EAGAIN, should_fail(Resource::threads))
INTERPOSE(posix_spawn, EAGAIN, should_fail(Resource::threads))
INTERPOSE(posix_spawnp, EAGAIN, should_fail(Resource::threads))
INTERPOSE(malloc, 0, should_fail(Resource::memory))
INTERPOSE(calloc, 0, should_fail(Resource::memory))
INTERPOSE(aligned_alloc, 0, should_fail(Resource::memory))
INTERPOSE(realloc, 0, second != 0 && should_fail(Resource::memory))
INTERPOSE(mmap, -1, should_fail(Resource::mappings))
INTERPOSE(mmap64, -1, should_fail(Resource::mappings))
INTERPOSE(open, -1, should_fail_open(second))
INTERPOSE(open64, -1, should_fail_open(second))
INTERPOSE(openat, -1, should_fail_open(third))
INTERPOSE(mkostemp, -1, should_fail_open(O_CREAT))
INTERPOSE(fopen, 0, should_fail(Resource::descriptors))
INTERPOSE(fopen64, 0, should_fail(Resource::descriptors))
INTERPOSE(opendir, 0, should_fail(Resource::descriptors))
INTERPOSE(socket, -1, should_fail(Resource::descriptors))
INTERPOSE(socketpair, -1, should_fail(Resource::descriptors))
INTERPOSE(accept4, -1, should_fail(Resource::descriptors))
INTERPOSE(pipe, -1, should_fail(Resource::descriptors))
INTERPOSE(pipe2, -1, should_fail(Resource::descriptors))
INTERPOSE(eventfd, -1, should_fail(Resource::descriptors))
INTERPOSE(epoll_create1, -1, should_fail(Resource::descriptors))
INTERPOSE(memfd_create, -1, should_fail(Resource::descriptors))
INTERPOSE(fcntl, -1,
          static_cast<int>(second) == F_DUPFD_CLOEXEC && should_fail(Resource::descriptors))
INTERPOSE(write, -1, should_fail_write(first))
INTERPOSE(writev, -1, should_fail_write(first))
INTERPOSE(pwrite, -1, should_fail_write(first))
INTERPOSE(ftruncate, -1, should_fail_write(first))
INTERPOSE(mkdir, -1, should_fail(Resource::disk))
INTERPOSE(rename, -1, should_fail(Resource::disk))
INTERPOSE(fsync, -1, should_fail(Resource::disk))
INTERPOSE(fdatasync, -1, should_fail(Resource::disk))
