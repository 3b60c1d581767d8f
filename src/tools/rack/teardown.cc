#include "tools/rack/teardown.h"
#include "services/support/file_replacement.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <iostream>
#include <thread>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/snapshot_names.h"
#include "core/base/units.h"
#include "core/pool/pool_holder.h"
#include "core/pool/stored_pool.h"
#include "services/container/container.h"
#include "services/daemon/client.h"
#include "services/mount/containerd_containers.h"
#include "services/mount/fuse/keeper.h"
#include "tools/rack/device_memory.h"
#include "tools/rack/kept_pool.h"
#include "tools/rack/memory_pool.h"
#include "tools/rack/node_pins.h"
#include "tools/rack/process.h"
#include "tools/rack/systemd_unit.h"

namespace rackpool::rack {
namespace {

using Clock = std::chrono::steady_clock;
using daemon::ProcessLayout;

constexpr Duration kLeaveTimeout = std::chrono::seconds(5);
constexpr Duration kSignalTimeout = std::chrono::seconds(30);

Result<std::vector<Process>> find_processes(std::span<const ProcessLayout> layouts) {
  raise_descriptor_limit();
  std::vector<Process> processes;
  for (const ProcessLayout& layout : layouts) {
    RACKPOOL_ASSIGN(process, Process::find_lock_holder(layout));
    if (process) processes.push_back(std::move(*process));
  }
  return processes;
}

Result<std::vector<Process>> signal_processes(std::span<const ProcessLayout> layouts,
                                              int signal_number) {
  RACKPOOL_ASSIGN(processes, find_processes(layouts));
  for (const Process& process : processes) RACKPOOL_TRY(process.send_signal(signal_number));
  return std::move(processes);
}

// Each parent precedes its children.
Result<std::vector<Process>> find_process_trees(std::span<const ProcessLayout> layouts) {
  RACKPOOL_ASSIGN(processes, find_processes(layouts));
  for (std::size_t index = 0, parent_count = processes.size(); index < parent_count; ++index)
    std::ranges::move(processes[index].list_children(), std::back_inserter(processes));
  return std::move(processes);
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
  return std::ranges::all_of(
      processes, [&](const Process& process) { return process.wait_for_exit(deadline); });
}

tl::unexpected<Error> make_signal_timeout_error(std::string_view signal_name) {
  return make_error(ErrorCode::timeout,
                    concatenate("a process is still running ", format_duration(kSignalTimeout),
                                " after ", signal_name));
}

// A native pool process's executor is its child, which exits after it and holds this lock.
void wait_for_executor(const ProcessLayout& pool_process) {
  const FileDescriptor directory(::open(pool_process.directory.c_str(), O_RDONLY | O_CLOEXEC));
  const TimePoint deadline = Clock::now() + kLeaveTimeout;
  while (directory && ::flock(directory.get(), LOCK_EX | LOCK_NB) != 0 && Clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

mount::ContainerSelection select_all_containers(const daemon::RackLayout& rack) {
  mount::ContainerSelection selection;
  for (const NodeId node_id : list_local_nodes(rack)) {
    selection.snapshots_directories.push_back(rack.get_node(node_id).get_snapshots_directory());
  }
  return selection;
}

Status check_no_containerd_containers(const daemon::RackLayout& rack) {
  const std::size_t container_count =
      mount::count_containerd_containers(select_all_containers(rack));
  if (container_count == 0) return {};
  return make_error(
      ErrorCode::conflict,
      concatenate("containerd has ", container_count, " running container",
                  container_count == 1 ? "" : "s", " on the rack in ", rack.directory.native(),
                  "; drain the node first, or kill the containers with --force"));
}

// The kernel removes a layer's device shortly after its unmount, unless a page is still referenced.
// Pins that stay are safe, and the node's next start releases them.
void release_unmounted_pins(const daemon::RackLayout& rack, NodeId node_id) {
  const TimePoint deadline = Clock::now() + kLeaveTimeout;
  Status status;
  while (has_error(status = release_node_pins(rack, node_id), ErrorCode::conflict) &&
         Clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  if (status) return;
  std::cerr << "rackpool: warning: the layers of " << daemon::describe_node(node_id)
            << " stay pinned: " << status.error().describe() << '\n';
}

}  // namespace

Status kill_processes(std::span<const ProcessLayout> layouts) {
  RACKPOOL_ASSIGN(processes, signal_processes(layouts, SIGKILL));
  if (wait_for_exits(processes, kSignalTimeout)) return {};
  return make_signal_timeout_error("SIGKILL");
}

Status check_any_is_running(std::span<const ProcessLayout> layouts, std::string_view operation) {
  if (std::ranges::any_of(layouts, [](auto& layout) { return !!find_process_id(layout); }))
    return {};
  return make_error(ErrorCode::unavailable,
                    concatenate("cannot ", operation, " a process that is not running"));
}

Status kill_process_trees(std::span<const ProcessLayout> layouts) {
  RACKPOOL_ASSIGN(processes, find_process_trees(layouts));
  for (const Process& process : processes) RACKPOOL_TRY(process.send_signal(SIGKILL));
  if (wait_for_exits(processes, kSignalTimeout)) return {};
  return make_signal_timeout_error("SIGKILL");
}

Status signal_process_trees(std::span<const ProcessLayout> layouts, int signal_number) {
  RACKPOOL_ASSIGN(processes, find_process_trees(layouts));
  for (const Process& process : processes) RACKPOOL_TRY(process.send_signal(signal_number));
  return {};
}

Status terminate_processes(std::span<const ProcessLayout> layouts) {
  std::ranges::for_each(layouts, record_stop_request);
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

Status stop_node(const daemon::RackLayout& rack, NodeId node_id) {
  const ProcessLayout node = rack.get_node(node_id);
  // The unit would restart a node that is dead already, or that has to be killed.
  Status unit_status = has_unit(node) ? enqueue_unit_job(node, "stop") : Status{};
  RACKPOOL_TRY(terminate_processes({&node, 1}));
  if (::access(node.get_mount_directory().c_str(), F_OK) != 0) return unit_status;
  // The lock excludes the start of a successor, whose mount must stay visible.
  const Result<FileDescriptor> lock = lock_rack(rack);
  if (lock && !find_process_id(node)) mount::mask_fuse_mount(node.get_mount_directory());
  return unit_status;
}

Status stop_locked_rack(const daemon::RackLayout& rack, const FileDescriptor& /*rack_lock*/,
                        const StopOptions& options) {
  RACKPOOL_TRY(kill_processes(std::array{rack.get_supervisor()}));
  std::vector<ProcessLayout> layouts;
  for (const NodeId node_id : list_local_nodes(rack)) layouts.push_back(rack.get_node(node_id));
  layouts.push_back(rack.get_pool_process());
  const std::span nodes = std::span(layouts).first(layouts.size() - 1);
  RACKPOOL_ASSIGN(processes, find_processes(layouts));
  std::vector<ProcessLayout> devices;
  for (const std::uint32_t id : list_local_devices(rack)) devices.push_back(rack.get_device(id));
  RACKPOOL_ASSIGN(device_processes, find_process_trees(devices));
  RACKPOOL_TRY(signal_process_trees(devices, SIGCONT));
  // The last writer synchronises the file at its exit. SIGKILL does not interrupt that, so with
  // many dirty pages it would exceed kSignalTimeout.
  write_back_pool(rack.directory / "pool");
  const auto snapshot_directory =
      ProcessLocalDescriptor::open(rack.directory / kSnapshotDirectoryPath, O_RDONLY | O_DIRECTORY);
  Status removal = options.keeps_pool ? Status{} : remove_kept_pool(rack);
  if (!options.keeps_pool) ::unlink(rack.get_host_file().c_str());
  // Nodes need the pool process in order to leave.
  RACKPOOL_TRY(resume_processes(std::span(layouts).last(1)));
  RACKPOOL_TRY(terminate_processes(nodes));
  // The release of pins needs it too.
  const std::vector<NodeId> pinning_ids = list_pinning_nodes(rack);
  const auto stop_pool_process = [&]() -> Status {
    if (options.keeps_pool) RACKPOOL_TRY(stop_process_of_deleted_pool(rack));
    return terminate_processes(std::span(layouts).last(1));
  };
  if (pinning_ids.empty()) RACKPOOL_TRY(stop_pool_process());
  // Before the keepers end. A process outside the rack's containers may go on using a layer.
  for (const NodeId node_id : pinning_ids) RACKPOOL_TRY(start_layer_monitor(rack, node_id));
  // After the nodes, so that containerd can start no replacement.
  mount::kill_containerd_containers(select_all_containers(rack));
  // A read-only file system fails the removal of each mount point, but not its unmount.
  for (const ProcessLayout& node : nodes) {
    mount::kill_containers(node.get_containers_directory());
    if (Status status = mount::remove_mount(node.get_mount_directory()); removal)
      removal = std::move(status);
  }
  RACKPOOL_TRY(detach_rack_mounts(rack));
  RACKPOOL_TRY(removal);
  for (const ProcessLayout& node : nodes) {
    RACKPOOL_TRY(mount::remove_containers(node.get_containers_directory()));
  }
  for (const NodeId node_id : pinning_ids) release_unmounted_pins(rack, node_id);
  RACKPOOL_TRY(stop_pool_process());
  wait_for_executor(rack.get_pool_process());
  if (options.keeps_pool)
    RACKPOOL_TRY(stop_devices_with_deleted_memory(rack, list_local_devices(rack)));
  // A device's memory is complete at every instant.
  RACKPOOL_TRY(kill_process_trees(devices));
  std::ranges::move(device_processes, std::back_inserter(processes));
  if (!options.keeps_pool) {
    wait_for_device_locks(rack);
    wait_for_memory_holders(snapshot_directory);
    RACKPOOL_TRY(remove_memory_pool(rack.directory));
  }
  Status persistence = end_abandoned_session(rack);
  RACKPOOL_TRY(remove_rack_files(rack, options.snapshot_policy, options.keeps_pool));
  if (persistence && options.keeps_pool) persistence = save_kept_pool(rack);
  if (persistence && options.keeps_pool) persistence = save_device_snapshots(rack);
  wait_until_all(processes, options.reap_timeout, std::not_fn(&Process::has_pid));
  return persistence;
}

Result<bool> stop_rack(const daemon::RackLayout& rack, const StopOptions& options) {
  Result<FileDescriptor> lock = lock_rack(rack);
  if (has_error(lock, ErrorCode::not_found)) return false;
  RACKPOOL_TRY(lock);
  if (!has_rack_files(rack) && !is_stopped_rack(rack)) {
    if (errno == EACCES) return make_system_error(rack.get_nodes_directory().native());
    if (options.keeps_pool) return false;
    // A program that uses only create_memory_pool may have crashed.
    return remove_memory_pool(rack.directory).map([] { return false; });
  }
  if (!options.kills_containerd_containers) RACKPOOL_TRY(check_no_containerd_containers(rack));
  RACKPOOL_TRY(stop_locked_rack(rack, *lock, options));
  // The last change was in one of these two directories, and the journal orders the earlier ones.
  if (::access(rack.get_nodes_directory().c_str(), F_OK) == 0) {
    RACKPOOL_TRY(sync_file(rack.get_nodes_directory()));
  } else if (::fsync(lock->get()) != 0) {
    return make_system_error("cannot synchronise " + rack.directory.native());
  }
  return true;
}

}  // namespace rackpool::rack
