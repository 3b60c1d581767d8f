#include "native_simulator/unattended_hosts.h"

#include "core/fabric/transport/native/host_fencer.h"

namespace rackpool::simulation {

using native::NativeFabric;

void UnattendedHosts::run_fencer(std::size_t index, const std::shared_ptr<native::Host>& host) {
  const auto fabric = NativeFabric::open(host).value();
  const Result<std::size_t> record = fabric->get_host_table().register_host(true);
  if (hosts_[index].state == State::without_device) return;
  if (!record || host_by_record_.emplace(*record, index).first->second != index)
    context_.recorder.report_violation("exclusion", "two hosts share one record");
  native::HostFencer fencer(fabric, *record,
                            {.silence_timeout = timeout_,
                             .grace_period = 12 * timeout_,
                             .agent_timeout = 3 * timeout_,
                             .run_agent = std::bind_front(&UnattendedHosts::run_agent, this, index),
                             .has_pins = [](const HostId&, NodeId) { return false; }});
  while (!has_ended_) {
    std::ignore = fencer.poll_hosts();
    ++hosts_[index].poll_count;
    scheduler_.sleep_for(fencer.draw_poll_interval());
  }
}

void UnattendedHosts::run_standby(std::size_t index, const std::shared_ptr<native::Host>& host) {
  std::unique_ptr<Thread> fencer;
  if (random_.draw_percent(25)) {
    fencer = host->get_runtime().start_thread("fencer", ThreadPriority::normal,
                                              [&] { run_fencer(index, host); });
  }
  const auto fabric = NativeFabric::open(host).value();
  while (true) {
    if (std::ranges::none_of(fabric->get_host_table().load_hosts(), &native::HostEntry::has_claim))
      context_.run_server(host);
    scheduler_.sleep_for(random_.draw_duration(timeout_ / 4));
  }
}

// The power switch completes a request although its host is off, but not after the end of only the
// process that made it.
bool UnattendedHosts::run_agent(std::size_t index, const std::string& target_name) {
  const std::size_t target = std::stoul(target_name);
  Recorder& recorder = context_.recorder;
  RACKPOOL_TRACE(recorder, "the agent starts for host ", target);
  if (forbids_agent_) recorder.report_violation("power_off", "a stall of the rack ran the agent");
  if (!context_.memory.has_fence_target(index))
    recorder.report_violation("power_off", "host ", index, " runs the agent unannounced");
  const bool should_fail = has_faults_ && random_.draw_percent(agent_failure_percent_);
  const Boot issuer{index, hosts_[index].boot};
  const Process* const process = scheduler_.get_current_task().process;
  const auto request = requests_.insert(requests_.end(), {process});
  // The target resumes, and finds this host silent.
  const bool swaps_roles = has_faults_ && can_start_process(index) && random_.draw_percent(30);
  if (swaps_roles) {
    freeze_host(index);
    repair_host(target);
  }
  scheduler_.join_task(scheduler_.start_task(power_switch_, "request", [=, this, &recorder] {
    scheduler_.sleep_for(swaps_roles ? random_.draw_duration(5 * timeout_)
                                     : random_.draw_logarithmic(timeout_ / 20, 2 * timeout_));
    const bool is_cancelled = process->is_crashed && !request->has_lost_power;
    requests_.erase(request);
    if (should_fail || is_cancelled) return;
    RACKPOOL_COUNT_CASE("native.host_fenced_by_agent");
    if (hosts_[target].state == State::running) RACKPOOL_COUNT_CASE("native.running_host_fenced");
    const Boot victim{target, hosts_[target].boot};
    power_offs_.emplace(issuer, victim);
    if (power_offs_.contains({victim, issuer}))
      recorder.report_violation("power_off", "two hosts powered each other off");
    power_off(target);
    if (random_.draw_percent(30) && has_faults_) repair_host(target);
  }));
  scheduler_.sleep_for(random_.draw_logarithmic(timeout_ / 20, 3 * timeout_));
  if (should_fail) RACKPOOL_COUNT_CASE("native.fence_agent_failed");
  return !should_fail;
}

void UnattendedHosts::power_off(std::size_t index) {
  RACKPOOL_TRACE(context_.recorder, "fault: host ", index, " is off");
  for (Request& request : requests_) {
    request.has_lost_power |=
        request.process->node_index == static_cast<int>(index) && !request.process->is_crashed;
  }
  context_.memory.crash_host(index);
  hosts_[index] = {.state = State::off, .boot = hosts_[index].boot + 1};
}

void UnattendedHosts::freeze_host(std::size_t index) {
  RACKPOOL_TRACE(context_.recorder, "fault: host ", index, " freezes");
  context_.memory.set_host_frozen(index, true);
  hosts_[index].state = State::frozen;
  hosts_[index].poll_count = 0;
}

void UnattendedHosts::repair_host(std::size_t index) {
  RACKPOOL_TRACE(context_.recorder, "host ", index, " runs");
  if (hosts_[index].state == State::frozen) RACKPOOL_COUNT_CASE("native.host_resumed");
  if (hosts_[index].state == State::without_device) power_off(index);
  context_.memory.set_host_frozen(index, false);
  hosts_[index].state = State::running;
  start_missing_processes();
}

void UnattendedHosts::start_missing_processes() {
  for (std::size_t index = 0; index < kHostCount; ++index) {
    if (!can_start_process(index) || hosts_[index].daemon.is_running()) continue;
    hosts_[index].daemon = context_.start_process(
        "daemon", index, std::bind_front(&UnattendedHosts::run_fencer, this, index));
  }
  for (std::size_t index = 0; index < kHostCount; ++index) {
    if (!can_start_process(index) || hosts_[index].pool_process.is_running()) continue;
    hosts_[index].pool_process = context_.start_process(
        "pool", index, std::bind_front(&UnattendedHosts::run_standby, this, index));
  }
}

void UnattendedHosts::wait_for_step_on(std::size_t index) {
  context_.policy.wait_for_step(
      [&](const Task& task, std::uint32_t, bool is_sampled) {
        return is_sampled && task.process->node_index == static_cast<int>(index);
      },
      timeout_ / 8);
}

void UnattendedHosts::inject_fault() {
  std::size_t index =
      random_.draw_percent(30) ? context_.server.host_index : random_.draw_below(kHostCount);
  // A host that is fencing another is the most interesting one to fail.
  for (std::size_t other = 0; other < kHostCount; ++other) {
    if (context_.memory.has_fence_target(other) && random_.draw_percent(40)) index = other;
  }
  wait_for_step_on(index);
  Host& host = hosts_[index];
  if (host.state != State::running) {
    if (random_.draw_percent(30)) repair_host(index);
    return;
  }
  const bool is_rack_whole = std::ranges::count(hosts_, State::running, &Host::state) == kHostCount;
  if (!random_.draw_percent(is_rack_whole || !requests_.empty() ? 60 : 10)) return;
  switch (random_.draw_below(8)) {
    case 0:
      return power_off(index);
    case 1:
      RACKPOOL_COUNT_CASE("native.device_lost");
      host.state = State::without_device;
      return context_.memory.remove_device(index, *host.daemon.main_task->process);
    case 2:
      return context_.memory.kill_process(*host.daemon.main_task->process);
    case 3:
      context_.memory.kill_process(*host.pool_process.main_task->process);
      return scheduler_.sleep_for(random_.draw_duration(timeout_ / 4));
    default:
      freeze_host(index);
      if (!requests_.empty()) repair_host((index + 1 + random_.draw_below(2)) % kHostCount);
  }
}

void UnattendedHosts::wait_until(const char* description, const std::function<bool()>& is_done) {
  for (const Duration deadline = scheduler_.get_time() + 40 * timeout_ + std::chrono::seconds(3);
       !is_done();) {
    if (scheduler_.get_time() > deadline)
      context_.recorder.report_violation("liveness", "timeout before ", description);
    scheduler_.sleep_for(timeout_ / 8);
  }
}

void UnattendedHosts::stall_rack() {
  RACKPOOL_COUNT_CASE("native.rack_stalled");
  forbids_agent_ = true;
  const std::size_t first = random_.draw_below(kHostCount);
  // The first host may keep running, as a minority.
  for (std::size_t count = random_.draw_percent(25) ? 1 : 0; count < kHostCount; ++count) {
    freeze_host((first + count) % kHostCount);
    scheduler_.sleep_for(random_.draw_duration(timeout_ / 8));
  }
  scheduler_.sleep_for(4 * timeout_);
  for (std::size_t count = 0; count < kHostCount; ++count) {
    repair_host((first + count) % kHostCount);
    scheduler_.sleep_for(random_.draw_percent(50) ? 2 * timeout_
                                                  : random_.draw_duration(timeout_ / 8));
  }
}

void UnattendedHosts::check_recovery() {
  context_.policy.stop_preemptions();
  has_faults_ = false;
  const auto repair_rack = [this] {
    // An agent that is about to start has announced itself within this many checks.
    int quiet_check_count = 0;
    wait_until("the whole rack runs", [&] {
      ++quiet_check_count;
      for (std::size_t index = 0; index < kHostCount; ++index) {
        if (!can_start_process(index) || hosts_[index].poll_count < 8 ||
            context_.memory.has_fence_target(index))
          quiet_check_count = 0;
        repair_host(index);
      }
      return quiet_check_count > 3 && requests_.empty() && context_.server.is_running();
    });
  };
  repair_rack();
  if (random_.draw_percent(50)) {
    stall_rack();
  } else {
    const std::size_t victim =
        random_.draw_percent(50) ? context_.server.host_index : random_.draw_below(kHostCount);
    random_.draw_percent(50) ? power_off(victim) : freeze_host(victim);
    wait_until("a failed host's claim and ports are released", [&] {
      return context_.server.is_running() && context_.server.host_index != victim &&
             !context_.has_port(victim);
    });
    repair_rack();
  }
  has_ended_ = true;
  for (const Host& host : hosts_) {
    context_.memory.kill_process(*host.daemon.main_task->process);
    if (host.pool_process.main_task != context_.server.main_task)
      context_.memory.kill_process(*host.pool_process.main_task->process);
  }
}

}  // namespace rackpool::simulation
