// The private cache under seeded schedules: no fill that began before an invalidation lands after
// it. A rack rarely reaches that race, because it needs a speculative fill of a free block.
#include <gtest/gtest.h>

#include "fabric/contract_suite.h"
#include "simulator/engine/hooks.h"
#include "simulator/engine/simulated_pool.h"
#include "simulator/engine/simulated_runtime.h"
#include "simulator/engine/step_policy.h"

namespace rackpool::simulation {
namespace {

// One node writes rising versions of a line. On another, one thread keeps missing on that line,
// while a second invalidates it and must from then on see at least the version written before.
int count_stale_reads(std::uint64_t seed) {
  using namespace std::chrono_literals;
  Scheduler scheduler;
  Recorder recorder(scheduler, nullptr);
  const StepPolicy policy(
      scheduler, recorder,
      {.round_trip = 1us, .slow_step_percent = 10, .preemption_period = 5, .max_preemption = 30us},
      seed);
  SimulatedPool pool(scheduler, recorder, make_test_geometry(), seed, {});
  Process& process = scheduler.create_process("cache", 0);
  SimulatedRuntime runtime(scheduler, process, seed);
  int stale_count = 0;
  scheduler.start_task(process, "main", [&] {
    const auto fabric = pool.open_fabric();
    TestPort writer(*fabric, runtime, 0);
    TestPort reader(*fabric, runtime, 1,
                    {.cache_mode = seed % 2 == 0 ? CacheMode::fast : CacheMode::adversarial});
    const PoolOffset line = writer.claim_segment(0);
    bool is_done = false;
    const auto filler = runtime.start_thread("filler", ThreadPriority::normal, [&] {
      while (!is_done) reader.load_fresh_bytes(line, kLineBytes);
    });
    for (int version = 1; version < 100; ++version) {
      writer.write_through(line, std::vector(kLineBytes, static_cast<std::byte>(version)));
      reader.invalidate(line, kLineBytes);
      reader.barrier();
      for (int attempt = 0; attempt < 3; ++attempt) {
        stale_count +=
            reader.load_bytes(line, kLineBytes)[0] != static_cast<std::byte>(version) ? 1 : 0;
      }
    }
    is_done = true;
  });
  scheduler.run();
  return stale_count;
}

int count_stale_reads_of_all_seeds() {
  int stale_count = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) stale_count += count_stale_reads(seed);
  return stale_count;
}

TEST(SimulatedCache, NoEarlierFillLandsAfterAnInvalidation) {
  EXPECT_EQ(count_stale_reads_of_all_seeds(), 0);
}

TEST(SimulatedCache, DetectsTheMutant) {
  set_mutant_enabled("install_fill_after_invalidate", true);
  EXPECT_GT(count_stale_reads_of_all_seeds(), 0);
  set_mutant_enabled("install_fill_after_invalidate", false);
}

}  // namespace
}  // namespace rackpool::simulation
