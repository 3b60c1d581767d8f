#include "simulator/run.h"

#include "simulator/rack/device_faults.h"
#include "simulator/rack/fault_injector.h"
#include "simulator/rack/healthy_phase.h"
#include "simulator/rack/resize.h"
#include "simulator/rack/workload.h"

namespace rackpool::simulation {

RunResult run_script(const Configuration& configuration, std::ostream* trace_stream,
                     const std::function<void(World&)>& script) {
  if (trace_stream != nullptr) *trace_stream << describe_configuration(configuration) << '\n';
  World world(configuration, trace_stream);
  bool is_complete = false;
  world.scheduler.start_task(world.scheduler.create_process("rack"), "script", [&] {
    script(world);
    is_complete = true;
    world.scheduler.stop();
  });
  world.scheduler.run();
  RunResult result{world.recorder.get_violation(), world.scheduler.get_step_count(),
                   world.pool.get_history_hash()};
  if (!is_complete && !result.violation) result.violation = {"liveness", "every task is blocked"};
  RACKPOOL_COUNT_CASE("runs");
  get_case_counts()["steps"] += result.step_count;
  return result;
}

RunResult run_random_rack(const Configuration& configuration, std::ostream* trace_stream) {
  return run_script(configuration, trace_stream, [&](World& world) {
    create_keys(world);
    const auto has_ended = [&] { return world.scheduler.get_time() >= configuration.duration; };
    Rack rack(world, [&](Rack& started_rack, NodeProcess& process) {
      for (std::uint32_t index = 0; index < configuration.workload.clients_per_node; ++index) {
        started_rack.start_application_task(process, concatenate("client", index), [&](Node& node) {
          run_workload(world, node, [&] { return has_ended() || process.is_leaving; });
        });
      }
      if (configuration.has_resize()) start_resize_command(world, started_rack, process);
      if (!configuration.has_growth) return;
      started_rack.start_application_task(process, "grower", [&](Node& node) {
        run_growth(world, node, [&] { return has_ended() || process.is_leaving; });
      });
    });
    if (configuration.has_resize()) start_storage_growth(world);
    for (std::uint32_t id = 0; id < rack.get_node_count(); ++id) rack.start_node(NodeId{id});
    FaultInjector faults(world, rack);
    faults.start_random_faults();
    std::optional<DeviceFaultInjector> device_faults;
    if (world.devices) device_faults.emplace(world);
    world.scheduler.sleep_for(configuration.duration);
    world.policy.stop_preemptions();
    if (device_faults) device_faults->wait_for_healing();
    faults.wait_for_healing();
    world.wait_until([&] { return has_final_size(world); }, "liveness",
                     [] { return "the pool has not grown to its final size"; });
    rack.wait_for_application_tasks();
    run_healthy_phase(world, rack);
    if (world.devices) world.devices->check_replicas();
  });
}

}  // namespace rackpool::simulation
