// Image references in Docker's syntax: [registry/]path[:tag][@digest].
#pragma once

#include <optional>
#include <string>

#include "rackpool/result.h"
#include "services/registry/digest.h"

namespace rackpool::registry {

inline constexpr std::string_view kDockerHub = "docker.io";

struct Repository {
  // HOST or HOST:PORT in lower case, for example "docker.io" or "127.0.0.1:5000".
  std::string registry;
  // For example "library/debian".
  std::string path;

  // Returns "registry/path".
  [[nodiscard]] std::string to_string() const;

  friend auto operator<=>(const Repository&, const Repository&) = default;
};

struct Reference {
  Repository repository;
  // Empty only if `digest` is set.
  std::string tag;
  // Takes precedence over `tag`.
  std::optional<ContentDigest> digest;

  // Expands short names: "debian" is "docker.io/library/debian:latest". With `is_expanded`, the
  // first component is always the registry.
  [[nodiscard]] static Result<Reference> parse(std::string_view text, bool is_expanded = false);
  // Returns the expanded form. Only `parse` with `is_expanded` reverses it: "Build/app" expands to
  // "build/app:latest", which is otherwise a short name.
  [[nodiscard]] std::string to_string() const;
  // Returns the expanded form that commands print and accept: "Build/app:latest" for that example.
  [[nodiscard]] std::string format_for_commands() const;

  friend bool operator==(const Reference&, const Reference&) = default;
};

// Returns the value of Repository::registry for a host name or a URL, as they occur in Docker's
// config.json: "https://index.docker.io/v1/" gives "docker.io".
[[nodiscard]] std::string normalize_registry(std::string_view host_or_url);

// Removes the leading zeros of the port of `host`. References keep them, as stored names do.
[[nodiscard]] std::string normalize_port(std::string host);

// HOST and HOST:443 name one TLS server. Returns the other name, or `host` for any other port.
[[nodiscard]] std::string get_tls_alias(std::string host);

}  // namespace rackpool::registry
