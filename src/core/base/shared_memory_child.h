// Children that share this process's memory, but not the state that the C library and the
// sanitizers keep for a thread. A source that has their code is compiled without sanitizers.
#pragma once

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdint>

// The C library's other name for `clone`. The thread sanitizer treats the usual one as `fork`.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace rackpool {

struct alignas(16) ChildStack {
  std::array<std::byte, 64 << 10> bytes;
};

// Calls `clone` with CLONE_VM and `flags`, and returns its result with its errno. The child has all
// signals blocked. `descriptor` receives the pidfd of CLONE_PIDFD.
inline pid_t start_shared_memory_child(int (*function)(void*), ChildStack& stack, int flags,
                                       void* argument, int* descriptor = nullptr) {
  // Unlike pthread_sigmask, the system call also blocks the C library's own signals.
  const std::uint64_t all_signals = ~std::uint64_t{0};
  std::uint64_t previous_mask = 0;
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &all_signals, &previous_mask, sizeof previous_mask);
  const pid_t child_id = __clone(function, &stack + 1, CLONE_VM | flags, argument, descriptor);
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &previous_mask, nullptr, sizeof previous_mask);
  return child_id;
}

}  // namespace rackpool
