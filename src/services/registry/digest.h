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

// A SHA-256 digest, the only algorithm that registries are required to support.
struct Digest {
  std::array<std::uint8_t, 32> bytes{};

  // Accepts "sha256:" followed by 64 lowercase hexadecimal digits.
  [[nodiscard]] static Result<Digest> parse(std::string_view text);
  // Returns "sha256:<hex>".
  [[nodiscard]] std::string to_string() const;
  [[nodiscard]] std::string to_hex() const;

  friend auto operator<=>(const Digest&, const Digest&) = default;
};

// Computes a digest incrementally. Not thread-safe.
class Hasher {
 public:
  Hasher();

  void update(Bytes bytes);
  // Returns the digest of all bytes since the last call, and resets the hasher.
  [[nodiscard]] Digest finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

[[nodiscard]] Digest compute_digest(Bytes bytes);

// Returns the chain id of the layer `diff_id` applied over the chain `parent_chain_id`. The chain
// id of a bottom layer is its diffID.
[[nodiscard]] Digest compute_chain_id(const Digest& parent_chain_id, const Digest& diff_id);

}  // namespace rackpool::registry
