#include "services/registry/digest.h"

#include "core/base/errors.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

constexpr std::string_view kPrefix = "sha256:";
constexpr std::string_view kHexDigits = "0123456789abcdef";

}  // namespace

Result<Digest> Digest::parse(std::string_view text) {
  Digest digest;
  if (!text.starts_with(kPrefix) || text.size() != kPrefix.size() + 2 * digest.bytes.size() ||
      text.find_first_not_of(kHexDigits, kPrefix.size()) != std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("invalid digest ", quote_text(text),
                                  ": expected sha256: and 64 lowercase hexadecimal digits"));
  }
  text.remove_prefix(kPrefix.size());
  for (std::size_t index = 0; index < digest.bytes.size(); ++index) {
    digest.bytes[index] =
        kHexDigits.find(text[2 * index]) << 4 | kHexDigits.find(text[2 * index + 1]);
  }
  return digest;
}

std::string Digest::to_string() const { return std::string(kPrefix) + to_hex(); }

std::string Digest::to_hex() const {
  std::string hex;
  hex.reserve(2 * bytes.size());
  for (const std::uint8_t byte : bytes) {
    hex += kHexDigits[byte >> 4];
    hex += kHexDigits[byte & 15];
  }
  return hex;
}

}  // namespace rackpool::registry
