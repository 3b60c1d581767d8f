// A layer's EROFS image as a sequence of whole blocks of pages in the pool.
//
// Most blocks are in the pages of file contents. The others are the metadata, the packed files and
// each file's last, partial block. A mapping of those would show foreign bytes past the file's end,
// so they are padded with zeros and joined into further pages. Every node derives the same ones.
#pragma once

#include "services/image/store.h"

namespace rackpool::image {

struct BlockMap {
  // `offset` and `size` are bytes, and multiples of the block size.
  struct Extent {
    std::size_t page_index = 0;
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
  };

  // The `size` of each is that of the prefix which `extents` use.
  std::vector<PageRecord> pages;
  // In image order, without gaps.
  std::vector<Extent> extents;
};

// Inserts the derived pages that the pool lacks. It never asks a registry: it fails with
// `not_found` if it needs a page that is not in the pool.
[[nodiscard]] Result<BlockMap> build_block_map(Session& session, const Chain& chain,
                                               std::uint32_t layer_index);

}  // namespace rackpool::image
