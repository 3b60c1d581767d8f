// Running a container with runc, over an image's read-only root and a temporary writable layer.
//
// Each container has a bundle in `containers_directory`, locked by the process that runs it. The
// overlay mount exists only in that process's mount namespace, so a crash leaves no mount behind.
#pragma once

#include <filesystem>
#include <functional>

#include "rackpool/result.h"
#include "services/container/runtime_spec.h"

namespace rackpool::mount {

// Runs a container, copies its standard streams, forwards signals to it and returns its exit code,
// which is 128 + N after signal N. Fails if that is 0 although output was lost. A child process
// removes the container once this process has ended, by SIGKILL too. Needs root and a
// single-threaded process, which it moves to a new mount namespace and whose signals it blocks. The
// caller holds the tree's lock.
[[nodiscard]] Result<int> run_container(const std::filesystem::path& containers_directory,
                                        const ContainerOptions& options);

// Kills and removes each container whose bundle no process has locked. It ignores failures, which
// `remove_containers` reports.
void remove_abandoned_bundles(const std::filesystem::path& containers_directory);

// Sends SIGKILL to every container in `containers_directory`, without waiting. Call it before
// `remove_mount`, so that no container acts on the errors of an aborted mount.
// With `is_selected`, it kills only the containers of the trees whose names that accepts.
void kill_containers(const std::filesystem::path& containers_directory,
                     const std::function<bool(const std::string& tree_name)>& is_selected = {});

// Kills every container in `containers_directory`, and removes its processes, cgroups and files.
// Call `remove_mount` first: a process that waits for a FUSE reply cannot be killed.
[[nodiscard]] Status remove_containers(const std::filesystem::path& containers_directory);

}  // namespace rackpool::mount
