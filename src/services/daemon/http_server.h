// The daemon's read-only HTTP endpoint, for metrics and health checks.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "rackpool/result.h"

struct mg_connection;
struct mg_context;

namespace rackpool::daemon {

class HttpServer {
 public:
  // Each path's function returns the text of the response, and is called on several threads at
  // once. An error is answered with status 503 and its description.
  using Routes = std::map<std::string, std::function<Result<std::string>()>>;

  // `address` is HOST:PORT.
  [[nodiscard]] static Result<std::unique_ptr<HttpServer>> start_server(const std::string& address,
                                                                        Routes routes);
  ~HttpServer();

  // Returns HOST:PORT with the actual port.
  [[nodiscard]] const std::string& get_address() const { return address_; }

 private:
  explicit HttpServer(Routes routes) : routes_(std::move(routes)) {}
  static int handle_request(mg_connection* connection);

  const Routes routes_;
  std::string address_;
  mg_context* context_ = nullptr;
};

}  // namespace rackpool::daemon
