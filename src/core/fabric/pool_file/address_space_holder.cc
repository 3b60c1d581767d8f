#include "core/fabric/pool_file/address_space_holder.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "core/base/shared_memory_child.h"

namespace rackpool {

// Both threads of the child use only their stacks and system calls.
struct AddressSpaceHolder::Context {
  static int wait_for_parent(void* /*argument*/) {
    pollfd parent{.fd = STDIN_FILENO, .events = POLLIN};
    while (syscall(SYS_poll, &parent, 1, -1) != 1) {
    }
    return 0;
  }

  static int run_main_thread(void* argument) {
    auto& context = *static_cast<Context*>(argument);
    syscall(SYS_prctl, PR_SET_NAME, "pool-unmapper");
    // A signal to the executor's process group is not for this process.
    syscall(SYS_setsid);
    if (syscall(SYS_dup2, context.parent, STDIN_FILENO) != STDIN_FILENO ||
        syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) != 0) {
      return 1;
    }
    start_shared_memory_child(wait_for_parent, context.thread_stack,
                              CLONE_THREAD | CLONE_SIGHAND | CLONE_FILES, nullptr);
    return 0;
  }

  // A pidfd.
  int parent = -1;
  ChildStack main_stack;
  ChildStack thread_stack;
};

AddressSpaceHolder::AddressSpaceHolder() = default;

AddressSpaceHolder::~AddressSpaceHolder() {
  if (!child_) return;
  syscall(SYS_pidfd_send_signal, child_.get(), SIGKILL, nullptr, 0);
  siginfo_t information;
  TEMP_FAILURE_RETRY(waitid(P_PIDFD, child_.get(), &information, WEXITED | __WALL));
}

void AddressSpaceHolder::start_for_large_pool(const PoolMapping& mapping) {
  if (child_ || PoolFileLayout(mapping.load_geometry()).file_bytes < kMinPoolBytes) return;
  const auto parent = ProcessLocalDescriptor::create(
      [] { return static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)); });
  context_.reset(new (std::nothrow) Context);
  if (!parent || !context_) return;
  context_->parent = parent.get();
  child_ = ProcessLocalDescriptor::create([this] {
    int child = -1;
    start_shared_memory_child(Context::run_main_thread, context_->main_stack,
                              CLONE_VFORK | CLONE_PIDFD, context_.get(), &child);
    return child;
  });
}

}  // namespace rackpool
