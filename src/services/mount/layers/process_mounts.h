// The mounts that a process sees.
#pragma once

#include <mntent.h>

#include <climits>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

namespace rackpool::mount {

struct MountEntry {
  std::string mount_point;
  std::string options;
};

// `process_directory` is /proc/PID. Returns the oldest mount first, and none if the process has
// exited.
[[nodiscard]] inline std::vector<MountEntry> read_process_mounts(
    const std::filesystem::path& process_directory) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(
      ::setmntent((process_directory / "mounts").c_str(), "re"), ::endmntent);
  std::vector<MountEntry> mounts;
  mntent entry{};
  // An overlay's line names each of its layers.
  std::vector<char> line(32 * std::size_t{PATH_MAX});
  while (table && ::getmntent_r(table.get(), &entry, line.data(), line.size()) != nullptr) {
    mounts.push_back({entry.mnt_dir, entry.mnt_opts});
  }
  return mounts;
}

}  // namespace rackpool::mount
