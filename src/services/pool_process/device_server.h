// Serves one device of a pool of several devices over TCP.
#pragma once

#include <functional>

#include "services/pool_process/pipe_server.h"

namespace rackpool::tcp {

struct DeviceServerOptions {
  DeviceId device{};
  std::string listen_address;
  // A device also needs a node's identity, as the client of the other devices.
  std::filesystem::path credentials_directory;
  // Zero selects one thread for each core that the process may use.
  unsigned thread_count = 0;
  // Answers a ControlClient. Any event loop calls it, so it must not block.
  std::function<std::vector<std::byte>(Bytes)> handle_control;
  // If set, it serves the shards too, and carries all records. It must outlive the server.
  local::PipeServer* pipes = nullptr;
};

// Thread-safe. Destroying the server closes its connections, and destroys its ShardServer.
class DeviceServer {
 public:
  // Returns once the server is listening. It refuses the requests for shards until `start_shards`.
  [[nodiscard]] static Result<std::unique_ptr<DeviceServer>> start(DeviceServerOptions options);
  virtual ~DeviceServer() = default;

  // Call it once.
  [[nodiscard]] virtual shard::ShardServer& start_shards(const ShardMap& map) = 0;
  // Connects to each other device, by device id, apart from those whose address is empty.
  virtual void set_peer_addresses(const std::vector<std::string>& addresses) = 0;
  // An injected fault: the server discards the messages of those directions.
  virtual void set_cut(bool drops_incoming, bool drops_outgoing) = 0;
};

}  // namespace rackpool::tcp
