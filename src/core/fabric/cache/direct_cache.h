// The cache's hot path: fast mode on a pool that is mapped into this process. Fills are copies
// under the group lock, and invalidations of clean lines complete at once.
#pragma once

#include <span>

#include "core/fabric/cache/cache_storage.h"
#include "core/fabric/device.h"

namespace rackpool {

// Thread-safe. A call returns false if it needs or meets a write-back, or finds the port detached.
// The caller then repeats the whole operation through LinkCache.
class DirectCache {
 public:
  DirectCache(CacheStorage& storage, const Device& device, Incarnation incarnation);

  // Also returns false if a range lies outside the pool.
  [[nodiscard]] bool load_batch(std::span<const CachedLoad> loads) const {
    return load_batch_(*this, loads);
  }
  [[nodiscard]] bool store(PoolOffset offset, Bytes bytes) const;
  [[nodiscard]] bool flush(PoolOffset offset, std::uint64_t size, bool should_invalidate) const;

 private:
  // Defined in direct_cache.cc, once for each vector width.
  template <std::size_t kVectorBytes>
  friend struct DirectLoader;
  using LoadBatchFunction = bool (*)(const DirectCache&, std::span<const CachedLoad>);

  [[nodiscard]] bool is_attached() const { return port_word_.load() == attached_word_; }

  CacheStorage& storage_;
  const std::byte* memory_;
  PoolOffset end_offset_;
  std::atomic_ref<std::uint64_t> port_word_;
  std::uint64_t attached_word_;
  LoadBatchFunction load_batch_;
};

}  // namespace rackpool
