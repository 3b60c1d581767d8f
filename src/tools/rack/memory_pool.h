// A pool file that is held in memory.
#pragma once

#include <filesystem>
#include <functional>

#include "rackpool/pool.h"
#include "rackpool/result.h"

namespace rackpool::rack {

// Creates `rack_directory` if necessary, and a pool that `rack_directory`/pool links to. Root gets
// a tmpfs of its own with huge pages; other users get a file in /dev/shm. All of its memory is
// allocated at once. Fails with `full` if the machine has too little available memory, and with
// `conflict` if the rack already has a pool.
[[nodiscard]] Status create_memory_pool(const std::filesystem::path& rack_directory,
                                        const PoolOptions& options);

// As `create_pool`. On tmpfs it also checks the available memory, and faults every page in.
[[nodiscard]] Status create_populated_pool(const std::filesystem::path& path,
                                           const PoolOptions& options);

// Whether `rack_directory`/pool is a link of create_memory_pool. Its target may be gone.
[[nodiscard]] bool has_memory_pool_link(const std::filesystem::path& rack_directory);

// Root calls `function` with the effective user and group ids of the owner of `path`; other users
// keep their ids. A pool's copy and witnesses must belong to the pool's user, also under `sudo`.
[[nodiscard]] Status run_as_file_owner(const std::filesystem::path& path,
                                       const std::function<Status()>& function);

// At logout, logind's RemoveIPC deletes a user's files in /dev/shm. These move such a pool to the
// nodes directory of a locked rack and back, and do nothing for any other pool. After a failure or
// a crash, `rack_directory`/pool leads to a complete pool. They fail with `conflict` if it is in
// use.
[[nodiscard]] Status move_pool_to_disk(const std::filesystem::path& rack_directory);
[[nodiscard]] Status move_pool_to_memory(const std::filesystem::path& rack_directory);
[[nodiscard]] bool is_pool_moved_to_disk(const std::filesystem::path& rack_directory);

// Removes all that create_memory_pool made inside `rack_directory`, even if that call crashed, and
// nothing else. Fences the nodes that still map the pool. Succeeds if there is nothing to remove.
[[nodiscard]] Status remove_memory_pool(const std::filesystem::path& rack_directory);

}  // namespace rackpool::rack
