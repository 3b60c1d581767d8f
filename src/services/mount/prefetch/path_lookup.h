// Looking a trace's files up in a new container's overlay before the container opens them.
//
// Every overlay has its own directory entries, and the first lookup of each visits all layers. That
// is a third of a start on cached files, and another core can do it while runc sets up.
#pragma once

#include <span>

#include "rackpool/result.h"
#include "services/mount/layers/mount_layout.h"

namespace rackpool::mount {

// Stores the paths in the record of `tree`. Each has a leading slash.
[[nodiscard]] Status write_path_list(const TreeLayout& tree, std::span<const std::string> paths);

// Looks the stored paths up under `root`, and opens no file. The node process must not call it.
void look_up_listed_paths(const TreeLayout& tree, const std::filesystem::path& root);
// Waits until containerd mounts a container's root with `work_directory`, and does the same there.
void look_up_in_next_overlay(const TreeLayout& tree, const std::filesystem::path& work_directory);
// The mode of the keeper's program for that. It takes the tree's name and the work directory.
inline constexpr const char* kLookUpArgument = "--look-up";

}  // namespace rackpool::mount
