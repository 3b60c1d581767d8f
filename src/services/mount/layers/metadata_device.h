// Mounting a layer with its inodes and directories on a second EROFS device, a file on tmpfs.
//
// EROFS reads metadata one block at a time, so each block would cost a FUSE round trip
// (journal/start-processor-time.md).
#pragma once

#include <filesystem>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::mount {

// Added to a layer's number, it names the layer's two-device image. That differs from the plain
// image only by a device table, which maps the metadata after block 0 to the second device.
inline constexpr std::uint64_t kTwoDeviceFlag = std::uint64_t{1} << 62;

[[nodiscard]] std::string get_two_device_name(std::string_view layer_name);

// Turns the first block of a plain image with `metadata_bytes` into that of its two-device image.
void add_device_table(MutableBytes first_block, std::uint64_t metadata_bytes);

// Returns the second device of the two-device image at `image_path`, an unnamed file in
// `tmpfs_directory`. Fails with `not_found` if the plain image is as fast, and with `full` if the
// devices in that file system would exceed 1/64 of the memory or of `cgroup_limit_bytes`.
[[nodiscard]] Result<FileDescriptor> create_metadata_device(
    const std::filesystem::path& image_path, const std::filesystem::path& tmpfs_directory,
    std::uint64_t cgroup_limit_bytes);

}  // namespace rackpool::mount
