#pragma once

#include <string_view>

namespace rackpool::gateway {

// Matches any bytes, unlike fnmatch, by the rules of Redis's SCAN: `*`, `?`, `[a-z]`, `[^a]` and
// `\`. Its time is at most the product of both sizes.
[[nodiscard]] bool matches_glob(std::string_view pattern, std::string_view text);

}  // namespace rackpool::gateway
