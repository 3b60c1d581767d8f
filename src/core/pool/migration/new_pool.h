// Writes the migrated pool, through the current layout and creation code alone.
#pragma once

#include "core/pool/migration/journal.h"
#include "core/pool/migration/move_plan.h"

namespace rackpool::migration {

// Returns the layout with the id, hash seed and settings of `released`, and `segment_count`
// segments. Each key therefore keeps its buckets, and each value its version.
[[nodiscard]] Result<Layout> plan_new_layout(const ReleasedLayout& released,
                                             std::uint64_t segment_count, bool reserves_node_ids);

// Executes the steps of `journal` that are not complete, and then writes the control words and the
// header. It can be repeated after an interruption anywhere. Returns the size of the new pool.
[[nodiscard]] Result<std::uint64_t> write_new_pool(const Storage& storage, const Journal& journal);

}  // namespace rackpool::migration
