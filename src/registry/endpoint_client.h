// One attempt at one endpoint: the choice of scheme, authentication and redirects.
//
// Invariants:
// 1. An Authorization header goes only to the origin that it was made for.
// 2. Credentials answer only a challenge from the endpoint itself, never from a redirect's target.
// 3. No error message holds a credential, a URL's query or free text from a response.
#pragma once

#include <set>

#include "registry/authorization.h"
#include "registry/download.h"
#include "registry/host_policy.h"
#include "registry/http_transport.h"

namespace rackpool::registry {

struct RepositoryRequest {
  const Repository& repository;
  const Keychain& keychain;
  // "manifests/REFERENCE" or "blobs/DIGEST".
  std::string resource;
  Download& download;
  const std::stop_token& stop_token;
};

// Thread-safe.
class EndpointClient {
 public:
  EndpointClient(const ClientOptions& options, HttpTransport& transport)
      : options_(options), transport_(transport) {}

  [[nodiscard]] Attempt<void> attempt_request(Endpoint endpoint, const RepositoryRequest& request);

 private:
  // The last response of a chain of redirects.
  struct Reply {
    HttpOutcome outcome;
    std::string origin;
  };

  Attempt<Reply> send_with_authorization(const Endpoint& endpoint,
                                         const RepositoryRequest& request);
  Attempt<Authorization> answer_challenge(const Endpoint& endpoint, const Challenge& challenge,
                                          const RepositoryRequest& request);
  Attempt<Reply> send_with_redirects(const Endpoint& endpoint, HttpRequest request,
                                     BodyReader& reader, const std::stop_token& stop_token);
  static Attempt<void> check_reply(const Reply& reply, Download& download);

  bool has_used_tls(const Endpoint& endpoint);
  void cache_scheme(const Endpoint& endpoint);

  const ClientOptions& options_;
  HttpTransport& transport_;
  AuthorizationCache authorizations_;
  std::mutex mutex_;
  // The hosts that may use either scheme and last answered over TLS. Guarded by `mutex_`.
  std::set<std::string> tls_hosts_;
};

}  // namespace rackpool::registry
