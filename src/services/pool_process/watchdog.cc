#include "services/pool_process/watchdog.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <iostream>

#include "core/base/errors.h"
#include "core/base/waiting.h"
#include "core/fabric/native/server_claim.h"
#include "services/hosts/host_pins.h"

namespace rackpool::native {
namespace {

// Counts polls instead of time, so that a freeze of the whole host counts as one poll.
Status watch_parent(const std::filesystem::path& pool_file, const FileDescriptor& parent,
                    const std::atomic<std::uint64_t>& progress) {
  constexpr int kMaxStalledPollCount = 16;
  RACKPOOL_ASSIGN(pool, hosts::HostPins::open(pool_file));
  HostTable& table = pool.get_fabric()->get_host_table();
  std::uint64_t last_progress = 0;
  std::uint64_t last_heartbeat = 0;
  int stalled_poll_count = 0;
  while (!wait_until_readable(parent, pool.get_lease_duration() / 3 / kMaxStalledPollCount)) {
    const std::uint64_t previous_progress = std::exchange(last_progress, progress.load());
    const std::uint64_t previous_heartbeat =
        std::exchange(last_heartbeat, table.load_standby_heartbeat());
    const bool is_stalled = last_progress != 0 && last_progress == previous_progress;
    stalled_poll_count = is_stalled ? std::min(stalled_poll_count + 1, kMaxStalledPollCount) : 0;
    if (stalled_poll_count < kMaxStalledPollCount || last_heartbeat == previous_heartbeat) continue;
    ::syscall(SYS_pidfd_send_signal, parent.get(), SIGKILL, nullptr, 0);
  }
  end_dead_claims(*pool.get_fabric()->get_host(), table, table.load_hosts());
  if (stalled_poll_count < kMaxStalledPollCount) return {};
  return make_error(ErrorCode::timeout, "the pool process hung, and was killed");
}

}  // namespace

Result<std::unique_ptr<Watchdog>> Watchdog::start(const std::filesystem::path& pool_file) {
  const FileDescriptor parent = open_process(::getpid());
  void* const page =
      ::mmap(nullptr, kWordBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const pid_t process_id = parent && page != MAP_FAILED ? ::fork() : -1;
  if (process_id < 0) return make_system_error("cannot start the pool process's watchdog");
  auto* const progress = static_cast<std::atomic<std::uint64_t>*>(page);
  if (process_id > 0) return std::unique_ptr<Watchdog>(new Watchdog(process_id, progress));
  // A signal for the pool process's name or group must not reach this one.
  ::prctl(PR_SET_NAME, "pool-watchdog");
  ::strncpy(program_invocation_name, "pool-watchdog", ::strlen(program_invocation_name));
  ::setpgid(0, 0);
  const Status status = watch_parent(pool_file, parent, *progress);
  if (!status) std::cerr << "pool-watchdog: " << status.error().message << '\n';
  ::_exit(status ? EXIT_SUCCESS : EXIT_FAILURE);
}

Watchdog::~Watchdog() {
  ::kill(process_id_, SIGKILL);
  ::waitpid(process_id_, nullptr, 0);
  ::munmap(progress_, kWordBytes);
}

}  // namespace rackpool::native
