// What the operator's settings permit and require for each host.
#pragma once

#include <vector>

#include "services/registry/client_options.h"
#include "services/registry/hosts_directory.h"
#include "services/registry/http_transport.h"
#include "services/registry/url.h"

namespace rackpool::registry {

// A registry or one of its mirrors.
struct Endpoint {
  // `target` is the prefix of a repository's path: "/v2/", or any other for a mirror.
  Url url;
  // The name under which a keychain holds this endpoint's credentials.
  std::string credentials_host;
  // Whether both schemes are permitted and the settings name neither.
  bool is_scheme_unknown = false;
  bool is_mirror = false;
  // If set, the request goes to this URL of a descriptor, under the registry's policy. The author
  // of an image chooses it, so it receives neither credentials nor a client certificate.
  std::optional<Url> descriptor_url;
  // In the result of `list_endpoints`.
  std::size_t index = 0;
  // From hosts.toml, or from the certificate files in the directory of `credentials_host`.
  HostEntry entry;
};

// Returns the mirrors of `registry`, the registry itself and the HTTP URLs among `descriptor_urls`,
// in the order to try them. Without HostOptions::fall_back_to_registry, only the mirrors.
[[nodiscard]] Result<std::vector<Endpoint>> list_endpoints(
    const ClientOptions& options, const std::string& registry,
    std::span<const std::string> descriptor_urls = {});

// Whether the settings have a table for `registry`, or it has a directory of its own under
// ClientOptions::certificates_directory.
[[nodiscard]] bool has_host_table(const ClientOptions& options, const std::string& registry);

// Fails unless a request on behalf of `endpoint` may go to `url`: the endpoint itself, its token
// server, a descriptor's URL or the target of a redirect.
[[nodiscard]] Status check_url_permitted(const ClientOptions& options, const Endpoint& endpoint,
                                         const Url& url);

// Whether a request on behalf of `endpoint` may go to `url` whatever its address: `url` is the
// endpoint itself or a host in the settings, or the server that names it is one. The author of an
// image, not a server, names a descriptor's URL.
[[nodiscard]] bool is_any_address_permitted(const ClientOptions& options, const Endpoint& endpoint,
                                            const Url& url);

// Reads the files on every call, so that a replaced certificate needs no restart.
[[nodiscard]] Result<TlsSettings> load_tls_settings(const ClientOptions& options,
                                                    const Endpoint& endpoint, const Url& url);

}  // namespace rackpool::registry
