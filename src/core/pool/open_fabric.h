#pragma once

#include "core/fabric/link.h"

namespace rackpool {

// Opens a pool file or device directly, through the back end that it was created for.
[[nodiscard]] Result<std::shared_ptr<Fabric>> open_local_fabric(const std::filesystem::path& path);

}  // namespace rackpool
