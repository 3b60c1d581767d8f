// The mapped-file back end: node processes of one machine map the pool file.
#pragma once

#include <filesystem>
#include <memory>

#include "core/fabric/link.h"

namespace rackpool {

// Returns the native back end instead if the pool was created for that.
[[nodiscard]] Result<std::shared_ptr<Fabric>> open_mapped_fabric(const std::filesystem::path& path);

}  // namespace rackpool
