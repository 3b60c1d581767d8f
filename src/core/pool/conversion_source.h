// A stopped pool of one device, from which the shards of several devices are copied.
#pragma once

#include <filesystem>
#include <memory>

#include "core/fabric/shard/shard_map.h"
#include "rackpool/pool.h"

namespace rackpool {

class PoolFile;

// It keeps every node and pool process out of the file.
class ConversionSource {
 public:
  // Migrates a released pool first. Fails with `conflict` if the pool is in use, and with
  // `invalid_argument` if it is native.
  [[nodiscard]] static Result<ConversionSource> open(const std::filesystem::path& path,
                                                     std::uint32_t device_count);
  [[nodiscard]] static Result<bool> is_retired(const std::filesystem::path& path);
  // Makes every copy of the retired file `path` stale, unless that file is gone.
  [[nodiscard]] static Status retire_copies(const std::filesystem::path& path);

  [[nodiscard]] const PoolOptions& get_options() const { return options_; }
  // No shard has a head.
  [[nodiscard]] const ShardMap& get_map() const { return map_; }
  // Fills `memory`, a replica's zeroed image, with `shard` as the file's next writer would find it.
  [[nodiscard]] Status copy_shard(ShardId shard, std::byte* memory) const;
  // The only change of the file. Only `restore_pool` accepts it afterwards.
  [[nodiscard]] Status retire_file() const;

 private:
  std::shared_ptr<const PoolFile> file_;
  PoolOptions options_;
  ShardMap map_;
};

}  // namespace rackpool
