// A pool file that is held in memory.
#pragma once

#include <filesystem>

#include "rackpool/pool.h"
#include "rackpool/result.h"

namespace rackpool::rack {

// Creates `rack_directory` if necessary, and a pool that `rack_directory`/pool links to. Root gets
// a tmpfs of its own with huge pages; other users get a file in /dev/shm. All of its memory is
// allocated at once. Fails with `full` if the machine has too little available memory, and with
// `conflict` if the rack already has a pool.
[[nodiscard]] Status create_memory_pool(const std::filesystem::path& rack_directory,
                                        const PoolOptions& options);

// The same for a copy of the pool file `snapshot_path`, in a rack whose pool in memory is gone.
[[nodiscard]] Status load_memory_pool(const std::filesystem::path& rack_directory,
                                      const std::filesystem::path& snapshot_path);

// As `create_pool`. On tmpfs it also checks the available memory, and faults every page in.
[[nodiscard]] Status create_populated_pool(const std::filesystem::path& path,
                                           const PoolOptions& options);

// Fails with `full` unless the machine, and the tmpfs of the new file `path`, have `size` bytes.
[[nodiscard]] Status check_free_memory(const std::filesystem::path& path, std::uint64_t size);
// Returns a random name in /dev/shm.
[[nodiscard]] std::filesystem::path make_shared_memory_path();
[[nodiscard]] bool is_on_tmpfs(const std::filesystem::path& path);
// Whether `path` is a name that create_memory_pool gives a file in /dev/shm.
[[nodiscard]] bool is_shared_memory_pool(const std::filesystem::path& path);
// Whether `rack_directory`/pool is a link of create_memory_pool. Its target may be gone.
[[nodiscard]] bool has_memory_pool_link(const std::filesystem::path& rack_directory);

// Removes all that create_memory_pool made inside `rack_directory`, even if that call crashed, and
// nothing else. Fences the nodes that still map the pool. Succeeds if there is nothing to remove.
[[nodiscard]] Status remove_memory_pool(const std::filesystem::path& rack_directory);

}  // namespace rackpool::rack
