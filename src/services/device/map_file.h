// A device's copy of the shard map on its disk. After a power failure, it proves that a device
// which failed or stopped earlier is no longer a member of its shards.
//
// The file has two slots, which are overwritten in turn. A save thus allocates nothing, and waits
// for no journal commit of a busy file system.
#pragma once

#include <filesystem>
#include <mutex>

#include "core/fabric/shard/shard_map.h"

namespace rackpool::device {

// Thread-safe.
class MapFile {
 public:
  explicit MapFile(std::filesystem::path path);

  // Returns the latest map that is completely on the disk, if any.
  [[nodiscard]] std::optional<ShardMap> get_map() const;
  // On success, `map` or a later one of its pool survives a power failure.
  [[nodiscard]] Status save_map(const ShardMap& map);
  // Writes one unused byte as `save_map` writes a map, without delaying that. If it fails, the next
  // `save_map` writes again.
  [[nodiscard]] Status probe_disk();

 private:
  [[nodiscard]] Status write_bytes(Bytes bytes, std::size_t offset) const;

  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  std::optional<ShardMap> map_;
  // Of the slot that holds `map_`. Its lowest bit is the slot's index.
  std::uint64_t sequence_ = 0;
  // An earlier process may have ended between a write and its sync.
  bool is_synced_ = false;
};

}  // namespace rackpool::device
