#include "services/image/erofs/erofs_writer.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <xxhash.h>

#include <algorithm>
#include <unordered_map>

#include "core/base/errors.h"
#include "services/image/format/erofs_format.h"

namespace rackpool::image {
namespace {

using erofs::count_blocks;
using erofs::kBlockBytes;

constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr std::uint64_t kMaxXattrBytes =
    erofs::kXattrHeaderBytes + (UINT16_MAX - 1) * erofs::kXattrAlignmentBytes;

template <typename Record>
std::string_view view_record(const Record& record) {
  return {reinterpret_cast<const char*>(&record), sizeof record};
}

std::uint8_t encode_file_type(std::uint32_t mode) {
  constexpr std::array<std::uint32_t, 8> kTypes{0,       S_IFREG, S_IFDIR,  S_IFCHR,
                                                S_IFBLK, S_IFIFO, S_IFSOCK, S_IFLNK};
  return (std::ranges::find(kTypes, mode & S_IFMT) - kTypes.begin()) % kTypes.size();
}

Status append_xattr(std::string_view name, std::string_view value, std::string& output) {
  RACKPOOL_TRY(check_limit("an xattr name length", name.size(), kMaxNameBytes));
  RACKPOOL_TRY(check_limit("an xattr value size", value.size(), UINT16_MAX));
  std::uint8_t prefix_index = erofs::kXattrPrefixes.size() - 1;
  while (!name.starts_with(erofs::kXattrPrefixes[prefix_index])) --prefix_index;
  name.remove_prefix(erofs::kXattrPrefixes[prefix_index].size());
  const erofs::XattrEntry entry{static_cast<std::uint8_t>(name.size()), prefix_index,
                                static_cast<std::uint16_t>(value.size())};
  if (output.empty()) output.resize(erofs::kXattrHeaderBytes);
  output.append(view_record(entry)).append(name).append(value);
  output.append(-output.size() % erofs::kXattrAlignmentBytes, '\0');
  return check_limit("the size of a file's extended attributes", output.size(), kMaxXattrBytes);
}

Result<std::string> encode_xattrs(const StackInode& inode) {
  std::string bytes;
  for (const auto& [name, value] : inode.xattrs) RACKPOOL_TRY(append_xattr(name, value, bytes));
  if (inode.is_directory() && inode.is_opaque) {
    RACKPOOL_TRY(append_xattr("trusted.overlay.opaque", "y", bytes));
  }
  return bytes;
}

class ErofsWriter {
 public:
  Result<ErofsImage> write_image(const StackInode& root) {
    list_nodes(root);
    std::uint64_t offset = erofs::kSuperblockOffset + sizeof(erofs::Superblock);
    for (Node& node : nodes_) RACKPOOL_TRY(allocate_inode(node, offset));
    block_count_ = count_blocks(offset);
    for (Node& node : nodes_) {
      if (!node.is_regular()) allocate_blocks(node);
    }
    RACKPOOL_TRY(check_limit("a layer's metadata size", block_count_ * kBlockBytes, UINT32_MAX));
    image_.metadata.resize(block_count_ * kBlockBytes);
    for (Node& node : nodes_) {
      if (node.is_regular()) allocate_blocks(node);
    }
    RACKPOOL_TRY(check_limit("the block count of a layer's files", block_count_, INT32_MAX));
    for (Node& node : nodes_) {
      add_record(node);
      write_node(node);
    }
    const erofs::Superblock superblock{
        .root_inode_number = static_cast<std::uint16_t>(nodes_.front().number),
        .inode_count = nodes_.size(),
        .block_count = static_cast<std::uint32_t>(block_count_)};
    write_bytes(erofs::kSuperblockOffset, view_record(superblock));
    return std::move(image_);
  }

