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

}  // namespace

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
