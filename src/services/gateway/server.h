// A node's endpoint for Redis clients. See docs/gateway.md.
#pragma once

#include <memory>

#include "rackpool/node.h"
#include "services/gateway/options.h"
#include "services/gateway/tenant_directory.h"

namespace rackpool::gateway {

// Thread-safe.
class Server {
 public:
  struct Usage {
    // Those that have authenticated.
    std::uint64_t connection_count;
    std::uint64_t buffer_bytes;
    std::uint64_t thread_count;
  };

  // `node` must outlive the server, and need not have joined yet.
  [[nodiscard]] static Result<std::unique_ptr<Server>> start_server(Node& node,
                                                                    const Options& options);
  // Closes all connections.
  ~Server();

  // In the order of the options, with the ports that were chosen for port 0.
  [[nodiscard]] std::vector<std::string> get_addresses() const;
  [[nodiscard]] const Counters& get_counters() const;
  [[nodiscard]] Usage get_usage() const;
  // For a process that exits without destructors. It removes the socket files, ends the tenants'
  // connections and releases their watches. Call it at most once.
  void stop_serving();

 private:
  void remove_socket_files() const;

  struct State;
  explicit Server(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace rackpool::gateway
