// A rack without an operator. Each host runs a standby pool process and a daemon, both with a fence
// agent, while hosts crash, freeze, resume, lose the device and boot again.
#pragma once

#include <set>

#include "native_simulator/hosted_process.h"
#include "simulator/engine/step_policy.h"

namespace rackpool::simulation {

class UnattendedHosts {
 public:
  struct Context {
    Scheduler& scheduler;
    Recorder& recorder;
    Random& random;
    StepPolicy& policy;
    IncoherentMemory& memory;
    Duration silence_timeout;
    std::function<HostedProcess(const char* name, std::size_t host_index, HostedProcess::Body)>
        start_process;
    // Serves the pool, or returns if it cannot.
    HostedProcess::Body run_server;
    const HostedProcess& server;
    std::function<bool(std::size_t host_index)> has_port;
  };

  explicit UnattendedHosts(Context context) : context_(std::move(context)) {}

  [[nodiscard]] bool can_start_process(std::size_t host_index) const {
    return hosts_[host_index].state == State::running;
  }
  void start_missing_processes();
  void inject_fault();
  // The rack must recover from one last failure, or else survive a stall of all hosts. Afterwards
  // every host is on, and only the serving process of this class is left.
  void check_recovery();

 private:
  enum class State { running, frozen, without_device, off };
  struct Host {
    State state = State::running;
    std::uint64_t boot = 0;
    std::uint64_t poll_count = 0;
    HostedProcess pool_process;
    HostedProcess daemon;
  };
  // One that the power switch has received from `process`.
  struct Request {
    const Process* process = nullptr;
    bool has_lost_power = false;
  };
  using Boot = std::pair<std::size_t, std::uint64_t>;

  void run_fencer(std::size_t index, const std::shared_ptr<native::Host>& host);
  void run_standby(std::size_t index, const std::shared_ptr<native::Host>& host);
  bool run_agent(std::size_t index, const std::string& target_name);
  void power_off(std::size_t index);
  void freeze_host(std::size_t index);
  void repair_host(std::size_t index);
  void wait_for_step_on(std::size_t index);
  void wait_until(const char* description, const std::function<bool()>& is_done);
  void stall_rack();

  Context context_;
  Scheduler& scheduler_ = context_.scheduler;
  Random& random_ = context_.random;
  const Duration timeout_ = context_.silence_timeout;
  Process& power_switch_ = scheduler_.create_process("power switch");
  std::array<Host, kHostCount> hosts_;
  std::uint64_t agent_failure_percent_ = random_.draw_from({0, 0, 50});
  std::list<Request> requests_;
  bool has_faults_ = true;
  bool forbids_agent_ = false;
  bool has_ended_ = false;
  // Who has powered whom off.
  std::set<std::pair<Boot, Boot>> power_offs_;
  std::map<std::size_t, std::size_t> host_by_record_;
};

}  // namespace rackpool::simulation
