#pragma once

#include <filesystem>

#include "core/base/file_descriptor.h"
#include "qualification/replay/device_rack.h"
#include "rackpool/pool.h"
#include "tools/rack/process.h"

namespace rackpool::replay {

// A temporary rack directory whose pool has no name: only a file descriptor holds it. The kernel
// therefore frees the pool when this process and its children exit, even by SIGKILL.
class PrivateRack {
 public:
  PrivateRack() = default;
  PrivateRack(const PrivateRack&) = delete;
  PrivateRack& operator=(const PrivateRack&) = delete;
  ~PrivateRack();

  // Call it once. The pool's memory is allocated here, as hardware's is, and not at its first use.
  [[nodiscard]] Status create_rack(const std::filesystem::path& parent_directory,
                                   const PoolOptions& options, std::uint32_t device_count = 1,
                                   bool maps_devices = false);
  // Returns an unnamed file of at least `size` bytes in the same kind of memory as the pool.
  [[nodiscard]] Result<FileDescriptor> create_memory_file(std::uint64_t size) const;

  // Requires several devices.
  [[nodiscard]] const DeviceRack& get_devices() const { return *devices_; }

  // Valid in this process and in its children.
  [[nodiscard]] PoolLocation get_location() const { return {.rack_directory = directory_}; }

 private:
  [[nodiscard]] Result<FileDescriptor> create_unnamed_pool(const PoolOptions& options) const;
  [[nodiscard]] Status start_pool_process();

  std::filesystem::path directory_;
  FileDescriptor pool_file_;
  // That of a native pool. It dies with this process.
  ChildProcess pool_process_;
  std::unique_ptr<DeviceRack> devices_;
};

}  // namespace rackpool::replay
