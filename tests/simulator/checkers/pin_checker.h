// The pages that hosts have mapped. A mapping outlives its node's incarnation and process.
#pragma once

#include <algorithm>
#include <set>

#include "core/layout/layout.h"
#include "core/page_cache/alias_flusher.h"
#include "simulator/engine/simulated_pool.h"

namespace rackpool::simulation {

class PinChecker {
 public:
  struct Mapping {
    std::uint64_t host_token;
    std::uint64_t offset;
    std::vector<std::byte> bytes;
  };

  // What one process knows about its host's cache of the alias, and that cache. It is the worst
  // one: each line is filled again right after its flush, and is never evicted.
  struct AliasCache {
    page_cache::AliasFlusher flusher;
    // The prefix of each segment up to its last flushed byte.
    std::map<SegmentId, std::vector<std::byte>> prefixes;
  };

  PinChecker(const SimulatedPool& pool, Recorder& recorder, const Layout& layout)
      : pool_(pool), recorder_(recorder), layout_(layout) {}

  void check_bytes() const {
    for (const Mapping& mapping : mappings) {
      const PoolOffset offset{mapping.offset};
      const Device& device = pool_.get_device();
      const PoolOffset word =
          layout_.geometry.get_permission_offset(layout_.get_segment_id(offset));
      const std::uint64_t position = mapping.offset % layout_.geometry.get_segment_bytes();
      if (Permission::decode(device.get_word(word).load()).sealed_bytes <
          position + mapping.bytes.size())
        recorder_.report_violation("pins", "the mapped page at ", format_hex(mapping.offset),
                                   " is unsealed or retired");
      if (!std::equal(mapping.bytes.begin(), mapping.bytes.end(), device.get_address(offset)))
        recorder_.report_violation("pins", "the mapped page at ", format_hex(mapping.offset),
                                   " has changed");
    }
  }

  void refill_cache(AliasCache& cache, const page_cache::SealedRange& range) const {
    std::copy_n(pool_.get_device().get_address(PoolOffset{range.offset}), range.size,
                get_cached_bytes(cache, range.offset, range.size).begin());
  }

  void add_mapping(AliasCache& cache, Mapping mapping) {
    if (!std::ranges::equal(mapping.bytes,
                            get_cached_bytes(cache, mapping.offset, mapping.bytes.size())))
      recorder_.report_violation("pins", "the mapped page at ", format_hex(mapping.offset),
                                 " has other bytes in its host's cache");
    mappings.push_back(std::move(mapping));
  }

  std::map<const Process*, AliasCache> alias_caches;
  // By source index: the range that a node has verified last.
  std::map<std::uint32_t, page_cache::SealedRange> published_ranges;
  std::vector<Mapping> mappings;
  // Stands for each process's mutex around pinning and releasing.
  std::set<const Process*> busy_processes;

 private:
  // The range must lie in one segment. Bytes that were never flushed are zero.
  MutableBytes get_cached_bytes(AliasCache& cache, std::uint64_t offset, std::size_t size) const {
    const SegmentId segment = layout_.get_segment_id(PoolOffset{offset});
    const std::uint64_t position = offset - to_integer(layout_.get_segment_offset(segment));
    std::vector<std::byte>& prefix = cache.prefixes[segment];
    prefix.resize(std::max(prefix.size(), position + size));
    return std::span(prefix).subspan(position, size);
  }

  const SimulatedPool& pool_;
  Recorder& recorder_;
  const Layout& layout_;
};

}  // namespace rackpool::simulation
