// What a session keeps for itself, so that most writes take no lock that other threads use.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "heap/heap.h"

namespace rackpool {

class ThreadCacheRegistry;

// Value blocks that are ready for drafts, and unlinked blocks whose hints are not sent yet. One
// thread uses it; the registry empties it from another.
class ThreadCache {
 public:
  explicit ThreadCache(ThreadCacheRegistry& registry);
  ThreadCache(const ThreadCache&) = delete;
  ~ThreadCache();

  // Returns nullopt if the heap needs another segment.
  [[nodiscard]] std::optional<Block> allocate(SizeClass size_class);
  // Queues a hint. If that completes a batch, moves the batch to `batch`, which must be empty.
  void add_hint(PoolOffset block, std::vector<PoolOffset>& batch);

 private:
  friend class ThreadCacheRegistry;
  void release_blocks();

  ThreadCacheRegistry& registry_;
  Mutex mutex_;
  std::array<std::vector<Block>, kSizeClassCount> blocks_;
  bool may_have_blocks_ = false;
  std::vector<PoolOffset> hints_;
};

// Thread-safe.
class ThreadCacheRegistry {
 public:
  ThreadCacheRegistry(Port& port, Heap& heap, const Layout& layout);

  // Returns every cached block to the heap.
  void release_blocks();
  // Moves every queued hint to `hints`.
  void collect_hints(std::vector<PoolOffset>& hints);

  // Whether any thread has allocated or unlinked since the last `consume_activity`.
  [[nodiscard]] bool has_activity() const { return has_activity_.load(); }
  [[nodiscard]] bool consume_activity() { return has_activity_.exchange(false); }
  void record_activity() {
    if (!has_activity()) has_activity_.store(true);
  }

 private:
  friend class ThreadCache;

  Port& port_;
  Heap& heap_;
  // How many bytes of one size class a cache takes from the heap at a time.
  std::uint64_t refill_bytes_;
  alignas(kLineBytes) std::atomic<bool> has_activity_{false};
  alignas(kLineBytes) Mutex mutex_;
  std::vector<ThreadCache*> caches_;
  // Those of destroyed caches.
  std::vector<PoolOffset> orphaned_hints_;
};

}  // namespace rackpool
