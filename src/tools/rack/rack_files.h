// Creates and removes the files of a rack directory, and never touches any other.
#pragma once

#include <sys/file.h>

#include <optional>

#include "core/base/file_descriptor.h"
#include "services/daemon/layout.h"
#include "services/daemon/settings.h"

namespace rackpool::rack {

// Serialises the commands that start and stop processes. Children share it until their exec, so
// `down` finds every process that a killed `up` has forked. Restarts take it with LOCK_SH.
[[nodiscard]] Result<FileDescriptor> lock_rack(const daemon::RackLayout& rack, int mode = LOCK_EX);

// Creates the nodes directory of a locked rack directory, or takes over that of a stopped rack.
[[nodiscard]] Status create_rack_files(const daemon::RackLayout& rack, bool is_new_directory);
[[nodiscard]] bool has_rack_files(const daemon::RackLayout& rack);
// Whether a pool process or a device has been started since the last `down`. It need not run.
[[nodiscard]] bool has_pool_process(const daemon::RackLayout& rack);
[[nodiscard]] Status create_process_files(const daemon::ProcessLayout& process,
                                          const daemon::Settings& settings);

// Unlike std::filesystem::equivalent, it supports devices. Returns false for a missing path.
[[nodiscard]] bool is_same_file(const std::filesystem::path& first_path,
                                const std::filesystem::path& second_path);

// The files and links that record the pool's location, where the library reads it.
[[nodiscard]] std::vector<std::filesystem::path> list_location_entries(
    const daemon::RackLayout& rack);
// Points `link` at `target` atomically.
[[nodiscard]] Status update_link(const daemon::RackLayout& rack, const std::filesystem::path& link,
                                 const std::filesystem::path& target);

// `pool_file` is a valid pool. The record survives a power loss.
[[nodiscard]] Status publish_pool_file(const daemon::RackLayout& rack,
                                       const std::filesystem::path& pool_file);
// This and a change of the file fence the applications that remain on the previous one.
[[nodiscard]] Status withdraw_pool_file(const daemon::RackLayout& rack);
// Returns an empty path if there is none.
[[nodiscard]] std::filesystem::path get_published_pool_file(const daemon::RackLayout& rack);
// Whether the rack directory's entry `pool` is the link of `publish_pool_file`.
[[nodiscard]] bool is_pool_file_published(const daemon::RackLayout& rack);
// Whether the published file was in memory, so that a reboot is expected to delete it.
[[nodiscard]] bool is_pool_file_volatile(const daemon::RackLayout& rack);
// Records the current boot id if this user is not root and the rack's pool is in memory. At logout,
// logind's RemoveIPC deletes all files of such a user below /dev/shm.
[[nodiscard]] Status record_pool_boot(const daemon::RackLayout& rack);
// Whether `record_pool_boot` has recorded the current boot since the last `withdraw_pool_file`.
[[nodiscard]] bool is_pool_of_current_boot(const daemon::RackLayout& rack);

[[nodiscard]] Status publish_pool_address(const daemon::RackLayout& rack, std::string_view address,
                                          const std::filesystem::path& credentials_directory);
// Publishes an empty address if there is none. The library then waits for a pool process, instead
// of mapping the pool file and thereby locking that process out.
[[nodiscard]] Status reserve_pool_address(const daemon::RackLayout& rack);
// Fails with `conflict` if `pool.address` is the user's file.
[[nodiscard]] Status withdraw_pool_address(const daemon::RackLayout& rack);
// Returns nullopt if the library would open the pool file instead.
[[nodiscard]] std::optional<std::string> read_pool_address(const daemon::RackLayout& rack);

// In ascending order.
[[nodiscard]] std::vector<NodeId> list_local_nodes(const daemon::RackLayout& rack);
[[nodiscard]] std::vector<std::uint32_t> list_local_devices(const daemon::RackLayout& rack);

// containerd's snapshots hold containers' writable layers, which nothing can recreate.
enum class SnapshotPolicy { keep, remove };

// Must precede any removal, which would otherwise descend into the mounted file systems.
[[nodiscard]] Status detach_rack_mounts(const daemon::RackLayout& rack);
// `process` must be neither running nor mounted. With `keeps_mounts`, its successor restores the
// paths of `rackpool mount`.
[[nodiscard]] Status remove_process_files(const daemon::ProcessLayout& process,
                                          SnapshotPolicy policy, bool keeps_mounts = false);
// No process of the rack may be running. With `keeps_pool`, the link to the pool stays, and the
// address of its pool process is reserved.
[[nodiscard]] Status remove_rack_files(const daemon::RackLayout& rack, SnapshotPolicy policy,
                                       bool keeps_pool);
// Whether remove_rack_files has kept snapshots or a pool, which the next rack takes over.
[[nodiscard]] bool is_stopped_rack(const daemon::RackLayout& rack);
[[nodiscard]] bool has_kept_snapshots(const daemon::RackLayout& rack);

}  // namespace rackpool::rack
