#include "core/fabric/mapped/writer_launcher.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <memory>

#include "core/base/errors.h"
#include "core/base/runtime.h"

asm(".pushsection .rodata\n"
    "rackpool_writer_executable_begin:\n"
    ".incbin \"" RACKPOOL_WRITER_EXECUTABLE
    "\"\n"
    "rackpool_writer_executable_end:\n"
    "rackpool_static_writer_begin:\n"
    ".incbin \"" RACKPOOL_WRITER_EXECUTABLE
    "_static\"\n"
    "rackpool_static_writer_end:\n"
    ".popsection");

extern "C" {
[[gnu::visibility("hidden")]] extern const std::byte rackpool_writer_executable_begin[];
[[gnu::visibility("hidden")]] extern const std::byte rackpool_writer_executable_end[];
[[gnu::visibility("hidden")]] extern const std::byte rackpool_static_writer_begin[];
[[gnu::visibility("hidden")]] extern const std::byte rackpool_static_writer_end[];
// The C library's other name for `clone`. The thread sanitizer treats the usual one as `fork`.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);
}

namespace rackpool::writer {
namespace {

// MFD_EXEC, which Linux knows since 6.3.
constexpr unsigned kExecutableFlag = 0x10;

// Both children share this process's memory while their parent is suspended. They use only their
// own stack and system calls, with all signals blocked.
struct SpawnContext {
  struct alignas(16) Stack {
    std::array<std::byte, 64 << 10> bytes;
  };

  int executable;
  int socket;
  std::array<int, 2> inherited_descriptors;
  std::array<const char*, 3> arguments;
  std::array<const char*, 2> environment;
  Stack intermediate_stack;
  Stack writer_stack;
};

// Reports errno as the writer process would.
int send_failure(const SpawnContext& context, const decltype(StartResponse::operation)& operation) {
  const StartResponse response{errno, operation};
  syscall(SYS_sendto, context.socket, &response, sizeof response, MSG_NOSIGNAL, nullptr, 0);
  return 1;
}

int execute_writer(void* argument) {
  const auto& context = *static_cast<const SpawnContext*>(argument);
  // A signal to the application's process group or from its terminal is not for this process.
  syscall(SYS_setsid);
  syscall(SYS_dup2, context.socket, STDIN_FILENO);
  for (const int descriptor : context.inherited_descriptors)
    syscall(SYS_fcntl, descriptor, F_SETFD, 0);
  syscall(SYS_execveat, context.executable, "", context.arguments.data(),
          context.environment.data(), AT_EMPTY_PATH);
  return send_failure(context, {"execveat"});
}

int run_intermediate_child(void* argument) {
  auto& context = *static_cast<SpawnContext*>(argument);
  const int flags = CLONE_VM | CLONE_VFORK | SIGCHLD;
  if (__clone(execute_writer, &context.writer_stack + 1, flags, &context) > 0) return 0;
  return send_failure(context, {"clone"});
}

Status spawn_process(const StartRequest& request, int executable, int socket) {
  // `ps` shows which process it belongs to.
  const std::string node_process_id = std::to_string(request.node_process_id);
  const char* const library_path = secure_getenv("LD_LIBRARY_PATH");
  const std::string variable = concatenate("LD_LIBRARY_PATH=", library_path ? library_path : "");
  const auto context = std::make_unique<SpawnContext>();
  context->executable = executable;
  context->socket = socket;
  context->inherited_descriptors = {request.pool_descriptor, request.witness_descriptor};
  context->arguments = {"rackpool-writer", node_process_id.c_str()};
  context->environment = {variable.c_str()};

  // Unlike pthread_sigmask, the system call also blocks the C library's own signals.
  std::uint64_t previous_mask = 0;
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &kAllOnes, &previous_mask, sizeof previous_mask);
  const pid_t child_id = __clone(run_intermediate_child, &context->intermediate_stack + 1,
                                 CLONE_VM | CLONE_VFORK, context.get());
  const int error_number = errno;
  if (child_id > 0) syscall(SYS_wait4, child_id, nullptr, __WCLONE, nullptr);
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &previous_mask, nullptr, sizeof previous_mask);
  errno = error_number;
  if (child_id < 0) return make_system_error("cannot start the node's writer process: clone");
  return {};
}

