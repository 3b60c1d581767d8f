#pragma once

#include <filesystem>

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// Whether `convert_pool_file` accepts a file whose header has `version`.
[[nodiscard]] bool is_older_format(std::uint64_t version);
// Converts `file`, which the caller has locked exclusively and must open again afterwards.
[[nodiscard]] Status convert_pool_file(const PoolFile& file);

// As PoolFile::open, after the conversion and the verification of `migrate_pool`.
[[nodiscard]] Result<PoolFile> open_migrated_file(const std::filesystem::path& path);

}  // namespace rackpool
