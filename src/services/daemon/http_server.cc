#include "services/daemon/http_server.h"

#include <civetweb.h>

#include <array>

#include "core/base/errors.h"
#include "services/daemon/settings.h"

namespace rackpool::daemon {
namespace {

int send_response(mg_connection* connection, int status, const std::string& text) {
  ::mg_printf(connection,
              "HTTP/1.1 %d %s\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
              "Content-Length: %zu\r\nConnection: close\r\n\r\n",
              status, ::mg_get_response_code_text(connection, status), text.size());
  if (std::string_view(::mg_get_request_info(connection)->request_method) != "HEAD") {
    ::mg_write(connection, text.data(), text.size());
  }
  return status;
}

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start_server(const std::string& address,
                                                             Routes routes) {
  RACKPOOL_ASSIGN(endpoint, parse_address(address));
  std::unique_ptr<HttpServer> server(new HttpServer(std::move(routes)));
  const mg_callbacks callbacks{.begin_request = handle_request};
  auto options = std::to_array<const char*>({"listening_ports", address.c_str(), "num_threads", "1",
                                             "request_timeout_ms", "2000", nullptr});
  server->context_ = ::mg_start(&callbacks, server.get(), options.data());
  mg_server_port port{};
  if (server->context_ == nullptr || ::mg_get_server_ports(server->context_, 1, &port) != 1) {
    return make_error(ErrorCode::io_error,
                      concatenate("cannot serve metrics at ", address,
                                  ": the address is in use or does not belong to this machine"));
  }
  server->address_ = concatenate(endpoint.host, ":", port.port);
  return server;
}

HttpServer::~HttpServer() { ::mg_stop(context_); }

int HttpServer::handle_request(mg_connection* connection) {
  const mg_request_info& request = *::mg_get_request_info(connection);
  const Routes& routes = static_cast<const HttpServer*>(request.user_data)->routes_;
  const auto route = routes.find(request.local_uri == nullptr ? "" : request.local_uri);
  if (route == routes.end()) return send_response(connection, 404, "not found\n");
  const Result<std::string> text = route->second();
  return text ? send_response(connection, 200, *text)
              : send_response(connection, 503, text.error().describe() + "\n");
}

}  // namespace rackpool::daemon
