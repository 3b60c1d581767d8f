// Handling of untrusted text from references, registries and configuration files.
#pragma once

#include <string>
#include <string_view>

namespace rackpool::registry {

// Returns `text` in double quotes for an error message: truncated to 200 bytes, with every byte
// outside printable ASCII replaced by '?'.
[[nodiscard]] std::string quote_text(std::string_view text);

[[nodiscard]] std::string to_lower(std::string_view text);

// Removes leading and trailing spaces, tabs and line ends.
[[nodiscard]] std::string_view trim_whitespace(std::string_view text);

}  // namespace rackpool::registry
