// The fabric contract on the simulator's back end.
#include "fabric/contract_suite.h"
#include "simulator/engine/simulated_pool.h"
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

}  // namespace
}  // namespace rackpool::simulation

namespace rackpool {

INSTANTIATE_TEST_SUITE_P(Simulator, FabricContract,
                         testing::Values(ContractBackend{"simulator",
                                                         simulation::run_in_simulator}));

}  // namespace rackpool
