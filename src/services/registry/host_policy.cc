#include "services/registry/host_policy.h"

#include <cstdlib>

#include "core/base/errors.h"
#include "services/registry/reference.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

// A connection uses the port's number. References keep its spelling, since stored names contain it.
std::string normalize_port(std::string host) {
  if (const std::size_t colon = host.rfind(':');
      colon != std::string::npos && !host.ends_with(']')) {
    while (colon + 2 < host.size() && host[colon + 1] == '0') host.erase(colon + 1, 1);
  }
  return host;
}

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

// HOST and HOST:443 name one TLS server. Returns the other name, or `host` for any other port.
std::string get_tls_alias(std::string host) {
  host = normalize_port(std::move(host));
  if (host.ends_with(":443")) return host.substr(0, host.rfind(':'));
  return host.ends_with(']') || host.find(':') == std::string::npos ? host + ":443" : host;
}

// Returns the name of the table with the mirrors and the TLS files of `host`.
std::string select_table_name(const ClientOptions& options, const std::string& host) {
  return find_host_options(options, host) != nullptr ? host : get_tls_alias(host);
}

// `address` is [http://|https://]HOST[:PORT][/PATH_PREFIX].
Result<Endpoint> parse_endpoint(const ClientOptions& options, const std::string& address) {
  const bool has_scheme = address.find("://") != std::string::npos;
  auto url = Url::parse(has_scheme ? address : "https://" + address);
  if (!url || url->target.find('?') != std::string::npos) {
    // The address is not quoted, because it may contain a password.
    return make_error(ErrorCode::invalid_argument,
                      "a registry or mirror address is not [SCHEME://]HOST[:PORT][/PATH_PREFIX]");
  }
  std::string prefix = url->target + (url->target.ends_with('/') ? "" : "/");
  url->target = prefix.starts_with("/v2/") ? prefix : "/v2" + prefix;
  const std::string host = normalize_registry(address);
  const bool may_use_plain_http =
      url->is_loopback() || get_host_options(options, host).allow_plain_http;
  return Endpoint{std::move(*url), host,
                  !has_scheme && may_use_plain_http && !normalize_port(host).ends_with(":443")};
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

// Adds the authorities of `host` to `tls`.
Status add_host_files(const ClientOptions& options, const std::string& host,
                      bool adds_client_certificate, TlsSettings& tls) {
  const HostOptions& host_options = get_host_options(options, select_table_name(options, host));
  RACKPOOL_TRY(append_ca_file(host_options.ca_file, tls.ca_pem));
  std::filesystem::path certificate_file = host_options.client_certificate_file;
  std::filesystem::path key_file = host_options.client_key_file;
  std::error_code error;
  std::filesystem::directory_iterator entry;
  if (const std::filesystem::path& directory = options.certificates_directory; !directory.empty()) {
    entry = std::filesystem::directory_iterator(directory / host, error);
    if (error) entry = std::filesystem::directory_iterator(directory / normalize_port(host), error);
    if (error) entry = std::filesystem::directory_iterator(directory / get_tls_alias(host), error);
  }
  for (; !error && entry != end(entry); entry.increment(error)) {
    std::filesystem::path path = entry->path();
    if (path.extension() == ".crt") RACKPOOL_TRY(append_ca_file(path, tls.ca_pem));
    if (path.extension() == ".cert" && certificate_file.empty()) {
      certificate_file = path;
      key_file = path.replace_extension(".key");
    }
  }
  if (!adds_client_certificate || certificate_file.empty()) return {};
  RACKPOOL_ASSIGN(certificate_pem, read_pem_file(certificate_file, "the client certificate"));
  RACKPOOL_ASSIGN(key_pem, read_pem_file(key_file, "the client certificate"));
  tls.client_certificate_pem = std::move(certificate_pem);
  tls.client_key_pem = std::move(key_pem);
  return {};
}

}  // namespace

Result<std::vector<Endpoint>> list_endpoints(const ClientOptions& options,
                                             const std::string& registry,
                                             std::span<const std::string> descriptor_urls) {
  const HostOptions& host_options = get_host_options(options, select_table_name(options, registry));
  std::vector<Endpoint> endpoints;
  for (const std::string& address : host_options.mirrors) {
    RACKPOOL_ASSIGN(mirror, parse_endpoint(options, std::string(trim_whitespace(address))));
    mirror.is_mirror = true;
    endpoints.push_back(std::move(mirror));
  }
  if (endpoints.empty() && !host_options.fall_back_to_registry) {
    return make_error(ErrorCode::invalid_argument,
                      "registry " + registry + " has fall_back_to_registry = false and no mirrors");
  }
  if (host_options.fall_back_to_registry) {
    RACKPOOL_ASSIGN(
        endpoint,
        parse_endpoint(options, registry == kDockerHub ? "registry-1.docker.io" : registry));
    endpoints.push_back(endpoint);
    for (const std::string& url : descriptor_urls) {
      endpoint.descriptor_url = Url::parse(url);
      if (endpoint.descriptor_url) endpoints.push_back(endpoint);
    }
  }
  for (std::size_t index = 0; index < endpoints.size(); ++index) endpoints[index].index = index;
  return endpoints;
}

bool has_host_table(const ClientOptions& options, const std::string& registry) {
  return find_host_options(options, select_table_name(options, registry)) != nullptr;
}

Status check_url_permitted(const ClientOptions& options, const Endpoint& endpoint, const Url& url) {
  if (url.is_tls) return {};
  // A remote registry must not direct requests at the services on this machine's loopback.
  if (url.is_loopback() && endpoint.url.is_loopback()) return {};
  const bool is_endpoint = url.get_origin() == endpoint.url.get_origin();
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
  RACKPOOL_TRY(add_host_files(options, endpoint.credentials_host, !endpoint.descriptor_url, tls));
  if (url.get_authority() != endpoint.url.get_authority()) {
    RACKPOOL_TRY(
        add_host_files(options, url.get_authority(), /*adds_client_certificate=*/false, tls));
  }
  return tls;
}

}  // namespace rackpool::registry
