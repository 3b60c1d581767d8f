// Inode numbers that differ between layers (journal/bugs/repeated-inode-numbers.md).
//
// containerd takes files with equal st_ino for hard links of one file, whatever their st_dev is.
// An EROFS inode's number is its offset, so a layer's relocated image repeats the plain image at an
// offset that depends on the layer, and its directory entries refer to the inodes of that copy.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "services/image/format/file_tree.h"

namespace rackpool::mount {

// Returns where the copy starts, a multiple of the block size. It must be the same in every mount
// and release, because overlayfs stores a file's inode number when it copies the file up.
[[nodiscard]] std::uint64_t compute_relocation_offset(const image::LayerTree& layer);

// Whether hard-linked files of two layers have the same inode number. Returns nullopt if that
// depends on a table that `tree` lacks or cannot read.
[[nodiscard]] std::optional<bool> has_colliding_hard_links(const image::FileTree& tree);

// The directory entries of one layer. Thread-safe.
class EntryRelocator {
 public:
  // `bytes` are those at `offset` of the plain image of `layer`, which has its table. Makes their
  // entries refer to the copy, except for the root, whose number in the superblock has 16 bits.
  // Fails if the table is damaged.
  [[nodiscard]] Status relocate_entries(const image::LayerTree& layer, std::uint64_t offset,
                                        MutableBytes bytes);

 private:
  [[nodiscard]] Status build_index(const image::LayerTree& layer);

  // Guards the members below until the first successful call has set them.
  std::mutex mutex_;
  std::optional<std::uint64_t> root_number_;
  // Where each directory block starts in the metadata, in ascending order.
  std::vector<std::uint64_t> block_offsets_;
};

}  // namespace rackpool::mount
