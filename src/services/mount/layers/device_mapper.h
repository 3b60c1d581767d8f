// Read-only block devices that the kernel's device mapper joins from ranges of another device.
#pragma once

#include <sys/types.h>

#include <set>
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

// A second copy of a device's extents (inode_relocation.h).
struct DeviceCopy {
  // Where it starts, or 0 for none.
  std::uint64_t offset = 0;
  // Every target must support DAX, so the space before the copy repeats this many bytes from the
  // start of the underlying device. They have no pins, and no block number refers to them.
  std::uint64_t filler_bytes = 0;
};

// The device cannot be removed while `descriptor` is open.
struct OpenDevice {
  std::string path;
  FileDescriptor descriptor;
};

struct DeviceTable {
  bool has_targets = false;
  // Zero if the device has no extents, as after `revoke_device`.
  dev_t underlying_device = 0;
  std::vector<DeviceExtent> extents;
};

// Fails unless the kernel keeps a mounted device in use for as long as any of its DAX pages has a
// reference, such as that of a pipe after vmsplice.
[[nodiscard]] Status check_kernel_tracks_dax_pages();

// The devices of one node of one pool. They outlive the process. Thread-safe.
class DeviceMapper {
 public:
  [[nodiscard]] static Result<DeviceMapper> open(std::uint64_t pool_id, NodeId node_id);
  // The devices of all pools and nodes on this host. Each name starts with "POOL_ID-NODE_ID-".
  [[nodiscard]] static Result<DeviceMapper> open_all();

  // The device has a new name that starts with `name_prefix`, and is removed once it is unused.
  // Mount it only once: a second mount would wait for the unmount of the first, which waits for
  // every reference to its pages.
  [[nodiscard]] Result<OpenDevice> create_device(std::string_view name_prefix,
                                                 dev_t underlying_device,
                                                 std::span<const DeviceExtent> extents,
                                                 DeviceCopy copy = {}) const;
  [[nodiscard]] Result<std::set<std::string>> list_devices() const;
  // The table of a device that has been removed is empty.
  [[nodiscard]] Result<DeviceTable> read_table(std::string_view name) const;
  // The kernel removes the device as soon as its file system has no mount, no open file and no
  // referenced page in any namespace. A kernel that cannot tell keeps it until the host restarts.
  void remove_when_unused(std::string_view name) const;
  // Returns the names of the devices that remain.
  [[nodiscard]] Result<std::set<std::string>> remove_unused_devices() const;
  // Afterwards every read and page fault of the device fails. Existing page table entries remain.
  [[nodiscard]] Status revoke_device(std::string_view name) const;

 private:
  struct Reply;

  // Fails with `not_found` if there is no such device.
  [[nodiscard]] Result<Reply> send_command(unsigned long command, std::string_view name,
                                           std::uint32_t flags = 0, std::string_view targets = {},
                                           std::uint32_t target_count = 0) const;
  [[nodiscard]] Result<Reply> replace_table(std::string_view name, std::string_view targets,
                                            std::uint32_t target_count) const;

  FileDescriptor control_;
  std::string prefix_;
};

}  // namespace rackpool::mount
