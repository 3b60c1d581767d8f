// Injects the faults of a configuration, each on a task of its own, and undoes them.
#pragma once

#include "simulator/rack/rack.h"

namespace rackpool::simulation {

class FaultInjector final : public PoolObserver {
 public:
  FaultInjector(World& world, Rack& rack);
  ~FaultInjector() override { world_.pool.remove_observer(*this); }

  // Schedules the configuration's faults, from now on.
  void start_random_faults();
  // Injects the fault before any node takes another step, and undoes it about `duration` later.
  void start_fault(FaultKind kind, NodeId id, Duration duration);
  // Returns when every fault is undone.
  void wait_for_healing();

  void handle_port_change(Incarnation incarnation, PortState state, Incarnation actor) override;
  void handle_word_change(Incarnation issuer, const WordOperation& operation,
                          std::uint64_t previous, std::uint64_t current) override;
  void handle_line_change(Incarnation issuer, PoolOffset offset, Bytes line) override;

 private:
  void start_task(std::function<void()> body);
  void run_random_fault();
  // Returns a node that is about to take a step, or any node if there is no such step.
  NodeId wait_for_victim();
  std::vector<NodeId> choose_victims(NodeId first);
  Duration draw_fault_duration();

  void inject_fault(FaultKind kind, NodeId id, Duration duration);
  // Sleeps for `duration`, during which the node cannot renew its lease, and checks the deadlines.
  void wait_while_failed(NodeId id, Duration duration);
  void crash_node(NodeId id, Duration duration);
  void restart_gracefully(NodeId id, Duration duration);
  void pause_node(NodeId id, Duration duration);
  void break_link(LinkFault fault, NodeId id, Duration duration);
  void change_clock(bool is_stopped, NodeId id, Duration duration);
  void advance_epoch();
  void block_reader(NodeId id, Duration duration);
  void damage_next_copy(NodeId id);
  void damage_next_page(NodeId id);
  void damage_node(FaultKind kind, NodeId id, Duration duration);

  World& world_;
  Rack& rack_;
  const PoolOptions& options_;
  Random random_;
  Process& process_;
  std::vector<const Task*> tasks_;
  // By node: whether it has a fault. Each node has at most one at a time.
  std::vector<bool> is_faulty_;
  // The node that ticked last, and the task that last revoked a peer or took over a segment.
  NodeId ticker_{};
  const Task* recovering_task_ = nullptr;
  // The line that an evacuation wrote last, and its writer.
  std::optional<std::pair<Incarnation, PoolOffset>> last_copy_;
  // The page that was linked last, and its writer.
  std::optional<std::pair<Incarnation, PoolOffset>> last_page_;
};

}  // namespace rackpool::simulation
