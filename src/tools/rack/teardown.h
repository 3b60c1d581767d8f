// Stops and pauses the processes of a rack on this machine.
#pragma once

#include <span>

#include "core/base/file_descriptor.h"
#include "services/daemon/layout.h"
#include "tools/rack/rack_files.h"

namespace rackpool::rack {

// Each function skips the processes that are not running, and returns when the others have reached
// the new state.
[[nodiscard]] Status kill_processes(std::span<const daemon::ProcessLayout> layouts);
// Sends SIGTERM, which makes a node leave, and SIGKILL to any process that has not exited in time.
[[nodiscard]] Status terminate_processes(std::span<const daemon::ProcessLayout> layouts);
[[nodiscard]] Status pause_processes(std::span<const daemon::ProcessLayout> layouts);
[[nodiscard]] Status resume_processes(std::span<const daemon::ProcessLayout> layouts);

// Fails with `unavailable`, and the message "cannot `operation` ...", if none of them is running.
[[nodiscard]] Status check_any_is_running(std::span<const daemon::ProcessLayout> layouts,
                                          std::string_view operation);
// These two include the children, such as a device's etcd member. Only the first waits.
[[nodiscard]] Status kill_process_trees(std::span<const daemon::ProcessLayout> layouts);
[[nodiscard]] Status signal_process_trees(std::span<const daemon::ProcessLayout> layouts,
                                          int signal_number);

// Terminates the node. Stops its unit and masks its FUSE mount even if the node was dead.
[[nodiscard]] Status stop_node(const daemon::RackLayout& rack, NodeId node_id);

struct StopOptions {
  SnapshotPolicy snapshot_policy = SnapshotPolicy::keep;
  // How long to wait for the init process to reap the zombies. Some do so only every few seconds.
  Duration reap_timeout{};
  // Whether to kill the containers that containerd runs on the rack, or else to fail with
  // `conflict`.
  bool kills_containerd_containers = false;
  // Whether the pool stays for the next rack in this directory, even if it is in memory.
  bool keeps_pool = false;
};

// Ends the rack's containers and processes, and removes its mounts, its files and a pool in
// memory, after crashes too. Returns false if there was no rack.
[[nodiscard]] Result<bool> stop_rack(const daemon::RackLayout& rack,
                                     const StopOptions& options = {});
// As stop_rack, for a caller that holds `rack_lock` on an existing rack.
[[nodiscard]] Status stop_locked_rack(const daemon::RackLayout& rack,
                                      const FileDescriptor& rack_lock,
                                      const StopOptions& options = {});

}  // namespace rackpool::rack
