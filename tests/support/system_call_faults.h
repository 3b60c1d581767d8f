// Runs a function in a child process, and injects one fault into its file system calls.
#pragma once

#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <functional>

namespace rackpool {

enum class SystemCallFault { kill, io_error };

struct FaultedRun {
  // False if the function made too few calls.
  bool is_injected = false;
  bool has_succeeded = false;
};

// Injects `fault` in place of the call with index `call_index` among those that open, read, write,
// synchronise, name or delete a file. Only the child's first thread is traced. Of a series of
// reads without another call in between, only the first three count.
inline FaultedRun run_with_fault(SystemCallFault fault, int call_index,
                                 const std::function<bool()>& function) {
  constexpr std::array kFileCalls{SYS_openat,    SYS_read,     SYS_pread64,   SYS_getdents64,
                                  SYS_write,     SYS_pwrite64, SYS_sendfile,  SYS_ftruncate,
                                  SYS_fallocate, SYS_fsync,    SYS_fdatasync, SYS_rename,
                                  SYS_renameat,  SYS_linkat,   SYS_symlink,   SYS_mkdir,
                                  SYS_unlink,    SYS_unlinkat, SYS_rmdir,     SYS_mknodat};
  const pid_t pid = ::fork();
  if (pid == 0) {
    if (::ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) == 0) ::raise(SIGSTOP);
    ::syscall(SYS_exit_group, function() ? 0 : 1);
  }
  FaultedRun run;
  int status = 0;
  ::waitpid(pid, &status, 0);
  ::ptrace(PTRACE_SETOPTIONS, pid, nullptr, PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL);
  const auto continue_to_next_stop = [&] {
    ::ptrace(PTRACE_SYSCALL, pid, nullptr, nullptr);
    ::waitpid(pid, &status, 0);
    return WIFSTOPPED(status);
  };
  const auto set_register = [&](std::size_t offset, long value) {
    ::ptrace(PTRACE_POKEUSER, pid, offset, value);
  };
  int consecutive_read_count = 0;
  while (WIFSTOPPED(status) && continue_to_next_stop()) {
    __ptrace_syscall_info call{};
    ::ptrace(PTRACE_GET_SYSCALL_INFO, pid, sizeof call, &call);
    const auto number = static_cast<long>(call.entry.nr);
    if (call.op != PTRACE_SYSCALL_INFO_ENTRY || std::ranges::count(kFileCalls, number) == 0)
      continue;
    consecutive_read_count = number == SYS_pread64 ? consecutive_read_count + 1 : 0;
    if (consecutive_read_count > 3 || call_index-- != 0) continue;
    run.is_injected = true;
    // The kernel skips a call with an invalid number.
    set_register(offsetof(user_regs_struct, orig_rax), -1);
    continue_to_next_stop();
    set_register(offsetof(user_regs_struct, rax), -EIO);
    if (fault == SystemCallFault::kill) ::kill(pid, SIGKILL);
  }
  run.has_succeeded = status == 0;
  return run;
}

}  // namespace rackpool
