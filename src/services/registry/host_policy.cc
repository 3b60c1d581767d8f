#include "services/registry/host_policy.h"

#include <algorithm>
#include <cstdlib>

#include "core/base/errors.h"
#include "services/registry/reference.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

const HostOptions* find_host_options(const ClientOptions& options, const std::string& host) {
  const std::string registry = normalize_port(normalize_registry(host));
  for (const auto& [name, host_options] : options.hosts) {
    if (normalize_port(normalize_registry(name)) == registry) return &host_options;
  }
  return nullptr;
}

const HostOptions& get_host_options(const ClientOptions& options, const std::string& host) {
  static const HostOptions defaults;
  const HostOptions* host_options = find_host_options(options, host);
  return host_options != nullptr ? *host_options : defaults;
}

// Returns the name of the table with the mirrors and the TLS files of `host`.
std::string select_table_name(const ClientOptions& options, const std::string& host) {
  return find_host_options(options, host) != nullptr ? host : get_tls_alias(host);
}

std::filesystem::path find_directory(const ClientOptions& options, const std::string& host) {
  return find_host_directory(options.certificates_directory.native(), host);
}

// A file may be in the middle of a replacement, so the error is one that a refetch retries.
Result<std::vector<HostEntry>> load_entries(const ClientOptions& options, const std::string& host) {
  return load_host_entries(find_directory(options, host)).map_error([](const Error& error) {
    return Error{ErrorCode::io_error, error.message};
  });
}

// `address` is [http://|https://]HOST[:PORT][/PATH]. The result's `target` is that path, with a
// final slash.
Result<Endpoint> parse_endpoint(const ClientOptions& options, const std::string& address) {
  const bool has_scheme = address.find("://") != std::string::npos;
  auto url = Url::parse(has_scheme ? address : "https://" + address);
  if (!url || url->target.find('?') != std::string::npos) {
    // The address is not quoted, because it may contain a password.
    return make_error(ErrorCode::invalid_argument,
                      "a registry or mirror address is not [SCHEME://]HOST[:PORT][/PATH_PREFIX]");
  }
  if (!url->target.ends_with('/')) url->target += '/';
  const std::string host = normalize_registry(address);
  const bool may_use_plain_http =
      url->is_loopback() || get_host_options(options, host).allow_plain_http;
  return Endpoint{std::move(*url), host,
                  !has_scheme && may_use_plain_http && !normalize_port(host).ends_with(":443")};
}

// For an address of the settings. A path without a "v2" component is a prefix of repositories.
Result<Endpoint> parse_configured_endpoint(const ClientOptions& options,
                                           const std::string& address) {
  RACKPOOL_ASSIGN(endpoint, parse_endpoint(options, address));
  if (endpoint.url.target.find("/v2/") == std::string::npos) endpoint.url.target.insert(0, "/v2");
  return std::move(endpoint);
}

Result<Endpoint> parse_registry_endpoint(const ClientOptions& options,
                                         const std::string& registry) {
  return parse_configured_endpoint(options,
                                   registry == kDockerHub ? "registry-1.docker.io" : registry);
}

// Returns the entry with the certificate files for `host`, whose hosts.toml does not choose the
// server.
Result<HostEntry> load_tls_entry(const ClientOptions& options, const std::string& host) {
  RACKPOOL_ASSIGN(entries, load_entries(options, host));
  const auto entry = std::ranges::find_if(entries, [&](const HostEntry& candidate) {
    return candidate.url.empty() || normalize_registry(candidate.url) == host;
  });
  if (entry == entries.end()) return HostEntry{};
  return HostEntry{.ca_files = entry->ca_files, .client_certificates = entry->client_certificates};
}

Result<std::vector<Endpoint>> list_configured_endpoints(const ClientOptions& options,
                                                        const std::string& registry,
                                                        const HostOptions& host_options) {
  std::vector<Endpoint> endpoints;
  for (const std::string& address : host_options.mirrors) {
    RACKPOOL_ASSIGN(mirror,
                    parse_configured_endpoint(options, std::string(trim_whitespace(address))));
    mirror.is_mirror = true;
    endpoints.push_back(std::move(mirror));
  }
  if (host_options.fall_back_to_registry) {
    RACKPOOL_ASSIGN(endpoint, parse_registry_endpoint(options, registry));
    endpoints.push_back(std::move(endpoint));
  }
  for (Endpoint& endpoint : endpoints) {
    RACKPOOL_ASSIGN(entry, load_tls_entry(options, endpoint.credentials_host));
    endpoint.entry = std::move(entry);
  }
  return endpoints;
}

