// The part of the last user in the stop of a `file` pool.
#pragma once

#include <filesystem>

#include "rackpool/result.h"

namespace rackpool {

// Does nothing unless `path` is a `file` pool that nobody uses. Returns once that survives a
// reboot: it waits for the executor, which may end with the caller's PID namespace, and repeats
// each step that the executor has not completed.
[[nodiscard]] Status complete_pool_stop(const std::filesystem::path& path);

}  // namespace rackpool
