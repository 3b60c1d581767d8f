#pragma once

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// A mapped node's file locks belong to its mapping, which the kernel may release some time after
// the process has exited. Until then the file appears to have a writer. Waits for that, for up to
// 10 s.
[[nodiscard]] Status wait_for_exited_nodes(const PoolFile& file);

}  // namespace rackpool
