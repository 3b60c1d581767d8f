// Reading untrusted JSON without exceptions.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "rackpool/result.h"

namespace rackpool::registry {

using Json = nlohmann::json;

inline constexpr std::size_t kMaxJsonDepth = 64;

// Fails with `corrupt` unless `text` is one JSON object, and with `invalid_argument` if it nests
// deeper than kMaxJsonDepth. Errors name `description` and never quote `text`, which may hold
// secrets.
[[nodiscard]] Result<Json> parse_json_object(std::string_view text, std::string_view description);

// Fails with `corrupt` if the object `text`, or an object that is a member of it, has two members
// whose names are equal under case folding. Go's decoder merges such members, so containerd would
// read other values than `get_member` does. `text` must have passed `parse_json_object`.
[[nodiscard]] Status check_unique_names(std::string_view text, std::string_view description);

// Returns the member `name`, or null if `object` is no object or lacks it. Folds letter case where
// there is no exact match, as Docker and containerd do.
[[nodiscard]] const Json& get_member(const Json& object, std::string_view name);

// Returns the member `name` if it is a string, and otherwise an empty string.
[[nodiscard]] std::string get_string_member(const Json& object, std::string_view name);

}  // namespace rackpool::registry
