// Serves one device's shards to the nodes and devices of its machine, through pipes.
#pragma once

#include "core/fabric/shard/shard_server.h"
#include "core/fabric/transport/local/device_files.h"

namespace rackpool::local {

// Thread-safe. One thread of its own handles all messages.
class PipeServer : public shard::DeviceTransport {
 public:
  // Set in the `connection` of each ReplyAddress of this server.
  static constexpr std::uint64_t kConnectionBit = std::uint64_t{1} << 63;

  // Returns once the server is listening. It refuses all requests until `set_shards`.
  [[nodiscard]] static Result<std::unique_ptr<PipeServer>> start(const DeviceFiles& files,
                                                                 DeviceId device);

  // `shards` must exist until `stop_serving` has returned.
  virtual void set_shards(shard::ShardServer& shards) = 0;
  virtual void stop_serving() = 0;
  // An injected fault: the server discards the messages of those directions.
  virtual void set_cut(bool drops_incoming, bool drops_outgoing) = 0;
};

}  // namespace rackpool::local