Result<ProcessLocalDescriptor> create_executable_file(Bytes contents) {
  // A write beyond the limit would raise SIGXFSZ.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < contents.size()) {
    return make_error(ErrorCode::io_error,
                      concatenate("RLIMIT_FSIZE is ", limit.rlim_cur,
                                  ", but the executable file of the node's writer ", "process has ",
                                  contents.size(), " bytes"));
  }
  auto file = ProcessLocalDescriptor::create([] {
    const int descriptor = memfd_create("rackpool-writer", MFD_CLOEXEC | kExecutableFlag);
    return descriptor < 0 && errno == EINVAL ? memfd_create("rackpool-writer", MFD_CLOEXEC)
                                             : descriptor;
  });
  if (file && write(file.get(), contents.data(), contents.size()) == std::ssize(contents))
    return file;
  return make_system_error("cannot start the node's writer process: memfd_create");
}

bool wait_for_event(const ProcessLocalDescriptor& descriptor, Duration timeout) {
  pollfd entry{.fd = descriptor.get(), .events = POLLIN};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  return TEMP_FAILURE_RETRY(poll(&entry, 1, static_cast<int>(timeout_ms))) > 0;
}

Result<StartResponse> receive_start_response(const ProcessLocalDescriptor& socket) {
  if (!wait_for_event(socket, kStartTimeout))
    return make_error(ErrorCode::unavailable, "the node's writer process did not start in 10 s");
  StartResponse response;
  ssize_t size = recv(socket.get(), &response, sizeof response, 0);
  // Reported once, ahead of the response, if the process has exited without reading the request.
  if (size < 0 && errno == ECONNRESET) size = recv(socket.get(), &response, sizeof response, 0);
  if (size != sizeof response) return make_exit_error();
  if (response.error_number == 0) return response;
  errno = response.error_number;
  return make_system_error(
      concatenate("cannot start the node's writer process: ", response.operation.data()));
}

}  // namespace

Result<ProcessHandle> ProcessHandle::launch_process(const StartRequest& request) {
  Result<ProcessHandle> handle = launch_executable(
      request, {rackpool_writer_executable_begin, rackpool_writer_executable_end});
  if (handle || has_error(handle, ErrorCode::unavailable)) return handle;
  // The root directory may lack the dynamic loader or a library. The static file needs neither, but
  // each node has its own copy in memory.
  Result<ProcessHandle> static_handle =
      launch_executable(request, {rackpool_static_writer_begin, rackpool_static_writer_end});
  return std::move(static_handle ? static_handle : handle);
}

Result<ProcessHandle> ProcessHandle::launch_executable(const StartRequest& request,
                                                       Bytes contents) {
  ProcessHandle handle;
  {
    RACKPOOL_ASSIGN(executable, create_executable_file(contents));
    std::array sockets{-1, -1};
    handle.socket_ = ProcessLocalDescriptor::create([&] {
      socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data());
      return sockets[0];
    });
    const auto peer_socket = ProcessLocalDescriptor::create([&] { return sockets[1]; });
    if (!handle.socket_ || send(handle.socket_.get(), &request, sizeof request, MSG_NOSIGNAL) < 0)
      return make_system_error("cannot start the node's writer process: socketpair");
    RACKPOOL_TRY(spawn_process(request, executable.get(), peer_socket.get()));
  }
  RACKPOOL_ASSIGN(response, receive_start_response(handle.socket_));
  handle.thread_ids_ = response.thread_ids;
  handle.process_ = ProcessLocalDescriptor::create(
      [&] { return static_cast<int>(syscall(SYS_pidfd_open, response.thread_ids.back(), 0)); });
  if (!handle.process_) return make_system_error("cannot open the node's writer process");
  // An open socket proves that the process id has not been reused.
  if (wait_for_event(handle.socket_, {})) return make_exit_error();
  // Set here, since the process has lost any capability that came from the application's file.
  for (std::size_t index = 0; index < kQueueCount; ++index) {
    const bool is_lease_queue = index == kLeaseQueue;
    const sched_param parameters{
        .sched_priority = is_lease_queue ? to_integer(ThreadPriority::mailbox_server) : 0};
    sched_setscheduler(handle.thread_ids_[index], is_lease_queue ? SCHED_RR : SCHED_OTHER,
                       &parameters);
  }
  return handle;
}

bool ProcessHandle::wait_for_exit(Duration timeout) const {
  if (!wait_for_event(process_, timeout)) return false;
  // This process has adopted it if it is a subreaper or init.
  siginfo_t information;
  waitid(P_PIDFD, process_.get(), &information, WEXITED | WNOHANG);
  return true;
}

// Unlike a signal of this process, it works after a change of the user id.
void ProcessHandle::kill_process() const { shutdown(socket_.get(), SHUT_RDWR); }

tl::unexpected<Error> make_exit_error() {
  return make_error(ErrorCode::io_error,
                    "cannot access the pool file: its file system is full or failing, the file was "
                    "truncated or overwritten, or the node's writer process was killed");
}

}  // namespace rackpool::writer
