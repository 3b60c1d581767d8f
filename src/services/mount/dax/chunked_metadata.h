// EROFS metadata for file contents that lie at arbitrary blocks. The kernel reads a file's block
// numbers only when the file is read, so a mount costs the same for any size of image.
#pragma once

#include <span>
#include <string>

#include "rackpool/types.h"

namespace rackpool::mount {

// From this size on, a file has a block number for each page instead of each block, which shortens
// its page faults. The blocks of its last page must then be consecutive too.
inline constexpr std::uint64_t kMinPageChunkedFileBytes = 1 << 20;

// `metadata` is LayerTree::get_metadata. For each block that follows it in the layer's image,
// `data_blocks` has that block's distance from the end of the result, in blocks. Directory entries
// refer to the inodes of a copy at `relocation_offset` (inode_relocation.h).
[[nodiscard]] std::string build_chunked_metadata(Bytes metadata,
                                                 std::span<const std::uint32_t> data_blocks,
                                                 std::uint64_t relocation_offset);

}  // namespace rackpool::mount
