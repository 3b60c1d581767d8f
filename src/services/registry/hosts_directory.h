// containerd's per-registry directories: ROOT/HOST/hosts.toml, or else Docker's certificate files.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::registry {

inline constexpr std::string_view kDefaultHostName = "_default";

struct ClientCertificate {
  std::filesystem::path certificate_file;
  // Empty if `certificate_file` has the key.
  std::filesystem::path key_file;
};

// One server of a registry.
struct HostEntry {
  // SCHEME://HOST[:PORT][/PATH], with the whole path that precedes a repository's name. Empty for
  // the registry's own address.
  std::string url;
  bool can_pull = true;
  // Whether the server may say which manifest a tag names.
  bool can_resolve = true;
  std::vector<std::filesystem::path> ca_files;
  std::vector<ClientCertificate> client_certificates;
  std::optional<bool> skips_verification;
  // "Name: value" lines. A value may be a secret.
  std::vector<std::string> headers;
  std::optional<Duration> dial_timeout;

  [[nodiscard]] bool has_tls_settings() const {
    return !ca_files.empty() || !client_certificates.empty() || skips_verification;
  }
};

// Splits a list of directories at its colons.
[[nodiscard]] std::vector<std::filesystem::path> split_search_path(std::string_view search_path);

// Returns the first existing directory for `host` or for kDefaultHostName under the first root of
// `search_path` that has either, or an empty path.
[[nodiscard]] std::filesystem::path find_host_directory(std::string_view search_path,
                                                        const std::string& host);

// Returns the mirrors in their order, and then the entry of `server`. An empty `directory` gives
// only a default entry. Fails with `invalid_argument`, naming the file and the key.
[[nodiscard]] Result<std::vector<HostEntry>> load_host_entries(
    const std::filesystem::path& directory);

// Parses Go's syntax for a duration that is not negative, such as "1m30s".
[[nodiscard]] std::optional<Duration> parse_go_duration(std::string_view text);

}  // namespace rackpool::registry
