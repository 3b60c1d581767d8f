// A pool, and a process for each of its nodes. Every function throws if a node has failed by
// itself.
#pragma once

#include <functional>
#include <optional>

#include "load_node.h"
#include "qualification/replay/shared_array.h"
#include "rackpool/pool.h"
#include "support/temporary_directory.h"

namespace rackpool::bench {

inline constexpr double kUnlimitedRate = 1e12;

struct RackOptions {
  PoolOptions pool;
  KeySet keys;
  bool is_tcp = false;
  // Whether the pool is a sparse file, which may exceed the machine's memory.
  bool is_sparse = false;
};

// Removes the pool and stops the pool process on destruction.
class TemporaryPool {
 public:
  explicit TemporaryPool(const RackOptions& options);
  TemporaryPool(const TemporaryPool&) = delete;
  ~TemporaryPool();

  [[nodiscard]] PoolLocation get_location() const { return {directory_.get_path()}; }

 private:
  const TemporaryDirectory directory_{"/dev/shm"};
  const bool is_tcp_;
};

class LoadRack {
 public:
  // Starts every node and inserts the keys. The caller must not have started a thread.
  explicit LoadRack(const RackOptions& options);

  [[nodiscard]] PoolLocation get_location() const { return pool_.get_location(); }
  [[nodiscard]] Inspector& get_inspector() { return inspector_; }
  [[nodiscard]] PoolStatus get_status();
  [[nodiscard]] std::uint32_t get_node_count() const { return options_.pool.node_count; }
  [[nodiscard]] NodeChannel& get_channel(std::uint32_t node) { return channels_[node]; }

  // Kills any predecessor, whose load the node continues. Returns when it has joined.
  void start_node(std::uint32_t node);
  void kill_node(std::uint32_t node) { processes_[node].kill_process(); }
  void signal_node(std::uint32_t node, int signal_number);
  [[nodiscard]] bool is_running(std::uint32_t node);

  // Divides the range from 0 to `count` among the nodes, and waits for them.
  void run_task(NodeTask task, std::uint64_t count);
  // The rates are totals for the rack.
  void start_load(double puts_per_s, double lookups_per_s = 0);
  // Ends the load, restarts the killed nodes, and checks the value of every key.
  void verify_keys();

  void sleep_for(Duration duration);
  void wait_until(std::string_view description, const std::function<bool()>& condition);

  [[nodiscard]] std::uint64_t sum_counter(std::atomic<std::uint64_t> NodeChannel::* counter,
                                          std::optional<std::uint32_t> excluded_node = {}) const;
  // The total over the running nodes.
  [[nodiscard]] double get_cpu_seconds() const;
  // The most anonymous memory that any node has now, including its cache of 1 MiB.
  [[nodiscard]] std::uint64_t get_max_private_bytes() const;

 private:
  struct Process {
    Process() = default;
    Process(const Process&) = delete;
    ~Process() { kill_process(); }
    void kill_process();

    pid_t pid = 0;
  };

  const RackOptions options_;
  const TemporaryPool pool_;
  Inspector inspector_;
  replay::SharedArray<NodeChannel> channels_;
  std::vector<Process> processes_;
};

// Makes the waits of every LoadRack throw after SIGINT or SIGTERM, so that its pool is removed.
void handle_interruptions();

[[nodiscard]] inline double get_seconds_since(Clock::time_point time) {
  return std::chrono::duration<double>(Clock::now() - time).count();
}

}  // namespace rackpool::bench
