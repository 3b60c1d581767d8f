// The cache's general path: fills and write-backs are Link calls, which may block or switch fibers.
// It serves TCP, the simulator, injected faults and adversarial mode.
#pragma once

#include <span>
#include <vector>

#include "core/base/owner_table.h"
#include "core/base/runtime.h"
#include "core/base/thread_arena.h"
#include "core/fabric/cache/cache_adversary.h"
#include "core/fabric/cache/cache_storage.h"
#include "core/fabric/cache/metered_link.h"

namespace rackpool {

// Receives how many of a batch's first loads are complete, while the rest is in flight. It must not
// use the port. If the link is lost afterwards, the outputs of those loads may become all-ones.
using LoadObserver = std::function<void(std::size_t completed_count)>;

// Thread-safe. Every range lies inside the pool.
class LinkCache {
 public:
  LinkCache(CacheStorage& storage, MeteredLink& link, Runtime& runtime, const Geometry& geometry,
            CacheMode mode);

  // `word_read`, if set, bypasses the cache, and shares the round trip of the fills.
  void load_batch(std::span<const CachedLoad> loads, const LoadObserver& observer = {},
                  const LineRead* word_read = nullptr);
  void store(PoolOffset offset, Bytes bytes);
  // Completes at the calling thread's next `barrier`, or earlier.
  void flush(PoolRange range, bool should_invalidate);
  void barrier();
  [[nodiscard]] bool has_pending_flushes() const {
    return pending_count_.load(std::memory_order_acquire) != 0;
  }

 private:
  using WriterTable = OwnerTable<CacheGroup::kMaxWriterCount>;
  using WriterSet = decltype(CacheGroup::writers);

  struct Flush {
    PoolRange range;
    bool should_invalidate = false;
    std::uint64_t thread_id = 0;
    std::uint64_t serial = 0;
  };
  // Lines of one chunk that were missing when the group had `generation`.
  struct Fill {
    CacheChunk chunk;
    std::uint64_t mask;
    std::uint32_t generation;
    // The position of its load in the batch, or 0 for a speculative fill.
    std::uint32_t load_index;
    // Where the chunk's first byte goes, or null for a speculative fill.
    std::byte* output;
    // Where the link puts the lines.
    std::byte* lines = nullptr;

    // Whether the lines are exactly the output, so that the link can read straight into it.
    [[nodiscard]] bool is_in_place() const {
      return output != nullptr && mask == chunk.get_mask() &&
             (chunk.begin | chunk.end) % kLineBytes == 0;
    }
    [[nodiscard]] std::size_t get_size() const { return std::popcount(mask) * kLineBytes; }
  };

  void plan_load(const CachedLoad& load, std::uint32_t load_index, ArenaVector<Fill>& fills);
  void plan_speculative_fill(PoolRange range, ArenaVector<Fill>& fills);
  void execute_fills(std::span<Fill> fills, const LoadObserver& observer = {},
                     const LineRead* word_read = nullptr);
  // Copies the received lines to the output and the cache.
  void complete_fill(const Fill& fill);

  // Returns when no line that `select(chunk, dirty_or_writing)` picks in `flushes` is dirty or
  // being written. Without other writers of those lines, that takes one round trip.
  template <typename Selector>
  void write_back(std::span<const Flush> flushes, Selector select);
  // Returns whether the caller has waited for one of `writers`, at its own real-time priority.
  [[nodiscard]] bool try_wait_for_writer(const WriterSet& writers, std::size_t& previous_index);
  void write_back_resident(std::span<const Flush> flushes);
  void complete_flushes(std::span<const Flush> flushes);
  [[nodiscard]] bool try_store(const CacheChunk& chunk, const std::byte* source);

  CacheStorage& storage_;
  MeteredLink& link_;
  CacheAdversary adversary_;
  EventCount write_completions_;
  WriterTable writer_table_;

  // Never held across a Link call.
  Mutex pending_mutex_;
  // A flush stays listed until it is complete, so that a concurrent barrier cannot overtake it.
  std::vector<Flush> pending_flushes_;
  std::uint64_t next_flush_serial_ = 0;
  std::atomic<std::size_t> pending_count_{0};
};

}  // namespace rackpool
