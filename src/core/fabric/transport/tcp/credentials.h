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
// A certificate and key for etcd, beside a ca.pem of its own.
inline constexpr const char* kEtcdIdentityFileName = "client.pem";

// Writes the three files into `directory`, accessible to their owner only. The authority's key is
// discarded, so nothing else can ever be signed. Fails with `conflict` if one of the files exists.
[[nodiscard]] Status create_credentials(const std::filesystem::path& directory);

// Replaces ca.pem and client.pem in `output_directory` with credentials for a private etcd member
// on `host`, as server and as client. Their authority has the key of the pool's identity. So all
// devices of a rack derive the same one, and a node's credentials give no access to etcd.
[[nodiscard]] Status derive_etcd_credentials(const std::filesystem::path& credentials_directory,
                                             const std::string& host,
                                             const std::filesystem::path& output_directory);

}  // namespace rackpool
