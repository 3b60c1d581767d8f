#pragma once

#include <filesystem>
#include <memory>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool {

class Fabric;
class PoolFile;

// Whether `convert_pool_file` accepts a file whose header has `version`.
[[nodiscard]] bool is_older_format(std::uint64_t version);
// Converts `file`, which the caller has locked exclusively and must open again afterwards.
[[nodiscard]] Status convert_pool_file(const PoolFile& file);

// As open_fabric, but it first converts the pool file of a rack directory if necessary.
[[nodiscard]] Result<std::shared_ptr<Fabric>> open_migrated_fabric(const PoolLocation& location);

}  // namespace rackpool
