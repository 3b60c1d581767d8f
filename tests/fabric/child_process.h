#pragma once

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <utility>

namespace rackpool {

// A child process that exits with the result of `body`, and is killed on destruction.
class ChildProcess {
 public:
  explicit ChildProcess(const std::function<int()>& body) : process_id_(fork()) {
    if (process_id_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    // The parent may have been killed before that call. In a new pid namespace its id is 0.
    _exit(getppid() == parent_id_ || getppid() == 0 ? body() : 1);
  }
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess() {
    if (process_id_ == 0) return;
    kill(process_id_, SIGKILL);
    wait_for_exit();
  }

  void pause_process() const {
    kill(process_id_, SIGSTOP);
    waitpid(process_id_, nullptr, WUNTRACED);
  }
  void resume_process() const { kill(process_id_, SIGCONT); }
  int wait_for_exit() {
    int status = 0;
    waitpid(std::exchange(process_id_, 0), &status, 0);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }

 private:
  const pid_t parent_id_ = getpid();
  pid_t process_id_;
};

}  // namespace rackpool
