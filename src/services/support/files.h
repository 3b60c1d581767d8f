// Small files that only their owner can access.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "rackpool/result.h"

namespace rackpool::daemon {

[[nodiscard]] Result<std::string> read_file(const std::filesystem::path& path);
// Replaces the contents of `path`, which is created with mode 0600 if necessary.
[[nodiscard]] Status write_private_file(const std::filesystem::path& path, std::string_view text);
// Creates `path` with mode 0700, and its missing parents. Returns false if it already exists.
[[nodiscard]] Result<bool> create_private_directory(const std::filesystem::path& path);
// Reads `descriptor` until its end, or until the result is longer than `limit_bytes`.
[[nodiscard]] Result<std::string> read_descriptor(int descriptor, std::string_view name,
                                                  std::size_t limit_bytes);

}  // namespace rackpool::daemon
