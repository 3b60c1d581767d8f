// Keeping pages at their offsets in a native pool, so that the node's host can map them.
//
// Pins last until they are released: a fence or the end of the process does not release them. A
// `host_token` is not zero, and is the same for all boots of one host. A node must not release pins
// while it pins.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "rackpool/session.h"

namespace rackpool::page_cache {

// Bytes of one segment that no node can write to while the segment has `generation`.
struct SealedRange {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::uint32_t segment_index = 0;
  std::uint64_t generation = 0;
};

// One thread uses it at a time. It is invalid after the node's next `release_pins`.
class PagePinner {
 public:
  PagePinner(Session& session, std::uint64_t host_token)
      : session_(session), host_token_(host_token) {}

  // Pins the page's segment, fills `output` with the page's first bytes, and returns their
  // range. Fails with `not_found` if the page is absent or
  // shorter, with `full` at the limit on pins, and with `conflict` if another host has this node's
  // pins. Any call may leave further segments pinned.
  [[nodiscard]] Result<SealedRange> pin_page(Key key, MutableBytes output);
  // Pins `ranges`, which `pin_page` has verified on any node, without reading them. `witnesses` has
  // the key of one page in each. Fails as `pin_page` does, and with `not_found` if a segment may
  // have been reused.
  [[nodiscard]] Status pin_ranges(std::span<const SealedRange> ranges,
                                  std::span<const Key> witnesses);

 private:
  [[nodiscard]] Status pin_segments(std::span<const SealedRange> ranges);

  Session& session_;
  std::uint64_t host_token_;
  // By pinned segment: a lower bound of its sealed prefix.
  std::map<std::uint32_t, SealedRange> sealed_prefixes_;
};

[[nodiscard]] std::uint64_t get_pool_id(Session& session);

// Releases the node's pins, except those of the segments that contain `retained_offsets`. It leaves
// the pins of another host alone, and those of a lost host word unless some are retained. Without
// `host_token`, the caller states that their host is cut off.
[[nodiscard]] Status release_pins(Session& session, std::optional<std::uint64_t> host_token,
                                  std::span<const std::uint64_t> retained_offsets = {});

// A weaker hold, for any pool.
// For `duration`, the segments of the present pages among `keys` are evicted only for an insert
// that waits for space which no other segment can supply. Returns how many are present.
[[nodiscard]] Result<std::size_t> retain_pages(Session& session, std::span<const Key> keys,
                                               Duration duration);

}  // namespace rackpool::page_cache
