// The part of the EROFS on-disk format that RackPool writes. Only images for DAX mounts and
// two-device images use an optional feature, so every kernel with EROFS reads the others. All
// fields are little-endian.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace rackpool::image::erofs {

inline constexpr std::uint32_t kBlockBytes = 4096;
inline constexpr std::uint32_t kSuperblockOffset = 1024;
// An inode's number is its offset in the image divided by this.
inline constexpr std::uint32_t kInodeSlotBytes = 32;
inline constexpr std::uint32_t kXattrAlignmentBytes = 4;
// Zeros that precede the extended attributes of an inode that has any.
inline constexpr std::uint32_t kXattrHeaderBytes = 12;

// By XattrEntry::prefix_index.
inline constexpr std::array<std::string_view, 7> kXattrPrefixes = {
    "",        "user.",    "system.posix_acl_access", "system.posix_acl_default", "trusted.",
    "lustre.", "security."};

[[nodiscard]] constexpr std::uint64_t count_blocks(std::uint64_t size) {
  return size / kBlockBytes + (size % kBlockBytes != 0 ? 1 : 0);
}

// In Superblock::incompatible_features.
inline constexpr std::uint32_t kChunkedFileFeature = 4;
inline constexpr std::uint32_t kDeviceTableFeature = 8;

struct Superblock {
  std::uint32_t magic = 0xE0F5E1E2;
  std::uint32_t checksum = 0;
  std::uint32_t compatible_features = 0;
  std::uint8_t block_size_bits = 12;
  std::uint8_t extension_slot_count = 0;
  std::uint16_t root_inode_number = 0;
  std::uint64_t inode_count = 0;
  std::uint64_t build_time_s = 0;
  std::uint32_t build_time_ns = 0;
  std::uint32_t block_count = 0;
  std::uint32_t first_inode_block = 0;
  std::uint32_t first_shared_xattr_block = 0;
  std::array<std::uint8_t, 16> uuid{};
  std::array<std::uint8_t, 16> volume_name{};
  std::uint32_t incompatible_features = 0;
  std::uint16_t compression_algorithms = 0;
  // The image starts with a DeviceSlot for each.
  std::uint16_t extra_device_count = 0;
  std::array<std::uint8_t, 40> unused{};
};
static_assert(sizeof(Superblock) == 128);

// Maps a range of the image's blocks to the start of an extra device.
struct DeviceSlot {
  std::array<std::uint8_t, 64> tag{};
  std::uint32_t block_count = 0;
  std::uint32_t first_block = 0;
  std::array<std::uint8_t, 56> unused{};
};
static_assert(sizeof(DeviceSlot) == 128);

enum class InodeFormat : std::uint16_t {
  // The contents are consecutive blocks.
  plain = 1,
  // The same, but the last, partial block follows the inode and its extended attributes. It must
  // not cross a block boundary.
  inline_tail = 5,
  // A 32-bit block number for each block follows the inode and its extended attributes.
  // Inode::first_block is zero, which selects chunks of one block.
  chunked = 9,
};

// The extended form of an inode.
struct Inode {
  InodeFormat format = InodeFormat::plain;
  // 0, or 1 + the size of the entries in units of kXattrAlignmentBytes.
  std::uint16_t xattr_unit_count = 0;
  std::uint16_t mode = 0;
  std::uint16_t reserved = 0;
  std::uint64_t size = 0;
  // Of a device: its number.
  std::uint32_t first_block = 0;
  std::uint32_t serial_number = 0;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint64_t modification_time_s = 0;
  std::uint32_t modification_time_ns = 0;
  std::uint32_t link_count = 0;
  std::array<std::uint8_t, 16> unused{};
};
static_assert(sizeof(Inode) == 64);

// Returns the size of the inode with its extended attributes.
[[nodiscard]] constexpr std::size_t get_header_bytes(const Inode& inode) {
  if (inode.xattr_unit_count == 0) return sizeof inode;
  return sizeof inode + kXattrHeaderBytes +
         (inode.xattr_unit_count - std::size_t{1}) * kXattrAlignmentBytes;
}

// Returns where the image has the block of the inode's contents that starts at byte `start`.
[[nodiscard]] constexpr std::uint64_t get_content_offset(const Inode& inode,
                                                         std::uint64_t inode_offset,
                                                         std::uint64_t start) {
  const bool is_inline =
      inode.format == InodeFormat::inline_tail && inode.size - start < kBlockBytes;
  return is_inline ? inode_offset + get_header_bytes(inode)
                   : std::uint64_t{inode.first_block} * kBlockBytes + start;
}

// The name without its prefix, the value and padding follow.
struct XattrEntry {
  std::uint8_t name_size = 0;
  std::uint8_t prefix_index = 0;
  std::uint16_t value_size = 0;
};

// A value of DirectoryEntry::file_type.
inline constexpr std::uint8_t kDirectoryFileType = 2;

// A directory block is an array of these and then their names, without terminators. The entries of
// a directory, with "." and "..", are sorted by name across its blocks.
struct [[gnu::packed]] DirectoryEntry {
  std::uint64_t inode_number = 0;
  // From the start of the block.
  std::uint16_t name_offset = 0;
  std::uint8_t file_type = 0;
  std::uint8_t reserved = 0;
};
static_assert(sizeof(DirectoryEntry) == 12);

}  // namespace rackpool::image::erofs
