// A process that keeps a pool file open beyond the end of its writer.
//
// | Pool | Risk after the writer's end | The holder |
// |---|---|---|
// | A user's, in memory | logind deletes the file | Saves the snapshot, and stays until one exists
// | | On a disk | A write-back fails unseen | Synchronises the file, and records any error |
//
// See journal/decisions/pool-holder.md.
#pragma once

#include <filesystem>
#include <span>

#include "core/base/process_local.h"
#include "rackpool/result.h"

namespace rackpool {

// The writer's connection to its holder.
class PoolHolder {
 public:
  // Both fork, so the caller has one thread, and its own `arguments` of `main`, which the holder
  // overwrites with its name. They return once the holder has the file open. If it cannot be
  // started, or the pool is of the other kind, there is none.
  [[nodiscard]] static PoolHolder start_for_memory_pool(const std::filesystem::path& path,
                                                        std::span<char*> arguments);
  [[nodiscard]] static PoolHolder start_for_disk_pool(const std::filesystem::path& path,
                                                      std::span<char*> arguments);
  PoolHolder(const PoolHolder&) = delete;
  // Returns once the holder has closed the file, or has found that it must stay.
  ~PoolHolder();

 private:
  explicit PoolHolder(ProcessLocalDescriptor socket = {}) : socket_(std::move(socket)) {}

  ProcessLocalDescriptor socket_;
};

// For a pool whose file is missing. Lets its holder, if there is one, save the snapshot in
// `snapshot_directory`, unless the pool is in use. After a failure the holder still has the values.
[[nodiscard]] Status save_held_pool(const std::filesystem::path& snapshot_directory);

// Waits until the holders of a pool in memory have closed its file, for a few seconds at most.
// `snapshot_directory` was opened before its removal, which makes them exit.
void wait_for_memory_holders(const ProcessLocalDescriptor& snapshot_directory);

// Whether a holder of a file on a disk, whose `path` was in `directory`, still has to record
// errors.
[[nodiscard]] bool has_disk_holder(const std::filesystem::path& directory);

}  // namespace rackpool
