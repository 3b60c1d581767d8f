// Reads a chain's EROFS images and merges them as overlayfs does, for programs that cannot mount.
#pragma once

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cstring>
#include <deque>
#include <map>

#include "core/base/errors.h"
#include "services/image/format/erofs_format.h"
#include "services/image/format/file_tree.h"
#include "services/image/format/path.h"

namespace rackpool::image {

struct MergedFile {
  // Returns the part of a regular file that starts at `offset` and fits in `output`.
  [[nodiscard]] ImageRange get_range(std::uint64_t offset, MutableBytes output) const {
    return {layer_index, image_offset + offset,
            output.first(std::min(output.size(), size - std::min(offset, size)))};
  }

  std::uint32_t mode = 0;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint32_t link_count = 0;
  std::uint64_t size = 0;
  std::int64_t modification_time_ns = 0;
  std::uint32_t device_minor = 0;
  std::uint32_t layer_index = 0;
  std::uint64_t inode_number = 0;
  // Of a directory: its entry "..".
  std::uint64_t parent_number = 0;
  // Where the contents of a regular file start in the layer's image.
  std::uint64_t image_offset = 0;
  std::string link_target;
  std::map<std::string, std::string> xattrs;
  std::map<std::string, const MergedFile*, std::less<>> children;
};

// Aborts on an image that the kernel would refuse.
class MergedTree {
 public:
  explicit MergedTree(const FileTree& tree) {
    std::vector<Location> roots;
    for (const std::uint32_t index : tree.list_mounted_layers()) {
      metadata_[index] = tree.layers[index].read_metadata().value();
      const auto superblock =
          read_record<erofs::Superblock>(get_metadata(index), erofs::kSuperblockOffset);
      roots.emplace_back(index, superblock.root_inode_number);
    }
    for (pending_.emplace_back(&root_, roots); !pending_.empty(); pending_.pop_front()) {
      merge_directory(*pending_.front().first, pending_.front().second);
    }
  }
  MergedTree(const MergedTree&) = delete;

  // `path` has no symbolic link or "..".
  [[nodiscard]] Result<const MergedFile*> find_file(std::string_view path) const {
    const MergedFile* file = &root_;
    for (const std::string_view name : split_path(path)) {
      const auto child = file->children.find(name);
      if (child == file->children.end()) {
        return make_error(ErrorCode::not_found, concatenate("no file ", path));
      }
      file = child->second;
    }
    return file;
  }

  [[nodiscard]] const MergedFile& get_root() const { return root_; }
  // Returns every visible inode but the root, as the values of a map.
  [[nodiscard]] const auto& get_files() const { return files_; }

 private:
  // A layer's index and an inode's number.
  using Location = std::pair<std::uint32_t, std::uint64_t>;

  static constexpr const char* kOpaqueName = "trusted.overlay.opaque";

  template <typename Record>
  static Record read_record(std::string_view bytes, std::size_t offset) {
    Record record;
    RACKPOOL_ASSERT(bytes.copy(reinterpret_cast<char*>(&record), sizeof record, offset) ==
                    sizeof record);
    return record;
  }

  std::string_view get_metadata(std::uint32_t layer_index) const {
    const Bytes bytes = metadata_.at(layer_index).get_bytes();
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }

  // A directory has its raw contents as `link_target`.
  MergedFile read_inode(Location location) const {
    const std::string_view bytes = get_metadata(location.first);
    std::size_t offset = location.second * erofs::kInodeSlotBytes;
    const auto inode = read_record<erofs::Inode>(bytes, offset);
    MergedFile file{inode.mode, inode.uid, inode.gid, inode.link_count, inode.size};
    file.modification_time_ns =
        inode.modification_time_s * 1'000'000'000 + inode.modification_time_ns;
    file.device_minor = minor(inode.first_block);
    std::tie(file.layer_index, file.inode_number) = location;
    file.image_offset = std::uint64_t{inode.first_block} * erofs::kBlockBytes;

    offset += sizeof inode;
    if (inode.xattr_unit_count != 0) {
      offset += erofs::kXattrHeaderBytes;
      const std::size_t end = offset + (inode.xattr_unit_count - 1UL) * erofs::kXattrAlignmentBytes;
      while (offset < end) offset += read_xattr(bytes.substr(offset, end - offset), file);
    }
    if (S_ISDIR(inode.mode) || S_ISLNK(inode.mode)) {
      const bool has_tail = inode.format == erofs::InodeFormat::inline_tail;
      const std::size_t tail_bytes = has_tail ? inode.size % erofs::kBlockBytes : 0;
      RACKPOOL_ASSERT(offset % erofs::kBlockBytes + tail_bytes <= erofs::kBlockBytes);
      file.link_target.append(bytes, file.image_offset, inode.size - tail_bytes)
          .append(bytes, offset, tail_bytes);
    }
    return file;
  }

