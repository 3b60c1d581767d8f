#include "services/daemon/http_server.h"

#include "core/fabric/transport/tcp/endpoint.h"
// That header must precede those of Boost.
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <list>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "services/daemon/settings.h"

namespace rackpool::daemon {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using namespace std::chrono_literals;
using tcp::SystemError;

// For a request, and again for its response.
constexpr auto kTransferTimeout = 10s;
constexpr auto kAcceptRetryDelay = 100ms;
// A further connection closes the oldest, so that clients cannot take the node's descriptors.
constexpr std::size_t kMaxConnectionCount = 64;

struct Connection {
  explicit Connection(tcp::Socket socket) : stream(std::move(socket)) {}

  boost::beast::tcp_stream stream;
  boost::beast::flat_buffer buffer;
  http::request<http::empty_body> request;
  http::response<http::string_body> response;
};

}  // namespace

class HttpServer::State {
 public:
  // Throws if `endpoint` cannot be bound, or a descriptor or a thread is missing.
  State(const tcp::Endpoint& endpoint, Routes routes)
      : routes_(std::move(routes)), acceptor_(context_, endpoint) {
    accept_connection();
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      const std::stop_callback stop(stop_token, [this] { context_.stop(); });
      while (!stop_token.stop_requested())
        std::ignore = catch_exceptions([this] { context_.run(); });
    });
  }

  [[nodiscard]] std::uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](SystemError error, tcp::Socket socket) {
      if (error) {
        retry_timer_.expires_after(kAcceptRetryDelay);
        retry_timer_.async_wait([this](SystemError) { accept_connection(); });
        return;
      }
      accept_connection();
      read_request(std::make_shared<Connection>(std::move(socket)));
    });
  }

  void read_request(const std::shared_ptr<Connection>& connection) {
    connections_.remove_if(std::mem_fn(&std::weak_ptr<Connection>::expired));
    if (connections_.size() == kMaxConnectionCount) {
      connections_.front().lock()->stream.close();
      connections_.pop_front();
    }
    connections_.push_back(connection);
    connection->stream.expires_after(kTransferTimeout);
    http::async_read(connection->stream, connection->buffer, connection->request,
                     [this, connection](SystemError error, std::size_t) {
                       if (!error) write_response(connection);
                     });
  }

  void write_response(const std::shared_ptr<Connection>& connection) {
    const std::string target(connection->request.target());
    auto& response = connection->response;
    if (const auto route = routes_.find(target.substr(0, target.find('?')));
        route == routes_.end()) {
      response.result(http::status::not_found);
      response.body() = "not found\n";
    } else {
      const Result<std::string> text = catch_exceptions(route->second);
      response.result(text ? http::status::ok : http::status::service_unavailable);
      response.body() = text ? *text : text.error().describe() + "\n";
    }
    response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
    response.keep_alive(false);
    response.prepare_payload();
    if (connection->request.method() == http::verb::head) response.body().clear();
    connection->stream.expires_after(kTransferTimeout);
    http::async_write(connection->stream, response, [connection](SystemError, std::size_t) {});
  }

  const Routes routes_;
  asio::io_context context_{1};
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_{context_};
  // Oldest first. The pending operations own them.
  std::list<std::weak_ptr<Connection>> connections_;
  std::jthread thread_;
};

Result<std::unique_ptr<HttpServer>> HttpServer::start_server(const std::string& address,
                                                             Routes routes) {
  RACKPOOL_ASSIGN(parts, parse_address(address));
  Result<std::unique_ptr<State>> state = catch_exceptions([&] {
    return tcp::resolve_address(address).map([&](const std::vector<tcp::Endpoint>& endpoints) {
      return std::make_unique<State>(endpoints.front(), std::move(routes));
    });
  });
  if (!state) {
    return make_error(ErrorCode::io_error, concatenate("cannot serve metrics at ", address, ": ",
                                                       state.error().message));
  }
  std::string bound_address = concatenate(parts.host, ":", (*state)->get_port());
  return std::unique_ptr<HttpServer>(new HttpServer(std::move(*state), std::move(bound_address)));
}

HttpServer::HttpServer(std::unique_ptr<State> state, std::string address)
    : state_(std::move(state)), address_(std::move(address)) {}

HttpServer::~HttpServer() = default;

}  // namespace rackpool::daemon
