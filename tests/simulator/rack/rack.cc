#include "simulator/rack/rack.h"

#include "core/node/access.h"

namespace rackpool::simulation {

NodeProcess::NodeProcess(World& world, NodeId id)
    : id(id),
      process(world.scheduler.create_process(concatenate("node", to_integer(id)), to_integer(id))),
      runtime(world.scheduler, process, world.random.draw_bits()) {
  runtime.set_clock_rate(world.random.draw_between(98, 102));
}

Rack::Rack(World& world, JoinHandler on_join)
    : world_(world),
      on_join_(std::move(on_join)),
      processes_(world.configuration.pool.node_count) {}

Incarnation Rack::get_incarnation(NodeId id) const {
  return world_.pool.get_device().load_port(id).incarnation;
}

void Rack::start_node(NodeId id) {
  NodeProcess& process = all_processes_.emplace_back(world_, id);
  processes_[to_integer(id)] = &process;
  process.main_task = &world_.scheduler.start_task(process.process, "main",
                                                   [this, &process] { run_node(process); });
}

void Rack::crash_node(NodeId id) {
  NodeProcess& process = get_process(id);
  process.process.is_crashed = true;
  process.node = nullptr;
  world_.pool.release_links(process.process);
}

void Rack::request_leave(NodeId id) {
  NodeProcess& process = get_process(id);
  process.is_leaving = true;
  world_.scheduler.wake_all(&process);
}

const Task& Rack::start_application_task(NodeProcess& process, std::string name,
                                         std::function<void(Node&)> body) {
  return *process.application_tasks.emplace_back(
      &world_.scheduler.start_task(process.process, std::move(name),
                                   [node = process.node, body = std::move(body)] { body(*node); }));
}

// A task may still have many calls to make, so each of its calls has the timeout to itself. The
// progress of other tasks does not restart it.
void Rack::wait_for_application_tasks() {
  const Duration start_time = world_.scheduler.get_time();
  const PoolOptions& pool = world_.configuration.pool;
  for (bool is_running = true; std::exchange(is_running, false);) {
    for (const NodeProcess* process : processes_) {
      for (const Task* task : process->application_tasks) {
        if (task->is_finished) continue;
        is_running = true;
        if (world_.scheduler.get_time() >
            std::max(start_time, task->progress_time) + world_.get_timeout()) {
          world_.recorder.report_violation("liveness", "a call of ", task->name, " on ",
                                           process->process.name, " does not return");
        }
      }
    }
    if (is_running) world_.scheduler.sleep_for(pool.tick_interval);
  }
}

void Rack::run_on_node(NodeId id, const std::function<void(Node&)>& body) {
  NodeProcess& process = get_process(id);
  if (process.node != nullptr)
    world_.scheduler.join_task(start_application_task(process, "operator", body));
}

void Rack::run_node(NodeProcess& process) {
  const Configuration& configuration = world_.configuration;
  const JoinOptions options{.node_id = process.id,
                            .cache_bytes = configuration.cache_bytes,
                            .on_event = [this](const NodeEvent& event) {
                              RACKPOOL_TRACE(world_.recorder, "node event ", to_integer(event.kind),
                                             " for ", format_incarnation(event.incarnation), ": ",
                                             event.reason);
                            }};
  const auto open_fabric = [this, id = process.id]() -> Result<std::shared_ptr<Fabric>> {
    world_.deadlines.begin_join(id);
    return world_.pool.open_fabric();
  };
  while (configuration.has_resize() && !process.is_leaving &&
         to_integer(process.id) >= world_.get_stored_size(SizeWord::node_count)) {
    world_.scheduler.sleep_for(world_.random.draw_duration(configuration.pool.tick_interval));
  }
  // With several devices, the close of a crashed predecessor's connection may arrive late.
  const Duration lease = configuration.pool.lease_duration;
  Duration max_conflict_time = world_.deadlines.get_serving_time() + lease;
  ChainMember root_head;
  Duration silence_end_time{};
  while (!process.is_leaving) {
    // Without a node that can fence it, only AttachRequest::max_silence at one head ends the wait.
    if (world_.devices && std::ranges::none_of(processes_, [this](const NodeProcess* other) {
          return other != nullptr && other->node != nullptr &&
                 !world_.deadlines.is_impaired(other->id);
        })) {
      const Duration now = world_.deadlines.get_serving_time();
      const ChainMember head = world_.devices->get_map().get_chain(kRootShard).head;
      if (std::exchange(root_head, head) != head) silence_end_time = now + lease;
      max_conflict_time = std::max(max_conflict_time, std::min(now + lease, silence_end_time));
    }
    const bool may_conflict =
        world_.devices && (!world_.deadlines.is_enabled() ||
                           world_.deadlines.get_serving_time() <= max_conflict_time);
    Result<Node> node =
        detail::Access::join(open_fabric, process.runtime, options, configuration.tuning);
    if (!node) {
      if (node.error().code != ErrorCode::unavailable &&
          !(may_conflict && node.error().code == ErrorCode::conflict)) {
        world_.recorder.report_violation("error_codes", "join: ", node.error().describe());
      }
      world_.scheduler.sleep_for(4 * configuration.pool.tick_interval);
      continue;
    }
    process.node = &*node;
    on_join_(*this, process);
    while (!process.is_leaving) world_.scheduler.wait_on(&process, Duration::max());
    process.node = nullptr;
    if (world_.random.draw_percent(50)) node->leave();
    for (const Task* task : process.application_tasks) world_.scheduler.join_task(*task);
  }
}

}  // namespace rackpool::simulation
