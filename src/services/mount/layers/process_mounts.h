// The mounts that a process sees. No function here accesses a mount.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace rackpool::mount {

struct MountEntry {
  std::string mount_point;
  std::string options;

  // Returns the value of the option `name`, or an empty string.
  [[nodiscard]] std::string get_option(const std::string& name) const;
};

// In all, `process_directory` is /proc/PID. A process that has exited has no mount.

// A main thread that has exited before the others has no mount namespace. Returns the directory of
// another thread in that case, and otherwise `process_directory`.
[[nodiscard]] std::filesystem::path find_live_thread(
    const std::filesystem::path& process_directory);
// Returns the oldest mount first.
[[nodiscard]] std::vector<MountEntry> read_process_mounts(
    const std::filesystem::path& process_directory);
// Reads the table only up to the root, which is a container's first mount.
[[nodiscard]] MountEntry read_root_mount(const std::filesystem::path& process_directory);
// Returns the device number of the root's file system, followed by the root's path within that.
[[nodiscard]] std::string read_root_location(const std::filesystem::path& process_directory);
// For each mount point that ends with `suffix`, returns the device number of the file system that
// contains it, followed by its path within that file system.
[[nodiscard]] std::set<std::string> list_mount_point_locations(
    const std::filesystem::path& process_directory, const std::string& suffix);

}  // namespace rackpool::mount
