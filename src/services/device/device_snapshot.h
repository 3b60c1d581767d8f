// A copy of a device's memory on a disk, which outlives a reboot or a logout.
//
// Invariants:
// 1. A snapshot holds only current replicas. Its map is written last, so one with a map is
//    complete.
// 2. It restores the replicas' SessionRecords once. A retired GenerationRecord under the snapshot's
//    random id prevents a second use.
// 3. A device retires its snapshot before it changes its memory, so an unused one equals that.
// 4. A file that cannot be read fails the call, and never counts as missing or used.
#pragma once

#include <filesystem>
#include <vector>

#include "core/base/file_descriptor.h"
#include "core/fabric/shard/shard_map.h"

namespace rackpool::device {

struct OpenReplica {
  std::string file_name;
  FileDescriptor file;
};

// Durably copies `memory_directory`, which no process uses, unless it has no map or an unused
// snapshot. The snapshot belongs to the memory's owner.
[[nodiscard]] Status save_snapshot(const std::filesystem::path& memory_directory,
                                   const std::filesystem::path& snapshot_directory);

// Fills a `memory_directory` without a map from the snapshot, if there is one. Then it durably
// retires and deletes the snapshot, which the next change would outdate. It fails with `corrupt`,
// and changes nothing, if a copy of the rack directory has used the snapshot.
[[nodiscard]] Status consume_snapshot(const std::filesystem::path& memory_directory,
                                      const std::filesystem::path& snapshot_directory);

[[nodiscard]] Result<bool> has_unused_snapshot(const std::filesystem::path& snapshot_directory);

// Returns the replicas that the device with `process_directory` in /proc has open. They include
// those that logind has deleted at a logout.
[[nodiscard]] Result<std::vector<OpenReplica>> open_process_replicas(
    const std::filesystem::path& process_directory);
// As `save_snapshot`, for this process's `replicas`, whose directory is gone.
[[nodiscard]] Status save_open_replicas(const std::vector<OpenReplica>& replicas,
                                        const ShardMap& map,
                                        const std::filesystem::path& snapshot_directory);

}  // namespace rackpool::device
