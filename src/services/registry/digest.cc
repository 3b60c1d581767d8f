#include "services/registry/digest.h"

#include "core/base/errors.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

constexpr std::string_view kPrefix = "sha256:";
constexpr std::string_view kHexDigits = "0123456789abcdef";
constexpr std::string_view kSha512Prefix = "sha512:";

bool has_format(std::string_view text, std::string_view prefix, std::size_t digit_count) {
  return text.starts_with(prefix) && text.size() == prefix.size() + digit_count &&
         text.find_first_not_of(kHexDigits, prefix.size()) == std::string_view::npos;
}

}  // namespace

Result<Digest> Digest::parse(std::string_view text) {
  Digest digest;
  if (!has_format(text, kPrefix, 2 * digest.bytes.size())) {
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

Result<ContentDigest> ContentDigest::parse(std::string_view text) {
  if (has_format(text, kPrefix, 64) || has_format(text, kSha512Prefix, 128)) {
    return ContentDigest(text.substr(text.find(':') + 1));
  }
  return make_error(
      ErrorCode::invalid_argument,
      concatenate("invalid digest ", quote_text(text),
                  ": expected sha256: and 64 lowercase hexadecimal digits, or sha512: and 128"));
}

std::string ContentDigest::to_string() const {
  return std::string(is_sha512() ? kSha512Prefix : kPrefix) + hex_;
}

}  // namespace rackpool::registry