 private:
  struct Node {
    const StackInode* inode = nullptr;
    std::uint32_t parent_index = 0;
    std::uint32_t path_hash = 0;
    // Of a directory: where its entries start in `child_indexes_`.
    std::uint32_t first_child = 0;
    std::uint32_t subdirectory_count = 0;
    std::uint32_t number = 0;
    std::uint32_t first_block = 0;
    std::uint32_t inline_bytes = 0;
    std::uint64_t size = 0;
    // Where the inline bytes start in the image.
    std::uint32_t inline_offset = 0;
    // The first of the node's names, and where it starts in the contents of its parent.
    std::string_view name;
    std::uint32_t name_position = 0;
    // Of a directory: its index in ErofsImage::directories.
    std::uint32_t directory_index = 0;

    [[nodiscard]] bool is_regular() const { return S_ISREG(inode->record.mode); }
  };

  // A directory's entries are adjacent, and directories follow in depth-first order, so that a walk
  // of the tree reads both the metadata and the contents sequentially.
  void list_nodes(const StackInode& root) {
    std::unordered_map<const StackInode*, std::uint32_t> hard_link_indexes;
    nodes_.push_back({&root});
    for (std::vector<std::uint32_t> pending{0}; !pending.empty();) {
      const std::uint32_t directory_index = pending.back();
      pending.pop_back();
      Node& directory = nodes_[directory_index];
      directory.first_child = child_indexes_.size();
      for (const auto& [name, child] : directory.inode->children) {
        std::uint32_t index = nodes_.size();
        if (child->is_directory()) {
          pending.push_back(index);
          ++directory.subdirectory_count;
        } else if (child->record.link_count > 1) {
          index = hard_link_indexes.try_emplace(child, index).first->second;
        }
        child_indexes_.push_back(index);
        if (index < nodes_.size()) continue;
        nodes_.push_back({.inode = child,
                          .parent_index = directory_index,
                          .path_hash = XXH32(name.data(), name.size(), directory.path_hash),
                          .name = name});
      }
      std::reverse(pending.end() - directory.subdirectory_count, pending.end());
    }
  }

  // Places the inode at or after `offset`, which it advances.
  Status allocate_inode(Node& node, std::uint64_t& offset) {
    RACKPOOL_ASSIGN(xattrs, encode_xattrs(*node.inode));
    const std::uint64_t header_bytes = sizeof(erofs::Inode) + xattrs.size();
    node.size = node.is_regular() ? node.inode->record.size : encode_contents(node).size();
    if (!node.is_regular() && header_bytes + node.size % kBlockBytes <= kBlockBytes) {
      node.inline_bytes = node.size % kBlockBytes;
    }
    const std::uint64_t size = header_bytes + node.inline_bytes;
    offset += -offset % erofs::kInodeSlotBytes;
    if (offset % kBlockBytes + size > kBlockBytes) offset += -offset % kBlockBytes;
    node.number = offset / erofs::kInodeSlotBytes;
    node.inline_offset = offset + header_bytes;
    offset += size;
    return {};
  }

  void allocate_blocks(Node& node) {
    if (node.size == node.inline_bytes) return;
    node.first_block = block_count_;
    block_count_ += count_blocks(node.size - node.inline_bytes);
  }

  // The node's parent has its record already.
  void add_record(Node& node) {
    const Node& parent = nodes_[node.parent_index];
    const std::uint32_t block_bytes = parent.size - parent.inline_bytes;
    const NameRecord name{parent.directory_index, static_cast<std::uint8_t>(node.name.size()),
                          node.name_position < block_bytes
                              ? parent.first_block * kBlockBytes + node.name_position
                              : parent.inline_offset + node.name_position - block_bytes};
    if (node.inode->is_directory()) {
      node.directory_index = image_.directories.size();
      image_.directories.push_back(name);
    } else if (node.is_regular() && node.size > 0) {
      const InodeRecord& record = node.inode->record;
      image_.files.push_back({node.size, name, node.path_hash, node.first_block, record.first,
                              static_cast<std::uint16_t>(record.second)});
    }
  }

  // Returns the contents of anything but a regular file.
  std::string encode_contents(Node& node) {
    return node.inode->is_directory() ? encode_directory(node)
                                      : std::string(node.inode->link_target);
  }

