// The executor of a `file` pool, which is a process of its own; see executor_presence.h.
#pragma once

#include <functional>

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// Serves the pool file at `path` until it is not in use, and then marks it as clean. It calls
// `on_serving` once it answers requests. It returns at once if the pool has another executor.
[[nodiscard]] Status run_file_executor(const std::filesystem::path& path, FilePreparer prepare_file,
                                       const std::function<void()>& on_serving);

}  // namespace rackpool
