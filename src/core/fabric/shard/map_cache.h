// The latest shard map that a process has seen.
#pragma once

#include <functional>
#include <memory>

#include "core/base/runtime.h"
#include "core/fabric/shard/shard_map.h"

namespace rackpool::shard {

// Sees each map before any call uses it, so that a transport learns the addresses of added devices.
using MapObserver = std::function<void(const ShardMap&)>;

// Thread-safe.
class MapCache {
 public:
  explicit MapCache(const ShardMap& map, MapObserver observe_map = {})
      : first_map_(map),
        observe_map_(std::move(observe_map)),
        version_(map.version),
        map_(std::make_shared<ShardMap>(map)) {
    if (observe_map_) observe_map_(map);
  }

  // For the geometry and the ranges, which never change.
  [[nodiscard]] const ShardMap& get_first_map() const { return first_map_; }
  [[nodiscard]] std::uint64_t get_version() const { return version_.load(); }
  [[nodiscard]] std::shared_ptr<const ShardMap> get_map() {
    const std::scoped_lock lock(mutex_);
    return map_;
  }
  // Ignores anything but a newer map of the same pool.
  void offer_map(Bytes encoded_map) {
    Result<ShardMap> map = ShardMap::decode(encoded_map);
    if (!map || map->geometry.pool_id != first_map_.geometry.pool_id ||
        map->get_shard_count() != first_map_.get_shard_count()) {
      return;
    }
    auto next = std::make_shared<const ShardMap>(std::move(*map));
    const std::scoped_lock lock(mutex_);
    if (next->version <= map_->version) return;
    if (observe_map_) observe_map_(*next);
    map_.swap(next);
    version_.store(map_->version);
  }

 private:
  const ShardMap first_map_;
  const MapObserver observe_map_;
  std::atomic<std::uint64_t> version_;
  Mutex mutex_;
  std::shared_ptr<const ShardMap> map_;
};

}  // namespace rackpool::shard
