// Read-only block devices that the kernel's device mapper joins from ranges of another device.
#pragma once

#include <sys/types.h>

#include <span>
#include <string>
#include <vector>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::mount {

// Bytes of the underlying device. Both fields are multiples of its sector size.
struct DeviceExtent {
  std::uint64_t position = 0;
  std::uint64_t size = 0;
};

// The device cannot be removed while `descriptor` is open.
struct OpenDevice {
  std::string path;
  FileDescriptor descriptor;
};

// The devices of one node of one pool. They outlive the process. Thread-safe.
class DeviceMapper {
 public:
  [[nodiscard]] static Result<DeviceMapper> open(std::uint64_t pool_id, NodeId node_id);

  // Fails unless `create_device` has completed for `name`.
  [[nodiscard]] Result<OpenDevice> open_device(std::string_view name) const;
  // Replaces any unused device of that name.
  [[nodiscard]] Result<OpenDevice> create_device(std::string_view name, dev_t underlying_device,
                                                 std::span<const DeviceExtent> extents) const;
  // Returns the names of the devices that remain. The kernel keeps a device in use until its file
  // system has no mount, no open file and no mapping in any namespace.
  [[nodiscard]] Result<std::vector<std::string>> remove_unused_devices() const;
  // Returns the position of each extent.
  [[nodiscard]] Result<std::vector<std::uint64_t>> list_positions(std::string_view name) const;

 private:
  struct Reply;

  [[nodiscard]] Result<Reply> send_command(unsigned long command, std::string_view name,
                                           std::uint32_t flags = 0, std::string_view targets = {},
                                           std::uint32_t target_count = 0) const;

  FileDescriptor control_;
  std::string prefix_;
};

}  // namespace rackpool::mount
