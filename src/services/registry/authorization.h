// The messages of Basic and Bearer authentication, and the cache of their results.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "services/registry/digest.h"
#include "services/registry/http_transport.h"
#include "services/registry/keychain.h"

namespace rackpool::registry {

struct Challenge {
  // "basic" or "bearer".
  std::string scheme;
  // By lowercase name.
  std::map<std::string, std::string> parameters;
  // HttpRequest::max_scope for the realm: that of the server that sent this challenge.
  AddressScope max_scope = AddressScope::global;
};

struct Authorization {
  // The challenge that `header` answers. It obtains the next token when this one expires.
  Challenge challenge;
  std::string header;
  TimePoint expiry_time = TimePoint::max();
  // The realm of `challenge` has failed, and may have moved. `header` is still valid.
  bool is_challenge_stale = false;
};

// Returns the Bearer challenge among the WWW-Authenticate `headers`, or else the Basic one.
[[nodiscard]] std::optional<Challenge> select_challenge(std::span<const std::string> headers);

// Returns an empty string if `credentials` has neither a username nor a password.
[[nodiscard]] std::string format_basic_header(const Credentials& credentials);

// Fails if `token` has a byte that would end or split the header.
[[nodiscard]] Result<std::string> format_bearer_header(std::string_view token);

// Returns the alternative ways to ask for a token, the usual one first: a GET with Basic
// authentication, and OAuth 2's POST. Each asks for the scopes of `challenge`, and for the pull
// permission on `repository_path`.
[[nodiscard]] Result<std::vector<HttpRequest>> build_token_requests(
    const Challenge& challenge, const std::string& repository_path, const Credentials& credentials);

[[nodiscard]] Result<Authorization> parse_token_response(const Challenge& challenge,
                                                         std::string_view body, TimePoint now);

// Bounded. Thread-safe.
class AuthorizationCache {
 public:
  // The key covers every field of `credentials`, so no caller is given another caller's token.
  [[nodiscard]] static Digest compute_key(const std::string& repository_url,
                                          const Credentials& credentials);

  [[nodiscard]] std::optional<Authorization> find_entry(const Digest& key) const;
  void store_entry(const Digest& key, Authorization authorization);
  void erase_entry(const Digest& key);
  void mark_challenge_stale(const Digest& key);

 private:
  mutable std::mutex mutex_;
  std::map<Digest, Authorization> entries_;
};

}  // namespace rackpool::registry