  // Also sets `name_position` of the entries.
  std::string encode_directory(Node& directory) {
    using Entry = std::pair<std::string_view, Node*>;
    std::vector<Entry> entries{{".", &directory}, {"..", &nodes_[directory.parent_index]}};
    for (std::size_t index = directory.first_child; const auto& child : directory.inode->children) {
      entries.emplace_back(child.first, &nodes_[child_indexes_[index++]]);
    }
    std::ranges::inplace_merge(entries, entries.begin() + 2, {}, &Entry::first);

    std::string bytes;
    for (std::span remaining(entries); !remaining.empty();) {
      std::size_t count = 0;
      for (std::size_t size = 0; count < remaining.size(); ++count) {
        size += sizeof(erofs::DirectoryEntry) + remaining[count].first.size();
        if (size > kBlockBytes) break;
      }
      bytes.append(-bytes.size() % kBlockBytes, '\0');
      std::uint16_t name_offset = count * sizeof(erofs::DirectoryEntry);
      for (const auto& [name, node] : remaining.first(count)) {
        bytes += view_record(erofs::DirectoryEntry{node->number, name_offset,
                                                   encode_file_type(node->inode->record.mode)});
        name_offset += name.size();
      }
      for (const auto& [name, node] : remaining.first(count)) {
        if (&nodes_[node->parent_index] == &directory && name == node->name) {
          node->name_position = bytes.size();
        }
        bytes += name;
      }
      remaining = remaining.subspan(count);
    }
    return bytes;
  }

  void write_node(Node& node) {
    const InodeRecord& record = node.inode->record;
    const std::string xattrs = *encode_xattrs(*node.inode);
    erofs::Inode inode{.size = node.size,
                       .first_block = node.first_block,
                       .serial_number = node.number,
                       .uid = record.uid,
                       .gid = record.gid};
    if (node.inline_bytes > 0) inode.format = erofs::InodeFormat::inline_tail;
    if (!xattrs.empty()) {
      inode.xattr_unit_count =
          1 + (xattrs.size() - erofs::kXattrHeaderBytes) / erofs::kXattrAlignmentBytes;
    }
    inode.mode = record.mode;
    if (S_ISCHR(record.mode) || S_ISBLK(record.mode)) {
      inode.first_block = makedev(record.first, record.second);
    }
    inode.modification_time_s = record.modification_time_ns / kNanosecondsPerSecond;
    inode.modification_time_ns = record.modification_time_ns % kNanosecondsPerSecond;
    inode.link_count = S_ISDIR(record.mode) ? 2 + node.subdirectory_count : record.link_count;

    const std::uint64_t offset = std::uint64_t{node.number} * erofs::kInodeSlotBytes;
    write_bytes(offset, view_record(inode));
    write_bytes(offset + sizeof inode, xattrs);
    if (node.is_regular()) return;
    const std::string contents = encode_contents(node);
    const std::size_t block_bytes = contents.size() - node.inline_bytes;
    write_bytes(offset + sizeof inode + xattrs.size(),
                std::string_view(contents).substr(block_bytes));
    write_bytes(std::uint64_t{node.first_block} * kBlockBytes, {contents.data(), block_bytes});
  }

  void write_bytes(std::uint64_t offset, std::string_view bytes) {
    RACKPOOL_ASSERT(is_range_inside(offset, bytes.size(), image_.metadata.size()));
    bytes.copy(image_.metadata.data() + offset, bytes.size());
  }

  // The root is first. A deque keeps references valid while it grows.
  std::deque<Node> nodes_;
  // Indexes into `nodes_`, in the order of each directory's StackInode::children.
  std::vector<std::uint32_t> child_indexes_;
  std::uint64_t block_count_ = 0;
  ErofsImage image_;
};

}  // namespace

Result<ErofsImage> write_erofs_image(const StackInode& root) {
  return ErofsWriter().write_image(root);
}

}  // namespace rackpool::image
