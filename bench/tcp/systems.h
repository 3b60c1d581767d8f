// The systems under test. Each starts its server and loads its data when it is constructed, and
// must outlive the steps that it makes.
#pragma once

#include <filesystem>
#include <list>
#include <optional>
#include <thread>
#include <utility>

#include <boost/asio/ip/tcp.hpp>

#include "harness.h"
#include "rack_clients.h"
#include "support/temporary_directory.h"

namespace rackpool::tcp_benchmark {

// Waits for the server on loopback.
[[nodiscard]] std::shared_ptr<boost::asio::ip::tcp::socket> connect_to(std::uint16_t port);

class Memcached {
 public:
  explicit Memcached(const Settings& settings);

  // One `get` of `batch_size` random keys on a connection of its own.
  [[nodiscard]] Step make_lookup_step(std::size_t batch_size) const;

 private:
  const Settings& settings_;
  std::uint16_t port_;
  ServerProcess process_;
};

// One primary for each server core, and at least three. Each has a replica on the same cores.
class RedisCluster {
 public:
  explicit RedisCluster(const Settings& settings);

  // GETs or SETs of `batch_size` random keys, on a connection of its own to each primary.
  [[nodiscard]] Step make_batch_step(Operation operation, std::size_t batch_size) const;

 private:
  const Settings& settings_;
  TemporaryDirectory directory_;
  std::list<ServerProcess> processes_;
  std::vector<std::uint16_t> primary_ports_;
};

// A thread per connection that sends the content from memory, again and again.
class PlainStream {
 public:
  explicit PlainStream(const Settings& settings);

  // Receives the next `read_bytes`.
  [[nodiscard]] Step make_read_step();

 private:
  const Settings& settings_;
  std::vector<std::byte> content_;
  std::list<std::jthread> senders_;
};

// A pool process or several devices, and one node for each client thread.
class TcpRack : public RackClients {
 public:
  TcpRack(const Settings& settings, std::size_t node_count);
  TcpRack(const TcpRack&) = delete;
  TcpRack& operator=(const TcpRack&) = delete;
  ~TcpRack();

 private:
  struct RackDirectory : TemporaryDirectory {
    ~RackDirectory();
  };

  [[nodiscard]] PoolLocation start_devices(const PoolOptions& options);
  [[nodiscard]] PoolLocation start_pool_process(const PoolOptions& options);

  RackDirectory directory_;
  std::optional<ServerProcess> process_;
};

}  // namespace rackpool::tcp_benchmark
