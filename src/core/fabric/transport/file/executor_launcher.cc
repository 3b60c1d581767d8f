#include "core/fabric/transport/file/executor_launcher.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <memory>

#include "core/base/errors.h"
#include "core/base/shared_memory_child.h"

extern "C" {
// Defined in executor_image.cc.
[[gnu::visibility("hidden")]] extern const std::byte rackpool_executor_begin[];
[[gnu::visibility("hidden")]] extern const std::byte rackpool_executor_end[];
}

namespace rackpool {
namespace {

// MFD_EXEC, which Linux knows since 6.3.
constexpr unsigned kExecutableFlag = 0x10;

tl::unexpected<Error> make_launch_error(std::string_view system_call) {
  return make_system_error(concatenate("cannot start the pool's executor: ", system_call));
}

// Both children share this process's memory while their parent is suspended. They use only their
// own stack and system calls, with all signals blocked.
struct SpawnContext {
  int executable;
  int socket;
  std::array<const char*, 3> arguments;
  // Set by the intermediate child.
  pid_t process_id;
  ChildStack intermediate_stack;
  ChildStack executor_stack;
};

int send_failure(const SpawnContext& context, const decltype(ExecutorStartResponse::text)& text) {
  const ExecutorStartResponse response{
      ExecutorStartResponse::Outcome::not_executed, {}, errno, text};
  syscall(SYS_sendto, context.socket, &response, sizeof response, MSG_NOSIGNAL, nullptr, 0);
  return 1;
}

int execute_program(void* argument) {
  const auto& context = *static_cast<const SpawnContext*>(argument);
  // A signal to the application's process group or from its terminal is not for this process.
  syscall(SYS_setsid);
  syscall(SYS_dup2, context.socket, STDIN_FILENO);
  syscall(SYS_execveat, context.executable, "", context.arguments.data(), environ, AT_EMPTY_PATH);
  return send_failure(context, {"execveat"});
}

int run_intermediate_child(void* argument) {
  auto& context = *static_cast<SpawnContext*>(argument);
  context.process_id = start_shared_memory_child(execute_program, context.executor_stack,
                                                 CLONE_VFORK | SIGCHLD, &context);
  return context.process_id > 0 ? 0 : send_failure(context, {"clone"});
}

// Returns the executor's process id, or -1 if `socket` has the reason for its absence.
Result<pid_t> spawn_process(const std::filesystem::path& pool_file, int executable, int socket) {
  const auto context = std::make_unique<SpawnContext>();
  context->executable = executable;
  context->socket = socket;
  context->arguments = {"rackpool-executor", pool_file.c_str()};

  const pid_t child_id = start_shared_memory_child(
      run_intermediate_child, context->intermediate_stack, CLONE_VFORK, context.get());
  if (child_id < 0) return make_launch_error("clone");
  TEMP_FAILURE_RETRY(syscall(SYS_wait4, child_id, nullptr, __WCLONE, nullptr));
  return context->process_id;
}

Result<ProcessLocalDescriptor> create_executable_file() {
  const Bytes contents(rackpool_executor_begin, rackpool_executor_end);
  // A write beyond the limit would raise SIGXFSZ.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < contents.size()) {
    return make_error(ErrorCode::io_error,
                      concatenate("RLIMIT_FSIZE is ", limit.rlim_cur,
                                  ", but the executable file of the pool's executor has ",
                                  contents.size(), " bytes"));
  }
  auto file = ProcessLocalDescriptor::create([] {
    const int descriptor = memfd_create("rackpool-executor", MFD_CLOEXEC | kExecutableFlag);
    return descriptor < 0 && errno == EINVAL ? memfd_create("rackpool-executor", MFD_CLOEXEC)
                                             : descriptor;
  });
  if (file && write(file.get(), contents.data(), contents.size()) == std::ssize(contents))
    return file;
  return make_launch_error("memfd_create");
}

bool wait_for_event(const ProcessLocalDescriptor& descriptor, Duration timeout) {
  pollfd entry{.fd = descriptor.get(), .events = POLLIN};
  const auto timeout_ms = std::min<std::int64_t>(
      std::chrono::duration_cast<std::chrono::milliseconds>(timeout).count(), INT_MAX);
  return TEMP_FAILURE_RETRY(poll(&entry, 1, static_cast<int>(timeout_ms))) > 0;
}

Status receive_start_response(const ProcessLocalDescriptor& socket, Duration timeout) {
  ExecutorStartResponse response;
  // The caller replaces an executor that was killed before its response.
  if (!wait_for_event(socket, timeout) ||
      recv(socket.get(), &response, sizeof response, 0) != sizeof response) {
    return {};
  }
  if (response.outcome == ExecutorStartResponse::Outcome::started) return {};
  if (response.outcome == ExecutorStartResponse::Outcome::failed)
    return make_error(response.error_code, response.text.data());
  errno = response.error_number;
  return make_launch_error(response.text.data());
}

}  // namespace

Status ExecutorLauncher::launch_executor(const std::filesystem::path& pool_file, Duration timeout) {
  constexpr Duration kExitTimeout = std::chrono::milliseconds(20);
  reap_process(kExitTimeout);
  std::array sockets{-1, -1};
  const auto socket = ProcessLocalDescriptor::create([&] {
    socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data());
    return sockets[0];
  });
  {
    const auto peer_socket = ProcessLocalDescriptor::create([&] { return sockets[1]; });
    if (!socket || !peer_socket) return make_launch_error("socketpair");
    RACKPOOL_ASSIGN(executable, create_executable_file());
    RACKPOOL_ASSIGN(process_id, spawn_process(pool_file, executable.get(), peer_socket.get()));
    process_ = ProcessLocalDescriptor::create(
        [&] { return static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)); });
  }
  Status status = receive_start_response(socket, timeout);
  if (!status) reap_process(kExitTimeout);
  return status;
}

void ExecutorLauncher::reap_process(Duration timeout) {
  if (!process_ || !wait_for_event(process_, timeout)) return;
  siginfo_t information;
  waitid(P_PIDFD, process_.get(), &information, WEXITED | WNOHANG);
  process_ = {};
}

}  // namespace rackpool
