#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

namespace rackpool::torture {

// Returns the executors of the `file` or `native` pool of `rack_directory`. All but one are about
// to exit.
[[nodiscard]] std::vector<pid_t> list_executors(const std::filesystem::path& rack_directory);

}  // namespace rackpool::torture
