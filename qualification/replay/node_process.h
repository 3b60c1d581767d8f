#pragma once

#include "qualification/replay/context.h"

namespace rackpool::replay {

// The body of a node process. It joins the rack, continues from the current phase, and returns only
// with an error. It skips the starts of the workload before `first_start_index`.
[[nodiscard]] Status run_node_process(Context& context, std::uint32_t node_index,
                                      std::size_t first_start_index);

}  // namespace rackpool::replay
