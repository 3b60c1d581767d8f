#include "services/registry/endpoint_client.h"

#include <algorithm>

#include "core/base/errors.h"
#include "services/registry/json_document.h"
#include "services/registry/proxy_environment.h"

namespace rackpool::registry {
namespace {

using Scope = Failure::Scope;

constexpr int kMaxRedirectCount = 10;
// Authentications within one attempt. The second replaces a token that expired on its way.
constexpr int kMaxAuthenticationCount = 2;
constexpr std::size_t kMaxTokenResponseBytes = std::size_t{1} << 20;

template <typename T>
Attempt<T> to_attempt(Result<T> result) {
  return std::move(result).map_error([](Error error) { return Failure{std::move(error)}; });
}

template <typename T>
Attempt<T> to_setup_attempt(Result<T> result) {
  return std::move(result).map_error(
      [](Error error) { return Failure{.error = std::move(error), .is_setup_error = true}; });
}

bool is_redirect(long status) {
  return status == 301 || status == 302 || status == 303 || status == 307 || status == 308;
}

bool is_refusal(long status) { return status == 401 || status == 403; }

// A TLS server answers plain HTTP with status 400 or by closing the connection, and a plain server
// fails the TLS handshake.
bool suggests_other_scheme(const HttpOutcome& outcome) {
  return outcome.response.status == 400 ||
         (outcome.response.status == 0 && outcome.failure == TransportFailure::interrupted);
}

// For plain HTTP, a proxy reports its own failed connection as a server error. Its timeout may also
// exceed `stall_timeout`.
bool suggests_closed_port(const HttpOutcome& outcome, bool is_tls) {
  const long status = outcome.response.status;
  return outcome.failure == TransportFailure::unreachable ||
         (outcome.uses_proxy && !is_tls &&
          (status >= 500 || (status == 0 && outcome.failure == TransportFailure::stalled)));
}

// Returns " (CODE)" for the distribution protocol's error code in `body`. The error's message is
// left out, because a server may echo credentials in it.
std::string format_error_code(std::string_view body) {
  const auto document = parse_json_object(body, "");
  if (!document) return {};
  const Json& errors = get_member(*document, "errors");
  if (!errors.is_array() || errors.empty()) return {};
  const std::string code = get_string_member(errors.front(), "code");
  const bool is_identifier =
      !code.empty() && code.size() <= 32 &&
      code.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ_") == std::string::npos;
  return is_identifier ? " (" + code + ")" : "";
}

Failure classify_status(const HttpResponse& response, const std::string& origin) {
  const long status = response.status;
  const std::string answer =
      concatenate(origin, " answered HTTP ", status, format_error_code(response.error_body));
  if (is_refusal(status)) return {{ErrorCode::access_denied, "access denied: " + answer}};
  if (status == 404 || status == 410) return {{ErrorCode::not_found, "not found: " + answer}};
  if (status == 416) return {{ErrorCode::corrupt, "the blob is truncated: " + answer}};
  const bool is_transient = status == 408 || status == 429 || (status >= 500 && status != 501);
  return {{ErrorCode::io_error, answer},
          is_transient ? Scope::attempt : Scope::endpoint,
          response.retry_after};
}

Failure classify_transport_failure(const HttpOutcome& outcome, const std::string& origin) {
  Failure failure{{ErrorCode::io_error, origin + ": " + outcome.failure_message}, Scope::attempt};
  failure.is_header_timeout = outcome.is_header_timeout;
  if (outcome.failure == TransportFailure::certificate) {
    failure.scope = Scope::endpoint;
    failure.is_setup_error = true;
    failure.error.message += "; check this host's ca_file and client certificate";
  }
  if (outcome.failure == TransportFailure::internal_address) failure.scope = Scope::endpoint;
  return failure;
}

// `outcome` has a transport failure or a status other than 2xx.
Failure classify_outcome(const HttpOutcome& outcome, const std::string& origin) {
  // A 4xx status is the server's answer even if the body is truncated or stalls.
  const bool has_response =
      outcome.failure == TransportFailure::none || outcome.response.status / 100 == 4;
  Failure failure = has_response ? classify_status(outcome.response, origin)
                                 : classify_transport_failure(outcome, origin);
  if (has_response) failure.status = outcome.response.status;
  if (outcome.failure == TransportFailure::cancelled) failure.scope = Scope::call;
  failure.is_server_down =
      has_response ? failure.status >= 500
                   : failure.scope == Scope::attempt && !outcome.may_be_certificate_refusal;
  failure.max_idle_duration = outcome.max_idle_duration;
  return failure;
}

// Combines a failure at port 443 with `outage` at port 80, which either a proxy or a plain registry
// has reported. Either port may be the registry's, so the result permits retries.
Failure merge_port_failures(Failure outage, Failure tls_failure, bool is_registry_error,
                            bool has_credentials) {
  const bool is_denied = tls_failure.error.code == ErrorCode::access_denied;
  // Repeating a wrong password could only lock the account.
  if (is_denied && has_credentials && tls_failure.status != 403) {
    tls_failure.is_port_80_retryable = true;
    tls_failure.retry_after = outage.retry_after;
    return tls_failure;
  }
  if (is_denied || is_registry_error) {
    outage.error.code = tls_failure.error.code;
    outage.status = tls_failure.status;
  }
  outage.is_server_down &= tls_failure.is_server_down;
  outage.error.message += "; " + tls_failure.error.message;
  outage.retry_after = std::max(outage.retry_after, tls_failure.retry_after);
  outage.scope = tls_failure.scope == Scope::call ? Scope::call : Scope::attempt;
  return outage;
}

// The answer to a challenge replaces a configured Authorization header.
void add_configured_headers(const Endpoint& endpoint, HttpRequest& request) {
  for (const std::string& header : endpoint.entry.headers) {
    if (request.authorization.empty() || !has_header_name(header, "authorization"))
      request.headers.push_back(header);
  }
}

// For an attempt that has ended before `endpoint` could revise its refusal of a cached token. The
// failure stays retryable, since the token may have expired. It counts only if the call fails.
void record_unrevised_refusal(const Endpoint& endpoint, const RepositoryRequest& request) {
  if (request.selection) request.selection->is_denied |= !endpoint.is_mirror;
  if (!request.answers) return;
  request.answers->has_other_failure = true;
  request.answers->is_denied |= !endpoint.is_mirror;
}

Digest compute_redirect_key(const std::string& registry, const std::string& target,
                            const Credentials& credentials) {
  return AuthorizationCache::compute_key(registry + " " + normalize_registry(target), credentials);
}

}  // namespace

Attempt<void> EndpointClient::attempt_request(Endpoint endpoint, const RepositoryRequest& request) {
  if (endpoint.descriptor_url) {
    const HttpRequest first_request{.url = *endpoint.descriptor_url,
                                    .headers = request.download.get_request_headers(),
                                    .max_scope = AddressScope::global,
                                    .header_timeout_factor = request.header_timeout_factor};
    const auto send_anonymously = [&](const HttpRequest& http_request) {
      return send_request(endpoint, http_request, request.download, request.stop_token);
    };
    RACKPOOL_ASSIGN(reply, follow_redirects(first_request, send_anonymously));
    return check_reply(reply, request.download);
  }
  const std::optional<bool> used_tls = has_used_tls(endpoint);
  if (endpoint.is_scheme_unknown) endpoint.url.is_tls = used_tls.value_or(false);
  RACKPOOL_ASSIGN(reply, fetch_resource(endpoint, request));
  std::string other_scheme_error;
  // Without a port in the name, each scheme has its own.
  const bool is_default_port_closed =
      endpoint.url.port.empty() && suggests_closed_port(reply.outcome, endpoint.url.is_tls);
  if (endpoint.is_scheme_unknown && reply.origin == endpoint.url.get_origin() &&
      (is_default_port_closed || suggests_other_scheme(reply.outcome))) {
    Endpoint other_endpoint = endpoint;
    other_endpoint.url.is_tls = !endpoint.url.is_tls;
    Attempt<Reply> other_result = fetch_resource(other_endpoint, request);
    if (is_default_port_closed && reply.outcome.failure != TransportFailure::unreachable &&
        !(other_result && other_result->outcome.response.is_success())) {
      // The response to HEAD has no error code. With its status, the caller continues with GET.
      const bool is_registry_error =
          other_result && (request.download.get_body_mode() == BodyMode::omitted ||
                           !format_error_code(other_result->outcome.response.error_body).empty());
      Failure outage = classify_outcome(reply.outcome, reply.origin);
      Failure tls_failure = other_result
                                ? classify_outcome(other_result->outcome, other_result->origin)
                                : other_result.error();
      // Port 80 has served this host before, so port 443 belongs to another service.
      if (used_tls && tls_failure.scope != Scope::call) return tl::unexpected(std::move(outage));
      return tl::unexpected(merge_port_failures(
          std::move(outage), std::move(tls_failure), is_registry_error,
          !request.keychain.get_credentials(endpoint.credentials_host).is_anonymous()));
    }
    RACKPOOL_ASSIGN(other_reply, std::move(other_result));
    // During an outage of the known port, another service's error must not count as an answer.
    const bool is_outage = is_default_port_closed && used_tls.has_value() &&
                           !other_reply.outcome.response.is_success();
    if (!is_outage && !suggests_other_scheme(other_reply.outcome) &&
        (other_reply.outcome.response.status != 0 ||
         other_reply.outcome.failure == TransportFailure::certificate)) {
      endpoint = std::move(other_endpoint);
      reply = std::move(other_reply);
      if (!is_default_port_closed) cache_scheme(endpoint);
    } else if (other_reply.outcome.failure != TransportFailure::none) {
      other_scheme_error = "; " + other_reply.origin + ": " + other_reply.outcome.failure_message;
    }
  }
  if (endpoint.is_scheme_unknown && reply.outcome.response.is_success()) cache_scheme(endpoint);
  auto result = check_reply(reply, request.download);
  if (result) return {};
  if (reply.outcome.failure == TransportFailure::certificate &&
      endpoint.entry.skips_verification == true)
    result.error().error.message += "; skip_verify in hosts.toml is not supported";
  result.error().error.message += other_scheme_error;
  // Storage refuses a signed URL that has expired. The next attempt obtains a new one.
  if (is_refusal(reply.outcome.response.status) && reply.origin != endpoint.url.get_origin()) {
    result.error().scope = Scope::attempt;
  }
  return result;
}

Attempt<EndpointClient::Reply> EndpointClient::fetch_resource(const Endpoint& endpoint,
                                                              const RepositoryRequest& request) {
  HttpRequest first_request{endpoint.url, request.download.get_request_headers()};
  first_request.header_timeout_factor = request.header_timeout_factor;
  first_request.url.target += request.repository.path + "/" + request.resource;
  if (endpoint.is_mirror) {
    const bool has_query = request.resource.find('?') != std::string::npos;
    first_request.url.target +=
        (has_query ? "&ns=" : "?ns=") + encode_url_component(request.repository.registry);
  }
  request.download.complete_request(first_request);
  return follow_redirects(std::move(first_request), [&](const HttpRequest& http_request) {
    return send_with_authorization(endpoint, request, http_request);
  });
}

Attempt<EndpointClient::Reply> EndpointClient::send_with_authorization(
    const Endpoint& endpoint, const RepositoryRequest& request, HttpRequest http_request) {
  const std::string origin = http_request.url.get_origin();
  const bool is_endpoint = origin == endpoint.url.get_origin();
  std::string host = is_endpoint ? endpoint.credentials_host : http_request.url.get_authority();
  if (!is_endpoint && request.keychain.get_credentials(host).is_anonymous())
    host = http_request.url.get_authority_with_port();
  const Credentials credentials = request.keychain.get_credentials(host);
  const Digest cache_key = AuthorizationCache::compute_key(
      origin + endpoint.url.target + request.repository.path, credentials);

  std::optional<Authorization> authorization = authorizations_.find_entry(cache_key);
  std::optional<Challenge> challenge;
  if (authorization && (authorization->expiry_time <= options_.clock->get_time() ||
                        (request.needs_new_token && authorization->challenge.scheme == "bearer"))) {
    if (!authorization->is_challenge_stale) challenge = authorization->challenge;
    authorization.reset();
  }
  std::optional<Reply> refusal;
  // Whether the endpoint has refused a password or a new token. An outage of a later request must
  // not hide that. A cached token may merely have expired.
  bool is_denied = false;
  // Whether it has refused any authorization, cached or new.
  bool has_refused = false;
  for (int authentication_count = 0;;) {
    if (challenge) {
      auto answer =
          answer_challenge(endpoint, request, *challenge, credentials, authentication_count++ > 0);
      // Other requests keep using the cached token until a server refuses a token or `credentials`.
      if (authorization || (!answer && answer.error().error.code == ErrorCode::access_denied)) {
        authorizations_.erase_entry(cache_key);
      } else if (!answer) {
        authorizations_.mark_challenge_stale(cache_key);
      }
      if (!answer && has_refused) record_unrevised_refusal(endpoint, request);
      // Storage may refuse an expired URL with a challenge that nobody can answer.
      if (!answer && refusal && (!is_endpoint || (is_denied && answer.error().is_server_down)))
        return std::move(*refusal);
      RACKPOOL_TRY(answer);
      authorization = std::move(*answer);
    }
    http_request.authorization = authorization ? authorization->header : "";
    HttpRequest full_request = http_request;
    if (is_endpoint) add_configured_headers(endpoint, full_request);
    RACKPOOL_ASSIGN(reply, send_request(endpoint, std::move(full_request), request.download,
                                        request.stop_token));
    if (!is_refusal(reply.outcome.response.status)) {
      const long status = reply.outcome.response.status;
      if (has_refused && (status == 0 || status == 408 || status == 429 || status >= 500))
        record_unrevised_refusal(endpoint, request);
      if (is_denied && refusal && (status == 0 || status >= 500) &&
          reply.outcome.failure != TransportFailure::cancelled) {
        return std::move(*refusal);
      }
      if (challenge && authorization) authorizations_.store_entry(cache_key, *authorization);
      if (!is_endpoint && authorization && !credentials.is_anonymous()) {
        redirects_.store_entry(compute_redirect_key(request.repository.registry, host, credentials),
                               {});
      }
      return std::move(reply);
    }
    // Repeating a wrong password could only lock the account.
    if (authentication_count == kMaxAuthenticationCount ||
        (challenge && challenge->scheme == "basic")) {
      return std::move(reply);
    }
    const bool is_new_token = challenge.has_value();
    challenge = select_challenge(reply.outcome.response.challenges);
    // A Bearer challenge to a cached password only announces another scheme.
    const bool is_password_refused = authorization && authorization->challenge.scheme == "basic" &&
                                     !(challenge && challenge->scheme == "bearer");
    has_refused |= is_endpoint && authorization;
    is_denied |= is_endpoint && (is_new_token || is_password_refused);
    if (challenge)
      challenge->max_scope = std::min(http_request.max_scope, reply.outcome.peer_scope);
    const bool is_answerable =
        challenge && (challenge->scheme == "bearer" ||
                      (authentication_count > 0 && !format_basic_header(credentials).empty()));
    if (authorization && !is_answerable) {
      // Some registries answer an expired token with no challenge, or with a Basic one. A
      // request without the token obtains the challenge that a new client would get.
      authorizations_.erase_entry(cache_key);
      authorization.reset();
      challenge.reset();
    } else if (!challenge) {
      return std::move(reply);
    }
    refusal = std::move(reply);
  }
}

Attempt<Authorization> EndpointClient::answer_challenge(const Endpoint& endpoint,
                                                        const RepositoryRequest& request,
                                                        const Challenge& challenge,
                                                        const Credentials& credentials,
                                                        bool is_repeated) {
  if (!credentials.registry_token.empty()) {
    RACKPOOL_ASSIGN(header, to_attempt(format_bearer_header(credentials.registry_token)));
    return Authorization{challenge, std::move(header)};
  }
  if (challenge.scheme == "basic") {
    std::string header = format_basic_header(credentials);
    if (!header.empty()) return Authorization{challenge, std::move(header)};
    return make_failure(ErrorCode::access_denied,
                        concatenate("access denied: ", endpoint.credentials_host,
                                    " requires a username and a password, and none were given"));
  }
  constexpr std::string_view kApiRoot = "/v2/";
  const std::size_t root_position = endpoint.url.target.find(kApiRoot);
  const std::string path = (root_position == std::string::npos
                                ? ""
                                : endpoint.url.target.substr(root_position + kApiRoot.size())) +
                           request.repository.path;
  RACKPOOL_ASSIGN(requests, to_attempt(build_token_requests(challenge, path, credentials)));
  // A server that ignores the credentials of one method answers it with an anonymous token.
  if (is_repeated) std::ranges::reverse(requests);
  auto first = fetch_token(endpoint, challenge, requests.front(), request.stop_token);
  if (first || requests.size() == 1) return first;
  auto second = fetch_token(endpoint, challenge, requests.back(), request.stop_token);
  // An unsupported method's error says less than a refusal of the credentials does.
  const bool is_first_unsupported =
      first.error().scope == Scope::endpoint && first.error().error.code == ErrorCode::io_error;
  const bool is_second_decisive =
      second || (is_first_unsupported && second.error().error.code == ErrorCode::access_denied);
  return is_second_decisive ? second : first;
}

Attempt<Authorization> EndpointClient::fetch_token(const Endpoint& endpoint,
                                                   const Challenge& challenge, HttpRequest request,
                                                   const std::stop_token& stop_token) {
  DocumentDownload download({"application/json", kMaxTokenResponseBytes});
  request.headers = download.get_request_headers();
  request.max_scope = challenge.max_scope;
  RACKPOOL_ASSIGN(reply, follow_redirects(request, [&](HttpRequest http_request) {
                    if (http_request.url.get_origin() == request.url.get_origin())
                      add_configured_headers(endpoint, http_request);
                    return send_request(endpoint, std::move(http_request), download, stop_token);
                  }));
  if (auto result = check_reply(reply, download); !result) {
    Error& error = result.error().error;
    // OAuth 2 reports invalid credentials with status 400.
    const long status = reply.outcome.response.status;
    const bool is_denied = is_refusal(status) || (status == 400 && !request.form.empty());
    error = {is_denied ? ErrorCode::access_denied : ErrorCode::io_error,
             "cannot obtain a token: " + error.message};
    result.error().status = 0;
    return tl::unexpected(std::move(result.error()));
  }
  return to_setup_attempt(
      parse_token_response(challenge, download.take_text(), options_.clock->get_time()));
}

Attempt<EndpointClient::Reply> EndpointClient::send_request(const Endpoint& endpoint,
                                                            HttpRequest request, Download& download,
                                                            const std::stop_token& stop_token) {
  RACKPOOL_TRY(to_attempt(check_url_permitted(options_, endpoint, request.url)));
  RACKPOOL_ASSIGN(tls, to_setup_attempt(load_tls_settings(options_, endpoint, request.url)));
  if (is_any_address_permitted(options_, endpoint, request.url))
    request.max_scope = AddressScope::local;
  request.body_mode = download.get_body_mode();
  request.connect_timeout = endpoint.entry.dial_timeout;
  // Parsing all authorities takes far longer than a handshake, so a process begins with the hashed
  // links in /etc/ssl/certs, which OpenSSL reads on demand.
  const std::string endpoint_ca_pem = tls.ca_pem;
  const auto perform_request = [&](bool uses_all_authorities, bool must_reload) {
    tls.uses_hashed_directory = !uses_all_authorities;
    if (uses_all_authorities)
      tls.ca_pem =
          endpoint_ca_pem + system_authorities_.get_pem(options_.clock->get_time(), must_reload);
    return transport_.perform_request(request, tls, download, stop_token);
  };
  const bool uses_tls = request.url.is_tls || find_proxy(request.url).starts_with("https://");
  HttpOutcome outcome = perform_request(uses_tls && needs_all_authorities_, /*must_reload=*/false);
  // The authority may also have been installed since the files were read.
  if (outcome.failure == TransportFailure::certificate) {
    outcome = perform_request(/*uses_all_authorities=*/true, /*must_reload=*/true);
    if (outcome.response.status != 0) needs_all_authorities_ = true;
  }
  return Reply{std::move(outcome), request.url.get_origin()};
}

Attempt<EndpointClient::Reply> EndpointClient::follow_redirects(HttpRequest request,
                                                                const Sender& send) {
  const std::string first_origin = request.url.get_origin();
  for (int redirect_count = 0; redirect_count <= kMaxRedirectCount; ++redirect_count) {
    RACKPOOL_ASSIGN(reply, send(request));
    const HttpResponse& response = reply.outcome.response;
    if (!is_redirect(response.status) || reply.outcome.failure != TransportFailure::none) {
      return std::move(reply);
    }
    auto url = Url::parse(response.redirect_url);
    if (!url) {
      return make_failure(ErrorCode::io_error,
                          reply.origin + " redirects to a location that is not an HTTP URL");
    }
    // Never restored, so that another host cannot choose where a password goes.
    if (url->get_origin() != first_origin) {
      request.authorization.clear();
      request.form.clear();
    }
    request.url = std::move(*url);
    request.max_scope = std::min(request.max_scope, reply.outcome.peer_scope);
  }
  return make_failure(ErrorCode::io_error, concatenate(first_origin, " redirects more than ",
                                                       kMaxRedirectCount, " times"));
}

Attempt<void> EndpointClient::check_reply(const Reply& reply, Download& download) {
  if (download.is_complete()) return {};
  if (reply.outcome.failure != TransportFailure::none || !reply.outcome.response.is_success())
    return tl::unexpected(classify_outcome(reply.outcome, reply.origin));
  Attempt<void> result = download.finish_attempt();
  if (!result) result.error().max_idle_duration = reply.outcome.max_idle_duration;
  return result;
}

bool EndpointClient::has_redirected(const std::string& registry, const std::string& host,
                                    const Credentials& credentials) const {
  return redirects_.find_entry(compute_redirect_key(registry, host, credentials)).has_value();
}

std::optional<bool> EndpointClient::has_used_tls(const Endpoint& endpoint) {
  const std::lock_guard lock(mutex_);
  const auto entry = uses_tls_by_host_.find(endpoint.credentials_host);
  return entry == uses_tls_by_host_.end() ? std::nullopt : std::optional(entry->second);
}

void EndpointClient::cache_scheme(const Endpoint& endpoint) {
  const std::lock_guard lock(mutex_);
  uses_tls_by_host_[endpoint.credentials_host] = endpoint.url.is_tls;
}

}  // namespace rackpool::registry
