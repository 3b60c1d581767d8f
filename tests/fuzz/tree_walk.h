#pragma once

#include <sys/stat.h>

#include "base/errors.h"
#include "image/file_tree.h"
#include "image/resolve_path.h"

namespace rackpool::image::testing {

// Calls every accessor on every inode, and reads all bytes that they return.
inline void walk_tree(const FileTree& tree) {
  std::string text;
  for (InodeNumber inode = 0; inode < tree.get_inode_count(); ++inode) {
    const Attributes attributes = tree.get_attributes(inode);
    RACKPOOL_ASSERT(tree.get_parent(inode) < tree.get_inode_count());
    static_cast<void>(resolve_path(tree, tree.get_link_target(inode)));
    for (const auto& xattr : tree.get_extended_attributes(inode)) {
      text.assign(xattr.name).append(xattr.value);
    }
    for (std::uint32_t index = 0; index < tree.get_child_count(inode); ++index) {
      const DirectoryEntry entry = tree.get_child(inode, index);
      RACKPOOL_ASSERT(entry.inode < tree.get_inode_count() && *entry.name.end() == '\0');
      RACKPOOL_ASSERT(tree.find_child(inode, entry.name).value_or(0) < tree.get_inode_count());
    }
    if (!S_ISREG(attributes.mode) || attributes.size == 0) continue;
    for (const std::uint64_t offset : {std::uint64_t{0}, attributes.size - 1}) {
      const PageSlice slice = tree.locate_bytes(inode, offset);
      RACKPOOL_ASSERT(slice.page_index < tree.get_pages().size() && slice.length > 0 &&
                      slice.offset + slice.length <= kPageBytes);
    }
  }
}

}  // namespace rackpool::image::testing
