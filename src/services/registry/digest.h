// Content digests of the OCI image specification.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <memory>
#include <string>

#include "rackpool/result.h"
#include "rackpool/types.h"

struct evp_md_ctx_st;

namespace rackpool::registry {

// A SHA-256 digest. As in containerd, diffIDs and chain ids have no other algorithm.
struct Digest {
  std::array<std::uint8_t, 32> bytes{};

  // Accepts "sha256:" followed by 64 lowercase hexadecimal digits.
  [[nodiscard]] static Result<Digest> parse(std::string_view text);
  // Returns "sha256:<hex>".
  [[nodiscard]] std::string to_string() const;
  [[nodiscard]] std::string to_hex() const;

  friend auto operator<=>(const Digest&, const Digest&) = default;
};

// The digest under which a registry serves a blob or a manifest: SHA-256 or SHA-512.
class ContentDigest {
 public:
  ContentDigest(const Digest& digest = {}) : hex_(digest.to_hex()) {}

  [[nodiscard]] static Result<ContentDigest> parse(std::string_view text);
  // Returns "<algorithm>:<hex>".
  [[nodiscard]] std::string to_string() const;
  // Its length identifies the algorithm.
  [[nodiscard]] const std::string& to_hex() const { return hex_; }
  [[nodiscard]] bool is_sha512() const { return hex_.size() == 128; }

  friend auto operator<=>(const ContentDigest&, const ContentDigest&) = default;

 private:
  friend class Hasher;
  explicit ContentDigest(std::string_view hex) : hex_(hex) {}

  std::string hex_;
};

// Computes a digest incrementally. Not thread-safe.
class Hasher {
 public:
  // Uses the algorithm of `expected`.
  explicit Hasher(const ContentDigest& expected = {});

  void update(Bytes bytes);
  // Returns the digest of all bytes since the last call, and resets the hasher.
  [[nodiscard]] ContentDigest finish_content();
  // As finish_content, for a hasher of SHA-256.
  [[nodiscard]] Digest finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

[[nodiscard]] Digest compute_digest(Bytes bytes);
// Uses the algorithm of `expected`.
[[nodiscard]] ContentDigest compute_content_digest(Bytes bytes, const ContentDigest& expected);

// Returns the chain id of the layer `diff_id` applied over the chain `parent_chain_id`. The chain
// id of a bottom layer is its diffID.
[[nodiscard]] Digest compute_chain_id(const Digest& parent_chain_id, const Digest& diff_id);

}  // namespace rackpool::registry
