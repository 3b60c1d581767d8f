#include "services/registry/keychain.h"

#include "core/base/errors.h"
#include "services/registry/base64.h"
#include "services/registry/credential_helper.h"
#include "services/registry/json_document.h"
#include "services/registry/reference.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

Result<Json> parse_config(std::string_view text, std::string_view description) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  if (trim_whitespace(text).empty()) return Json::object();
  auto config = parse_json_object(text, description);
  if (!config) return make_error(ErrorCode::invalid_argument, config.error().message);
  return config;
}

Result<Credentials> parse_auth_entry(const Json& entry) {
  if (!entry.is_object()) return make_error(ErrorCode::invalid_argument, "it is not an object");
  Credentials credentials{get_string_member(entry, "username"),
                          get_string_member(entry, "password")};
  if (const std::string auth = get_string_member(entry, "auth"); !auth.empty()) {
    RACKPOOL_ASSIGN(decoded, decode_auth_field(auth));
    credentials = std::move(decoded);
  }
  credentials.identity_token = get_string_member(entry, "identitytoken");
  credentials.registry_token = get_string_member(entry, "registrytoken");
  credentials.is_for_redirect = get_member(entry, "isforredirect") == true;
  return credentials;
}

Result<Keychain> parse_auths(const Json& config, std::string_view description) {
  const Json& auths = get_member(config, "auths");
  if (!auths.is_object() && !auths.is_null()) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the auths member of ", description, " is not an object"));
  }
  Keychain keychain;
  for (auto entry = auths.begin(); entry != auths.end(); ++entry) {
    const std::string registry = normalize_registry(entry.key());
    const auto credentials = parse_auth_entry(*entry);
    if (!credentials) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate("the entry for ", quote_text(registry), " in ", description,
                                    " is invalid: ", credentials.error().message));
    }
    // As in Docker, an entry for the bare host takes precedence over one for a URL.
    if (!credentials->is_anonymous() &&
        (entry.key() == registry || keychain.get_credentials(registry).is_anonymous())) {
      keychain.set_credentials(registry, *credentials);
    }
  }
  return keychain;
}

std::string find_helper_name(const Json& config, std::string_view registry) {
  if (const Json& helpers = get_member(config, "credHelpers"); helpers.is_object()) {
    for (auto entry = helpers.begin(); entry != helpers.end(); ++entry) {
      if (entry->is_string() && normalize_registry(entry.key()) == registry) return *entry;
    }
  }
  return get_string_member(config, "credsStore");
}

}  // namespace

Result<Credentials> decode_auth_field(std::string_view auth) {
  const std::string decoded = decode_base64(trim_whitespace(auth)).value_or("");
  const std::size_t colon = decoded.find(':');
  if (colon == std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "the auth field is not the base64 encoding of USERNAME:PASSWORD");
  }
  std::string password = decoded.substr(colon + 1);
  // `echo USERNAME:PASSWORD | base64` encodes a line end, which Basic authentication forbids.
  password.erase(password.find_last_not_of("\r\n") + 1);
  return Credentials{decoded.substr(0, colon), std::move(password)};
}

Result<Keychain> Keychain::load(const std::filesystem::path& path, std::string_view registry,
                                const std::stop_token& stop_token) {
  const std::string description = "the authentication file " + path.string();
  RACKPOOL_ASSIGN(text, read_text_file(path));
  RACKPOOL_ASSIGN(config, parse_config(text, description));
  RACKPOOL_ASSIGN(keychain, parse_auths(config, description));
  const std::string host = normalize_registry(registry);
  if (const std::string helper_name = find_helper_name(config, host); !helper_name.empty()) {
    RACKPOOL_ASSIGN(credentials,
                    run_credential_helper(helper_name, host, kCredentialHelperTimeout, stop_token));
    if (credentials) keychain.set_credentials(host, std::move(*credentials));
  }
  return std::move(keychain);
}

Result<Keychain> Keychain::load_auths(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(text, read_text_file(path));
  return parse(text);
}

bool Keychain::uses_helper(const std::filesystem::path& path, std::string_view registry) {
  const auto config = parse_config(read_text_file(path).value_or(""), "");
  return config && !find_helper_name(*config, normalize_registry(registry)).empty();
}

Result<Keychain> Keychain::parse(std::string_view config_json) {
  constexpr std::string_view kDescription = "the authentication data";
  RACKPOOL_ASSIGN(config, parse_config(config_json, kDescription));
  return parse_auths(config, kDescription);
}

std::string Keychain::serialize() const {
  Json auths = Json::object();
  for (const auto& [registry, credentials] : credentials_by_registry_) {
    auths[registry] = {{"auth", encode_base64(credentials.username + ":" + credentials.password)},
                       {"identitytoken", credentials.identity_token},
                       {"registrytoken", credentials.registry_token}};
    if (credentials.is_for_redirect) auths[registry]["isforredirect"] = true;
  }
  return Json{{"auths", auths}}.dump(-1, ' ', false, Json::error_handler_t::replace);
}

void Keychain::set_credentials(std::string_view registry, Credentials credentials) {
  if (credentials.is_anonymous()) {
    credentials_by_registry_.erase(normalize_registry(registry));
  } else {
    credentials_by_registry_[normalize_registry(registry)] = std::move(credentials);
  }
}

Credentials Keychain::get_credentials(std::string_view registry) const {
  const auto entry = credentials_by_registry_.find(normalize_registry(registry));
  return entry == credentials_by_registry_.end() ? Credentials{} : entry->second;
}

}  // namespace rackpool::registry
