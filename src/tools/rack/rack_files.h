// Creates and removes the files of a rack directory, and never touches any other.
#pragma once

#include <sys/file.h>

#include "core/base/file_descriptor.h"
#include "services/daemon/layout.h"
#include "services/daemon/settings.h"

namespace rackpool::rack {

// Serialises the commands that start and stop processes. Children share it until their exec, so
// `down` finds every process that a killed `up` has forked. Restarts take it with LOCK_SH.
[[nodiscard]] Result<FileDescriptor> lock_rack(const daemon::RackLayout& rack, int mode = LOCK_EX);

// Creates the rack directory if necessary, locks it, and creates its nodes directory. If the rack
// already exists, fails with `conflict` unless `may_exist`.
[[nodiscard]] Result<FileDescriptor> create_rack_files(const daemon::RackLayout& rack,
                                                       bool may_exist);
[[nodiscard]] bool has_rack_files(const daemon::RackLayout& rack);
[[nodiscard]] Status create_process_files(const daemon::ProcessLayout& process,
                                          const daemon::Settings& settings);

// Unlike std::filesystem::equivalent, it supports devices. Returns false for a missing path.
[[nodiscard]] bool is_same_file(const std::filesystem::path& first_path,
                                const std::filesystem::path& second_path);

// Both record the pool's location in the rack directory, where the library reads it.
[[nodiscard]] Status publish_pool_file(const daemon::RackLayout& rack,
                                       const std::filesystem::path& pool_file);
// Returns an empty path if there is none.
[[nodiscard]] std::filesystem::path get_published_pool_file(const daemon::RackLayout& rack);
[[nodiscard]] Status publish_pool_address(const daemon::RackLayout& rack, std::string_view address,
                                          const std::filesystem::path& credentials_directory);

// In ascending order.
[[nodiscard]] std::vector<NodeId> list_local_nodes(const daemon::RackLayout& rack);

// containerd's snapshots hold containers' writable layers, which nothing can recreate.
enum class SnapshotPolicy { keep, remove };

// Must precede any removal, which would otherwise descend into the mounted file systems.
[[nodiscard]] Status detach_rack_mounts(const daemon::RackLayout& rack);
// No process of the rack may be running. With `keeps_pool`, the link to the pool stays.
[[nodiscard]] Status remove_rack_files(const daemon::RackLayout& rack, SnapshotPolicy policy,
                                       bool keeps_pool);
// Whether remove_rack_files has kept snapshots or a pool, which the next rack takes over.
[[nodiscard]] bool is_stopped_rack(const daemon::RackLayout& rack);
[[nodiscard]] bool has_kept_snapshots(const daemon::RackLayout& rack);

}  // namespace rackpool::rack
