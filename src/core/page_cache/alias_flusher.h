// Which sealed pages a host has flushed from its caches of the alias, the second range of physical
// addresses through which its containers load the pool.
//
// Invariant: a prefix is recorded with a generation only if it was flushed after it was sealed in
// that generation, or if that generation has ended. No range is skipped because nobody has read it,
// since speculation fills lines too. models/extents.pml checks the orderings.
#pragma once

#include <functional>
#include <mutex>
#include <unordered_map>

#include "core/page_cache/page_pins.h"

namespace rackpool::page_cache {

// Thread-safe. No call waits for another's flush.
class AliasFlusher {
 public:
  // Removes the lines of the ranges from all caches of this host.
  using Flush = std::function<Status(std::span<const SealedRange>)>;

  // Flushes what is missing of the prefixes that contain `ranges`. It calls `flush` at most once.
  [[nodiscard]] Status flush_ranges(Session& session, std::span<const SealedRange> ranges,
                                    const Flush& flush);
  // The same for about `max_bytes` of any sealed pages, the most recently used first. Returns
  // whether more remain. It reads the words of every segment.
  [[nodiscard]] Result<bool> flush_sealed_pages(Session& session, std::uint64_t max_bytes,
                                                const Flush& flush);

 private:
  struct Prefix {
    std::uint64_t generation = 0;
    std::uint64_t size = 0;
  };

  [[nodiscard]] std::uint64_t get_flushed_bytes(std::uint32_t segment_index,
                                                std::uint64_t generation);

  std::mutex mutex_;
  // By segment index.
  std::unordered_map<std::uint32_t, Prefix> flushed_prefixes_;
};

}  // namespace rackpool::page_cache
