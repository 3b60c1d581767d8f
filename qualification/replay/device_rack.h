#pragma once

#include <string_view>

#include "core/base/file_descriptor.h"
#include "rackpool/pool.h"

namespace rackpool::replay {

// The devices of a replay. A process of its own starts them and injects their faults, so that the
// coordinator never waits for a restart. It removes them when this process ends, even by SIGKILL.
class DeviceRack {
 public:
  DeviceRack() = default;
  DeviceRack(const DeviceRack&) = delete;
  DeviceRack& operator=(const DeviceRack&) = delete;
  // No child of this process may be left but the devices' own.
  ~DeviceRack();

  // Call it once, while this process has one thread. `directory` is removed with the devices.
  [[nodiscard]] Status start_devices(const std::filesystem::path& directory,
                                     const PoolOptions& options, std::uint32_t device_count,
                                     bool maps_devices);
  // `kind` is one of `rackpool fault`. Faults take effect in order, and a failure is printed.
  [[nodiscard]] Status request_fault(std::string_view kind, std::uint32_t device_id) const;

 private:
  FileDescriptor socket_;
  pid_t pid_ = 0;
};

}  // namespace rackpool::replay
