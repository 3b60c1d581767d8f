// Flushing ranges of the pool at the physical addresses that containers use.
//
// mmap of a block device maps the page cache, so this mounts an EROFS image whose only file covers
// the device. The image's metadata is in the pool's spare page, which never changes. A temporary
// process maps the file, because its unmount waits uninterruptibly for any page that a container's
// pipe references.
#pragma once

#include "core/fabric/transport/native/device_alias.h"
#include "services/mount/layers/device_mapper.h"

namespace rackpool::mount {

// The mode of the keeper's program that calls `run_alias_flush` with its next argument.
inline constexpr const char* kFlushAliasArgument = "--flush-alias";
// Starts the name of a flush's device, whose extents need no pins.
inline constexpr const char* kAliasDeviceName = "alias";

// A node's view of the two devices that have its pool's memory.
struct DaxDevices {
  std::filesystem::path pool_device;
  native::DeviceDescription pool;
  dev_t alias_device = 0;
  DeviceMapper mapper;
};

// Fails unless the alias device shows the same pool with DAX. With `is_background`, the flush has
// the lowest priority.
[[nodiscard]] Status flush_alias(const DaxDevices& devices, std::span<const DeviceExtent> ranges,
                                 bool is_background);

[[noreturn]] void run_alias_flush(const std::string& device_path);

}  // namespace rackpool::mount
