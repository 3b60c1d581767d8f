#include "services/pool_process/pool_server.h"

#include "core/base/cores.h"
#include "core/base/errors.h"
#include "core/fabric/transport/spin_policy.h"
#include "core/fabric/transport/tcp/socket_calls.h"
#include "services/pool_process/client_connection.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <thread>

namespace rackpool::tcp {
namespace {

using namespace std::chrono_literals;

// After the descriptors or the memory ran out.
constexpr Duration kAcceptRetryDelay = 50ms;
// Shorter than the start of a process that could open a copy of the pool file.
constexpr Duration kProgressInterval = 4ms;

void configure_socket(Socket& socket) {
  configure_accepted_socket(socket.native_handle());
  const int timeout_ms = 10'000;
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof timeout_ms);
}

class EventLoop {
 public:
  EventLoop() {
    // Asio opens a context's descriptors for its first I/O object, and throws if none is free.
    const asio::steady_timer first_object(context_);
    thread_ = std::thread([this] { run(); });
    pthread_setname_np(thread_.native_handle(), "pool-server");
  }
  ~EventLoop() { stop(); }

  [[nodiscard]] asio::io_context& get_context() { return context_; }
  void stop() {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }
  // Destroys the pending handlers of a stopped loop, and with them their connections.
  void destroy_handlers() { context_.shutdown(); }

 private:
  struct Context : asio::io_context {
    using io_context::io_context;
    using io_context::shutdown;
  };

  void run() {
    SpinPolicy spin_policy(300us);
    while (!context_.stopped()) {
      spin_policy.wait([&] { return context_.poll_one() != 0; }, [&] { context_.run_one(); });
      context_.poll();
    }
  }

  Context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_{context_.get_executor()};
  std::thread thread_;
};

class AsioPoolServer final : public PoolServer {
 public:
  AsioPoolServer(std::unique_ptr<asio::ssl::context> tls_context, unsigned thread_count)
      : tls_context_(std::move(tls_context)),
        loops_(thread_count != 0 ? thread_count : get_core_count()),
        handshake_loops_((loops_.size() + 1) / 2),
        listener_(std::make_unique<Listener>()) {}

  ~AsioPoolServer() override { close_connections(); }

  [[nodiscard]] Status listen(std::unique_ptr<PoolService> service, const Endpoint& endpoint) {
    service_ = std::move(service);
    asio::ip::tcp::acceptor& acceptor = listener_->acceptor;
    SystemError error;
    acceptor.open(endpoint.protocol(), error);
    if (!error) acceptor.set_option(Socket::reuse_address(true), error);
    if (!error) acceptor.bind(endpoint, error);
    if (!error) acceptor.listen(Socket::max_listen_connections, error);
    if (error) {
      return make_error(ErrorCode::unavailable,
                        concatenate("cannot listen on ", endpoint, ": ", error.message()));
    }
    address_ = concatenate(acceptor.local_endpoint(error));
    asio::post(acceptor.get_executor(), [this] {
      accept();
      record_progress();
    });
    return {};
  }

  [[nodiscard]] std::string get_address() const override { return address_; }

  [[nodiscard]] Status shut_down() override {
    close_connections();
    return service_->persist();
  }

 private:
  struct Listener {
    EventLoop loop;
    asio::ip::tcp::acceptor acceptor{loop.get_context()};
    asio::steady_timer retry_timer{loop.get_context()};
    asio::steady_timer progress_timer{loop.get_context()};
  };

  // Makes every copy of the pool file stale, also while no node is attached.
  void record_progress() {
    service_->record_progress();
    listener_->progress_timer.expires_after(kProgressInterval);
    listener_->progress_timer.async_wait(
        [this](const SystemError& /*error*/) { record_progress(); });
  }

  void accept() {
    asio::io_context& context = loops_[next_loop_index_++ % loops_.size()].get_context();
    listener_->acceptor.async_accept(context, [this](const SystemError& error, Socket socket) {
      if (error) {
        listener_->retry_timer.expires_after(kAcceptRetryDelay);
        listener_->retry_timer.async_wait([this](const SystemError& /*error*/) { accept(); });
        return;
      }
      const auto executor = socket.get_executor();
      asio::post(executor,
                 [this, client = std::move(socket)]() mutable { serve(std::move(client)); });
      accept();
    });
  }

  void serve(Socket socket) {
    configure_socket(socket);
    const auto socket_number = static_cast<std::size_t>(socket.native_handle());
    EventLoop& handshake_loop = handshake_loops_[socket_number % handshake_loops_.size()];
    serve_client(*service_, std::move(socket), {*tls_context_, handshake_loop.get_context()});
  }

  // A handshake refers to a loop of each kind, so all handlers go before any handshake loop does.
  void close_connections() {
    if (listener_) listener_->loop.stop();
    listener_.reset();
    for (EventLoop& loop : loops_) loop.stop();
    for (EventLoop& loop : handshake_loops_) loop.stop();
    for (EventLoop& loop : handshake_loops_) loop.destroy_handlers();
    loops_.clear();
  }

  std::unique_ptr<PoolService> service_;
  std::unique_ptr<asio::ssl::context> tls_context_;
  std::deque<EventLoop> loops_;
  std::deque<EventLoop> handshake_loops_;
  std::unique_ptr<Listener> listener_;
  std::size_t next_loop_index_ = 0;
  std::string address_;
};

}  // namespace

Result<std::unique_ptr<PoolServer>> PoolServer::start(const PoolServerOptions& options) {
  RACKPOOL_ASSIGN(endpoints, resolve_address(options.listen_address));
  RACKPOOL_ASSIGN(tls_context,
                  create_tls_context(options.credentials_directory, TlsRole::pool_process));
  // This throws if descriptors or threads are exhausted, so it precedes the file's in-use mark.
  auto server = std::make_unique<AsioPoolServer>(std::move(tls_context), options.thread_count);
  RACKPOOL_ASSIGN(service, PoolService::open(options.pool_file, options.prepare_file));
  RACKPOOL_TRY(server->listen(std::move(service), endpoints.front()));
  return server;
}

}  // namespace rackpool::tcp
