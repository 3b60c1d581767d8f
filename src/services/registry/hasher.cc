// The hashing functions of digest.h, apart from digest.cc because they need libcrypto.
#include <openssl/evp.h>

#include "core/base/errors.h"
#include "services/registry/digest.h"

namespace rackpool::registry {
namespace {

// Fetched once, because EVP_sha256() takes a global lock on each initialisation.
const EVP_MD* get_algorithm() {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  return algorithm;
}

// Returns the output of `context` in parts of 256 bits, and resets it.
template <std::size_t kPartCount>
std::array<Digest, kPartCount> take_digests(EVP_MD_CTX* context) {
  std::array<Digest, kPartCount> parts;
  RACKPOOL_ASSERT(EVP_MD_CTX_get_size(context) == sizeof parts);
  RACKPOOL_ASSERT(EVP_DigestFinal_ex(context, reinterpret_cast<unsigned char*>(&parts), nullptr) ==
                  1);
  RACKPOOL_ASSERT(EVP_DigestInit_ex(context, nullptr, nullptr) == 1);
  return parts;
}

}  // namespace

Hasher::Hasher(const ContentDigest& expected) : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  const EVP_MD* const algorithm = expected.is_sha512() ? EVP_sha512() : get_algorithm();
  RACKPOOL_ASSERT(context_ && EVP_DigestInit_ex(context_.get(), algorithm, nullptr) == 1);
}

void Hasher::update(Bytes bytes) {
  RACKPOOL_ASSERT(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

Digest Hasher::finish() { return take_digests<1>(context_.get())[0]; }

ContentDigest Hasher::finish_content() {
  if (EVP_MD_CTX_get_size(context_.get()) == sizeof(Digest)) return finish();
  const auto [first_half, second_half] = take_digests<2>(context_.get());
  return ContentDigest(first_half.to_hex() + second_half.to_hex());
}

ContentDigest compute_content_digest(Bytes bytes, const ContentDigest& expected) {
  Hasher hasher(expected);
  hasher.update(bytes);
  return hasher.finish_content();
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
