#include "services/hosts/host_supervisor.h"

#include "core/base/errors.h"

namespace rackpool::hosts {
namespace {

using native::SilentHost;

// In the order of SilentHost::State. SilentHost::other_name follows the reason.
struct StateText {
  const char* name;
  const char* reason;
};
constexpr auto kStateTexts = std::to_array<StateText>(
    {{"no_agent", "pool.fence_command is not set"},
     {"no_quorum", "fewer hosts have survived than have fallen silent with it"},
     {"grace_period", "it may still be booting or resuming with the rest of the rack"},
     {"ambiguous_name", "that name is a container's, or another host has it too"},
     {"targeted", "this host runs no fence agent, because it is itself the target of host "},
     {"pending", "the fence agent is about to run"},
     {"agent_running", "the fence agent is running on host "},
     {"agent_failed", "the fence agent has failed, and will run again"}});

}  // namespace

std::string get_state_name(SilentHost::State state) {
  return kStateTexts.at(to_integer(state)).name;
}

std::string describe_silent_host(const SilentHost& host) {
  return concatenate(host.has_claim ? "the pool process" : "quarantined memory",
                     " waits until the silent host ", host.name,
                     " is off: ", kStateTexts.at(to_integer(host.state)).reason, host.other_name);
}

HostSupervisor::HostSupervisor(std::filesystem::path pool_file, FenceAgent agent, Logger log)
    : pool_file_(std::move(pool_file)), agent_(std::move(agent)), log_(std::move(log)) {
  worker_.start("pool-hosts", ThreadPriority::recovery, [this] { return poll_hosts(); });
}

std::vector<SilentHost> HostSupervisor::list_silent_hosts() const {
  const std::scoped_lock lock(mutex_);
  return silent_hosts_;
}

void HostSupervisor::record_departure(std::optional<NodeId> own_id) {
  worker_.stop();
  stop_source_.request_stop();
  if (!fencer_) return;
  fencer_.reset();
  fabric_->record_departure(own_id);
}

Status HostSupervisor::open_fencer() {
  RACKPOOL_ASSIGN(pins, HostPins::open(pool_file_));
  fabric_ = pins.get_fabric();
  RACKPOOL_ASSIGN(own_index, fabric_->get_host_table().register_host(/*is_service=*/true));
  // The second lease is for a host that resumes, and for a restart of its only process.
  native::HostFencer::Options options{.silence_timeout = 2 * pins.get_lease_duration(),
                                      .agent_timeout = agent_.timeout,
                                      .has_pins = std::bind_front(&HostPins::has_pins, pins)};
  if (!agent_.command.empty())
    options.run_agent = std::bind_front(&HostSupervisor::run_agent, this);
  fencer_ = std::make_unique<native::HostFencer>(fabric_, own_index, std::move(options));
  return {};
}

bool HostSupervisor::run_agent(const std::string& host_name) const {
  log_("powering off the silent host " + host_name);
  const Status status = agent_.power_off(host_name, stop_source_.get_token());
  log_(status ? concatenate("the fence agent reports that host ", host_name, " is off")
              : concatenate("cannot power off host ", host_name, ": ", status.error().message));
  return status.has_value();
}

Duration HostSupervisor::poll_hosts() {
  if (fencer_ && !fabric_->check_pool()) fencer_.reset();
  // Only a native pool has a host table.
  if (!fencer_ && has_error(open_fencer(), ErrorCode::invalid_argument)) worker_.request_stop();
  std::vector<SilentHost> hosts = fencer_ ? fencer_->poll_hosts() : std::vector<SilentHost>();
  for (const SilentHost& host : hosts) {
    if (std::ranges::count(silent_hosts_, host) == 0) log_(describe_silent_host(host));
  }
  const std::scoped_lock lock(mutex_);
  silent_hosts_ = std::move(hosts);
  return fencer_ ? std::min(fencer_->draw_poll_interval(), native::kMaxHeartbeatInterval)
                 : native::kMaxHeartbeatInterval;
}

}  // namespace rackpool::hosts
