// rackpool-executor: the executor of a `file` pool. It is not a part of the library's code: the
// library contains its executable file, and starts it as executor_launcher.h describes.
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "core/base/parallel.h"
#include "core/fabric/pool_file/pool_snapshot.h"
#include "core/fabric/transport/file/executor_launcher.h"
#include "core/fabric/transport/file/file_executor.h"
#include "core/pool/pool_counters.h"
#include "core/pool/pool_holder.h"

namespace rackpool {
namespace {

// The process serves every node, so it drops what it has inherited from the one that started it.
void reset_process_state() {
  prctl(PR_SET_NAME, kExecutorName);
  // A core dump would hold every tenant's bytes.
  prctl(PR_SET_DUMPABLE, 0);
  dup2(STDIN_FILENO, STDOUT_FILENO);
  dup2(STDIN_FILENO, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  std::ignore = chdir("/");
  // A signal to a whole cgroup or login session must let the nodes leave first.
  sigset_t signals;
  sigfillset(&signals);
  sigdelset(&signals, SIGBUS);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_OTHER, &parameters);
  // A cpuset still limits the result.
  cpu_set_t cores;
  std::memset(&cores, 0xff, sizeof cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

// The launcher reads only the first one.
void send_start_response(const Status& status) {
  ExecutorStartResponse response;
  if (!status) {
    response.outcome = ExecutorStartResponse::Outcome::failed;
    response.error_code = status.error().code;
    status.error().message.copy(response.text.data(), response.text.size() - 1);
  }
  send(STDIN_FILENO, &response, sizeof response, MSG_NOSIGNAL | MSG_DONTWAIT);
}

// Returns whether it has succeeded.
bool serve_and_save_pool(const std::filesystem::path& path, std::span<char*> arguments) {
  const PoolHolder holder = PoolHolder::start_for_memory_pool(path, arguments);
  const std::optional<SnapshotWriter> snapshot_writer =
      SnapshotWriter::open(path).value_or(std::nullopt);
  const bool is_saver = snapshot_writer && snapshot_writer->get_file().try_lock_as_saver();
  const Status status = catch_exceptions([&] {
    return run_file_executor(path, raise_tokens_of_stopped_file, [] { send_start_response({}); });
  });
  send_start_response(status);
  // The pool's last user repeats a save that has failed, and reports the error.
  return status && (!is_saver || snapshot_writer->save_snapshot());
}

}  // namespace
}  // namespace rackpool

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  rackpool::reset_process_state();
  // The leak sanitizer's check at exit needs ptrace, which PR_SET_DUMPABLE has denied.
  _exit(rackpool::serve_and_save_pool(argv[1], std::span(argv, argc)) ? 0 : 1);
}
