#pragma once

#include <filesystem>

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// As PoolFile::open, after the conversion of `migrate_pool`. The executor verifies the checksum.
[[nodiscard]] Result<PoolFile> open_migrated_file(const std::filesystem::path& path);

}  // namespace rackpool
