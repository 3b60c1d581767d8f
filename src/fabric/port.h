// A node's view of the pool: its private cache in front of its link. Every access of the layers
// above goes through this class.
#pragma once

#include <memory>
#include <span>

#include "base/runtime.h"
#include "fabric/link.h"

namespace rackpool {

// One cached load of a batch. The range may be unaligned.
struct CachedLoad {
  PoolOffset offset;
  MutableBytes output;
  // Whether `invalidate` and `barrier` on the range precede the load.
  bool invalidate_first = false;
};

// Thread-safe. A detached port is silent: cache hits succeed, misses and uncached operations
// return all-ones, and flushes are dropped. Only `is_attached` tells.
class Port {
 public:
  Port(std::unique_ptr<Link> link, const Geometry& geometry, Runtime& runtime, CacheMode cache_mode,
       std::size_t cache_bytes);
  ~Port();

  [[nodiscard]] const Geometry& get_geometry() const;
  [[nodiscard]] Incarnation get_incarnation() const;

  // A thread calls this before its first access. Later calls cost one comparison.
  void register_thread();

  // Cached access to segments. A batch of loads takes at most one round trip.
  void load(PoolOffset offset, MutableBytes output);
  void load_batch(std::span<const CachedLoad> loads);
  // `offset` and the size of `bytes` are multiples of kLineBytes.
  void store(PoolOffset offset, Bytes bytes);
  // Both are complete only after the calling thread's next `barrier`.
  void flush(PoolOffset offset, std::uint64_t size);
  void invalidate(PoolOffset offset, std::uint64_t size);
  void barrier();
  // Announces an access to the range. It has no effect on what any operation returns.
  void prefetch(PoolOffset offset, std::uint64_t size);

  // Uncached, sequentially consistent access to words. Each call is one round trip.
  [[nodiscard]] std::uint64_t load_word(PoolOffset offset);
  void store_word(PoolOffset offset, std::uint64_t value);
  // Both return the previous value.
  [[nodiscard]] std::uint64_t compare_exchange(PoolOffset offset, std::uint64_t expected,
                                               std::uint64_t desired);
  std::uint64_t fetch_add(PoolOffset offset, std::uint64_t addend);
  void execute(std::span<WordOperation> operations);
  // Loads `words.size()` consecutive words, in no particular order.
  void load_words(PoolOffset offset, std::span<std::uint64_t> words);
  // Loads the 8 words of each of the `lines` into `words`, in no particular order.
  void load_word_lines(std::span<const PoolOffset> lines, std::span<std::uint64_t> words);

  // One round trip, ordered after every earlier access of the calling thread. If it returns true,
  // none of those accesses was lost.
  [[nodiscard]] bool is_attached();
  void revoke(std::span<const Incarnation> incarnations);
  void detach();

  // Issues `count` random stores through this port, inside and outside its fault box.
  void inject_wild_stores(std::uint64_t seed, std::uint32_t count);
};

}  // namespace rackpool
