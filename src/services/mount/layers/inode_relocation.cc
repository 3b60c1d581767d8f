#include "services/mount/layers/inode_relocation.h"

#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <set>

#include "core/base/errors.h"
#include "services/image/format/erofs_format.h"

namespace rackpool::mount {
namespace {

namespace erofs = image::erofs;
using erofs::kBlockBytes;
using erofs::kInodeSlotBytes;

// Copies start in this range of inode numbers. It lies above those of a writable layer on ext4 of
// up to 36 TiB. With 4 GiB of metadata after it, a number still fits the st_ino of a 32-bit
// program.
constexpr std::uint64_t kFirstInodeNumber = 0x9000'0000;
constexpr std::uint64_t kEndInodeNumber = 0xF000'0000;
// A shift by this many bytes keeps the low 32 bits of each inode number.
constexpr std::uint64_t kNumberPeriodBytes = std::uint64_t{kInodeSlotBytes} << 32;

// The metadata comes from the pool, so a record outside of it reads as the default one.
template <typename Record>
Record read_record(Bytes metadata, std::uint64_t offset) {
  Record record;
  if (image::is_range_inside(offset, sizeof record, metadata.size())) {
    std::memcpy(&record, &metadata[offset], sizeof record);
  }
  return record;
}

std::uint64_t get_root_number(Bytes metadata) {
  return read_record<erofs::Superblock>(metadata, erofs::kSuperblockOffset).root_inode_number;
}

// Calls `visit_entry` with the offset and the value of each entry of one directory block.
void visit_entries(Bytes metadata, std::uint64_t offset, const auto& visit_entry) {
  const std::uint64_t end =
      offset + read_record<erofs::DirectoryEntry>(metadata, offset).name_offset % kBlockBytes;
  for (; offset < end; offset += sizeof(erofs::DirectoryEntry)) {
    visit_entry(offset, read_record<erofs::DirectoryEntry>(metadata, offset));
  }
}

std::vector<std::uint64_t> list_directory_blocks(Bytes metadata) {
  std::set<std::uint64_t> block_offsets;
  for (std::vector<std::uint64_t> pending{get_root_number(metadata)}; !pending.empty();) {
    const std::uint64_t inode_offset = pending.back() * kInodeSlotBytes;
    pending.pop_back();
    const auto inode = read_record<erofs::Inode>(metadata, inode_offset);
    for (std::uint64_t start = 0; start < inode.size; start += kBlockBytes) {
      const std::uint64_t offset = erofs::get_content_offset(inode, inode_offset, start);
      // "." and ".." lead to directories that have been visited.
      if (offset >= metadata.size() || !block_offsets.insert(offset).second) break;
      visit_entries(metadata, offset, [&](std::uint64_t, const erofs::DirectoryEntry& entry) {
        if (entry.file_type == erofs::kDirectoryFileType) pending.push_back(+entry.inode_number);
      });
    }
  }
  return {block_offsets.begin(), block_offsets.end()};
}

// Returns the relocated numbers of the files that have several names.
std::set<std::uint64_t> list_linked_inodes(const image::LayerTree& layer, Bytes metadata) {
  const std::uint64_t distance = compute_relocation_offset(layer) / kInodeSlotBytes;
  std::set<std::uint64_t> numbers;
  for (const std::uint64_t offset : list_directory_blocks(metadata)) {
    visit_entries(metadata, offset, [&](std::uint64_t, const erofs::DirectoryEntry& entry) {
      const auto inode = read_record<erofs::Inode>(metadata, entry.inode_number * kInodeSlotBytes);
      if (!S_ISDIR(inode.mode) && inode.link_count > 1)
        numbers.insert(entry.inode_number + distance);
    });
  }
  return numbers;
}

// Returns an upper bound of the offsets of the copy's inodes.
std::uint64_t compute_inode_end_offset(const image::LayerTree& layer) {
  return compute_relocation_offset(layer) +
         (layer.has_table() ? layer.get_metadata_bytes() : layer.get_image_bytes());
}

}  // namespace

std::optional<bool> has_colliding_hard_links(const image::FileTree& tree) {
  const std::vector<std::uint32_t> indexes = tree.list_mounted_layers();
  std::set<std::uint64_t> numbers;
  for (const std::uint32_t index : indexes) {
    const image::LayerTree& layer = tree.layers[index];
    const auto overlaps_layer = [&](std::uint32_t other_index) {
      const image::LayerTree& other = tree.layers[other_index];
      return other_index != index &&
             compute_relocation_offset(other) < compute_inode_end_offset(layer) &&
             compute_relocation_offset(layer) < compute_inode_end_offset(other);
    };
    if (std::ranges::none_of(indexes, overlaps_layer)) continue;
    if (!layer.has_table()) return std::nullopt;
    const Result<image::TableBytes> metadata = layer.read_metadata();
    if (!metadata) return std::nullopt;
    for (const std::uint64_t number : list_linked_inodes(layer, metadata->get_bytes())) {
      if (!numbers.insert(number).second) return true;
    }
  }
  return false;
}

std::uint64_t compute_relocation_offset(const image::LayerTree& layer) {
  constexpr std::uint64_t kBlockCount =
      (kEndInodeNumber - kFirstInodeNumber) * kInodeSlotBytes / kBlockBytes;
  const auto words = std::bit_cast<std::array<std::uint64_t, 4>>(layer.get_identity().bytes);
  const std::uint64_t offset =
      kFirstInodeNumber * kInodeSlotBytes + words[0] % kBlockCount * kBlockBytes;
  // No read may extend from the plain image into the copy.
  constexpr std::uint64_t kMaxUnshiftedImageBytes = kNumberPeriodBytes / 2;
  return offset + (layer.get_image_bytes() + kMaxUnshiftedImageBytes) / kNumberPeriodBytes *
                      kNumberPeriodBytes;
}

Status EntryRelocator::build_index(const image::LayerTree& layer) {
  const std::lock_guard lock(mutex_);
  if (root_number_) return {};
  RACKPOOL_ASSIGN(metadata, layer.read_metadata());
  block_offsets_ = list_directory_blocks(metadata.get_bytes());
  root_number_ = get_root_number(metadata.get_bytes());
  return {};
}

Status EntryRelocator::relocate_entries(const image::LayerTree& layer, std::uint64_t offset,
                                        MutableBytes bytes) {
  RACKPOOL_TRY(build_index(layer));
  const std::uint64_t distance = compute_relocation_offset(layer) / kInodeSlotBytes;
  std::array<std::byte, kBlockBytes> buffer;
  // No directory block crosses a block boundary.
  for (auto block = std::ranges::lower_bound(block_offsets_, offset - offset % kBlockBytes);
       block != block_offsets_.end() && *block < offset + bytes.size(); ++block) {
    const MutableBytes entries = std::span(buffer).first(std::min<std::uint64_t>(
        kBlockBytes - *block % kBlockBytes, layer.get_metadata_bytes() - *block));
    RACKPOOL_TRY(layer.read_metadata(*block, entries));
    visit_entries(entries, 0, [&](std::uint64_t entry_offset, const erofs::DirectoryEntry& entry) {
      if (+entry.inode_number == root_number_) return;
      for (std::uint64_t position = *block + entry_offset;
           const std::byte byte :
           std::bit_cast<std::array<std::byte, 8>>(entry.inode_number + distance)) {
        if (position >= offset && position - offset < bytes.size()) bytes[position - offset] = byte;
        ++position;
      }
    });
  }
  return {};
}

}  // namespace rackpool::mount
