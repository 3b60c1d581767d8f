// Where the pool has the pages of the layers that this node's containers read.
#pragma once

#include <map>

#include "core/page_cache/page_locations.h"
#include "services/image/format/file_tree.h"
#include "services/image/storage/pool_access.h"
#include "services/support/channel.h"

namespace rackpool::image {

// The locations of up to kPageCount consecutive pages of a layer.
struct LocationChunk {
  static constexpr std::uint32_t kPageCount = 1024;

  // Both have an element for each page.
  std::vector<page_cache::PageLocation> locations;
  // When this node last loaded the page for a miss.
  mutable std::vector<std::atomic<TimePoint>> load_times;
};

// Thread-safe. Only its own threads wait for the pool, and they locate only layers that have
// misses.
class LocationCache {
 public:
  // 16 MiB, for 32 GiB of full pages.
  static constexpr std::size_t kMaxChunkCount = 512;

  // `pool` must outlive it.
  explicit LocationCache(PoolAccess& pool) : pool_(pool) {}
  // Waits only for the requests that have begun.
  ~LocationCache() { is_stopping_ = true; }

  // Returns the chunk that has this page of `layer`, or null.
  [[nodiscard]] std::shared_ptr<const LocationChunk> find_chunk(const LayerTree& layer,
                                                                std::uint32_t page_index);
  // Has that chunk located in the background, unless that was done in the last second. `layer` has
  // its table. A second chunk of a layer shows that its misses are spread, so others follow it.
  void request_chunk(const LayerTree& layer, std::uint32_t page_index);
  // Forgets the locations of that chunk, one of which was wrong.
  void discard_chunk(const LayerTree& layer, std::uint32_t page_index);
  [[nodiscard]] bool has_pending_requests() const;

 private:
  // The layer's identity, and the index of the chunk.
  using ChunkKey = std::pair<Digest, std::uint32_t>;
  struct Entry {
    std::shared_ptr<const LocationChunk> chunk;
    bool is_pending = false;
    TimePoint next_request_time;
    TimePoint use_time;
  };

  // The caller holds `mutex_`. Returns whether the caller must call `submit_chunk`.
  [[nodiscard]] bool mark_pending(const ChunkKey& key, TimePoint now);
  void submit_chunk(const ChunkKey& key, const TablePointer& table);
  void store_chunk(const ChunkKey& key, std::shared_ptr<const LocationChunk> chunk);

  PoolAccess& pool_;
  mutable std::mutex mutex_;
  std::map<ChunkKey, Entry> entries_;
  std::atomic<bool> is_stopping_ = false;
  WorkerPool workers_{2};
};

}  // namespace rackpool::image
