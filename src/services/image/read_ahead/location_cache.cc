#include "services/image/read_ahead/location_cache.h"

#include <algorithm>

#include "core/base/errors.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kChunkPageCount = LocationChunk::kPageCount;
static_assert(kChunkPageCount <= page_cache::kMaxLocationBatchSize);
constexpr Duration kMinRequestInterval = 1s;
// How many further chunks one request adds. A chunk costs the link 128 KiB for each index level.
constexpr std::size_t kMaxFurtherChunkCount = 8;

std::uint64_t count_pages(const TableReader& table) {
  return table.get_sections().count_records<PageRecord>(TreeSection::pages);
}

Result<std::shared_ptr<const LocationChunk>> locate_chunk(PoolAccess& pool, TableReader& table,
                                                          std::uint64_t chunk_index) {
  const std::uint64_t first_page = chunk_index * kChunkPageCount;
  std::vector<PageRecord> pages(
      std::min<std::uint64_t>(kChunkPageCount, count_pages(table) - first_page));
  RACKPOOL_TRY(table.read_bytes(
      table.get_sections().get_range(TreeSection::pages).offset + first_page * sizeof(PageRecord),
      std::as_writable_bytes(std::span(pages))));
  std::vector<Key> keys;
  keys.reserve(pages.size());
  for (const PageRecord& page : pages) keys.push_back(make_content_key(page.digest));
  LocationChunk chunk{std::vector<page_cache::PageLocation>(pages.size()),
                      std::vector<std::atomic<TimePoint>>(pages.size())};
  for (std::atomic<TimePoint>& time : chunk.load_times) time = TimePoint::min();
  RACKPOOL_TRY(pool.run_once(
      [&](Session& session) { return page_cache::locate_pages(session, keys, chunk.locations); }));
  return std::make_shared<const LocationChunk>(std::move(chunk));
}

}  // namespace

std::shared_ptr<const LocationChunk> LocationCache::find_chunk(const LayerTree& layer,
                                                               std::uint32_t page_index) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find({layer.get_identity(), page_index / kChunkPageCount});
  if (entry == entries_.end()) return nullptr;
  entry->second.use_time = std::chrono::steady_clock::now();
  const std::shared_ptr<const LocationChunk>& chunk = entry->second.chunk;
  return chunk && page_index % kChunkPageCount < chunk->locations.size() ? chunk : nullptr;
}

void LocationCache::request_chunk(const LayerTree& layer, std::uint32_t page_index) {
  const TimePoint now = std::chrono::steady_clock::now();
  const Digest& identity = layer.get_identity();
  const std::uint32_t chunk_count = (count_pages(*layer.get_table()) - 1) / kChunkPageCount + 1;
  std::vector<ChunkKey> keys{{identity, page_index / kChunkPageCount}};
  {
    const std::scoped_lock lock(mutex_);
    const auto first_entry = entries_.lower_bound({identity, 0});
    const bool is_spread = first_entry != entries_.end() && first_entry->first.first == identity &&
                           !entries_.contains(keys[0]);
    if (!mark_pending(keys[0], now)) return;
    // A prediction evicts nothing.
    for (std::uint32_t distance = 1;
         is_spread && distance < chunk_count && keys.size() <= kMaxFurtherChunkCount &&
         entries_.size() < kMaxChunkCount;
         ++distance) {
      const ChunkKey key{identity, (keys[0].second + distance) % chunk_count};
      if (!entries_.contains(key) && mark_pending(key, now)) keys.push_back(key);
    }
  }
  for (const ChunkKey& key : keys) submit_chunk(key, layer.get_table());
}

bool LocationCache::mark_pending(const ChunkKey& key, TimePoint now) {
  if (entries_.size() == kMaxChunkCount && !entries_.contains(key)) {
    const auto oldest = std::ranges::min_element(entries_, {}, [](const auto& entry) {
      return entry.second.is_pending ? TimePoint::max() : entry.second.use_time;
    });
    // Misses that are spread over more pages than the cache holds would each replace a chunk.
    constexpr Duration kMinIdleDuration = 10s;
    if (oldest->second.is_pending || now - oldest->second.use_time < kMinIdleDuration) return false;
    entries_.erase(oldest);
  }
  Entry& entry = entries_[key];
  if (entry.is_pending || now < entry.next_request_time) return false;
  entry.use_time = now;
  return entry.is_pending = true;
}

void LocationCache::submit_chunk(const ChunkKey& key, const TablePointer& table) {
  std::future<Status> task = workers_.submit_task([this, key, table] {
    if (is_stopping_) return;
    PoolAccess::mark_background_thread();
    const auto locate = [&] { return locate_chunk(pool_, *table, key.second); };
    store_chunk(key, catch_exceptions(locate).value_or(nullptr));
  });
  // At the thread limit, the task has failed without running.
  if (task.wait_for(0s) == std::future_status::ready && !task.get()) store_chunk(key, nullptr);
}

void LocationCache::store_chunk(const ChunkKey& key, std::shared_ptr<const LocationChunk> chunk) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_.at(key);
  entry.chunk = std::move(chunk);
  entry.is_pending = false;
  entry.next_request_time = std::chrono::steady_clock::now() + kMinRequestInterval;
}

void LocationCache::discard_chunk(const LayerTree& layer, std::uint32_t page_index) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find({layer.get_identity(), page_index / kChunkPageCount});
  if (entry != entries_.end()) entry->second.chunk = nullptr;
}

bool LocationCache::has_pending_requests() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(entries_, [](const auto& entry) { return entry.second.is_pending; });
}

}  // namespace rackpool::image
