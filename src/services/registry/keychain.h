// Registry credentials. They must never be written to the pool, to a log or to an error message.
#pragma once

#include <filesystem>
#include <map>
#include <stop_token>
#include <string>

#include "rackpool/result.h"

namespace rackpool::registry {

// All fields are empty for anonymous access.
struct Credentials {
  std::string username;
  std::string password;
  // An OAuth 2 refresh token, which the token server exchanges for a Bearer token.
  std::string identity_token;
  // A Bearer token that the registry accepts directly.
  std::string registry_token;
  // Set by Client::select_credentials if the image's registry redirects to their host.
  bool is_for_redirect = false;

  [[nodiscard]] bool is_anonymous() const { return *this == Credentials{}; }

  friend bool operator==(const Credentials&, const Credentials&) = default;
};

// One caller's credentials, by registry host. A default-constructed keychain is anonymous.
class Keychain {
 public:
  // Reads Docker's config.json at `path`. If the file names a credential helper for `registry`,
  // runs it in this process's environment, until a request on `stop_token`.
  [[nodiscard]] static Result<Keychain> load(const std::filesystem::path& path,
                                             std::string_view registry,
                                             const std::stop_token& stop_token = {});
  // Reads only the "auths" object of the config.json at `path`.
  [[nodiscard]] static Result<Keychain> load_auths(const std::filesystem::path& path);
  // Whether `load` would run a credential helper.
  [[nodiscard]] static bool uses_helper(const std::filesystem::path& path,
                                        std::string_view registry);
  // Reads the "auths" object of a config.json text, and runs no helper. Empty text is anonymous.
  [[nodiscard]] static Result<Keychain> parse(std::string_view config_json);
  // Returns the text that `parse` reads. It contains the secrets.
  [[nodiscard]] std::string serialize() const;

  void set_credentials(std::string_view registry, Credentials credentials);
  [[nodiscard]] Credentials get_credentials(std::string_view registry) const;
  [[nodiscard]] const std::map<std::string, Credentials>& get_entries() const {
    return credentials_by_registry_;
  }

  friend bool operator==(const Keychain&, const Keychain&) = default;

 private:
  std::map<std::string, Credentials> credentials_by_registry_;
};

// Decodes the base64 form of "username:password" that config.json and CRI call "auth".
[[nodiscard]] Result<Credentials> decode_auth_field(std::string_view auth);

}  // namespace rackpool::registry
