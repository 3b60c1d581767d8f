#include "services/gateway/stream.h"

#include "core/fabric/transport/tcp/endpoint.h"
// That header must precede those of Boost.
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "core/base/errors.h"

namespace rackpool::gateway {
namespace {

constexpr int kSocketFlags = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
// A peer that has vanished loses its connection about this long after its last packet.
constexpr int kKeepaliveIdleSeconds = 60;
constexpr int kKeepaliveIntervalSeconds = 5;

std::optional<std::size_t> get_transfer_size(ssize_t result) {
  if (result > 0) return result;
  return result < 0 && (errno == EAGAIN || errno == EINTR) ? std::optional<std::size_t>(0)
                                                           : std::nullopt;
}

// Returns the SSL_ERROR of a call that has failed, and leaves the thread's error queue empty.
int take_tls_error(const SSL* tls) {
  const int error = ::SSL_get_error(tls, 0);
  ::ERR_clear_error();
  return error;
}

void set_option(int socket, int level, int name, int value) {
  ::setsockopt(socket, level, name, &value, sizeof value);
}

// The tokens decide who has access, so every user may connect.
Result<Listener> bind_unix_socket(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof address.sun_path) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the path exceeds ", sizeof address.sun_path - 1, " bytes"));
  }
  path.copy(address.sun_path, path.size());
  const auto* const generic_address = reinterpret_cast<const sockaddr*>(&address);
  FileDescriptor socket(::socket(AF_UNIX, kSocketFlags, 0));
  // Only the socket of a process that has ended is replaced.
  if (struct stat status{}; ::lstat(path.c_str(), &status) == 0 && S_ISSOCK(status.st_mode)) {
    const FileDescriptor probe(::socket(AF_UNIX, kSocketFlags, 0));
    if (::connect(probe.get(), generic_address, sizeof address) != 0 && errno == ECONNREFUSED)
      ::unlink(path.c_str());
  }
  if (!socket || ::bind(socket.get(), generic_address, sizeof address) != 0)
    return make_system_error("bind");
  if (::fchmodat(AT_FDCWD, path.c_str(), 0666, AT_SYMLINK_NOFOLLOW) != 0)
    return make_system_error("chmod");
  return Listener{std::move(socket), path};
}

bool has_ipv4_address(const Options& options, std::uint16_t port) {
  return port != 0 && std::ranges::any_of(options.addresses, [port](const std::string& address) {
           if (is_socket_path(address)) return false;
           const auto endpoints = tcp::resolve_address(address);
           return endpoints && endpoints->front().address().is_v4() &&
                  endpoints->front().port() == port;
         });
}

// Accepted sockets inherit the options.
Result<Listener> bind_tcp_socket(const std::string& address, const Options& options) {
  RACKPOOL_ASSIGN(endpoints, tcp::resolve_address(address));
  tcp::Endpoint& endpoint = endpoints.front();
  FileDescriptor socket(::socket(endpoint.protocol().family(), kSocketFlags, 0));
  set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  // Otherwise [::] takes the port for IPv4 too.
  if (endpoint.address().is_v6() && has_ipv4_address(options, endpoint.port()))
    set_option(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, 1);
  set_option(socket.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  auto size = static_cast<socklen_t>(endpoint.size());
  if (!socket || ::bind(socket.get(), endpoint.data(), size) != 0 ||
      ::getsockname(socket.get(), endpoint.data(), &size) != 0)
    return make_system_error("bind");
  return Listener{std::move(socket),
                  concatenate(address.substr(0, address.rfind(':') + 1), endpoint.port())};
}

}  // namespace

Stream::Stream(FileDescriptor socket, SSL_CTX* tls_context)
    : socket_(std::move(socket)), tls_(nullptr, ::SSL_free) {
  if (tls_context == nullptr) return;
  tls_.reset(::SSL_new(tls_context));
  if (!tls_ || ::SSL_set_fd(tls_.get(), socket_.get()) != 1) throw std::bad_alloc();
  ::SSL_set_accept_state(tls_.get());
}

std::optional<std::size_t> Stream::receive_bytes(MutableBytes space) {
  if (!tls_) return get_transfer_size(::recv(socket_.get(), space.data(), space.size(), 0));
  is_receive_blocked_by_output_ = false;
  std::size_t total_bytes = 0;
  std::size_t size = kMinReceiveBytes;
  while (size == kMinReceiveBytes && space.size() - total_bytes >= kMinReceiveBytes) {
    if (::SSL_read_ex(tls_.get(), &space[total_bytes], kMinReceiveBytes, &size) != 1) {
      const int error = take_tls_error(tls_.get());
      is_receive_blocked_by_output_ = error == SSL_ERROR_WANT_WRITE;
      if (error == SSL_ERROR_WANT_READ || is_receive_blocked_by_output_ || total_bytes != 0) break;
      return std::nullopt;
    }
    total_bytes += size;
  }
  return total_bytes;
}

