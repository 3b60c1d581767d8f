// Handling of untrusted text from references, registries and configuration files.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "rackpool/result.h"

namespace rackpool::registry {

// Returns `text` in double quotes for an error message: truncated to 200 bytes, with every byte
// outside printable ASCII replaced by '?'.
[[nodiscard]] std::string quote_text(std::string_view text);

[[nodiscard]] std::string to_lower(std::string_view text);

// Removes leading and trailing spaces, tabs and line ends.
[[nodiscard]] std::string_view trim_whitespace(std::string_view text);

// Reads a file or a pipe of at most 4 MiB. Every failure is `invalid_argument`, so that a missing
// file is not mistaken for a missing image.
[[nodiscard]] Result<std::string> read_text_file(const std::filesystem::path& path);

}  // namespace rackpool::registry
