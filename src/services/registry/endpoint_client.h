// One attempt at one endpoint: the choice of scheme, authentication and redirects.
//
// Invariants:
// 1. An Authorization header goes only to the origin that it was made for.
//    The headers of hosts.toml go only to their server and its token server.
// 2. Credentials answer only a challenge from the host under which the keychain holds them.
// 3. No error message holds a credential, a URL's query or free text from a response.
// 4. Unless the settings permit it, no server directs a request to a more internal address than its
//    own.
#pragma once

#include <cstdlib>
#include <map>

#include "services/registry/authorization.h"
#include "services/registry/download.h"
#include "services/registry/host_policy.h"
#include "services/registry/http_transport.h"
#include "services/registry/system_authorities.h"

namespace rackpool::registry {

inline constexpr std::string_view kManifestTypes =
    "application/vnd.oci.image.index.v1+json, application/vnd.oci.image.manifest.v1+json, "
    "application/vnd.docker.distribution.manifest.list.v2+json, "
    "application/vnd.docker.distribution.manifest.v2+json";
inline constexpr Duration kMaxRetryDelay = std::chrono::seconds(10);

struct RepositoryRequest {
  const Repository& repository;
  const Keychain& keychain;
  // The part of the URL after the repository, such as "manifests/REFERENCE" or "blobs/DIGEST".
  std::string resource;
  Download& download;
  const std::stop_token& stop_token;
  // Descriptor::urls.
  std::span<const std::string> urls;
  // A cached Bearer token may be older than a revocation.
  bool needs_new_token = false;
  // The last endpoint's answer is final, although a failed mirror might have the resource.
  bool is_probe = false;
  // As in Client::stream_blob.
  bool retries_mirrors = true;
  EndpointSelection* selection = nullptr;
  // As in HttpRequest.
  unsigned header_timeout_factor = 1;
  RegistryAnswers* answers = nullptr;
};

// Thread-safe.
class EndpointClient {
 public:
  EndpointClient(const ClientOptions& options, HttpTransport& transport)
      : options_(options), transport_(transport) {}

  [[nodiscard]] Attempt<void> attempt_request(Endpoint endpoint, const RepositoryRequest& request);
  // Whether `host` has lately accepted `credentials` for a request that `registry` redirected to
  // it.
  [[nodiscard]] bool has_redirected(const std::string& registry, const std::string& host,
                                    const Credentials& credentials) const;
  // Records the scheme with which `endpoint` has answered.
  void cache_scheme(const Endpoint& endpoint);

 private:
  // The last response of a chain of redirects.
  struct Reply {
    HttpOutcome outcome;
    std::string origin;
  };

  using Sender = std::function<Attempt<Reply>(const HttpRequest&)>;

  Attempt<Reply> fetch_resource(const Endpoint& endpoint, const RepositoryRequest& request);
  // Sends `http_request`, to the endpoint or to a redirect's target, and answers that host's
  // challenge.
  Attempt<Reply> send_with_authorization(const Endpoint& endpoint, const RepositoryRequest& request,
                                         HttpRequest http_request);
  // `is_repeated`: the host has refused the previous answer.
  Attempt<Authorization> answer_challenge(const Endpoint& endpoint,
                                          const RepositoryRequest& request,
                                          const Challenge& challenge,
                                          const Credentials& credentials, bool is_repeated);
  Attempt<Authorization> fetch_token(const Endpoint& endpoint, const Challenge& challenge,
                                     HttpRequest request, const std::stop_token& stop_token);
  Attempt<Reply> send_request(const Endpoint& endpoint, HttpRequest request, Download& download,
                              const std::stop_token& stop_token);
  static Attempt<Reply> follow_redirects(HttpRequest request, const Sender& send);
  static Attempt<void> check_reply(const Reply& reply, Download& download);

  // Returns whether the host last answered over TLS, or nullopt if it has not answered.
  std::optional<bool> has_used_tls(const Endpoint& endpoint);

  const ClientOptions& options_;
  HttpTransport& transport_;
  AuthorizationCache authorizations_;
  // A bounded set for `has_redirected`. The values are unused.
  AuthorizationCache redirects_;
  SystemAuthorities system_authorities_;
  // Whether requests trust `system_authorities_` instead of the hashed directory.
  std::atomic<bool> needs_all_authorities_{std::getenv("SSL_CERT_DIR") != nullptr};
  std::mutex mutex_;
  // Of the hosts that may use either scheme. Guarded by `mutex_`.
  std::map<std::string, bool> uses_tls_by_host_;
};

}  // namespace rackpool::registry
