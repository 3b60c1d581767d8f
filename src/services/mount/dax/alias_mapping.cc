#include "services/mount/dax/alias_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <cstring>

#include "core/base/errors.h"
#include "services/image/format/erofs_format.h"

namespace rackpool::mount {
namespace {

namespace erofs = image::erofs;
using erofs::kBlockBytes;

constexpr const char* kAliasDeviceName = "alias";
constexpr const char* kFileName = "p";

// The start of the image's first block. The file has all other blocks.
struct ImageMetadata {
  std::array<char, erofs::kSuperblockOffset> unused{};
  erofs::Superblock superblock;
  erofs::Inode root;
  erofs::DirectoryEntry entry;
  std::array<char, erofs::kInodeSlotBytes - sizeof entry> name{kFileName[0]};
  erofs::Inode file;
};

ImageMetadata make_metadata(std::uint64_t file_bytes) {
  return {
      .superblock = {.root_inode_number = offsetof(ImageMetadata, root) / erofs::kInodeSlotBytes,
                     .inode_count = 2,
                     .block_count = static_cast<std::uint32_t>(file_bytes / kBlockBytes + 1)},
      .root = {.format = erofs::InodeFormat::inline_tail,
               .mode = S_IFDIR | 0500,
               .size = sizeof(erofs::DirectoryEntry) + 1,
               .link_count = 2},
      .entry = {offsetof(ImageMetadata, file) / erofs::kInodeSlotBytes,
                sizeof(erofs::DirectoryEntry)},
      .file = {.mode = S_IFREG | 0400, .size = file_bytes, .first_block = 1, .link_count = 1}};
}

// The mount has no mount point, so the end of the process leaves none behind.
Result<FileDescriptor> open_image_file(const std::string& device_path) {
  const FileDescriptor context(::fsopen("erofs", FSOPEN_CLOEXEC));
  if (!context ||
      ::fsconfig(context.get(), FSCONFIG_SET_STRING, "source", device_path.c_str(), 0) != 0 ||
      ::fsconfig(context.get(), FSCONFIG_SET_STRING, "dax", "always", 0) != 0 ||
      ::fsconfig(context.get(), FSCONFIG_SET_FLAG, "ro", nullptr, 0) != 0 ||
      ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return make_system_error("mount the fsdax device, which must start with the pool");
  }
  const FileDescriptor root(::fsmount(context.get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_RDONLY));
  FileDescriptor file(::openat(root.get(), kFileName, O_RDONLY | O_CLOEXEC));
  struct statx status{};
  if (!file || ::statx(file.get(), "", AT_EMPTY_PATH, 0, &status) != 0)
    return make_system_error("open the pool on the fsdax device");
  // On a device without DAX, EROFS ignores the option.
  if ((status.stx_attributes & STATX_ATTR_DAX) == 0)
    return make_error(ErrorCode::invalid_argument, "the fsdax device does not support DAX");
  return file;
}

}  // namespace

Result<AliasMapping> AliasMapping::create(const DeviceMapper& mapper,
                                          const std::filesystem::path& pool_device,
                                          const native::DeviceDescription& pool,
                                          dev_t alias_device) {
  const std::uint64_t file_bytes = pool.end_position - kBlockBytes;
  const ImageMetadata metadata = make_metadata(file_bytes);
  RACKPOOL_TRY(native::write_spare_page(pool_device, std::as_bytes(std::span(&metadata, 1))));
  const std::array<DeviceExtent, 2> extents{
      {{pool.spare_page_position, kBlockBytes}, {kBlockBytes, file_bytes}}};
  RACKPOOL_ASSIGN(device, mapper.create_device(kAliasDeviceName, alias_device, extents));
  RACKPOOL_ASSIGN(file, open_image_file(device.path));
  void* const address = ::mmap(nullptr, file_bytes, PROT_READ, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return make_system_error("map the fsdax device");
  // A core dump would hold every tenant's bytes.
  ::madvise(address, file_bytes, MADV_DONTDUMP);
  AliasMapping mapping;
  mapping.address_.reset(address, [file_bytes](void* start) { ::munmap(start, file_bytes); });
  return mapping;
}

Status AliasMapping::invalidate_and_verify(std::uint64_t position, Bytes expected) const {
  std::byte* const address = static_cast<std::byte*>(address_.get()) + position - kBlockBytes;
  // One call instead of a fault for each page, and an error instead of SIGBUS.
  if (::madvise(address, expected.size(), MADV_POPULATE_READ) != 0)
    return make_system_error(concatenate("map position ", position, " of the fsdax device"));
  native::invalidate_alias({address, expected.size()});
  if (std::memcmp(address, expected.data(), expected.size()) == 0) return {};
  return make_error(ErrorCode::corrupt,
                    concatenate("the fsdax device differs from the pool at position ", position));
}

}  // namespace rackpool::mount
