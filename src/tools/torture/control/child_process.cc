#include "tools/torture/control/child_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "core/base/errors.h"
#include "tools/rack/process.h"

namespace rackpool::torture {

Result<ChildProcess> ChildProcess::spawn(const std::vector<std::string>& arguments,
                                         const std::filesystem::path& log_path,
                                         int blocked_signal) {
  const std::vector<char*> pointers = rack::make_argument_vector(arguments);

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, 0600);
  ::posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  sigset_t blocked_signals;
  ::sigemptyset(&blocked_signals);
  if (blocked_signal != 0) ::sigaddset(&blocked_signals, blocked_signal);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETPGROUP);

  pid_t pid = 0;
  const int error =
      ::posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error == 0) return ChildProcess(pid);
  errno = error;
  return make_system_error("start " + arguments[0]);
}

ChildProcess::~ChildProcess() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  while (::waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

void ChildProcess::send_signal(int signal, int value) const {
  RACKPOOL_ASSERT(pid_ != 0);
  if (signal == SIGSTOP) return rack::stop_all_threads(pid_);
  ::sigqueue(pid_, signal, sigval{.sival_int = value});
}

std::optional<int> ChildProcess::try_reap() {
  RACKPOOL_ASSERT(pid_ != 0);
  int status = 0;
  if (::waitpid(pid_, &status, WNOHANG) != pid_) return std::nullopt;
  pid_ = 0;
  return status;
}

}  // namespace rackpool::torture
