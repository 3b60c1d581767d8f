// Mounting a layer with its inodes and directories on a second EROFS device, a file on tmpfs.
//
// EROFS reads metadata one block at a time, so each block would cost a FUSE round trip
// (journal/decisions/start-processor-time.md).
#pragma once

#include <filesystem>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::mount {

// Added to a layer's number, it names the layer's relocated image (inode_relocation.h).
inline constexpr std::uint64_t kRelocatedFlag = std::uint64_t{1} << 61;
// Added too, it names the layer's two-device image. That differs only by a device table, which maps
// both copies of the metadata after block 0 to the second device.
inline constexpr std::uint64_t kTwoDeviceFlag = std::uint64_t{1} << 62;

[[nodiscard]] std::string get_relocated_name(std::string_view layer_name);
[[nodiscard]] std::string get_two_device_name(std::string_view layer_name);

// Turns the first block of a relocated image into that of its two-device image.
void add_device_table(MutableBytes first_block, std::uint64_t metadata_bytes,
                      std::uint64_t relocation_offset);

// Returns the second device of the two-device image at `image_path`, an unnamed file in
// `tmpfs_directory`, for both slots of its table. Fails with `not_found` if the plain image is as
// fast, and with `full` if the devices in that file system would exceed 1/64 of the memory or of
// `cgroup_limit_bytes`.
[[nodiscard]] Result<FileDescriptor> create_metadata_device(
    const std::filesystem::path& image_path, const std::filesystem::path& tmpfs_directory,
    std::uint64_t cgroup_limit_bytes);

}  // namespace rackpool::mount
