// The keys that sign start indexes, and those that a rack trusts. Ed25519 and ECDSA P-256.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "services/registry/reference.h"

struct evp_pkey_st;

namespace rackpool::image {

// A private key. Copies are cheap. Thread-safe.
class SigningKey {
 public:
  // Fails with `invalid_argument` unless `pem` has an unencrypted key of a supported type.
  [[nodiscard]] static Result<SigningKey> parse(std::string_view pem);

  [[nodiscard]] Result<std::string> sign_message(std::string_view message) const;
  // Returns the SHA-256 digest of the public key's DER encoding.
  [[nodiscard]] registry::Digest get_key_id() const;

 private:
  std::shared_ptr<evp_pkey_st> key_;
};

// The table `[images.signer_keys]`. Its const methods are thread-safe.
class SignerKeys {
 public:
  // Trusts each public key of `pem` for the repositories under `prefix`, which is HOST or
  // HOST/PATH. A prefix matches whole path components: "r.example/team" does not match
  // "r.example/team2/app". Fails with `invalid_argument` for another prefix or key type.
  [[nodiscard]] Status add_keys(std::string_view prefix, std::string_view pem);

  [[nodiscard]] bool has_key_for(const registry::Repository& repository) const;
  // Fails with `access_denied` unless `key_id` names a key that is trusted for `repository`, and
  // with `corrupt` unless that key has made `signature` for `message`.
  [[nodiscard]] Status verify_signature(const registry::Repository& repository,
                                        const registry::Digest& key_id, std::string_view message,
                                        std::string_view signature) const;

 private:
  struct TrustedKey {
    // Ends with a slash.
    std::string prefix;
    registry::Digest key_id;
    std::shared_ptr<evp_pkey_st> key;
  };

  std::vector<TrustedKey> keys_;
};

}  // namespace rackpool::image
