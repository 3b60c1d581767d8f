#include "tools/rack/listen_address.h"

#include <sys/socket.h>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/fabric/transport/tcp/credentials.h"
#include "core/fabric/transport/tcp/endpoint.h"

namespace rackpool::rack {

Status check_listen_settings(const daemon::Settings& settings) {
  if (settings.is_native()) return {};
  RACKPOOL_ASSIGN(endpoints, tcp::resolve_address(settings.listen_address));
  const auto is_loopback = [](const tcp::Endpoint& endpoint) {
    return endpoint.address().is_loopback();
  };
  // Such a rack gets credentials of its own.
  if (settings.credentials_directory.empty() && std::ranges::all_of(endpoints, is_loopback))
    return {};
  RACKPOOL_TRY(tcp::create_tls_context(settings.credentials_directory, tcp::TlsRole::pool_process));
  return {};
}

Status check_can_listen(const std::string& address) {
  RACKPOOL_ASSIGN(endpoints, tcp::resolve_address(address));
  const tcp::Endpoint& endpoint = endpoints.front();
  // Formatting an endpoint clears errno.
  const std::string operation = concatenate("cannot listen on ", endpoint);
  const FileDescriptor socket(
      ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  if (socket &&
      ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) == 0 &&
      ::bind(socket.get(), endpoint.data(), endpoint.size()) == 0) {
    return {};
  }
  return make_system_error(operation);
}

Status provide_credentials(const std::filesystem::path& directory) {
  if (tcp::create_tls_context(directory, tcp::TlsRole::node)) return {};
  // A crash may have left some of the files.
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  return create_credentials(directory);
}

}  // namespace rackpool::rack