Result<std::vector<Endpoint>> list_directory_endpoints(const ClientOptions& options,
                                                       const std::string& registry) {
  RACKPOOL_ASSIGN(entries, load_entries(options, registry));
  RACKPOOL_ASSIGN(own_endpoint, parse_registry_endpoint(options, registry));
  std::vector<Endpoint> endpoints;
  for (const HostEntry& entry : entries) {
    if (!entry.can_pull) continue;
    RACKPOOL_ASSIGN(endpoint,
                    entry.url.empty() ? own_endpoint : parse_endpoint(options, entry.url));
    // containerd tries both schemes for an "http://" entry with TLS settings.
    endpoint.is_scheme_unknown |= !endpoint.url.is_tls && entry.has_tls_settings();
    endpoint.is_mirror = &entry != &entries.back() || endpoint.credentials_host != registry;
    endpoint.entry = entry;
    // A [host] table often repeats `server`, to give it settings.
    if (Endpoint* previous = endpoints.empty() ? nullptr : &endpoints.back();
        previous != nullptr && previous->credentials_host == endpoint.credentials_host &&
        previous->url.target == endpoint.url.target && previous->entry.can_resolve &&
        (previous->url.is_tls == endpoint.url.is_tls ||
         (entry.url.empty() && !endpoint.url.port.empty())) &&
        !entry.has_tls_settings() && entry.headers.empty()) {
      previous->is_mirror = endpoint.is_mirror;
    } else {
      endpoints.push_back(std::move(endpoint));
    }
  }
  return endpoints;
}

// An unreadable file fails a request as a rejected certificate does. It may be in the middle of a
// replacement, so the error is one that a refetch retries.
Result<std::string> read_pem_file(const std::filesystem::path& path, std::string_view description) {
  if (path.empty()) return std::string();
  return read_text_file(path).map_error([&](const Error& error) {
    return Error{ErrorCode::io_error,
                 concatenate("cannot load ", description, ": ", error.message)};
  });
}

Status append_ca_file(const std::filesystem::path& path, std::string& ca_pem) {
  if (path.empty()) return {};
  RACKPOOL_ASSIGN(text, read_pem_file(path, "a certificate authority"));
  const std::size_t start = text.find("-----BEGIN ");
  if (start == std::string::npos) {
    return make_error(ErrorCode::io_error, path.string() + " holds no PEM certificate");
  }
  ca_pem += text.substr(start) + "\n";
  return {};
}

// Adds the authorities of the table of `host`, and of `entry`.
Status add_authorities(const ClientOptions& options, const std::string& host,
                       const HostEntry& entry, TlsSettings& tls) {
  RACKPOOL_TRY(append_ca_file(get_host_options(options, select_table_name(options, host)).ca_file,
                              tls.ca_pem));
  for (const std::filesystem::path& path : entry.ca_files)
    RACKPOOL_TRY(append_ca_file(path, tls.ca_pem));
  return {};
}

Status add_client_certificate(const ClientOptions& options, const Endpoint& endpoint,
                              TlsSettings& tls) {
  const HostOptions& host_options =
      get_host_options(options, select_table_name(options, endpoint.credentials_host));
  ClientCertificate files{host_options.client_certificate_file, host_options.client_key_file};
  if (files.certificate_file.empty()) {
    if (endpoint.entry.client_certificates.empty()) return {};
    files = endpoint.entry.client_certificates.front();
  }
  RACKPOOL_ASSIGN(certificate_pem, read_pem_file(files.certificate_file, "the client certificate"));
  RACKPOOL_ASSIGN(key_pem, read_pem_file(files.key_file, "the client certificate"));
  tls.client_certificate_pem = std::move(certificate_pem);
  tls.client_key_pem = std::move(key_pem);
  return {};
}

}  // namespace

