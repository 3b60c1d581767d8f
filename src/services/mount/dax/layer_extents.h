// A layer as an EROFS image that consists of sealed ranges of the pool: the pages of its metadata,
// and then one range for each segment with its files' blocks.
//
// Most blocks are in the pages of file contents. The others are the packed files and each file's
// last, partial chunk. A mapping of those would show foreign bytes past the file's end, so they are
// padded with zeros and joined into derived pages.
//
// One node verifies all these pages and publishes the ranges, in a page. The others only pin them.
#pragma once

#include "core/page_cache/page_pins.h"
#include "services/image/store.h"
#include "services/mount/layers/device_mapper.h"

namespace rackpool::mount {

struct PinnedLayer {
  // In image order. Offsets and sizes are multiples of the block size.
  std::vector<page_cache::SealedRange> ranges;
  // The device, in pool offsets. It has `ranges`, and the gaps between those of adjacent segments.
  std::vector<DeviceExtent> targets;
  // Zero if the ranges had been published.
  std::uint64_t verified_bytes = 0;
};

// It refetches no file contents: it fails with `not_found` if such a page is not in the pool.
// Otherwise it fails as PagePinner does.
[[nodiscard]] Result<PinnedLayer> pin_layer(Session& session, std::uint64_t host_token,
                                            const image::Chain& chain, std::uint32_t layer_index);

}  // namespace rackpool::mount
