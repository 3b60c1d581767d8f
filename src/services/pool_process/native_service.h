// The life of a native pool's pool process: it stands by, serves, and hands the pool over.
#pragma once

#include <csignal>

#include "core/base/file_descriptor.h"
#include "services/hosts/fence_agent.h"

namespace rackpool::native {

// Returns after one of `stop_signals`, which are blocked. Unless `is_standby`, it fails with
// `conflict` while another pool process may be serving. The calling process must have one thread.
// hang_detector.h describes `progress_file`.
[[nodiscard]] Status serve_pool(const std::filesystem::path& pool_file, bool is_standby,
                                const hosts::FenceAgent& agent, const FileDescriptor& progress_file,
                                const sigset_t& stop_signals);

}  // namespace rackpool::native
