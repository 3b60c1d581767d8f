#include "image/file_tree.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/errors.h"
#include "image/limits.h"

namespace rackpool::image {

Result<FileTree> FileTree::parse(Bytes table) {
  RACKPOOL_ASSIGN(sections, TableSections::parse(table));
  FileTree tree;
  sections.get_records(TreeSection::inodes, tree.inodes_);
  sections.get_records(TreeSection::children, tree.children_);
  sections.get_records(TreeSection::xattrs, tree.shared_.xattrs);
  sections.get_records(TreeSection::strings, tree.shared_.strings);
  sections.get_records(TreeSection::pages, tree.shared_.pages);
  sections.get_records(TreeSection::layer_offsets, tree.layer_offsets_);

  const auto is_child_valid = [&](const ChildRecord& child) {
    return child.inode < tree.inodes_.size() && child.name.length > 0 &&
           child.name.length <= kMaxNameBytes && tree.shared_.is_string_valid(child.name);
  };
  const auto is_inode_valid = [&](const InodeRecord& inode) { return tree.is_inode_valid(inode); };
  const bool do_layers_cover_pages =
      tree.layer_offsets_.empty() ? tree.shared_.pages.empty() : tree.layer_offsets_[0] == 0;
  if (tree.inodes_.empty() || !S_ISDIR(tree.inodes_[kRootInode].mode) || !do_layers_cover_pages ||
      !std::ranges::is_sorted(tree.layer_offsets_) || !tree.shared_.are_records_valid() ||
      !std::ranges::all_of(tree.inodes_, is_inode_valid) ||
      !std::ranges::all_of(tree.children_, is_child_valid)) {
    return make_error(ErrorCode::corrupt, "a tree table has an invalid record");
  }
  return tree;
}

bool FileTree::is_inode_valid(const InodeRecord& inode) const {
  if ((inode.mode & S_IFMT) == 0 || !shared_.is_inode_valid(inode)) return false;
  return !S_ISDIR(inode.mode) || (is_range_inside(inode.first, inode.second, children_.size()) &&
                                  inode.size < inodes_.size() && S_ISDIR(inodes_[inode.size].mode));
}

Attributes FileTree::get_attributes(InodeNumber inode) const {
  constexpr std::uint64_t kDirectoryBytes = 4096;
  const InodeRecord& record = inodes_[inode];
  const bool is_device = S_ISCHR(record.mode) || S_ISBLK(record.mode);
  return {.mode = record.mode,
          .uid = record.uid,
          .gid = record.gid,
          .link_count = record.link_count,
          .size = S_ISDIR(record.mode) ? kDirectoryBytes : record.size,
          .modification_time_ns = record.modification_time_ns,
          .device_major = is_device ? record.first : 0,
          .device_minor = is_device ? record.second : 0};
}

std::optional<InodeNumber> FileTree::find_child(InodeNumber directory,
                                                std::string_view name) const {
  if (get_child_count(directory) == 0) return std::nullopt;
  const auto children = children_.subspan(inodes_[directory].first, inodes_[directory].second);
  const auto get_name = [&](const ChildRecord& child) { return shared_.get_string(child.name); };
  const auto found = std::ranges::lower_bound(children, name, {}, get_name);
  if (found == children.end() || get_name(*found) != name) return std::nullopt;
  return found->inode;
}

std::uint32_t FileTree::get_child_count(InodeNumber directory) const {
  return S_ISDIR(inodes_[directory].mode) ? inodes_[directory].second : 0;
}

DirectoryEntry FileTree::get_child(InodeNumber directory, std::uint32_t index) const {
  const ChildRecord& child = children_[inodes_[directory].first + index];
  return {shared_.get_string(child.name), child.inode};
}

InodeNumber FileTree::get_parent(InodeNumber directory) const {
  return S_ISDIR(inodes_[directory].mode) ? inodes_[directory].size : kRootInode;
}

std::string_view FileTree::get_link_target(InodeNumber inode) const {
  const InodeRecord& record = inodes_[inode];
  return S_ISLNK(record.mode) ? shared_.get_string({record.first, record.second}) : "";
}

std::vector<ExtendedAttribute> FileTree::get_extended_attributes(InodeNumber inode) const {
  const InodeRecord& record = inodes_[inode];
  std::vector<ExtendedAttribute> attributes;
  for (const XattrRecord& xattr : shared_.xattrs.subspan(record.first_xattr, record.xattr_count)) {
    attributes.push_back({shared_.get_string(xattr.name), shared_.get_string(xattr.value)});
  }
  return attributes;
}

PageSlice FileTree::locate_bytes(InodeNumber file, std::uint64_t offset) const {
  const InodeRecord& record = inodes_[file];
  const std::uint64_t position = record.second + offset;
  const std::uint32_t page_offset = position % kPageBytes;
  return {.page_index = static_cast<std::uint32_t>(record.first + position / kPageBytes),
          .offset = page_offset,
          .length = static_cast<std::uint32_t>(
              std::min<std::uint64_t>(kPageBytes - page_offset, record.size - offset))};
}

}  // namespace rackpool::image
