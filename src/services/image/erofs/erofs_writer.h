// Encoding one directory tree as the metadata of an EROFS image.
//
// The image is laid out as:  superblock, inodes | directory and link blocks | file contents
// Only the first two parts are produced. Each file's contents start at a block boundary.
#pragma once

#include <string>
#include <vector>

#include "services/image/erofs/layer_stack.h"

namespace rackpool::image {

struct ErofsImage {
  // Whole blocks. The superblock has no UUID yet.
  std::string metadata;
  // The regular files that have contents, in block order. `first_page` is StackInode's chain-wide
  // index, and `layer_index` is not set.
  std::vector<FileRecord> files;
  std::vector<NameRecord> directories;
};

// Whiteouts and opaque directories get the form that overlayfs reads. Fails with
// `invalid_argument` for what the format cannot hold.
[[nodiscard]] Result<ErofsImage> write_erofs_image(const StackInode& root);

}  // namespace rackpool::image
