// The buckets from which the usage of the index is estimated.
//
// The keys of a pool are not spread evenly: a scan visits buckets in order, so a client that erases
// the first keys of a scan empties a contiguous range. Each level is therefore divided into equal
// strata, and a sample takes the same number of buckets from each. Row `n` consists of the `n`-th
// run of buckets after each stratum's start position, which depends on the pool's hash seed.
//
// Every call and every node uses the same rows. With new random buckets for each sample, a tenant
// could repeat a refused write until an underestimate admitted it.
#pragma once

#include <vector>

#include "core/fabric/port.h"
#include "core/layout/layout.h"

namespace rackpool {

// The last row may have fewer.
inline constexpr std::uint64_t kSampleRowBucketCount = 1024;

// Returns the buckets of `level` in `row_count` rows from `first_row` on. Each bucket is in exactly
// one row.
[[nodiscard]] std::vector<PoolRange> get_sample_ranges(const Layout& layout, std::size_t level,
                                                       std::uint64_t first_row,
                                                       std::uint64_t row_count);

// Replaces `words` with the slots of those buckets, in one batch of loads.
void load_sample_rows(Port& port, const Layout& layout, std::size_t level, std::uint64_t first_row,
                      std::uint64_t row_count, std::vector<std::uint64_t>& words);

}  // namespace rackpool
