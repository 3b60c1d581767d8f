#include "core/fabric/transport/tcp/endpoint.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <charconv>

#include "core/base/errors.h"
#include "core/fabric/transport/tcp/credentials.h"
#include "core/fabric/transport/tcp/tls_engine.h"

namespace rackpool::tcp {
namespace {

Result<std::pair<std::string, std::string>> split_address(const std::string& address) {
  const std::size_t colon = address.rfind(':');
  const std::string port = colon == std::string::npos ? "" : address.substr(colon + 1);
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  std::uint16_t number = 0;
  const auto [end, error] = std::from_chars(port.data(), port.data() + port.size(), number);
  if (host.empty() || error != std::errc() || end != port.data() + port.size()) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("pool address '", address, "' is not HOST:PORT with a port from 0 to 65535"));
  }
  return std::pair(host, port);
}

}  // namespace

Result<std::vector<Endpoint>> resolve_address(const std::string& address) {
  RACKPOOL_ASSIGN(parts, split_address(address));
  asio::io_context context;
  SystemError error;
  const auto results = asio::ip::tcp::resolver(context).resolve(
      parts.first, parts.second, asio::ip::tcp::resolver::numeric_service, error);
  if (error) {
    return make_error(ErrorCode::unavailable, concatenate("cannot resolve pool address '", address,
                                                          "': ", error.message()));
  }
  std::vector<Endpoint> endpoints(results.begin(), results.end());
  std::sort(endpoints.begin(), endpoints.end());  // Asio orders IPv4 before IPv6.
  return endpoints;
}

Result<std::unique_ptr<asio::ssl::context>> create_tls_context(
    const std::filesystem::path& credentials_directory, TlsRole role) {
  using asio::ssl::context;
  if (credentials_directory.empty()) {
    return make_error(
        ErrorCode::invalid_argument,
        "a pool over TCP needs TLS credentials; create them with 'rackpool credentials'");
  }
  const OpenSslScope scope;
  if (!scope.is_usable())
    return make_error(ErrorCode::unavailable, "cannot use TLS after OPENSSL_cleanup");
  if (!RecordCipher::is_supported())
    return make_error(ErrorCode::invalid_argument, "a pool over TCP needs a processor with AES-NI");
  const bool is_node = role == TlsRole::node;
  auto tls = std::make_unique<context>(is_node ? context::tlsv13_client : context::tlsv13_server);
  // The authority signs one server certificate, so a host name would add nothing.
  tls->set_verify_mode(context::verify_peer | context::verify_fail_if_no_peer_cert);
  SSL_CTX_set_ciphersuites(tls->native_handle(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_keylog_callback(tls->native_handle(), TlsEngine::receive_secret);
  SSL_CTX_set_num_tickets(tls->native_handle(), 0);
  // The peer has the authority's certificate, and decoding another copy slows the handshake.
  SSL_CTX_set_mode(tls->native_handle(), SSL_MODE_NO_AUTO_CHAIN);

  SystemError error;
  std::filesystem::path path = credentials_directory / kAuthorityFileName;
  tls->load_verify_file(path, error);
  if (!error) {
    path = credentials_directory / (is_node ? kNodeIdentityFileName : kPoolIdentityFileName);
    tls->use_certificate_file(path, context::pem, error);
  }
  if (!error) tls->use_private_key_file(path, context::pem, error);
  if (!error) return tls;
  const std::string operation = concatenate("cannot load TLS credentials from ", path);
  if (access(path.c_str(), R_OK) != 0) return make_system_error(operation);
  return make_error(ErrorCode::invalid_argument,
                    concatenate(operation, ": it is not a valid PEM file (", error.message(), ")"));
}

}  // namespace rackpool::tcp
