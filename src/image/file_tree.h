// The merged, immutable file tree of a layer chain, as overlayfs would show it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "image/table_file.h"
#include "rackpool/result.h"

namespace rackpool::image {

// Numbers are dense, from kRootInode, and depend only on the chain's diffIDs: they are equal on
// every node and after a restart. Hard links share a number.
using InodeNumber = std::uint32_t;
inline constexpr InodeNumber kRootInode = 0;

struct Attributes {
  // The type and permission bits of stat's st_mode.
  std::uint32_t mode = 0;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint32_t link_count = 0;
  std::uint64_t size = 0;
  // Nanoseconds since 1970, never negative. Also stands for the access and change times.
  std::int64_t modification_time_ns = 0;
  std::uint32_t device_major = 0;
  std::uint32_t device_minor = 0;
};

struct DirectoryEntry {
  // Followed by a zero byte.
  std::string_view name;
  InodeNumber inode = 0;
};

struct ExtendedAttribute {
  std::string_view name;
  std::string_view value;
};

// The part of a file's contents that lies in one page.
struct PageSlice {
  // An index into FileTree::get_pages.
  std::uint32_t page_index = 0;
  std::uint32_t offset = 0;
  std::uint32_t length = 0;
};

// A view of a tree table, whose bytes must outlive it. No method blocks or touches the pool.
// Each `inode` argument must be below get_inode_count(). Thread-safe.
class FileTree {
 public:
  // Checks every reference inside `table`, so that no later call can leave its bounds.
  [[nodiscard]] static Result<FileTree> parse(Bytes table);

  [[nodiscard]] std::uint32_t get_inode_count() const { return inodes_.size(); }
  [[nodiscard]] Attributes get_attributes(InodeNumber inode) const;

  // Returns nullopt if `directory` has no such entry or is not a directory. "." and ".." are not
  // entries.
  [[nodiscard]] std::optional<InodeNumber> find_child(InodeNumber directory,
                                                      std::string_view name) const;
  // Returns 0 unless `directory` is a directory.
  [[nodiscard]] std::uint32_t get_child_count(InodeNumber directory) const;
  // `index` is below get_child_count(directory). Entries are sorted by name.
  [[nodiscard]] DirectoryEntry get_child(InodeNumber directory, std::uint32_t index) const;
  // The root is its own parent.
  [[nodiscard]] InodeNumber get_parent(InodeNumber directory) const;

  // Followed by a zero byte. Empty unless `inode` is a symbolic link.
  [[nodiscard]] std::string_view get_link_target(InodeNumber inode) const;
  [[nodiscard]] std::vector<ExtendedAttribute> get_extended_attributes(InodeNumber inode) const;

  // Returns the bytes from `offset` to the end of their page or of the file. `offset` is below the
  // size of the regular file `file`.
  [[nodiscard]] PageSlice locate_bytes(InodeNumber file, std::uint64_t offset) const;
  // The pages of all layers, bottom layer first.
  [[nodiscard]] std::span<const PageRecord> get_pages() const { return shared_.pages; }
  // For each layer, the index in get_pages() of its first page.
  [[nodiscard]] std::span<const std::uint32_t> get_layer_offsets() const { return layer_offsets_; }

 private:
  [[nodiscard]] bool is_inode_valid(const InodeRecord& inode) const;

  std::span<const InodeRecord> inodes_;
  std::span<const ChildRecord> children_;
  SharedSections shared_;
  std::span<const std::uint32_t> layer_offsets_;
};

}  // namespace rackpool::image
