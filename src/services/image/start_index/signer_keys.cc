#include "services/image/start_index/signer_keys.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <array>

#include "core/base/errors.h"
#include "services/registry/text.h"

namespace rackpool::image {
namespace {

using KeyPointer = std::shared_ptr<EVP_PKEY>;
using BioPointer = std::unique_ptr<BIO, decltype(&::BIO_free)>;
using ContextPointer = std::unique_ptr<EVP_MD_CTX, decltype(&::EVP_MD_CTX_free)>;

constexpr std::string_view kPemBegin = "-----BEGIN ";

// libcurl reads the calling thread's error queue of OpenSSL, so no call may leave an entry there.
struct ErrorQueueGuard {
  ~ErrorQueueGuard() { ::ERR_clear_error(); }
};

const unsigned char* get_unsigned_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

BioPointer open_text(std::string_view text) {
  return {::BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), ::BIO_free};
}

// Without this callback, OpenSSL would ask for a passphrase on the terminal.
int refuse_passphrase(char*, int, int, void*) { return -1; }

Status check_key_type(const EVP_PKEY* key) {
  std::array<char, 32> group{};
  if (::EVP_PKEY_is_a(key, "ED25519") == 1 ||
      (::EVP_PKEY_is_a(key, "EC") == 1 &&
       ::EVP_PKEY_get_group_name(key, group.data(), group.size(), nullptr) == 1 &&
       std::string_view(group.data()) == "prime256v1")) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument, "the key is neither Ed25519 nor ECDSA P-256");
}

// Ed25519 hashes the message itself.
const EVP_MD* select_hash(const EVP_PKEY* key) {
  return ::EVP_PKEY_is_a(key, "EC") == 1 ? ::EVP_sha256() : nullptr;
}

registry::Digest compute_key_id(const EVP_PKEY* key) {
  std::vector<unsigned char> encoding(std::max(::i2d_PUBKEY(key, nullptr), 0));
  unsigned char* end = encoding.data();
  ::i2d_PUBKEY(key, &end);
  return registry::compute_digest(std::as_bytes(std::span(encoding)));
}

// Returns HOST/ or HOST/PATH/, with the host as in Repository::registry.
Result<std::string> normalize_prefix(std::string_view prefix) {
  const std::string text = concatenate(prefix, prefix.ends_with('/') ? "" : "/");
  // Two more components keep a prefix of Docker Hub from being expanded with "library".
  constexpr std::string_view kSuffix = "a/a";
  const auto reference = registry::Reference::parse(concatenate(text, kSuffix), true);
  if (!reference) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the prefix ", registry::quote_text(prefix),
                                  " is not HOST or HOST/REPOSITORY_PREFIX"));
  }
  const std::string name = reference->repository.to_string();
  return name.substr(0, name.size() - kSuffix.size());
}

bool is_under_prefix(const registry::Repository& repository, const std::string& prefix) {
  return (repository.to_string() + "/").starts_with(prefix);
}

}  // namespace

Result<SigningKey> SigningKey::parse(std::string_view pem) {
  const ErrorQueueGuard guard;
  SigningKey key;
  key.key_.reset(
      ::PEM_read_bio_PrivateKey(open_text(pem).get(), nullptr, refuse_passphrase, nullptr),
      ::EVP_PKEY_free);
  if (!key.key_)
    return make_error(ErrorCode::invalid_argument,
                      "it has no unencrypted private key in PEM format");
  RACKPOOL_TRY(check_key_type(key.key_.get()));
  return key;
}

Result<std::string> SigningKey::sign_message(std::string_view message) const {
  const ErrorQueueGuard guard;
  const ContextPointer context(::EVP_MD_CTX_new(), ::EVP_MD_CTX_free);
  std::string signature(::EVP_PKEY_get_size(key_.get()), '\0');
  std::size_t size = signature.size();
  if (!context ||
      ::EVP_DigestSignInit(context.get(), nullptr, select_hash(key_.get()), nullptr, key_.get()) !=
          1 ||
      ::EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                       get_unsigned_bytes(message), message.size()) != 1) {
    return make_error(ErrorCode::io_error, "OpenSSL cannot sign with the key");
  }
  signature.resize(size);
  return signature;
}

registry::Digest SigningKey::get_key_id() const { return compute_key_id(key_.get()); }

Status SignerKeys::add_keys(std::string_view prefix, std::string_view pem) {
  const ErrorQueueGuard guard;
  RACKPOOL_ASSIGN(normalized_prefix, normalize_prefix(prefix));
  std::vector<TrustedKey> new_keys;
  std::size_t offset = pem.find(kPemBegin);
  do {
    const std::size_t end = pem.find(kPemBegin, std::min(offset, pem.size()) + 1);
    const std::string_view block = pem.substr(std::min(offset, pem.size()), end - offset);
    const KeyPointer key(
        block.starts_with("-----BEGIN PUBLIC KEY-----")
            ? ::PEM_read_bio_PUBKEY(open_text(block).get(), nullptr, refuse_passphrase, nullptr)
            : nullptr,
        ::EVP_PKEY_free);
    if (!key) {
      return make_error(
          ErrorCode::invalid_argument,
          "it is not a public key in PEM format, as `openssl pkey -pubout` writes it");
    }
    RACKPOOL_TRY(check_key_type(key.get()));
    new_keys.push_back({normalized_prefix, compute_key_id(key.get()), key});
    offset = end;
  } while (offset != std::string_view::npos);
  keys_.insert(keys_.end(), new_keys.begin(), new_keys.end());
  return {};
}

bool SignerKeys::has_key_for(const registry::Repository& repository) const {
  return std::ranges::any_of(
      keys_, [&](const TrustedKey& key) { return is_under_prefix(repository, key.prefix); });
}

Status SignerKeys::verify_signature(const registry::Repository& repository,
                                    const registry::Digest& key_id, std::string_view message,
                                    std::string_view signature) const {
  const auto trusted = std::ranges::find_if(keys_, [&](const TrustedKey& key) {
    return key.key_id == key_id && is_under_prefix(repository, key.prefix);
  });
  if (trusted == keys_.end()) {
    return make_error(ErrorCode::access_denied,
                      concatenate("[images.signer_keys] does not trust its key ",
                                  key_id.to_string(), " for ", repository.to_string()));
  }
  const ErrorQueueGuard guard;
  EVP_PKEY* const key = trusted->key.get();
  const ContextPointer context(::EVP_MD_CTX_new(), ::EVP_MD_CTX_free);
  if (!context ||
      ::EVP_DigestVerifyInit(context.get(), nullptr, select_hash(key), nullptr, key) != 1 ||
      ::EVP_DigestVerify(context.get(), get_unsigned_bytes(signature), signature.size(),
                         get_unsigned_bytes(message), message.size()) != 1) {
    return make_error(ErrorCode::corrupt, "its signature is invalid");
  }
  return {};
}

}  // namespace rackpool::image
