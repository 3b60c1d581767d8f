#include "services/mount/layers/metadata_device.h"

#include <fcntl.h>
#include <sys/statfs.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/units.h"
#include "services/image/format/erofs_format.h"

namespace rackpool::mount {
namespace {

namespace erofs = image::erofs;

// Smaller metadata costs few requests. A start reads little of larger metadata, whose copy would
// take over 10 ms.
constexpr std::size_t kMinDeviceBytes = 32 << 10;
constexpr std::size_t kMaxDeviceBytes = 16 << 20;
// The kernel cannot reclaim a device, not even by killing the node.
constexpr std::size_t kMemoryPerBudgetByte = 64;
constexpr std::size_t kCopyBufferBytes = 128 << 10;
// A first start waits for the copy, and one layer often has most of an image's files.
constexpr std::size_t kCopyThreadCount = 4;
constexpr std::size_t kCopyPartBytes = 8 * kCopyBufferBytes;

// The start of a two-device image.
struct ImageHeader {
  // For the relocated copy, from which the kernel reads inodes, and for the plain image.
  std::array<erofs::DeviceSlot, 2> devices;
  std::array<std::byte, erofs::kSuperblockOffset - sizeof devices> unused{};
  erofs::Superblock superblock;
};

// Before Linux 7.3, EROFS takes only directory blocks from the device.
bool reads_inodes_from_image_cache() {
  utsname kernel{};
  return ::uname(&kernel) != 0 || ::strverscmp(kernel.release, "7.3") < 0;
}

// Concurrent callers can each exceed the budget by one device.
bool fits_budget(const std::filesystem::path& tmpfs_directory, std::uint64_t cgroup_limit_bytes,
                 std::size_t size) {
  struct statfs status{};
  if (::statfs(tmpfs_directory.c_str(), &status) != 0) return false;
  // By default, a tmpfs has half of the memory as its capacity.
  const std::uint64_t memory_bytes = 2 * status.f_blocks * status.f_bsize;
  const std::uint64_t used_bytes = (status.f_blocks - status.f_bfree) * status.f_bsize;
  return used_bytes + size <= std::min(memory_bytes, cgroup_limit_bytes) / kMemoryPerBudgetByte;
}

// `offset` and `end` are positions in `device`, which starts at `image_offset` in `image`.
Status copy_metadata(const FileDescriptor& image, std::uint64_t image_offset,
                     const FileDescriptor& device, std::size_t offset, std::size_t end) {
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(kCopyBufferBytes);
  for (; offset < end; offset += kCopyBufferBytes) {
    const ssize_t count = std::min(kCopyBufferBytes, end - offset);
    if (::pread(image.get(), buffer.get(), count, image_offset + offset) != count ||
        ::pwrite(device.get(), buffer.get(), count, offset) != count) {
      return make_system_error("copy a layer's metadata to its second device");
    }
  }
  return {};
}

}  // namespace

std::string get_relocated_name(std::string_view layer_name) {
  return std::to_string(parse_integer<std::uint64_t>(layer_name).value_or(0) | kRelocatedFlag);
}

std::string get_two_device_name(std::string_view layer_name) {
  return std::to_string(parse_integer<std::uint64_t>(layer_name).value_or(0) | kRelocatedFlag |
                        kTwoDeviceFlag);
}

void add_device_table(MutableBytes first_block, std::uint64_t metadata_bytes,
                      std::uint64_t relocation_offset) {
  ImageHeader header;
  const std::size_t size = std::min(sizeof header, first_block.size());
  std::memcpy(&header, first_block.data(), size);
  for (erofs::DeviceSlot& device : header.devices) {
    device.block_count = erofs::count_blocks(metadata_bytes) - 1;
    // The kernel takes a first block of 0 for a device without addresses.
    device.first_block = 1;
  }
  header.devices.front().first_block += relocation_offset / erofs::kBlockBytes;
  header.superblock.incompatible_features |= erofs::kDeviceTableFeature;
  header.superblock.extra_device_count = header.devices.size();
  std::memcpy(first_block.data(), &header, size);
}

Result<FileDescriptor> create_metadata_device(const std::filesystem::path& image_path,
                                              const std::filesystem::path& tmpfs_directory,
                                              std::uint64_t cgroup_limit_bytes) {
  const bool is_buffered = reads_inodes_from_image_cache();
  const FileDescriptor image(
      ::open(image_path.c_str(), O_RDONLY | O_CLOEXEC | (is_buffered ? 0 : O_DIRECT)));
  // Read-ahead would continue into file contents, whose request can wait for a registry.
  ::posix_fadvise(image.get(), 0, 0, POSIX_FADV_RANDOM);
  erofs::DeviceSlot slot;
  if (::read(image.get(), &slot, sizeof slot) != sizeof slot) {
    return make_system_error(concatenate("read ", image_path));
  }
  const std::size_t size = std::size_t{slot.block_count} * erofs::kBlockBytes;
  if (size < kMinDeviceBytes || size > kMaxDeviceBytes) return make_error(ErrorCode::not_found);
  if (!fits_budget(tmpfs_directory, cgroup_limit_bytes, size)) return make_error(ErrorCode::full);
  FileDescriptor device(::open(tmpfs_directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0400));
  const std::size_t part_count = (size - 1) / kCopyPartBytes + 1;
  RACKPOOL_TRY(run_in_parallel(part_count, kCopyThreadCount, [&](std::size_t index) {
    const std::size_t offset = index * kCopyPartBytes;
    return copy_metadata(image, std::uint64_t{slot.first_block} * erofs::kBlockBytes, device,
                         offset, std::min(size, offset + kCopyPartBytes));
  }));
  return device;
}

}  // namespace rackpool::mount
