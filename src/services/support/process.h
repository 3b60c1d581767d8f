// Starting and awaiting other programs.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "rackpool/result.h"

namespace rackpool::mount {

inline constexpr int kFirstInheritedDescriptor = 3;

struct SpawnOptions {
  // Whether the child has a session of its own, and /dev/null as its standard streams.
  bool is_detached = false;
  // The child has these from kFirstInheritedDescriptor on, and no others but its standard streams.
  std::vector<int> descriptors;
  // Unless it is negative, the child's standard input.
  int input_descriptor = -1;
};

// Searches $PATH for `arguments[0]`. The child starts with no signal blocked or ignored.
[[nodiscard]] Result<pid_t> spawn_process(const std::vector<std::string>& arguments,
                                          const SpawnOptions& options);

// Runs a detached child to its end, and fails unless its exit code is 0.
[[nodiscard]] Status run_process(const std::vector<std::string>& arguments,
                                 std::vector<int> descriptors = {});

// Removes files that a container has written. std::filesystem::remove_all would use one descriptor
// for each level of the tree, and would enter mounts.
[[nodiscard]] Status remove_container_files(const std::filesystem::path& path);

// Redirects the standard streams to /dev/null, and closes every other descriptor but `kept`.
void close_descriptors_except(std::vector<int> kept);

}  // namespace rackpool::mount
