// Lets commands find and fence the processes that map a pool file, without access to its memory.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>

#include "core/fabric/geometry.h"
#include "rackpool/result.h"

namespace rackpool {

class PoolFile;

using WordReader = std::function<Status(PoolOffset, std::span<std::uint64_t>)>;

// For a pool that no longer serves. Waits for the end of an extension if a lock has one, or if
// `read_words` fails. It reports no error, because a damaged pool must remain deletable.
void wait_for_extended_locks(const Geometry& geometry, const WordReader& read_words);

// Fails with `conflict` if a pool process serves the file, or a node of the `file` back end maps
// it.
[[nodiscard]] Status check_pool_is_unused(const std::filesystem::path& path);

// The caller opens the file, removes the path through which its nodes would rejoin, and then fences
// them. That takes effect at once, even for a paused node: each later access fails with `fenced`.
class AttachedNodes {
 public:
  // There are none if `path` is a DAX device, or no pool of the current format.
  explicit AttachedNodes(const std::filesystem::path& path);

  // A regular file without a pool's magic number, such as a truncated one, counts as missing.
  [[nodiscard]] bool is_file_missing() const { return is_file_missing_; }
  // For a pool that has been deleted. If one of its locks is extended, the call waits until that
  // extension has ended, since the next pool has no record of it. If `path` was already missing,
  // or of a released format, any lock may be extended, and it waits for the default
  // `lease_duration`.
  [[nodiscard]] Status fence_all_nodes() const;
  // For a pool that stays. Does nothing while a pool process or a daemon uses it, since those
  // belong to another rack directory. It also waits for extended locks, because the rack's next
  // pool may be another one. A native pool may stay locked until this object is destroyed.
  [[nodiscard]] Status fence_remaining_applications() const;

 private:
  std::shared_ptr<const PoolFile> file_;
  bool is_file_missing_ = false;
  bool is_released_ = false;
};

}  // namespace rackpool
