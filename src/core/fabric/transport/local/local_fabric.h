// The fabric of a pool of several devices on the `file` back end. Nodes load from the replicas'
// files, and send everything else through pipes.
#pragma once

#include "core/fabric/link.h"
#include "core/fabric/transport/local/device_files.h"

namespace rackpool::local {

[[nodiscard]] Result<std::shared_ptr<Fabric>> open_device_fabric(const DeviceFiles& files,
                                                                 std::uint32_t device_count);

}  // namespace rackpool::local
