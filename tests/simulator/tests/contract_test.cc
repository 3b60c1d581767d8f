// The fabric contract on the simulator's back end.
#include "fabric/contract_suite.h"
#include "simulator/devices/sharded_pool.h"
#include "simulator/engine/simulated_runtime.h"
#include "simulator/engine/step_policy.h"

namespace rackpool::simulation {
namespace {

void run_in_simulator(const Geometry& geometry, const ContractBackend::Body& body) {
  Scheduler scheduler;
  Recorder recorder(scheduler, nullptr);
  const StepPolicy policy(scheduler, recorder, {.round_trip = std::chrono::microseconds(2)}, 1);
  SimulatedPool pool(scheduler, recorder, geometry, 2, {});
  Process& process = scheduler.create_process("contract");
  SimulatedRuntime runtime(scheduler, process, 3);
  const Task& task =
      scheduler.start_task(process, "body", [&] { body(*pool.open_fabric(), runtime); });
  scheduler.run();
  EXPECT_TRUE(task.is_finished);
}

// Consecutive lines of control words belong to different shards.
template <bool kIsMapped>
void run_on_devices(const Geometry& geometry, const ContractBackend::Body& body) {
  Scheduler scheduler;
  Recorder recorder(scheduler, nullptr);
  const StepPolicy policy(scheduler, recorder, {.round_trip = std::chrono::microseconds(20)}, 1);
  SimulatedPool pool(scheduler, recorder, geometry, 2, {});
  const PoolOffset control = geometry.get_control_offset();
  const ShardMap map{
      .version = 1,
      .geometry = geometry,
      .device_count = 3,
      .ranges = {{geometry.get_permission_offset({}), geometry.get_record_offset({}), 6},
                 {control, control + geometry.control_bytes, 6},
                 {geometry.get_segment_offset({}), geometry.get_end_offset(),
                  geometry.segment_shift + 3}},
      .chains = std::vector<ReplicaChain>(4)};
  ShardedPool devices(scheduler, pool, recorder, map, {.is_mapped = kIsMapped}, 4);
  set_event_handler([&](std::string_view name, const EventArguments& arguments) {
    devices.get_checker().handle_event(name, arguments);
  });
  Process& process = scheduler.create_process("contract");
  SimulatedRuntime runtime(scheduler, process, 3);
  const Task& task = scheduler.start_task(process, "body", [&] {
    while (!devices.is_settled()) scheduler.sleep_for(std::chrono::milliseconds(1));
    body(*pool.open_fabric(), runtime);
    devices.check_replicas();
    devices.stop();
  });
  scheduler.run();
  set_event_handler(nullptr);
  EXPECT_TRUE(task.is_finished);
  EXPECT_EQ(recorder.get_violation().value_or(Violation{}).message, "");
}

}  // namespace
}  // namespace rackpool::simulation

namespace rackpool {

INSTANTIATE_TEST_SUITE_P(
    Simulator, FabricContract,
    testing::Values(ContractBackend{"simulator", simulation::run_in_simulator},
                    ContractBackend{"devices", simulation::run_on_devices<false>},
                    ContractBackend{"mapped_devices", simulation::run_on_devices<true>}));

}  // namespace rackpool
