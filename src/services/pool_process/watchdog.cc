#include "services/pool_process/watchdog.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <iostream>

#include "core/base/errors.h"
#include "core/base/waiting.h"
#include "core/fabric/native/server_claim.h"
#include "services/hosts/hang_detector.h"

namespace rackpool::native {
namespace {

Status watch_parent(const std::filesystem::path& pool_file, const FileDescriptor& parent,
                    const FileDescriptor& progress_file) {
  RACKPOOL_ASSIGN(pool, hosts::HostPins::open(pool_file));
  hosts::HangDetector detector(pool);
  bool has_killed = false;
  while (!wait_until_readable(parent, detector.get_poll_interval()))
    has_killed |= detector.poll_progress(progress_file);
  HostTable& table = pool.get_fabric()->get_host_table();
  end_dead_claims(*pool.get_fabric()->get_host(), table, table.load_hosts());
  if (!has_killed) return {};
  return make_error(ErrorCode::timeout, "the pool process hung, and was killed");
}

}  // namespace

Result<std::unique_ptr<Watchdog>> Watchdog::start(const std::filesystem::path& pool_file,
                                                  const FileDescriptor& progress_file) {
  const FileDescriptor parent = open_process(::getpid());
  const pid_t process_id = parent && progress_file ? ::fork() : -1;
  if (process_id < 0) return make_system_error("cannot start the pool process's watchdog");
  if (process_id > 0) {
    // HangDetector kills process 1 through ptrace, which Yama otherwise denies to a child.
    if (::getpid() == 1) ::prctl(PR_SET_PTRACER, process_id);
    return std::unique_ptr<Watchdog>(new Watchdog(process_id));
  }
  // A signal for the pool process's name or group must not reach this one.
  ::prctl(PR_SET_NAME, "pool-watchdog");
  ::strncpy(program_invocation_name, "pool-watchdog", ::strlen(program_invocation_name));
  ::setpgid(0, 0);
  const Status status = watch_parent(pool_file, parent, progress_file);
  if (!status) std::cerr << "pool-watchdog: " << status.error().message << '\n';
  ::_exit(status ? EXIT_SUCCESS : EXIT_FAILURE);
}

Watchdog::~Watchdog() {
  ::kill(process_id_, SIGKILL);
  ::waitpid(process_id_, nullptr, 0);
}

}  // namespace rackpool::native
