// Starts a container with a detached runc, and stands in for its first process until that ends.
#pragma once

#include <csignal>
#include <filesystem>
#include <string>
#include <vector>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"

namespace rackpool::mount {

struct RuncInvocation {
  // `runc run --detach` or, if `has_terminal`, `runc create` with kConsoleSocketName. Both name
  // `pid_file`.
  std::vector<std::string> arguments;
  // `runc start`, which follows `runc create` once the terminal's attributes are set.
  std::vector<std::string> start_arguments;
  bool has_terminal = false;
  std::filesystem::path pid_file;
  // runc creates it before the container's command starts.
  std::filesystem::path state_file;
  // runc inherits it, and the container does not.
  FileDescriptor inherited_descriptor;
};

// Blocks the signals that `monitor_container` handles, and returns them. No other thread may exist.
[[nodiscard]] sigset_t block_forwarded_signals();

// Copies the container's streams, forwards `signals` to it, and returns its exit code. Fails if
// that is 0 although output was lost. The caller kills the container if it is still running.
[[nodiscard]] Result<int> monitor_container(const RuncInvocation& runc, const sigset_t& signals);

}  // namespace rackpool::mount
