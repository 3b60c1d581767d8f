#include "simulator/rack/device_faults.h"

namespace rackpool::simulation {

using namespace std::chrono_literals;

DeviceFaultInjector::DeviceFaultInjector(World& world)
    : world_(world),
      devices_(*world.devices),
      random_(world.random.draw_bits()),
      process_(world.scheduler.create_process("device_faults")),
      is_faulty_(devices_.get_map().device_count) {
  devices_.on_restore = [this] { excuse_fences(); };
  world.scheduler.start_task(process_, "watch", [this] { watch_failovers(); });
  if (devices_.is_mapped() && !world.configuration.has_deadlines())
    world.scheduler.start_task(process_, "preempt", [this] { preempt_direct_loads(); });
  while (tasks_.size() < world.configuration.device_fault_count) {
    tasks_.push_back(&world.scheduler.start_task(process_, std::to_string(tasks_.size()),
                                                 [this] { run_random_fault(); }));
  }
  if (world.configuration.move_count != 0)
    tasks_.push_back(&world.scheduler.start_task(process_, "move", [this] { move_replicas(); }));
}

void DeviceFaultInjector::move_replicas() {
  const Configuration& configuration = world_.configuration;
  for (std::uint32_t count = 0; count < configuration.move_count; ++count) {
    world_.scheduler.sleep_for(
        random_.draw_duration(configuration.duration / configuration.move_count));
    devices_.move_replica(
        DeviceId{static_cast<std::uint32_t>(random_.draw_below(is_faulty_.size()))});
  }
  world_.wait_until(
      [this] {
        return std::ranges::none_of(devices_.get_map().chains, &ChainMember::exists,
                                    &ReplicaChain::joiner);
      },
      "liveness", [] { return "a move does not end"; });
}

void DeviceFaultInjector::wait_for_healing() {
  for (const Task* task : tasks_) world_.scheduler.join_task(*task);
  world_.wait_until([this] { return devices_.is_settled() && !are_fences_excused_; }, "liveness",
                    [] { return "the shards do not get two copies again"; });
  devices_.check_replicas();
  // The nodes that a restore has detached notice that on their next tick.
  world_.scheduler.sleep_for(4 * world_.configuration.pool.tick_interval);
}

void DeviceFaultInjector::excuse_fences() {
  if (std::exchange(are_fences_excused_, true)) return;
  for (std::uint32_t id = 0; id < world_.configuration.pool.node_count; ++id)
    world_.deadlines.begin_impairment(NodeId{id});
}

void DeviceFaultInjector::watch_failovers() {
  constexpr Duration kInterval = 5ms;
  // A node needs a few polls to learn of a new map.
  constexpr Duration kMapLearningTime = 100ms;
  for (;; world_.scheduler.sleep_for(kInterval)) {
    if (!devices_.is_serving()) {
      world_.deadlines.extend_failover(world_.scheduler.get_time() + kMapLearningTime);
    } else if (are_fences_excused_ && devices_.is_settled()) {
      are_fences_excused_ = false;
      for (std::uint32_t id = 0; id < world_.configuration.pool.node_count; ++id)
        world_.deadlines.end_impairment(NodeId{id});
    }
  }
}

// A copy may then complete between a load and its validation.
void DeviceFaultInjector::preempt_direct_loads() {
  const auto is_load_during_copy = [&, site = get_schedule_site("direct_load")](
                                       const Task& task, std::uint32_t, bool) {
    return task.previous_site == site && is_copying();
  };
  for (int count = 0; count < 16; ++count) {
    world_.policy.wait_for_step(is_load_during_copy, 1h, random_.draw_duration(300ms));
    world_.scheduler.sleep_for(random_.draw_duration(30ms));
  }
}

bool DeviceFaultInjector::is_copying() const {
  return std::ranges::any_of(devices_.get_map().chains, [](const ReplicaChain& chain) {
    return chain.joiner.exists() || (chain.tail.exists() && !chain.is_tail_complete);
  });
}

void DeviceFaultInjector::run_random_fault() {
  const Configuration& configuration = world_.configuration;
  const DeviceFaultKind kind = configuration.device_faults.draw_kind(random_);
  const DeviceId id{static_cast<std::uint32_t>(random_.draw_below(is_faulty_.size()))};
  if (kind == DeviceFaultKind::old_memory) devices_.save_memory(id);
  world_.scheduler.sleep_for(random_.draw_duration(configuration.duration * 3 / 4));
  // Only memory of the current term has a valid term word.
  if (kind == DeviceFaultKind::old_memory && devices_.is_mapped() && random_.draw_percent(70)) {
    devices_.save_memory(id);
    world_.scheduler.sleep_for(random_.draw_duration(200ms));
  }
  // A change is in flight for only a small part of the time, and a copy too.
  if (random_.draw_percent(30)) {
    for (int attempt = 0; attempt < 500 && !is_copying(); ++attempt)
      world_.scheduler.sleep_for(1ms);
  }
  world_.policy.wait_for_step(
      [](const Task&, std::uint32_t, bool is_sampled) { return is_sampled; }, 100ms);
  world_.scheduler.sleep_for(random_.draw_duration(configuration.schedule.round_trip));
  if (is_faulty_[to_integer(id)]) return;

  const Duration duration = random_.draw_logarithmic(20ms, 2500ms);
  ++get_case_counts()[kDeviceFaultNames[to_integer(kind)]];
  RACKPOOL_TRACE(world_.recorder, "fault: ", kDeviceFaultNames[to_integer(kind)], " ",
                 to_integer(id), " for ", format_duration(duration));
  // Nothing is promised about the time that a second fault takes.
  if (kind != DeviceFaultKind::false_suspicion &&
      (!devices_.is_settled() || kind == DeviceFaultKind::restart_of_all)) {
    RACKPOOL_COUNT_CASE("devices.second_fault");
    excuse_fences();
  }
  if (kind == DeviceFaultKind::restart_of_all) return restart_all_devices(duration);
  is_faulty_[to_integer(id)] = true;
  inject_fault(kind, id, duration);
  is_faulty_[to_integer(id)] = false;
}

void DeviceFaultInjector::inject_fault(DeviceFaultKind kind, DeviceId id, Duration duration) {
  switch (kind) {
    case DeviceFaultKind::pause:
      devices_.set_paused(id, true);
      world_.scheduler.sleep_for(duration);
      return devices_.set_paused(id, false);
    case DeviceFaultKind::cut: {
      const std::uint64_t directions = random_.draw_between(1, 3);
      const std::uint64_t peers = random_.draw_between(1, 3);
      devices_.set_cut(
          id, {(directions & 1) != 0, (directions & 2) != 0, (peers & 1) != 0, (peers & 2) != 0});
      world_.scheduler.sleep_for(duration);
      return devices_.set_cut(id, {});
    }
    case DeviceFaultKind::false_suspicion:
      return devices_.suspect_device(id);
    default:
      break;
  }
  const bool loses_memory = kind != DeviceFaultKind::kill && devices_.is_expendable(id);
  if (loses_memory && devices_.is_mapped() && random_.draw_percent(50)) {
    RACKPOOL_COUNT_CASE("devices.reset_while_running");
    return devices_.revert_memory(id);
  }
  devices_.kill_device(id, /*is_silent=*/random_.draw_percent(50));
  if (loses_memory) devices_.revert_memory(id);
  world_.scheduler.sleep_for(duration);
  devices_.restart_device(id);
}

void DeviceFaultInjector::restart_all_devices(Duration duration) {
  std::vector<DeviceId> victims;
  for (std::uint32_t id = 0; id < is_faulty_.size(); ++id) {
    if (is_faulty_[id]) continue;
    is_faulty_[id] = true;
    victims.push_back(DeviceId{id});
    devices_.kill_device(victims.back(), /*is_silent=*/random_.draw_percent(50));
  }
  for (const DeviceId id : victims) {
    world_.scheduler.sleep_for(random_.draw_duration(duration / 2));
    devices_.restart_device(id);
    is_faulty_[to_integer(id)] = false;
  }
}

}  // namespace rackpool::simulation
