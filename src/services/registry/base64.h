#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace rackpool::registry {

[[nodiscard]] std::string encode_base64(std::string_view bytes);

// Accepts line breaks and missing padding. Returns nullopt for any other deviation.
[[nodiscard]] std::optional<std::string> decode_base64(std::string_view text);

}  // namespace rackpool::registry
