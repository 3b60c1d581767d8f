#include "registry/digest.h"

#include <openssl/evp.h>

#include "base/errors.h"
#include "registry/text.h"

namespace rackpool::registry {
namespace {

constexpr std::string_view kPrefix = "sha256:";
constexpr std::string_view kHexDigits = "0123456789abcdef";

// Fetched once, because EVP_sha256() takes a global lock on each initialisation.
const EVP_MD* get_algorithm() {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  return algorithm;
}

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

Hasher::Hasher() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  RACKPOOL_ASSERT(context_ && EVP_DigestInit_ex(context_.get(), get_algorithm(), nullptr) == 1);
}

void Hasher::update(Bytes bytes) {
  RACKPOOL_ASSERT(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

Digest Hasher::finish() {
  Digest digest;
  RACKPOOL_ASSERT(EVP_DigestFinal_ex(context_.get(), digest.bytes.data(), nullptr) == 1);
  RACKPOOL_ASSERT(EVP_DigestInit_ex(context_.get(), get_algorithm(), nullptr) == 1);
  return digest;
}

Digest compute_digest(Bytes bytes) {
  Digest digest;
  RACKPOOL_ASSERT(EVP_Digest(bytes.data(), bytes.size(), digest.bytes.data(), nullptr,
                             get_algorithm(), nullptr) == 1);
  return digest;
}

Digest compute_chain_id(const Digest& parent_chain_id, const Digest& diff_id) {
  return compute_digest(to_bytes(parent_chain_id.to_string() + " " + diff_id.to_string()));
}

}  // namespace rackpool::registry
