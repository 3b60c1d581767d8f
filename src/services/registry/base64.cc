#include "services/registry/base64.h"

#include <boost/beast/core/detail/base64.hpp>

namespace rackpool::registry {

// Header-only, so that the `rackpool` command need not load libcrypto.
namespace base64 = boost::beast::detail::base64;

std::string encode_base64(std::string_view bytes) {
  std::string text(base64::encoded_size(bytes.size()), '\0');
  base64::encode(text.data(), bytes.data(), bytes.size());
  return text;
}

std::optional<std::string> decode_base64(std::string_view text) {
  std::string digits(text);
  std::erase_if(digits, [](char character) { return character == '\r' || character == '\n'; });
  digits.erase(digits.find_last_not_of('=') + 1);
  std::string bytes(digits.size(), '\0');
  const auto [written_count, read_count] =
      base64::decode(bytes.data(), digits.data(), digits.size());
  if (read_count != digits.size() || digits.size() % 4 == 1) return std::nullopt;
  bytes.resize(written_count);
  return bytes;
}

}  // namespace rackpool::registry
