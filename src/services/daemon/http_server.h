// The daemon's read-only HTTP endpoint, for metrics and health checks.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "rackpool/result.h"

namespace rackpool::daemon {

// A client that sends or reads slowly delays no other one.
class HttpServer {
 public:
  // Each path's function returns the text of the response, and is called on the server's only
  // thread. An error is answered with status 503 and its description.
  using Routes = std::map<std::string, std::function<Result<std::string>()>>;

  // `address` is HOST:PORT.
  [[nodiscard]] static Result<std::unique_ptr<HttpServer>> start_server(const std::string& address,
                                                                        Routes routes);
  ~HttpServer();

  // Returns HOST:PORT with the actual port.
  [[nodiscard]] const std::string& get_address() const { return address_; }

 private:
  class State;
  HttpServer(std::unique_ptr<State> state, std::string address);

  std::unique_ptr<State> state_;
  std::string address_;
};

}  // namespace rackpool::daemon
