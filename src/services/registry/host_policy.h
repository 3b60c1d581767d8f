// What the operator's settings permit and require for each host.
#pragma once

#include <vector>

#include "services/registry/client_options.h"
#include "services/registry/http_transport.h"
#include "services/registry/url.h"

namespace rackpool::registry {

// A registry or one of its mirrors.
struct Endpoint {
  // `target` is the prefix of a repository's path: "/v2/", or "/v2/PREFIX/" for a mirror.
  Url url;
  // The name under which a keychain holds this endpoint's credentials.
  std::string credentials_host;
  // Whether both schemes are permitted and the settings name neither.
  bool is_scheme_unknown = false;
  bool is_mirror = false;
};

// Returns the mirrors of `registry` and then the registry itself, in the order to try them.
[[nodiscard]] Result<std::vector<Endpoint>> list_endpoints(const ClientOptions& options,
                                                           const std::string& registry);

// Fails unless a request on behalf of `endpoint` may go to `url`: the endpoint itself, its token
// server or the target of a redirect.
[[nodiscard]] Status check_url_permitted(const ClientOptions& options, const Endpoint& endpoint,
                                         const Url& url);

// Reads the files on every call, so that a replaced certificate needs no restart.
[[nodiscard]] Result<TlsSettings> load_tls_settings(const ClientOptions& options,
                                                    const Endpoint& endpoint, const Url& url);

}  // namespace rackpool::registry
