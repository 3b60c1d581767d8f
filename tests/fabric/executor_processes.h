#pragma once

#include <sys/types.h>

#include <filesystem>
#include <fstream>
#include <vector>

#include "core/base/errors.h"

namespace rackpool {

// Returns the executors of the `file` pool at `pool_path`. All but one are about to exit.
inline std::vector<pid_t> list_executor_ids(const std::filesystem::path& pool_path) {
  const std::string expected =
      concatenate("rackpool-executor", '\0', canonical(pool_path).native(), '\0');
  std::vector<pid_t> process_ids;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    if (name.front() < '0' || name.front() > '9') continue;
    std::string command_line;
    std::getline(std::ifstream(entry.path() / "cmdline"), command_line);
    if (command_line == expected) process_ids.push_back(std::stoi(name));
  }
  return process_ids;
}

}  // namespace rackpool
