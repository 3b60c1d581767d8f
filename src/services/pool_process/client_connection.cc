#include "services/pool_process/client_connection.h"

#include "core/fabric/transport/tcp/tls_engine.h"
#include "services/pool_process/client_session.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace rackpool::tcp {
namespace {

using namespace std::chrono_literals;
using Action = ClientSession::Action;

// For the TLS handshake and the `open` request.
constexpr Duration kOpenTimeout = 10s;

// Lives as long as one of its handlers is pending.
class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  ClientConnection(PoolService& service, Socket socket, const TlsSettings& tls)
      : socket_(std::move(socket)),
        tls_(tls.context, TlsRole::pool_process),
        handshake_loop_(tls.handshake_loop),
        timer_(socket_.get_executor()),
        open_timer_(socket_.get_executor(), kOpenTimeout),
        session_(service, socket_.native_handle()) {}

  void start() {
    SystemError error;
    if (socket_.non_blocking(true, error)) return;
    open_timer_.async_wait([weak = weak_from_this()](const SystemError& /*error*/) {
      const auto self = weak.lock();
      if (self && !self->session_.is_open()) shutdown(self->socket_.native_handle(), SHUT_RDWR);
    });
    receive_input();
  }

 private:
  void receive_input() {
    MutableBytes space = session_.reserve_input();
    SystemError tls_error;
    const std::size_t plaintext_bytes =
        tls_.is_established() ? tls_.decrypt_input(space, tls_error) : 0;
    if (tls_error) return;
    if (plaintext_bytes != 0) {
      session_.commit_input(plaintext_bytes);
      return process_requests();
    }
    space = tls_.get_input().reserve(space.size());
    socket_.async_read_some(
        asio::buffer(space.data(), space.size()),
        [self = shared_from_this()](const SystemError& error, std::size_t size) {
          if (!error) self->handle_received_bytes(size);
        });
  }

  void handle_received_bytes(std::size_t size) {
    tls_.get_input().commit(size);
    tls_.is_established() ? receive_input() : continue_handshake();
  }

  void continue_handshake() {
    asio::post(handshake_loop_, [self = shared_from_this()]() mutable {
      SystemError error;
      self->tls_.continue_handshake(error);
      const auto executor = self->socket_.get_executor();
      asio::post(executor, [connection = std::move(self), error] {
        error ? connection->reject_peer() : connection->send_output(Action::receive);
      });
    });
  }

  void process_requests() {
    const Action action = session_.process_requests();
    if (action == Action::resume) set_cork(true);
    send_output(action);
  }

  // Sends without a handler while the socket accepts bytes, which saves a pass of the event loop.
  void send_output(Action action) {
    ByteQueue& output = tls_.get_output();
    for (SystemError error; !error;) {
      tls_.refill_output(session_.get_output(), error);
      if (error) return;
      if (output.get_size() == 0) return perform_action(action);
      output.consume(socket_.write_some(to_buffer(output.get_bytes()), error));
      if (error != asio::error::would_block) continue;
      socket_.async_wait(Socket::wait_write,
                         [self = shared_from_this(), action](const SystemError& wait_error) {
                           if (!wait_error) self->send_output(action);
                         });
    }
  }

  // While more responses follow, only full packets leave. The short packet at the end of each
  // response would cost as much as a full one.
  void set_cork(bool is_corked) {
    if (std::exchange(is_corked_, is_corked) == is_corked) return;
    const int value = is_corked ? 1 : 0;
    setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_CORK, &value, sizeof value);
  }

  void perform_action(Action action) {
    if (action != Action::resume) set_cork(false);
    switch (action) {
      case Action::receive:
        return receive_input();
      case Action::resume:
        // The loop's other connections go first.
        return asio::post(socket_.get_executor(),
                          [self = shared_from_this()] { self->process_requests(); });
      case Action::wait:
        timer_.expires_at(session_.get_resume_time());
        return timer_.async_wait([self = shared_from_this()](const SystemError& /*error*/) {
          if (!has_peer_closed(self->socket_.native_handle())) self->process_requests();
        });
      case Action::close:
        return;
    }
  }

  // Closing with unread input would reset the connection, and the peer could miss the TLS alert
  // that names the cause.
  void reject_peer() {
    SystemError ignored;
    socket_.write_some(to_buffer(tls_.get_output().get_bytes()), ignored);
    socket_.shutdown(Socket::shutdown_send, ignored);
    timer_.expires_after(1s);
    timer_.async_wait([self = shared_from_this()](const SystemError& /*error*/) {});
  }

  Socket socket_;
  bool is_corked_ = false;
  TlsEngine tls_;
  asio::io_context& handshake_loop_;
  asio::steady_timer timer_;
  asio::steady_timer open_timer_;
  // Last, so that the incarnation is detached before the peer sees the connection close.
  ClientSession session_;
};

}  // namespace

void serve_client(PoolService& service, Socket socket, const TlsSettings& tls) {
  std::make_shared<ClientConnection>(service, std::move(socket), tls)->start();
}

}  // namespace rackpool::tcp
