// The `file` back end: node processes of one machine map the pool file read-only, and start its
// executor when it has none.
#pragma once

#include <memory>

#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/port.h"

namespace rackpool {

// Returns a port that only reads `file`, whose pool may be of any back end.
[[nodiscard]] Result<std::unique_ptr<Port>> open_file_inspection_port(const PoolFile& file);

[[nodiscard]] Result<std::shared_ptr<Fabric>> open_file_fabric(PoolFile file);

}  // namespace rackpool
