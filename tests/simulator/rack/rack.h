// The node processes of one run.
#pragma once

#include "rackpool/node.h"
#include "simulator/engine/simulated_runtime.h"
#include "simulator/rack/world.h"

namespace rackpool::simulation {

// One life of a node's process, from its start until it leaves or crashes.
struct NodeProcess {
  NodeProcess(World& world, NodeId id);

  NodeId id;
  Process& process;
  SimulatedRuntime runtime;
  // Owned by the process's main task. Null before the join and after the leave has begun.
  Node* node = nullptr;
  bool is_leaving = false;
  const Task* main_task = nullptr;
  std::vector<const Task*> application_tasks;
};

class Rack {
 public:
  // Called on the main task of each process, once it has joined.
  using JoinHandler = std::function<void(Rack&, NodeProcess&)>;

  Rack(World& world, JoinHandler on_join);

  [[nodiscard]] std::uint32_t get_node_count() const { return processes_.size(); }
  // The latest process of the node.
  [[nodiscard]] NodeProcess& get_process(NodeId id) { return *processes_[to_integer(id)]; }
  // The port's latest incarnation.
  [[nodiscard]] Incarnation get_incarnation(NodeId id) const;

  // Any previous process of the node must have crashed or left.
  void start_node(NodeId id);
  void crash_node(NodeId id);
  // Makes the process leave the rack and end. Its application tasks must watch `is_leaving`.
  void request_leave(NodeId id);
  // Starts `body` in a process that has joined and is not leaving.
  const Task& start_application_task(NodeProcess& process, std::string name,
                                     std::function<void(Node&)> body);
  void wait_for_application_tasks();
  // Runs `body` in the node's process, if that has joined, and waits for it to return.
  void run_on_node(NodeId id, const std::function<void(Node&)>& body);

 private:
  void run_node(NodeProcess& process);

  World& world_;
  JoinHandler on_join_;
  std::deque<NodeProcess> all_processes_;
  std::vector<NodeProcess*> processes_;
};

}  // namespace rackpool::simulation