  // Returns the size of the entry.
  static std::size_t read_xattr(std::string_view bytes, MergedFile& file) {
    const auto entry = read_record<erofs::XattrEntry>(bytes, 0);
    file.xattrs.emplace(concatenate(erofs::kXattrPrefixes.at(entry.prefix_index),
                                    bytes.substr(sizeof entry, entry.name_size)),
                        bytes.substr(sizeof entry + entry.name_size, entry.value_size));
    const std::size_t size = sizeof entry + entry.name_size + entry.value_size;
    return size + -size % erofs::kXattrAlignmentBytes;
  }

  std::map<std::string, std::uint64_t> read_entries(Location directory) const {
    std::map<std::string, std::uint64_t> numbers;
    const std::string contents = read_inode(directory).link_target;
    for (std::size_t start = 0; start < contents.size(); start += erofs::kBlockBytes) {
      const auto block = std::string_view(contents).substr(start, erofs::kBlockBytes);
      const auto read_entry = std::bind_front(read_record<erofs::DirectoryEntry>, block);
      for (std::size_t offset = 0, end = read_entry(0).name_offset; offset < end;) {
        const erofs::DirectoryEntry entry = read_entry(offset);
        offset += sizeof entry;
        const std::size_t name_end =
            offset < end ? read_entry(offset).name_offset : block.find('\0', entry.name_offset);
        const std::string name(block.substr(0, name_end).substr(entry.name_offset));
        RACKPOOL_ASSERT(numbers.empty() || numbers.rbegin()->first < name);
        numbers[name] = entry.inode_number;
      }
    }
    RACKPOOL_ASSERT(numbers.erase(".") == 1 && numbers.contains(".."));
    return numbers;
  }

  void merge_directory(MergedFile& directory, const std::vector<Location>& sources) {
    std::map<std::string, std::vector<Location>> locations_by_name;
    for (const Location& source : sources) {
      for (const auto& [name, number] : read_entries(source)) {
        locations_by_name[name].emplace_back(source.first, number);
      }
    }
    if (const auto parents = locations_by_name.extract("..")) {
      directory.parent_number = parents.mapped().front().second;
    }
    for (const auto& [name, locations] : locations_by_name) {
      MergedFile top = read_inode(locations.front());
      if (S_ISCHR(top.mode) && top.image_offset == 0) continue;  // A whiteout.
      MergedFile& file = files_.try_emplace(locations.front(), std::move(top)).first->second;
      directory.children[name] = &file;
      if (!S_ISDIR(file.mode)) continue;
      auto& merged_locations = pending_.emplace_back(&file, 0).second;
      for (const Location& location : locations) {
        const MergedFile lower = read_inode(location);
        if (S_ISDIR(lower.mode)) merged_locations.push_back(location);
        if (!S_ISDIR(lower.mode) || lower.xattrs.contains(kOpaqueName)) break;
      }
      file.link_target.clear();
      file.xattrs.erase(kOpaqueName);
      if (merged_locations.size() > 1) file.link_count = 1;
    }
  }

  std::map<std::uint32_t, TableBytes> metadata_;
  MergedFile root_{S_IFDIR | 0755};
  std::map<Location, MergedFile> files_;
  std::deque<std::pair<MergedFile*, std::vector<Location>>> pending_;
};

}  // namespace rackpool::image
