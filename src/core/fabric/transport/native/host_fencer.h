// Finds the silent hosts that hold a claim, a port or pins, and has one survivor power each of them
// off. It uses only the host table, so it needs no pool process.
//
// Invariants:
// 1. A host is marked as off only after an agent's success, and only in the boot that was loaded
//    before the agent started. So no promise depends on a clock.
// 2. A host stores its target, and then runs the agent only if no other host targets it. Of hosts
//    that target each other in a cycle, the last one to store sees that. No target expires, because
//    its host may be frozen just before it starts the agent. It is a name, because the agent
//    powers off whichever boot is running.
// 3. Silence counts only while this process runs and reads its own heartbeats from the device.
// 4. Hosts that fell silent together are fenced only if at least as many hosts outlived them.
// 5. A host that nobody saw fall silent while the rack kept running gets a long grace period,
//    because the hosts of a rack do not resume or boot at the same time.
#pragma once

#include <map>
#include <set>

#include "core/fabric/transport/native/native_fabric.h"

namespace rackpool::native {

// A silent host whose claim, ports or pins the rack cannot use yet.
struct SilentHost {
  enum class State {
    // This process has no agent, and sees no other host run one.
    no_agent,
    no_quorum,
    // It may still be resuming or booting, as the rest of the rack has.
    grace_period,
    // The name is a container's or another host's too, so an agent might power off the wrong host.
    ambiguous_name,
    // `other_name` may be powering this process's own host off.
    targeted,
    pending,
    // On the host `other_name`.
    agent_running,
    agent_failed,
  };

  std::string name;
  State state = State::pending;
  std::string other_name;
  bool has_claim = false;

  friend bool operator==(const SilentHost&, const SilentHost&) = default;
};

// One thread at a time calls it. Its destructor waits for a running agent.
class HostFencer {
 public:
  struct Options {
    // A host is reported after half of this time, and fenced after all of it.
    Duration silence_timeout;
    // Replaces `silence_timeout` under invariant 5. A server's firmware can take minutes to boot.
    Duration grace_period = std::chrono::minutes(10);
    // An upper bound on the duration of `run_agent`.
    Duration agent_timeout;
    // Returns whether the host is off. It runs on a thread of its own, and may be empty.
    std::function<bool(const std::string& host_name)> run_agent;
    std::function<bool(const HostId& host, NodeId node_id)> has_pins;
  };

  // `own_index` is the result of HostTable::register_host.
  HostFencer(std::shared_ptr<NativeFabric> fabric, std::size_t own_index, Options options)
      : fabric_(std::move(fabric)), own_index_(own_index), options_(std::move(options)) {}

  // Stores this host's heartbeat, observes the others, and starts an agent if one is due.
  [[nodiscard]] std::vector<SilentHost> poll_hosts();
  // Returns how long to sleep before the next `poll_hosts`.
  [[nodiscard]] Duration draw_poll_interval() const;

 private:
  // Each duration counts the time for which this process has seen its subject unchanged.
  struct Observation {
    HostEntry record{};
    Duration silence{};
    Duration target_age{};
    // The quorum against the host, with no failure of an agent.
    Duration quorum_age{};
    bool has_failed_agent = false;
    // Since this process started, and since the last stall of this process or of most hosts.
    bool was_seen_running = false;
  };
  using Hosts = std::span<const HostEntry>;

  // Returns false if this host has lost the device, or if this process has stalled.
  [[nodiscard]] bool observe_hosts(Hosts hosts);
  // Returns the boots that hold a claim, a target, a port or pins.
  [[nodiscard]] std::set<std::uint64_t> list_holding_boots(Hosts hosts) const;
  [[nodiscard]] SilentHost assess_host(const HostEntry& target, Hosts hosts) const;
  // A host whose silence is below `tolerated_silence` counts as having outlived `target`.
  [[nodiscard]] bool has_quorum(const Observation& target, Duration tolerated_silence = {}) const;
  [[nodiscard]] bool is_silent(const Observation& observation) const {
    return observation.silence >= options_.silence_timeout / 2;
  }
  // Starts the agent if it is due.
  [[nodiscard]] SilentHost handle_silent_host(Observation& observation, Hosts hosts);
  void try_start_agent(const HostEntry& target);
  void fence_host(HostEntry target);
  void withdraw_target();

  std::shared_ptr<NativeFabric> fabric_;
  Host& host_ = *fabric_->get_host();
  HostTable& table_ = fabric_->get_host_table();
  std::size_t own_index_;
  Options options_;
  TimePoint poll_time_ = host_.get_runtime().get_time();
  // By boot, for the hosts that are not off.
  std::map<std::uint64_t, Observation> observations_;
  // Holds kFencerLock. While `is_agent_running_`, only `agent_thread_` accesses it.
  std::unique_ptr<Mapping> fencer_lock_;
  std::atomic<bool> is_agent_running_{false};
  std::unique_ptr<Thread> agent_thread_;
};

}  // namespace rackpool::native
