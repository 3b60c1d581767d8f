#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace rackpool::registry {

// An absolute http or https URL without user information.
struct Url {
  bool is_tls = true;
  // Lower case. An IPv6 address is in brackets.
  std::string host;
  // Empty for the scheme's default port.
  std::string port;
  // The path and the query. A redirect's query may be a secret.
  std::string target;
  // Empty only if the text had no port. A URL's signature may cover it, in the Host header.
  std::string written_port;

  [[nodiscard]] static std::optional<Url> parse(const std::string& text);

  // Returns HOST or HOST:PORT.
  [[nodiscard]] std::string get_authority() const;
  // Returns HOST:PORT, also for the scheme's default port.
  [[nodiscard]] std::string get_authority_with_port() const;
  // Returns the scheme and the authority, the only parts that an error message may contain.
  [[nodiscard]] std::string get_origin() const;
  [[nodiscard]] bool is_loopback() const;
};

// Returns the absolute URL that the Location header `location` of a response from `base_url` names,
// with its spaces escaped, or an empty string.
[[nodiscard]] std::string resolve_location(const char* base_url, const std::string& location);

// Percent-encodes `text` for a query or a form.
[[nodiscard]] std::string encode_url_component(std::string_view text);

}  // namespace rackpool::registry
