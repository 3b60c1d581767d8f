#include "heap/thread_cache.h"

#include <algorithm>

namespace rackpool {
namespace {

constexpr std::uint64_t kMaxRefillBytes = std::uint64_t{64} << 10;
constexpr std::uint64_t kMaxRefillCount = 32;
constexpr std::size_t kHintBatchSize = 1024;

void move_to_end(std::vector<PoolOffset>& source, std::vector<PoolOffset>& destination) {
  destination.insert(destination.end(), source.begin(), source.end());
  source.clear();
}

}  // namespace

ThreadCache::ThreadCache(ThreadCacheRegistry& registry) : registry_(registry) {
  const std::lock_guard lock(registry_.mutex_);
  registry_.caches_.push_back(this);
}

ThreadCache::~ThreadCache() {
  const std::lock_guard lock(registry_.mutex_);
  std::erase(registry_.caches_, this);
  move_to_end(hints_, registry_.orphaned_hints_);
  release_blocks();
}

std::optional<Block> ThreadCache::allocate(SizeClass size_class) {
  const std::lock_guard lock(mutex_);
  std::vector<Block>& blocks = blocks_[to_integer(size_class)];
  if (blocks.empty()) {
    const std::uint64_t count = std::clamp<std::uint64_t>(
        registry_.refill_bytes_ / get_block_bytes(size_class), 1, kMaxRefillCount);
    registry_.heap_.allocate_values(size_class, count, blocks);
    registry_.record_activity();
    may_have_blocks_ = true;
    if (blocks.empty()) return std::nullopt;
  }
  const Block block = blocks.back();
  blocks.pop_back();
  if (!blocks.empty())
    registry_.port_.prefetch_cached(blocks.back().offset, get_block_bytes(size_class));
  return block;
}

void ThreadCache::add_hint(PoolOffset block, std::vector<PoolOffset>& batch) {
  const std::lock_guard lock(mutex_);
  hints_.push_back(block);
  if (hints_.size() >= kHintBatchSize) hints_.swap(batch);
  registry_.record_activity();
}

void ThreadCache::release_blocks() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(may_have_blocks_, false)) return;
  for (std::vector<Block>& blocks : blocks_) {
    if (!blocks.empty()) registry_.heap_.release(blocks);
    blocks.clear();
  }
}

ThreadCacheRegistry::ThreadCacheRegistry(Port& port, Heap& heap, const Layout& layout)
    : port_(port),
      heap_(heap),
      refill_bytes_(std::min(kMaxRefillBytes, layout.geometry.get_segment_bytes() / 16)) {}

void ThreadCacheRegistry::release_blocks() {
  const std::lock_guard lock(mutex_);
  for (ThreadCache* cache : caches_) cache->release_blocks();
}

void ThreadCacheRegistry::collect_hints(std::vector<PoolOffset>& hints) {
  const std::lock_guard lock(mutex_);
  move_to_end(orphaned_hints_, hints);
  for (ThreadCache* cache : caches_) {
    const std::lock_guard cache_lock(cache->mutex_);
    move_to_end(cache->hints_, hints);
  }
}

}  // namespace rackpool
