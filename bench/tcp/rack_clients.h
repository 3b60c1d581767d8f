// Nodes that load a pool's keys and pages, and then request and check them.
#pragma once

#include <utility>

#include "harness.h"
#include "rackpool/node.h"
#include "rackpool/pool.h"

namespace rackpool::tcp_benchmark {

// Must outlive the steps that it makes.
class RackClients {
 public:
  explicit RackClients(Settings settings) : settings_(std::move(settings)) {}

  void join_nodes(const PoolLocation& location, std::uint32_t first_node, std::size_t node_count);
  void leave_nodes() { nodes_.clear(); }
  // Writes every key and page of the settings, with one thread for each node.
  void load_data();

  // One get_batch or put_batch of `batch_size` random keys.
  [[nodiscard]] Step make_batch_step(std::size_t node_index, Operation operation,
                                     std::size_t batch_size);
  // One page_cache::read of `read_bytes` at a random aligned offset.
  [[nodiscard]] Step make_read_step(std::size_t node_index);

  [[nodiscard]] const Settings& get_settings() const { return settings_; }

 private:
  [[nodiscard]] Step make_lookup_step(std::size_t node_index, std::size_t batch_size);
  [[nodiscard]] Step make_put_step(std::size_t node_index, std::size_t batch_size);
  void load_share(std::size_t node_index);

  const Settings settings_;
  std::vector<Node> nodes_;
};

}  // namespace rackpool::tcp_benchmark
