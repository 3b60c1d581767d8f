// Read-ahead across files. A program that reads small files in directory order otherwise waits for
// one FUSE round trip per file (journal/decisions/fuse-latency.md).
#pragma once

#include "services/mount/layers/served_layers.h"
#include "services/mount/prefetch/read_trace.h"

namespace rackpool::mount {

// Call it when a program requests the first block of `file`, which is a record of `layer`. Returns
// the ranges to read ahead, with the layer index of the layer's first user.
[[nodiscard]] std::vector<BlockRange> choose_read_ahead(const ServedLayer& layer,
                                                        const image::FileRecord& file);

}  // namespace rackpool::mount
