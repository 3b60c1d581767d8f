// Reading untrusted JSON without exceptions, with the results of containerd's decoder, Go's
// encoding/json.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "rackpool/result.h"

namespace rackpool::registry {

using Json = nlohmann::json;

inline constexpr std::size_t kMaxJsonDepth = 10'000;

// Parses one JSON object as Go decodes it into a structure:
// - Invalid UTF-8 and unpaired surrogates become U+FFFD.
// - Names are folded to lower case.
// - A repeated member is merged into the earlier one if both are objects, and otherwise replaces
// it. Only the first 4 levels of the result are usable, and it must not be copied, which recurses.
//
// Fails with `corrupt`, or with `invalid_argument` if `text` nests deeper than kMaxJsonDepth.
// Errors name `description` and never quote `text`, which may hold secrets.
[[nodiscard]] Result<Json> parse_json_object(std::string_view text, std::string_view description);

// Returns the member `name`, in any letter case, or null if `object` is no object or lacks it.
[[nodiscard]] const Json& get_member(const Json& object, std::string_view name);

// Returns the member `name` if it is a string, and otherwise an empty string.
[[nodiscard]] std::string get_string_member(const Json& object, std::string_view name);

}  // namespace rackpool::registry
