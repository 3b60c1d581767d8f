// The TLS credentials of a rack.
#pragma once

#include <filesystem>

#include "rackpool/result.h"

namespace rackpool {

// The rack's certificate authority, which both sides need.
inline constexpr const char* kAuthorityFileName = "ca.pem";
// A private key and its certificate. A node's certificate cannot stand in for the pool's.
inline constexpr const char* kPoolIdentityFileName = "pool.pem";
inline constexpr const char* kNodeIdentityFileName = "node.pem";

// Writes the three files into `directory`, accessible to their owner only. The authority's key is
// discarded, so nothing else can ever be signed. Fails with `conflict` if one of the files exists.
[[nodiscard]] Status create_credentials(const std::filesystem::path& directory);

}  // namespace rackpool