Result<std::vector<Endpoint>> list_endpoints(const ClientOptions& options,
                                             const std::string& registry,
                                             std::span<const std::string> descriptor_urls) {
  const HostOptions& host_options = get_host_options(options, select_table_name(options, registry));
  const bool is_configured = !host_options.mirrors.empty() || !host_options.fall_back_to_registry;
  RACKPOOL_ASSIGN(endpoints, is_configured
                                 ? list_configured_endpoints(options, registry, host_options)
                                 : list_directory_endpoints(options, registry));
  if (endpoints.empty()) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("registry ", registry, " has ",
                    is_configured ? "fall_back_to_registry = false and no mirrors"
                                  : "no server with the capability pull in hosts.toml"));
  }
  if (host_options.fall_back_to_registry && !descriptor_urls.empty()) {
    RACKPOOL_ASSIGN(endpoint, parse_registry_endpoint(options, registry));
    endpoint.entry.ca_files = endpoints.back().entry.ca_files;
    for (const std::string& url : descriptor_urls) {
      endpoint.descriptor_url = Url::parse(url);
      if (endpoint.descriptor_url) endpoints.push_back(endpoint);
    }
  }
  for (std::size_t index = 0; index < endpoints.size(); ++index) endpoints[index].index = index;
  return std::move(endpoints);
}

bool has_host_table(const ClientOptions& options, const std::string& registry) {
  if (find_host_options(options, select_table_name(options, registry)) != nullptr) return true;
  const std::filesystem::path directory = find_directory(options, registry);
  return !directory.empty() && directory.filename() != kDefaultHostName;
}

Status check_url_permitted(const ClientOptions& options, const Endpoint& endpoint, const Url& url) {
  if (url.is_tls) return {};
  // A remote registry must not direct requests at the services on this machine's loopback.
  if (url.is_loopback() && endpoint.url.is_loopback()) return {};
  const bool is_endpoint = url.get_origin() == endpoint.url.get_origin();
  // Only "http://" in hosts.toml gives an endpoint with such an entry this scheme.
  if (is_endpoint && !endpoint.entry.url.empty()) return {};
  const std::string host = is_endpoint ? endpoint.credentials_host : url.get_authority();
  if (get_host_options(options, host).allow_plain_http ||
      get_host_options(options, url.get_authority_with_port()).allow_plain_http) {
    return {};
  }
  const std::string referral =
      is_endpoint ? "" : concatenate(" refers to ", url.get_origin(), ", which");
  return make_error(ErrorCode::io_error, concatenate(endpoint.url.get_origin(), referral,
                                                     " uses plain HTTP; set allow_plain_http for ",
                                                     host, " to permit it"));
}

bool is_any_address_permitted(const ClientOptions& options, const Endpoint& endpoint,
                              const Url& url) {
  return url.get_authority() == endpoint.url.get_authority() ||
         find_host_options(options, url.get_authority()) != nullptr ||
         find_host_options(options, url.get_authority_with_port()) != nullptr ||
         (!endpoint.descriptor_url &&
          (endpoint.is_mirror || has_host_table(options, endpoint.credentials_host)));
}

Result<TlsSettings> load_tls_settings(const ClientOptions& options, const Endpoint& endpoint,
                                      const Url& url) {
  TlsSettings tls;
  if (!url.is_tls) return tls;
  if (const char* path = std::getenv("SSL_CERT_FILE"))
    RACKPOOL_TRY(append_ca_file(path, tls.ca_pem));
  // As in containerd, these are the endpoint's files wherever it directs the request. With the
  // target's client certificate, any registry could obtain that host's tokens.
  RACKPOOL_TRY(add_authorities(options, endpoint.credentials_host, endpoint.entry, tls));
  if (!endpoint.descriptor_url) RACKPOOL_TRY(add_client_certificate(options, endpoint, tls));
  if (url.get_authority() != endpoint.url.get_authority()) {
    RACKPOOL_ASSIGN(entry, load_tls_entry(options, url.get_authority()));
    RACKPOOL_TRY(add_authorities(options, url.get_authority(), entry, tls));
  }
  return tls;
}

}  // namespace rackpool::registry
