#include "services/registry/authorization.h"

#include <algorithm>
#include <boost/algorithm/string/join.hpp>
#include <set>
#include <sstream>

#include "core/base/errors.h"
#include "services/registry/base64.h"
#include "services/registry/json_document.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

constexpr std::size_t kMaxCacheEntryCount = 1024;
constexpr std::size_t kMaxTokenBytes = 64 << 10;

// Removes and returns the text before the first of `delimiters`.
std::string_view take_until(std::string_view& text, std::string_view delimiters) {
  const std::string_view prefix = text.substr(0, text.find_first_of(delimiters));
  text.remove_prefix(prefix.size());
  return prefix;
}

// Removes and returns a token or a quoted string.
std::string take_parameter_value(std::string_view& text) {
  if (!text.starts_with('"')) return std::string(take_until(text, ", \t"));
  std::string value;
  std::size_t index = 1;
  for (; index < text.size() && text[index] != '"'; ++index) {
    if (text[index] == '\\' && index + 1 < text.size()) ++index;
    value += text[index];
  }
  text.remove_prefix(std::min(index + 1, text.size()));
  return value;
}

// One header may hold several challenges (RFC 9110, section 11.6.1).
void append_challenges(std::string_view header, std::vector<Challenge>& challenges) {
  while (!(header = trim_whitespace(header)).empty()) {
    if (header.starts_with(',')) {
      header.remove_prefix(1);
      continue;
    }
    std::string name = to_lower(take_until(header, "=, \t"));
    if (header = trim_whitespace(header); !header.starts_with('=')) {
      challenges.push_back({std::move(name)});
      continue;
    }
    header = trim_whitespace(header.substr(1));
    std::string value = take_parameter_value(header);
    if (!challenges.empty()) challenges.back().parameters.emplace(name, std::move(value));
  }
}

std::string get_parameter(const Challenge& challenge, const std::string& name) {
  const auto parameter = challenge.parameters.find(name);
  return parameter == challenge.parameters.end() ? "" : parameter->second;
}

// Returns "&NAME=VALUE", or an empty string for an empty value.
std::string format_parameter(const std::string& name, std::string_view value) {
  return value.empty() ? "" : "&" + name + "=" + encode_url_component(value);
}

}  // namespace

std::optional<Challenge> select_challenge(std::span<const std::string> headers) {
  std::vector<Challenge> challenges;
  for (const std::string& header : headers) append_challenges(header, challenges);
  for (const char* scheme : {"bearer", "basic"}) {
    const auto challenge = std::ranges::find(challenges, scheme, &Challenge::scheme);
    if (challenge != challenges.end()) return std::move(*challenge);
  }
  return std::nullopt;
}

std::string format_basic_header(const Credentials& credentials) {
  if (credentials.username.empty() && credentials.password.empty()) return {};
  return "Basic " + encode_base64(credentials.username + ":" + credentials.password);
}

Result<std::string> format_bearer_header(std::string_view token) {
  if (token.empty() || token.size() > kMaxTokenBytes ||
      !std::ranges::all_of(token, [](char byte) { return byte >= ' ' && byte <= '~'; })) {
    return make_error(ErrorCode::access_denied,
                      "the Bearer token is empty, exceeds 64 KiB or is not printable ASCII");
  }
  return concatenate("Bearer ", token);
}

Result<std::vector<HttpRequest>> build_token_requests(const Challenge& challenge,
                                                      const std::string& repository_path,
                                                      const Credentials& credentials) {
  const auto realm = Url::parse(get_parameter(challenge, "realm"));
  if (!realm) {
    return make_error(ErrorCode::io_error,
                      "the registry's Bearer challenge has no valid realm URL");
  }
  std::set<std::string> scopes{"repository:" + repository_path + ":pull"};
  std::istringstream challenge_scopes(get_parameter(challenge, "scope"));
  for (std::string scope; challenge_scopes >> scope;) scopes.insert(scope);
  const std::string service = format_parameter("service", get_parameter(challenge, "service"));

  std::string query;
  for (const std::string& scope : scopes) query += format_parameter("scope", scope);
  if (realm->target.find('?') == std::string::npos) query.front() = '?';
  HttpRequest get_request{.url = *realm, .authorization = format_basic_header(credentials)};
  get_request.url.target += query + service;
  if (credentials.is_anonymous()) return std::vector{get_request};

  HttpRequest post_request{
      .url = *realm,
      .form = "client_id=rackpool" + format_parameter("scope", boost::join(scopes, " ")) + service};
  if (credentials.identity_token.empty()) {
    post_request.form += "&grant_type=password" +
                         format_parameter("username", credentials.username) +
                         format_parameter("password", credentials.password);
    return std::vector{get_request, post_request};
  }
  post_request.form +=
      "&grant_type=refresh_token" + format_parameter("refresh_token", credentials.identity_token);
  get_request.authorization = format_basic_header({.password = credentials.identity_token});
  return std::vector{post_request, get_request};
}

Result<Authorization> parse_token_response(const Challenge& challenge, std::string_view body,
                                           TimePoint now) {
  const auto response = parse_json_object(body, "the token server's response");
  if (!response) return make_error(ErrorCode::io_error, response.error().message);
  std::string token = get_string_member(*response, "access_token");
  if (token.empty()) token = get_string_member(*response, "token");
  RACKPOOL_ASSIGN(header, format_bearer_header(token));
  // The protocol's default lifetime is 60 s. The last tenth is left unused.
  const Json& expires_in = get_member(*response, "expires_in");
  const double lifetime_s =
      expires_in.is_number() && expires_in > 0 ? expires_in.get<double>() : 60;
  const std::chrono::duration<double> usable_lifetime(0.9 * std::min(lifetime_s, 3600.0));
  return Authorization{challenge, std::move(header),
                       now + std::chrono::duration_cast<Duration>(usable_lifetime)};
}

Digest AuthorizationCache::compute_key(const std::string& repository_url,
                                       const Credentials& credentials) {
  std::string fields;
  for (const std::string* field : {&repository_url, &credentials.username, &credentials.password,
                                   &credentials.identity_token, &credentials.registry_token}) {
    fields += std::to_string(field->size()) + ":" + *field;
  }
  return compute_digest(to_bytes(fields));
}

std::optional<Authorization> AuthorizationCache::find_entry(const Digest& key) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second);
}

void AuthorizationCache::store_entry(const Digest& key, Authorization authorization) {
  const std::lock_guard lock(mutex_);
  if (entries_.size() >= kMaxCacheEntryCount) {
    // Keys are digests, so the successor of `key` is a random victim.
    const auto victim = entries_.upper_bound(key);
    entries_.erase(victim == entries_.end() ? entries_.begin() : victim);
  }
  entries_.insert_or_assign(key, std::move(authorization));
}

void AuthorizationCache::erase_entry(const Digest& key) {
  const std::lock_guard lock(mutex_);
  entries_.erase(key);
}

void AuthorizationCache::mark_challenge_stale(const Digest& key) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(key);
  if (entry != entries_.end()) entry->second.is_challenge_stale = true;
}

}  // namespace rackpool::registry
