// Addresses and TLS settings, which the link and the pool process share.
#pragma once

// Boost 1.74 uses std::exchange without including its header.
#include <utility>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "core/fabric/transport/tcp/openssl_scope.h"
#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::tcp {

namespace asio = boost::asio;
using Endpoint = asio::ip::tcp::endpoint;
using Socket = asio::ip::tcp::socket;
using SystemError = boost::system::error_code;

[[nodiscard]] inline asio::const_buffer to_buffer(Bytes bytes) {
  return {bytes.data(), bytes.size()};
}

// Resolves HOST:PORT or [IPV6]:PORT to at least one endpoint, IPv4 first.
[[nodiscard]] Result<std::vector<Endpoint>> resolve_address(const std::string& address);

enum class TlsRole { node, pool_process };

// Returns a TLS 1.3 context that requires the peer's certificate.
[[nodiscard]] Result<std::unique_ptr<asio::ssl::context>> create_tls_context(
    const std::filesystem::path& credentials_directory, TlsRole role);

}  // namespace rackpool::tcp
