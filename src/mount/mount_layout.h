// The files under MountOptions::directory.
#pragma once

#include <filesystem>

namespace rackpool::mount {

inline constexpr const char* kKeeperSocketName = "keeper.sock";
// The mount point. Each tree is a subdirectory, named by the number of its root inode.
inline constexpr const char* kMountPointName = "root";
// Has a record, which is a directory of the same name, for each tree. A shared flock on a record
// keeps the tree attached.
inline constexpr const char* kRecordsName = "trees";

[[nodiscard]] inline std::filesystem::path get_record_path(const std::filesystem::path& tree_root) {
  return tree_root.parent_path().parent_path() / kRecordsName / tree_root.filename();
}

}  // namespace rackpool::mount
