#pragma once

#include "base/errors.h"
#include "image/file_tree.h"
#include "image/path.h"

namespace rackpool::image {

// Returns the inode at `path`, which has no symbolic link or "..", or fails with `not_found`.
[[nodiscard]] inline Result<InodeNumber> resolve_path(const FileTree& tree, std::string_view path) {
  InodeNumber current = kRootInode;
  for (const std::string_view name : split_path(path)) {
    const auto child = tree.find_child(current, name);
    if (!child) return make_error(ErrorCode::not_found, concatenate("no file ", path));
    current = *child;
  }
  return current;
}

}  // namespace rackpool::image
