#include "core/fabric/transport/native/host_fencer.h"

#include <system_error>

#include "core/base/checked_optional.h"

namespace rackpool::native {

using State = SilentHost::State;

// It is random, so that hosts that have withdrawn for each other do not collide again.
Duration HostFencer::draw_poll_interval() const {
  const Duration interval = std::min(options_.silence_timeout / 32, kMaxHeartbeatInterval);
  return interval / 2 + host_.get_runtime().get_random_duration(interval / 2);
}

std::vector<SilentHost> HostFencer::poll_hosts() {
  table_.store_heartbeat(table_.load_hosts());
  const std::vector<HostEntry> hosts = table_.load_hosts();
  if (!observe_hosts(hosts)) return {};
  table_.update_name(hosts);
  fabric_->clear_records_of_dead_services(hosts);

  std::vector<SilentHost> silent_hosts;
  std::optional<std::set<std::uint64_t>> holding_boots;
  for (auto& [boot, observation] : observations_) {
    // Hosts that are not silent count as survivors, even if their last heartbeat is late.
    if (observation.was_seen_running && is_silent(observation)) {
      observation.was_seen_running = has_quorum(observation, options_.silence_timeout / 2) ||
                                     RACKPOOL_MUTANT(ignore_majority_stall);
    }
    if (is_silent(observation) && !holding_boots) holding_boots = list_holding_boots(hosts);
    if (!is_silent(observation) || !get_checked(holding_boots).contains(boot)) {
      observation.quorum_age = {};
      continue;
    }
    silent_hosts.push_back(handle_silent_host(observation, hosts));
  }
  return silent_hosts;
}

SilentHost HostFencer::handle_silent_host(Observation& observation, Hosts hosts) {
  const HostEntry& target = observation.record;
  SilentHost host = assess_host(target, hosts);
  if (host.state == State::no_quorum) observation.quorum_age = {};
  if (host.state != State::pending) return host;
  const bool is_due = observation.quorum_age >= options_.silence_timeout / 2;
  const bool is_recorded = target.failed_heartbeat == target.heartbeat;
  if (is_due && observation.was_seen_running && !is_recorded)
    table_.store_field(target.index, &HostRecord::failed_heartbeat, target.heartbeat);
  if (!options_.run_agent) {
    host.state = State::no_agent;
  } else if (!observation.was_seen_running && !is_recorded &&
             observation.silence < options_.grace_period) {
    host.state = State::grace_period;
  } else if (is_due) {
    try_start_agent(target);
  }
  if (observation.has_failed_agent) host.state = State::agent_failed;
  return host;
}

// The time is read after `hosts`, so that heartbeats from before a stall are discarded.
bool HostFencer::observe_hosts(Hosts hosts) {
  const TimePoint now = host_.get_runtime().get_time();
  const Duration gap = now - std::exchange(poll_time_, now);
  Duration elapsed = std::min(gap, options_.silence_timeout / 8);
  auto previous_observations = std::exchange(observations_, {});
  if (RACKPOOL_MUTANT(count_own_stall_as_silence)) {
    elapsed = gap;
  } else if (gap >= options_.silence_timeout / 2) {
    if (!RACKPOOL_MUTANT(keep_heartbeats_across_stall)) return false;
    previous_observations.clear();
  }
  for (const HostEntry& host : hosts) {
    if (host.is_off() || observations_.contains(host.id.boot)) continue;
    Observation& current = observations_[host.id.boot] = {
        .record = host, .was_seen_running = !previous_observations.empty()};
    const auto entry = previous_observations.find(host.id.boot);
    if (entry == previous_observations.end()) continue;
    const Observation& previous = entry->second;
    if (host.fence_target == previous.record.fence_target)
      current.target_age = previous.target_age + elapsed;
    if (host.heartbeat != previous.record.heartbeat) continue;
    const bool has_new_failure = host.failure_nonce != previous.record.failure_nonce;
    current.silence = previous.silence + elapsed;
    current.was_seen_running = previous.was_seen_running;
    current.has_failed_agent = previous.has_failed_agent || has_new_failure;
    if (!has_new_failure) current.quorum_age = previous.quorum_age + elapsed;
  }
  const auto own = observations_.find(host_.get_id().boot);
  if (RACKPOOL_MUTANT(ignore_lost_device) && own != observations_.end()) own->second.silence = {};
  if (own != observations_.end() && own->second.silence == Duration::zero()) return true;
  observations_.clear();
  return false;
}

// A node that has left may have running containers, and will be back after its upgrade.
std::set<std::uint64_t> HostFencer::list_holding_boots(Hosts hosts) const {
  const std::vector<PortLine> lines = fabric_->load_port_lines();
  const std::vector<std::uint64_t> node_hosts = table_.load_node_hosts();
  const std::vector<Departure> departures = table_.load_departures();
  std::set<std::uint64_t> boots;
  for (const HostEntry& host : hosts) {
    bool is_holding = host.has_claim() || host.fence_target != 0;
    for (std::uint32_t id = 0; id < lines.size() && !is_holding; ++id) {
      const PortWord port = lines[id].get_port();
      const bool is_placed_here = node_hosts[id] == host.index + 1;
      const bool has_departed = departures[id].incarnation == to_integer(port.incarnation);
      if (has_departed && departures[id].has_left != 0) continue;
      is_holding =
          (!has_departed && !port.is_free() && find_host(hosts, lines[id].host) == &host) ||
          (is_placed_here && options_.has_pins(host.id, NodeId{id}));
    }
    if (is_holding) boots.insert(host.id.boot);
  }
  return boots;
}

SilentHost HostFencer::assess_host(const HostEntry& target, Hosts hosts) const {
  const auto make_result = [&](State state, std::string other_name = {}) {
    const bool has_claim = std::ranges::any_of(hosts, [&](const HostEntry& host) {
      return host.id.boot == target.id.boot && host.has_claim();
    });
    return SilentHost{target.get_name(), state, std::move(other_name), has_claim};
  };
  const HostEntry& own = observations_.at(host_.get_id().boot).record;
  // An agent may have started for this host's name in another case before this host registered.
  const auto is_own_name = [&](std::uint64_t name_hash) {
    return name_hash == own.get_name_hash() ||
           (name_hash != 0 && std::ranges::any_of(hosts, [&](const HostEntry& host) {
              return host.get_name_hash() == name_hash && host.has_name(own.get_name());
            }));
  };
  for (const HostEntry& host : hosts) {
    if (RACKPOOL_MUTANT(ignore_other_targets)) break;
    if (host.is_off()) continue;
    if (is_own_name(host.fence_target)) return make_result(State::targeted, host.get_name());
    // A second agent is harmless, so one on a silent host or in a paused process is not awaited.
    const auto other = observations_.find(host.id.boot);
    const bool is_own_target = host.index == own_index_ && !is_agent_running_ && fencer_lock_;
    if (host.fence_target == target.get_name_hash() && !is_own_target &&
        other != observations_.end() && !is_silent(other->second) &&
        (other->second.record.fence_target != target.get_name_hash() ||
         other->second.target_age < 2 * options_.agent_timeout)) {
      return make_result(State::agent_running, host.get_name());
    }
  }
  // A host whose processes have stopped is silent, but may be the one that the agent powers off.
  const bool is_name_shared = std::ranges::any_of(hosts, [&](const HostEntry& host) {
    return !host.is_off() && host.id.boot != target.id.boot && host.has_name(target.get_name());
  });
  if (is_name_shared || target.is_name_provisional != 0) return make_result(State::ambiguous_name);
  return make_result(has_quorum(observations_.at(target.id.boot)) ? State::pending
                                                                  : State::no_quorum);
}

bool HostFencer::has_quorum(const Observation& target, Duration tolerated_silence) const {
  if (RACKPOOL_MUTANT(fence_without_quorum)) return true;
  const Duration margin = options_.silence_timeout / 2;
  int survivor_surplus = 0;
  for (const auto& [boot, other] : observations_) {
    if (other.silence + margin <= target.silence || other.silence < tolerated_silence) {
      ++survivor_surplus;
    } else if (other.silence < target.silence + margin) {
      --survivor_surplus;
    }
  }
  return survivor_surplus >= 0;
}

void HostFencer::try_start_agent(const HostEntry& target) {
  if (is_agent_running_.load()) return;
  fencer_lock_ = host_.map_pool(kFencerLock).value_or(nullptr);
  if (!fencer_lock_) return;
  table_.store_field(own_index_, &HostRecord::fence_target, target.get_name_hash());
  const std::vector<HostEntry> hosts = table_.load_hosts();
  const auto own = std::ranges::find(hosts, own_index_, &HostEntry::index);
  const auto current = std::ranges::find(hosts, target.index, &HostEntry::index);
  bool is_announced = own != hosts.end() && own->fence_target == target.get_name_hash();
  if (RACKPOOL_MUTANT(ignore_lost_device)) is_announced = true;
  if (!is_announced || current == hosts.end() || current->is_off() ||
      current->heartbeat != target.heartbeat ||
      assess_host(target, hosts).state != State::pending) {
    return withdraw_target();
  }
  is_agent_running_.store(true);
  try {
    agent_thread_ = host_.get_runtime().start_thread("pool-host-fence", ThreadPriority::normal,
                                                     [this, target] { fence_host(target); });
  } catch (const std::system_error&) {
    // At the thread limit, another host or a later poll runs the agent.
    withdraw_target();
  }
}

void HostFencer::fence_host(HostEntry target) {
  if (RACKPOOL_MUTANT(mark_off_before_agent)) table_.mark_off(target);
  if (RACKPOOL_MUTANT(clear_target_before_agent))
    table_.store_field(own_index_, &HostRecord::fence_target, 0);
  // If the target has resumed and keeps running, the agent has powered off another host.
  const bool is_off = options_.run_agent(target.get_name()) &&
                      !(table_.has_new_heartbeat(target) && table_.wait_for_heartbeat(target));
  if (RACKPOOL_MUTANT(load_boot_after_agent)) {
    for (const HostEntry& host : table_.load_hosts()) {
      if (host.index == target.index) target = host;
    }
  }
  if (is_off) {
    table_.mark_off(target);
  } else {
    table_.store_field(target.index, &HostRecord::failure_nonce, host_.get_runtime().get_random());
  }
  withdraw_target();
}

void HostFencer::withdraw_target() {
  table_.store_field(own_index_, &HostRecord::fence_target, 0);
  fencer_lock_.reset();
  is_agent_running_.store(false);
}

}  // namespace rackpool::native
