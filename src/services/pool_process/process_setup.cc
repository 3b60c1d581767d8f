#include "services/pool_process/process_setup.h"

#include <fstream>

#include "core/base/code_pages.h"
#include "core/base/file_descriptor.h"

namespace rackpool::tcp {
namespace {

// A rack of 1,000 nodes holds several thousand connections. Every lease depends on this process,
// so it also asks for a higher priority, which needs CAP_SYS_NICE.
void raise_limits() {
  raise_descriptor_limit();
  constexpr int kNiceValue = -15;
  setpriority(PRIO_PROCESS, 0, kNiceValue);
  // With autogroups, a nice value counts only inside its session, and a detached process has its
  // own.
  if (getsid(0) == getpid()) std::ofstream("/proc/self/autogroup") << kNiceValue;
}

}  // namespace

sigset_t prepare_server_process() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  // systemd sends it to a login session at shutdown. Once blocked, it would also arrive under
  // nohup.
  if (struct sigaction action = {};
      sigaction(SIGHUP, nullptr, &action) == 0 && action.sa_handler != SIG_IGN) {
    sigaddset(&signals, SIGHUP);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  raise_limits();
  populate_code_pages();
  return signals;
}

}  // namespace rackpool::tcp
