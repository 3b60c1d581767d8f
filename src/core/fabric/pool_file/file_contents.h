// Operations on all pages of a regular pool file.
#pragma once

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// Covers all words before the segments, and the segments of the index. Objects have checksums of
// their own.
[[nodiscard]] Result<std::uint64_t> compute_control_checksum(const PoolFile& file);
// Covers the segments too. It is never 0.
[[nodiscard]] Result<std::uint64_t> compute_pool_checksum(const PoolFile& file);

// Makes every page that has data dirty again, so that the next synchronisation repeats any
// write-back that has failed.
[[nodiscard]] Status rewrite_file(const PoolFile& file);

// Allocates every block of the first `size` bytes. Fails with `full` if they do not fit.
[[nodiscard]] Status allocate_file(const std::filesystem::path& path, int descriptor,
                                   std::uint64_t size);

}  // namespace rackpool
