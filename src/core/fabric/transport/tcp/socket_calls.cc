#include "core/fabric/transport/tcp/socket_calls.h"

#include <sys/socket.h>

namespace rackpool::tcp {
namespace {

void set_option(int socket, int level, int name, int value) {
  ::setsockopt(socket, level, name, &value, sizeof value);
}

}  // namespace

ProcessLocalDescriptor start_connect(const Endpoint& endpoint, SystemError& error) {
  ProcessLocalDescriptor socket = ProcessLocalDescriptor::create([&] {
    return ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  });
  const bool has_begun =
      socket &&
      (::connect(socket.get(), endpoint.data(), endpoint.size()) == 0 || errno == EINPROGRESS);
  error.assign(has_begun ? 0 : errno, boost::system::system_category());
  if (has_begun) set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  return socket;
}

SystemError get_connect_error(int socket) {
  int result = 0;
  socklen_t size = sizeof result;
  ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &result, &size);
  return {result, boost::system::system_category()};
}

// Most connections are idle, and frequent probes of them would be thousands of packets a second in
// a large rack.
void configure_accepted_socket(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
}

// The kernel counts in jiffies, whose update can be late on a busy virtual machine.
Duration measure_min_silence(int socket) {
  constexpr Duration kMaxJiffiesLag = std::chrono::milliseconds(250);
  tcp_info information{};
  socklen_t size = sizeof information;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &information, &size);
  return std::max(std::chrono::milliseconds(information.tcpi_last_data_recv) - kMaxJiffiesLag,
                  Duration::zero());
}

std::size_t check_transfer(ssize_t result, SystemError& error) {
  error.assign(result < 0 ? errno : 0, boost::system::system_category());
  if (result == 0) error = asio::error::eof;
  return std::max<ssize_t>(result, 0);
}

bool wait_for_sockets(std::span<pollfd> requests, Duration timeout) {
  timeout = std::max(timeout, Duration::zero());
  const timespec time{.tv_sec = timeout.count() / std::nano::den,
                      .tv_nsec = timeout.count() % std::nano::den};
  return ::ppoll(requests.data(), requests.size(), &time, nullptr) > 0;
}

}  // namespace rackpool::tcp
