// Keeps this host's heartbeat in a native pool, reports silent hosts, and runs the operator's fence
// agent for them. It follows a pool that is replaced, and does nothing for one that is not native.
#pragma once

#include "core/base/worker.h"
#include "core/fabric/transport/native/host_fencer.h"
#include "services/hosts/fence_agent.h"
#include "services/hosts/host_pins.h"

namespace rackpool::hosts {

[[nodiscard]] std::string get_state_name(native::SilentHost::State state);
// Returns one sentence that says what waits for whom.
[[nodiscard]] std::string describe_silent_host(const native::SilentHost& host);

// Thread-safe.
class HostSupervisor {
 public:
  // It is called from several threads.
  using Logger = std::function<void(const std::string& message)>;

  HostSupervisor(std::filesystem::path pool_file, FenceAgent agent, Logger log);
  ~HostSupervisor() { stop_source_.request_stop(); }

  [[nodiscard]] std::vector<native::SilentHost> list_silent_hosts() const;
  // Stops for good, and leaves nothing in the pool for which this host would be powered off:
  // neither the target of a running agent, nor what its ended processes held. Called once, after
  // the node `own_id` has left, or after the pool process has stopped serving.
  void record_departure(std::optional<NodeId> own_id);

 private:
  [[nodiscard]] Status open_fencer();
  [[nodiscard]] bool run_agent(const std::string& host_name) const;
  Duration poll_hosts();

  std::filesystem::path pool_file_;
  FenceAgent agent_;
  Logger log_;
  std::stop_source stop_source_;
  std::shared_ptr<native::NativeFabric> fabric_;
  std::unique_ptr<native::HostFencer> fencer_;
  mutable Mutex mutex_;
  // Written by `worker_` under `mutex_`.
  std::vector<native::SilentHost> silent_hosts_;
  Worker worker_{get_system_runtime()};
};

}  // namespace rackpool::hosts
