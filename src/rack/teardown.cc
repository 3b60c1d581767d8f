#include "rack/teardown.h"

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/errors.h"
#include "base/units.h"
#include "daemon/files.h"
#include "mount/container.h"
#include "mount/keeper.h"
#include "rack/memory_pool.h"
#include "rack/process.h"

namespace rackpool::rack {
namespace {

using Clock = std::chrono::steady_clock;
using daemon::ProcessLayout;

constexpr Duration kLeaveTimeout = std::chrono::seconds(5);
constexpr Duration kSignalTimeout = std::chrono::seconds(30);
// Only a process's parent can reap it, and not every init process does.
constexpr Duration kReapTimeout = std::chrono::milliseconds(200);

Result<std::vector<Process>> signal_processes(std::span<const ProcessLayout> layouts,
                                              int signal_number) {
  daemon::raise_descriptor_limit();
  std::vector<Process> processes;
  for (const ProcessLayout& layout : layouts) {
    RACKPOOL_ASSIGN(process, Process::find(layout));
    if (process) processes.push_back(std::move(*process));
  }
  for (const Process& process : processes) RACKPOOL_TRY(process.send_signal(signal_number));
  return processes;
}

template <typename Predicate>
bool wait_until_all(const std::vector<Process>& processes, Duration timeout, Predicate predicate) {
  const TimePoint deadline = Clock::now() + timeout;
  for (const Process& process : processes) {
    while (!std::invoke(predicate, process)) {
      if (Clock::now() >= deadline) return false;
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  }
  return true;
}

bool wait_for_exits(const std::vector<Process>& processes, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  if (!std::ranges::all_of(processes,
                           [&](auto& process) { return process.wait_for_exit(deadline); })) {
    return false;
  }
  wait_until_all(processes, kReapTimeout, std::not_fn(&Process::has_pid));
  return true;
}

tl::unexpected<Error> make_signal_timeout_error(std::string_view signal_name) {
  return make_error(ErrorCode::timeout,
                    concatenate("a process is still running ", format_duration(kSignalTimeout),
                                " after ", signal_name));
}

}  // namespace

Status kill_processes(std::span<const ProcessLayout> layouts) {
  RACKPOOL_ASSIGN(processes, signal_processes(layouts, SIGKILL));
  if (wait_for_exits(processes, kSignalTimeout)) return {};
  return make_signal_timeout_error("SIGKILL");
}

Status terminate_processes(std::span<const ProcessLayout> layouts) {
  RACKPOOL_ASSIGN(processes, signal_processes(layouts, SIGTERM));
  for (const Process& process : processes) RACKPOOL_TRY(process.send_signal(SIGCONT));
  if (wait_for_exits(processes, kLeaveTimeout)) return {};
  return kill_processes(layouts);
}

Status pause_processes(std::span<const ProcessLayout> layouts) {
  RACKPOOL_ASSIGN(processes, signal_processes(layouts, SIGSTOP));
  if (wait_until_all(processes, kSignalTimeout, &Process::is_stopped)) return {};
  return make_signal_timeout_error("SIGSTOP");
}

Status resume_processes(std::span<const ProcessLayout> layouts) {
  RACKPOOL_TRY(signal_processes(layouts, SIGCONT));
  return {};
}

Status stop_locked_rack(const daemon::RackLayout& rack, const FileDescriptor& /*rack_lock*/,
                        SnapshotPolicy policy) {
  std::vector<ProcessLayout> nodes;
  for (const NodeId node_id : list_local_nodes(rack)) nodes.push_back(rack.get_node(node_id));
  RACKPOOL_TRY(terminate_processes(nodes));
  for (const ProcessLayout& node : nodes) {
    RACKPOOL_TRY(mount::remove_mount(node.get_mount_directory()));
    RACKPOOL_TRY(mount::remove_containers(node.get_containers_directory()));
  }
  const ProcessLayout pool_process = rack.get_pool_process();
  RACKPOOL_TRY(terminate_processes({&pool_process, 1}));
  return remove_rack_files(rack, policy);
}

Result<bool> stop_rack(const daemon::RackLayout& rack, SnapshotPolicy policy) {
  const Result<FileDescriptor> lock = lock_rack(rack);
  if (has_error(lock, ErrorCode::not_found)) return false;
  if (!lock) return tl::unexpected(lock.error());
  if (!has_rack_files(rack) && !has_kept_snapshots(rack)) {
    if (errno == EACCES) return make_system_error(rack.get_nodes_directory().native());
    // A program that uses only create_memory_pool may have crashed.
    return remove_memory_pool(rack.directory).map([] { return false; });
  }
  return stop_locked_rack(rack, *lock, policy).map([] { return true; });
}

}  // namespace rackpool::rack
