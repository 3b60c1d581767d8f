#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "qualification/replay/context.h"

namespace rackpool::replay {

// The memcpy peer repeats each start this much later, on the same node and under the same load.
inline constexpr Duration kMemcpyPeerDelay = std::chrono::milliseconds(250);

// Runs a node's starts at their times, each on a thread of its own. One thread at a time waits for
// the next start and then runs it, so no hand-over delays a start.
class StartRunner {
 public:
  // Skips the starts of the workload before `first_start_index`.
  StartRunner(Context& context, Node& node, std::size_t first_start_index);
  // Waits for every start to end. The phase `stop` ends them early.
  ~StartRunner();

 private:
  struct Task {
    Duration time;
    std::size_t start_index;
    bool is_peer;
  };

  void add_thread();
  void run_tasks();
  [[nodiscard]] const Task* wait_for_task();
  // Both return whether the start waited for a load.
  [[nodiscard]] Result<bool> run_start(const Start& start, StartRecord& record,
                                       CheckedSession& session, MutableBytes buffer);
  [[nodiscard]] Result<bool> run_peer_start(const Start& start, StartRecord& record,
                                            MutableBytes buffer);
  void check_bytes(const LayerRead& read, std::uint64_t offset, Bytes bytes, StartRecord& record);

  Context& context_;
  SharedState& state_;
  Node& node_;
  const std::uint32_t node_index_;
  const std::size_t max_thread_count_;
  // In time order.
  std::vector<Task> tasks_;
  // Threads that are not running a task.
  std::atomic<std::size_t> idle_count_{0};
  // Held by the thread that waits for the next task. Guards the members below.
  std::mutex leader_mutex_;
  std::size_t next_task_index_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace rackpool::replay
