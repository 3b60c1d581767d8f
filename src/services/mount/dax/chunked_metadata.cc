#include "services/mount/dax/chunked_metadata.h"

#include <sys/stat.h>

#include <bit>
#include <unordered_map>
#include <vector>

#include "core/base/errors.h"
#include "services/image/format/erofs_format.h"
#include "services/image/format/table_format.h"

namespace rackpool::mount {
namespace {

namespace erofs = image::erofs;
using erofs::kBlockBytes;
using erofs::kInodeSlotBytes;

// An inode has no space for block numbers, so each that needs some is copied to the end.
class MetadataRewriter {
 public:
  MetadataRewriter(Bytes metadata, std::span<const std::uint32_t> data_blocks,
                   std::uint64_t relocation_offset)
      : bytes_(reinterpret_cast<const char*>(metadata.data()), metadata.size()),
        first_data_block_(metadata.size() / kBlockBytes),
        data_blocks_(data_blocks),
        number_distance_(relocation_offset / kInodeSlotBytes) {}

  std::string rewrite_metadata() {
    auto superblock = read_record<erofs::Superblock>(erofs::kSuperblockOffset);
    superblock.incompatible_features |= erofs::kChunkedFileFeature;
    write_record(erofs::kSuperblockOffset, superblock);
    visit_inode(superblock.root_inode_number);
    new_numbers_[superblock.root_inode_number] = superblock.root_inode_number;
    for (std::size_t index = 0; index < directory_blocks_.size();)
      rewrite_entries(directory_blocks_[index++]);
    bytes_.append(-bytes_.size() % kBlockBytes, '\0');
    for (const auto& [offset, block] : block_numbers_)
      write_record<std::uint32_t>(offset, bytes_.size() / kBlockBytes + block);
    return std::move(bytes_);
  }

 private:
  template <typename Record>
  Record read_record(std::size_t offset) const {
    Record record;
    bytes_.copy(reinterpret_cast<char*>(&record), sizeof record, offset);
    return record;
  }

  template <typename Record>
  void write_record(std::size_t offset, const Record& record) {
    bytes_.replace(offset, sizeof record, reinterpret_cast<const char*>(&record), sizeof record);
  }

  void rewrite_entries(std::size_t offset) {
    const std::size_t end = offset + read_record<erofs::DirectoryEntry>(offset).name_offset;
    for (; offset < end; offset += sizeof(erofs::DirectoryEntry)) {
      auto entry = read_record<erofs::DirectoryEntry>(offset);
      entry.inode_number = visit_inode(entry.inode_number);
      write_record(offset, entry);
    }
  }

  // Returns the inode's new number.
  std::uint64_t visit_inode(std::uint64_t number) {
    const auto [entry, is_new] = new_numbers_.try_emplace(number, number + number_distance_);
    if (!is_new) return entry->second;
    const std::size_t offset = number * kInodeSlotBytes;
    const auto inode = read_record<erofs::Inode>(offset);
    if (S_ISREG(inode.mode) && inode.size != 0)
      entry->second = add_file(offset, inode) / kInodeSlotBytes + number_distance_;
    for (std::uint64_t start = 0; S_ISDIR(inode.mode) && start < inode.size; start += kBlockBytes) {
      directory_blocks_.push_back(erofs::get_content_offset(inode, offset, start));
    }
    return entry->second;
  }

  // Returns the inode's new offset.
  std::size_t add_file(std::size_t offset, erofs::Inode inode) {
    const std::size_t first_index = inode.first_block - first_data_block_;
    RACKPOOL_ASSERT(first_index + erofs::count_blocks(inode.size) <= data_blocks_.size());
    const auto blocks = data_blocks_.subspan(first_index, erofs::count_blocks(inode.size));
    if (blocks.size() == 1) {
      block_numbers_.emplace_back(offset + offsetof(erofs::Inode, first_block), blocks[0]);
      return offset;
    }
    const std::size_t new_offset = bytes_.append(-bytes_.size() % sizeof inode, '\0').size();
    bytes_ += bytes_.substr(offset, get_header_bytes(inode));
    inode.format = erofs::InodeFormat::chunked;
    const std::uint32_t blocks_per_chunk =
        inode.size < kMinPageChunkedFileBytes ? 1 : image::kPageBytes / kBlockBytes;
    // In a chunked inode, this field has the chunk format.
    inode.first_block = std::countr_zero(blocks_per_chunk);
    write_record(new_offset, inode);
    for (std::size_t index = 0; index < blocks.size(); index += blocks_per_chunk) {
      block_numbers_.emplace_back(bytes_.size(), blocks[index]);
      bytes_.append(sizeof(std::uint32_t), '\0');
    }
    return new_offset;
  }

  std::string bytes_;
  std::uint32_t first_data_block_;
  std::span<const std::uint32_t> data_blocks_;
  std::uint64_t number_distance_;
  // By the old number of each visited inode.
  std::unordered_map<std::uint64_t, std::uint64_t> new_numbers_;
  // Offsets in `bytes_`.
  std::vector<std::size_t> directory_blocks_;
  // Offsets in `bytes_`, and the block to write there once its size is final.
  std::vector<std::pair<std::size_t, std::uint32_t>> block_numbers_;
};

}  // namespace

std::string build_chunked_metadata(Bytes metadata, std::span<const std::uint32_t> data_blocks,
                                   std::uint64_t relocation_offset) {
  return MetadataRewriter(metadata, data_blocks, relocation_offset).rewrite_metadata();
}

}  // namespace rackpool::mount
