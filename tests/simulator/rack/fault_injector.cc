#include "simulator/rack/fault_injector.h"

#include "core/index/slot.h"
#include "core/node/access.h"
#include "simulator/rack/plausible_damage.h"

namespace rackpool::simulation {

FaultInjector::FaultInjector(World& world, Rack& rack)
    : world_(world),
      rack_(rack),
      options_(world.configuration.pool),
      random_(world.random.draw_bits()),
      process_(world.scheduler.create_process("faults")),
      is_faulty_(rack.get_node_count()) {
  world.pool.add_observer(*this);
}

void FaultInjector::start_task(std::function<void()> body) {
  tasks_.push_back(
      &world_.scheduler.start_task(process_, std::to_string(tasks_.size()), std::move(body)));
}

void FaultInjector::start_random_faults() {
  for (std::uint32_t index = 0; index < world_.configuration.fault_count; ++index) {
    start_task([this] { run_random_fault(); });
  }
}

void FaultInjector::start_fault(FaultKind kind, NodeId id, Duration duration) {
  start_task([=, this] { inject_fault(kind, id, duration); });
}

void FaultInjector::wait_for_healing() {
  // The vector grows meanwhile.
  for (std::size_t index = 0; index < tasks_.size(); ++index)
    world_.scheduler.join_task(*tasks_[index]);
}

void FaultInjector::handle_port_change(Incarnation incarnation, PortState state,
                                       Incarnation actor) {
  if (state == PortState::revoking && actor != incarnation) {
    recovering_task_ = &world_.scheduler.get_current_task();
  }
}

void FaultInjector::handle_word_change(Incarnation issuer, const WordOperation& operation,
                                       std::uint64_t previous, std::uint64_t current) {
  const BucketArray& index = world_.layout.index;
  if (const Slot slot(current); operation.offset - index.offset < index.bucket_count * kLineBytes &&
                                slot.is_committed() && slot.get_kind() == ObjectKind::page) {
    last_page_ = {issuer, slot.get_offset()};
  }
  const Incarnation previous_owner = Permission::decode(previous).owner;
  if (operation.offset == world_.layout.epoch) ticker_ = get_node_id(issuer);
  if (operation.offset < world_.pool.get_geometry().get_record_offset({}) &&
      previous_owner != Incarnation::none && previous_owner != issuer) {
    recovering_task_ = &world_.scheduler.get_current_task();
  }
}

void FaultInjector::handle_line_change(Incarnation issuer, PoolOffset offset, Bytes) {
  if (world_.scheduler.get_current_task().name == "pool-cleaner") last_copy_ = {issuer, offset};
}

NodeId FaultInjector::wait_for_victim() {
  const Task* task = nullptr;
  if (random_.draw_percent(25)) {
    recovering_task_ = nullptr;
    std::uint64_t remaining_steps = random_.draw_logarithmic(1, 40);
    task = world_.policy.wait_for_step(
        [&](const Task& stepping, std::uint32_t, bool) {
          return &stepping == recovering_task_ && --remaining_steps == 0;
        },
        options_.lease_duration);
    if (task != nullptr) RACKPOOL_COUNT_CASE("fault.during_recovery");
  } else {
    task = world_.policy.wait_for_step(
        [](const Task&, std::uint32_t, bool is_sampled) { return is_sampled; },
        options_.renew_deadline / 2);
  }
  return NodeId(task != nullptr ? task->process->node_index
                                : random_.draw_below(rack_.get_node_count()));
}

std::vector<NodeId> FaultInjector::choose_victims(NodeId first) {
  std::vector<NodeId> victims{first};
  const std::uint64_t percent = random_.draw_from({0, 0, 0, 0, 0, 0, 0, 25, 25, 100});
  if (percent == 0) return victims;
  RACKPOOL_COUNT_CASE("fault.correlated");
  victims.push_back(ticker_);
  for (std::uint32_t id = 0; id < rack_.get_node_count(); ++id) {
    if (random_.draw_percent(percent)) victims.push_back(NodeId{id});
  }
  return victims;
}

Duration FaultInjector::draw_fault_duration() {
  switch (random_.draw_below(3)) {
    case 0:
      return random_.draw_logarithmic(options_.tick_interval, options_.renew_deadline);
    case 1:
      return options_.renew_deadline + random_.draw_duration(options_.renew_deadline / 2);
    default:
      return options_.lease_duration + random_.draw_duration(options_.renew_deadline / 2);
  }
}

void FaultInjector::run_random_fault() {
  const Configuration& configuration = world_.configuration;
  world_.scheduler.sleep_for(
      random_.draw_duration(configuration.duration - options_.lease_duration));
  const FaultKind kind = configuration.faults.draw_kind(random_);
  for (const NodeId id : choose_victims(wait_for_victim())) {
    start_fault(kind, id, draw_fault_duration());
  }
}

void FaultInjector::inject_fault(FaultKind kind, NodeId id, Duration duration) {
  if (is_faulty_[to_integer(id)]) return;
  is_faulty_[to_integer(id)] = true;
  ++get_case_counts()[kFaultNames[to_integer(kind)]];
  RACKPOOL_TRACE(world_.recorder, "fault: ", kFaultNames[to_integer(kind)], " of node ",
                 to_integer(id), " for ", format_duration(duration));
  world_.deadlines.begin_impairment(
      id, kind == FaultKind::stopped_clock || kind == FaultKind::skewed_clock);
  switch (kind) {
    case FaultKind::crash:
      crash_node(id, duration);
      break;
    case FaultKind::pause:
      pause_node(id, duration);
      break;
    case FaultKind::stall:
      break_link(LinkFault::stall, id, duration);
      break;
    case FaultKind::cut:
      break_link(LinkFault::cut, id, duration);
      break;
    case FaultKind::delay:
      break_link(LinkFault::delay, id, duration);
      break;
    case FaultKind::stopped_clock:
    case FaultKind::skewed_clock:
      change_clock(kind == FaultKind::stopped_clock, id, duration);
      break;
    case FaultKind::leave:
      restart_gracefully(id, duration);
      break;
    case FaultKind::stuck_reader:
      block_reader(id, duration);
      break;
    case FaultKind::epoch_jumps:
      advance_epoch();
      break;
    default:
      damage_node(kind, id, duration);
  }
  RACKPOOL_TRACE(world_.recorder, "end of fault: ", kFaultNames[to_integer(kind)], " of node ",
                 to_integer(id));
  world_.deadlines.end_impairment(id);
  is_faulty_[to_integer(id)] = false;
}

void FaultInjector::wait_while_failed(NodeId id, Duration duration) {
  const Incarnation incarnation = rack_.get_incarnation(id);
  const Duration failure_time = world_.scheduler.get_time();
  const bool is_attached = world_.pool.get_device().load_port(id).state == PortState::attached;
  if (is_attached && world_.deadlines.wait_for_serving_time(options_.lease_duration, duration) &&
      world_.deadlines.check_fenced(incarnation, failure_time)) {
    world_.blocks.check_rolled_back(incarnation);
  }
  world_.scheduler.sleep_for(failure_time + duration - world_.scheduler.get_time());
}

void FaultInjector::crash_node(NodeId id, Duration duration) {
  rack_.crash_node(id);
  // A failover can lose the close of the connection. The port then stays attached, but the crashed
  // incarnation does not become healthy again when the fault ends.
  if (const PortWord port = world_.pool.get_device().load_port(id);
      world_.devices && port.state == PortState::attached) {
    world_.deadlines.handle_port_change(port.incarnation, PortState::detached, port.incarnation);
  }
  wait_while_failed(id, duration);
  rack_.start_node(id);
}

void FaultInjector::restart_gracefully(NodeId id, Duration duration) {
  const Task& main_task = *rack_.get_process(id).main_task;
  rack_.request_leave(id);
  std::uint64_t remaining_steps = random_.draw_logarithmic(1, 16);
  const auto is_crash_step = [&](const Task& task, std::uint32_t, bool) {
    return &task == &main_task && --remaining_steps == 0;
  };
  if (random_.draw_percent(30) && world_.policy.wait_for_step(is_crash_step, duration) != nullptr) {
    RACKPOOL_COUNT_CASE("fault.crash_during_leave");
    return crash_node(id, duration);
  }
  world_.scheduler.join_task(main_task);
  world_.scheduler.sleep_for(duration);
  rack_.start_node(id);
}

void FaultInjector::pause_node(NodeId id, Duration duration) {
  NodeProcess& process = rack_.get_process(id);
  const Incarnation incarnation = rack_.get_incarnation(id);
  const bool has_joined = process.node != nullptr;
  const auto get_failover_duration = [this] {
    return world_.scheduler.get_time() - world_.deadlines.get_serving_time();
  };
  const Duration initial_failover_duration = get_failover_duration();
  process.process.is_paused = true;
  wait_while_failed(id, duration);
  const Duration failover_duration = get_failover_duration() - initial_failover_duration;
  world_.scheduler.resume_process(process.process);
  // The margin covers the clock's drift.
  if (!has_joined || duration - failover_duration < options_.lease_duration * 21 / 20) return;
  start_task([this, incarnation, failover_duration, resume_time = world_.scheduler.get_time()] {
    world_.deadlines.wait_for_serving_time(options_.renew_deadline / 3);
    world_.deadlines.check_detached(
        incarnation, resume_time - options_.lease_duration - failover_duration, resume_time);
  });
}

void FaultInjector::break_link(LinkFault fault, NodeId id, Duration duration) {
  const Duration delay =
      random_.draw_logarithmic(world_.configuration.schedule.round_trip, options_.renew_deadline);
  RACKPOOL_ASSERT(world_.pool.inject_fault(id, fault, delay));
  if (fault == LinkFault::delay) {
    world_.scheduler.sleep_for(duration);
  } else {
    wait_while_failed(id, duration);
  }
  RACKPOOL_ASSERT(world_.pool.inject_fault(id, LinkFault::heal, {}));
}

void FaultInjector::change_clock(bool is_stopped, NodeId id, Duration duration) {
  SimulatedRuntime& runtime = rack_.get_process(id).runtime;
  runtime.set_clock_rate(is_stopped ? 0 : random_.draw_from({10, 50, 100, 200, 800}));
  if (!is_stopped && random_.draw_percent(50)) {
    runtime.advance_clock(random_.draw_duration(2 * options_.lease_duration));
  }
  world_.scheduler.sleep_for(duration);
  runtime.set_clock_rate(100);
}

// What a ticker with a very fast clock does, in few steps. It wraps every truncated epoch around.
void FaultInjector::advance_epoch() {
  for (std::uint32_t id = 0; id < rack_.get_node_count(); ++id)
    world_.deadlines.begin_impairment(NodeId{id});
  const std::uint64_t max_jump = random_.draw_from({30'000, 60'000, 140'000});
  for (std::uint64_t count = random_.draw_between(1, 8); count > 0; --count) {
    world_.add_to_counter(world_.layout.epoch, random_.draw_between(max_jump / 2, max_jump));
    world_.scheduler.sleep_for(2 * options_.tick_interval);
  }
  for (std::uint32_t id = 0; id < rack_.get_node_count(); ++id)
    world_.deadlines.end_impairment(NodeId{id});
}

// The node's agent keeps running while one of its threads stays inside a read section.
void FaultInjector::block_reader(NodeId id, Duration duration) {
  rack_.run_on_node(id, [&](Node& node) {
    Result<Session> session = node.open_session(Duration::zero());
    if (!session) return;
    const ReadSection section = session->begin_read();
    if (session->get_incarnation() == rack_.get_incarnation(id)) wait_while_failed(id, duration);
  });
}

// A copy of an object is exposed only between its flush and its sealing, which chance seldom hits.
void FaultInjector::damage_next_copy(NodeId id) {
  last_copy_.reset();
  std::uint64_t remaining_steps = random_.draw_logarithmic(1, 16);
  const auto has_copied = [&](const Task& task, std::uint32_t, bool) {
    return last_copy_ && get_node_id(last_copy_->first) == id && task.name == "pool-cleaner" &&
           --remaining_steps == 0;
  };
  if (world_.policy.wait_for_step(has_copied, options_.lease_duration) == nullptr) return;
  overwrite_line(world_, last_copy_->first, last_copy_->second);
}

// A page is writable only until its next sealing, so a store at a random time rarely hits one.
void FaultInjector::damage_next_page(NodeId id) {
  last_page_.reset();
  const auto has_linked = [&](const Task&, std::uint32_t, bool) {
    return last_page_ && get_node_id(last_page_->first) == id;
  };
  if (world_.policy.wait_for_step(has_linked, options_.lease_duration) == nullptr) return;
  overwrite_line(world_, last_page_->first, last_page_->second);
}

void FaultInjector::damage_node(FaultKind kind, NodeId id, Duration duration) {
  rack_.run_on_node(id, [&](Node& node) {
    world_.fences.mark_task_wild();
    if (kind == FaultKind::plausible_damage) {
      if (random_.draw_percent(50)) damage_next_copy(id);
      return inject_plausible_damage(world_, id, random_);
    }
    const std::uint64_t seed = random_.draw_bits();
    if (seed % 4 == 0 && !world_.devices) damage_next_page(id);
    detail::Access::inject_wild_stores(node, seed, random_.draw_logarithmic(1, 32));
  });
  // A node that fails now leaves its damaged record in place.
  if (random_.draw_percent(30)) crash_node(id, duration);
}

}  // namespace rackpool::simulation
