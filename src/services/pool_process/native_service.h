// The life of a native pool's executor: it stands by, serves, and hands the pool over.
#pragma once

#include "services/hosts/fence_agent.h"

namespace rackpool::native {

// Returns after kStopSignal. Unless `is_standby`, it fails with
// `conflict` while another pool process may be serving. It runs under `supervise_executor`.
[[nodiscard]] Status serve_pool(const std::filesystem::path& pool_file, bool is_standby,
                                const hosts::FenceAgent& agent);

}  // namespace rackpool::native