std::optional<std::size_t> Stream::send_bytes(Bytes bytes) {
  if (!tls_)
    return get_transfer_size(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
  std::size_t total_bytes = 0;
  for (std::size_t size = 0; total_bytes < bytes.size(); total_bytes += size) {
    if (::SSL_write_ex(tls_.get(), &bytes[total_bytes], bytes.size() - total_bytes, &size) == 1)
      continue;
    if (take_tls_error(tls_.get()) == SSL_ERROR_WANT_WRITE) break;
    return std::nullopt;
  }
  return total_bytes;
}

bool Stream::has_unread_bytes() const {
  int byte_count = 0;
  return ::ioctl(socket_.get(), FIONREAD, &byte_count) == 0 && byte_count > 0;
}

// OpenSSL has a buffer for each direction, and one for a handshake's messages.
std::size_t Stream::estimate_buffer_bytes() const {
  if (!tls_) return 0;
  if (::SSL_is_init_finished(tls_.get()) == 0) return 3 * kMinReceiveBytes;
  return ::SSL_has_pending(tls_.get()) != 0 ? kMinReceiveBytes : 0;
}

void Stream::end_output() {
  if (tls_ && ::SSL_shutdown(tls_.get()) < 0) ::ERR_clear_error();
  // Any further input is only discarded.
  tls_.reset();
  is_receive_blocked_by_output_ = false;
  ::shutdown(socket_.get(), SHUT_WR);
}

Result<TlsIdentity> TlsIdentity::load_files(const Options& options) {
  TlsIdentity identity(options);
  RACKPOOL_TRY(identity.load_context());
  return identity;
}

TlsIdentity::FileTimes TlsIdentity::get_file_times() const {
  std::error_code error;
  return {last_write_time(certificate_file_, error), last_write_time(key_file_, error)};
}

Status TlsIdentity::load_context() {
  file_times_ = get_file_times();
  const auto make_file_error = [](std::string_view key, const std::filesystem::path& path) {
    const char* const reason = ::ERR_reason_error_string(::ERR_peek_error());
    ::ERR_clear_error();
    const std::string subject = concatenate("cannot load gateway.", key, " ", path);
    if (::access(path.c_str(), R_OK) != 0) return make_system_error(subject);
    return make_error(ErrorCode::invalid_argument,
                      concatenate(subject, ": ", reason != nullptr ? reason : "invalid PEM file"));
  };
  std::shared_ptr<SSL_CTX> context(::SSL_CTX_new(::TLS_server_method()), ::SSL_CTX_free);
  if (!context) return make_error(ErrorCode::io_error, "cannot create a TLS context");
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_mode(context.get(), SSL_MODE_ENABLE_PARTIAL_WRITE |
                                      SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                      SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  ::SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF);
  // An encrypted key fails, instead of prompting on a terminal.
  ::SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return 0; });
  if (::SSL_CTX_use_certificate_chain_file(context.get(), certificate_file_.c_str()) != 1)
    return make_file_error("certificate_file", certificate_file_);
  if (::SSL_CTX_use_PrivateKey_file(context.get(), key_file_.c_str(), SSL_FILETYPE_PEM) != 1 ||
      ::SSL_CTX_check_private_key(context.get()) != 1)
    return make_file_error("key_file", key_file_);
  context_ = std::move(context);
  return {};
}

SSL_CTX* TlsIdentity::get_context() {
  const bool has_changed = get_file_times() != file_times_;
  if (has_changed || has_failed_load_) {
    const Status status = load_context();
    has_failed_load_ = !status;
    if (!status && has_changed)
      spdlog::warn("the gateway keeps its previous certificate: {}", status.error().describe());
  }
  return context_.get();
}

Result<Listener> Listener::bind_address(const std::string& address, const Options& options) {
  Result<Listener> listener =
      is_socket_path(address) ? bind_unix_socket(address) : bind_tcp_socket(address, options);
  if (listener && ::listen(listener->socket.get(), SOMAXCONN) != 0)
    listener = make_system_error("listen");
  if (listener) return listener;
  return make_error(ErrorCode::io_error, concatenate("cannot serve the gateway at ", address, ": ",
                                                     listener.error().describe()));
}

}  // namespace rackpool::gateway
