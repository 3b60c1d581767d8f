// Reading a page in one round trip to its own shard, at a location that was found earlier.
//
// A location is only a hint, and checksums cannot validate it: once the segment is reused, another
// tenant's bytes can imitate the page. These invariants do (models/locations.pml):
// 1. A location's slot and generation are loaded in one read section, so both belong to the same
//    use of the segment, and the slot names the start of an object of that use.
// 2. A read loads the segment's permission word, then its generation, and the object, in one read
//    section. If the segment is unretired in the location's generation, it cannot be freed before
//    that section ends, whenever the object is loaded.
// 3. The object's tenant, name and checksums are then verified as in a lookup.
//
// A read may still find a page that has been erased or is being evicted, so only a key that always
// stands for the same bytes may be read this way.
#pragma once

#include <span>

#include "core/fabric/page_placement.h"
#include "rackpool/session.h"

namespace rackpool::page_cache {

// Valid only for the incarnation that found it. Any other misses.
struct PageLocation {
  // Zero if the location is unknown.
  std::uint64_t slot_word = 0;
  // The segment's generation, combined with the pool's id and the incarnation.
  std::uint64_t generation_tag = 0;
  ShardId shard = kRootShard;

  [[nodiscard]] bool is_known() const { return slot_word != 0; }
  friend bool operator==(const PageLocation&, const PageLocation&) = default;
};

inline constexpr std::size_t kMaxLocationBatchSize = 2048;

// Sets the element of `locations` for each of up to kMaxLocationBatchSize `keys`, in two round
// trips. It loads no object, so a location may be that of another key with the same fingerprint.
// Fails with `fenced`.
[[nodiscard]] Status locate_pages(Session& session, std::span<const Key> keys,
                                  std::span<PageLocation> locations);

struct LocatedRead {
  Key key;
  PageLocation location;
  // The page's full size. The range of `offset` and `output` lies inside it.
  std::size_t page_bytes = 0;
  std::size_t offset = 0;
  MutableBytes output;
  // Whether a hit is left out of the node's counters and of the eviction policy.
  bool is_speculative = false;
  // Set by the read. If it is false, `output` is unchanged or zeroed, and only a lookup can tell
  // whether the pool has the page.
  bool is_hit = false;
};

// Returns how many bytes one read section may now transfer. It makes no round trip.
[[nodiscard]] std::size_t get_max_read_bytes(Session& session);

// Performs `reads` in one read section, so the caller bounds the bytes of their outputs. Fails with
// `fenced`, and then has no hit.
[[nodiscard]] Status read_located_pages(Session& session, std::span<LocatedRead> reads);

}  // namespace rackpool::page_cache
