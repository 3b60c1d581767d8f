// Random faults of the devices of a ShardedPool.
#pragma once

#include "simulator/rack/world.h"

namespace rackpool::simulation {

class DeviceFaultInjector {
 public:
  // Starts the faults of the configuration. `world` has devices.
  explicit DeviceFaultInjector(World& world);

  // Returns when all faults have ended, and every shard has two copies again.
  void wait_for_healing();

 private:
  void preempt_direct_loads();
  [[nodiscard]] bool is_copying() const;
  void run_random_fault();
  void move_replicas();
  void inject_fault(DeviceFaultKind kind, DeviceId id, Duration duration);
  void restart_all_devices(Duration duration);
  // Until the pool is redundant again, nodes may wait for longer than their leases, or be detached.
  void excuse_fences();
  // Tells the deadline checker when calls wait for a failover.
  void watch_failovers();

  World& world_;
  ShardedPool& devices_;
  Random random_;
  Process& process_;
  std::vector<const Task*> tasks_;
  // By device id.
  std::vector<bool> is_faulty_;
  bool are_fences_excused_ = false;
};

}  // namespace rackpool::simulation
