// Expiry with one executor, while wall clocks jump and uptimes stop.
#include "core/node/session_state.h"
#include "simulator/tests/expiry_scenario.h"

namespace rackpool::simulation::expiry {
namespace {

TEST(ExpiryTest, JumpsOfWallClocksChangeNothing) {
  expect_no_violation([](World& world, ExpiryScenario& scenario) {
    for (int count = 0; count < 3; ++count) {
      scenario.run_load(1s);
      scenario.get_process(scenario.find_ticker()).runtime.shift_wall_time(draw_clock_error(world));
      world.pool.get_executor_runtime().shift_wall_time(draw_clock_error(world));
    }
    scenario.run_load(4s);
  });
}

TEST(ExpiryTest, NodesWithWrongWallClocksJoinAndTakeOver) {
  expect_no_violation([](World& world, ExpiryScenario& scenario) {
    for (int count = 0; count < 6; ++count) {
      scenario.run_load(1s);
      const std::uint32_t id = scenario.find_ticker();
      scenario.crash_node(id);
      scenario.run_load(1s);
      scenario.start_node(id, draw_clock_error(world));
      scenario.wait_for_join(id);
    }
    scenario.run_load(4s);
  });
}

TEST(ExpiryTest, ANodeJoinsWhileTheTickersUptimeIsStopped) {
  expect_no_violation([](World& world, ExpiryScenario& scenario) {
    scenario.put_value(0, 1h);
    const std::uint32_t ticker_id = scenario.find_ticker();
    const std::uint32_t joiner_id = (ticker_id + 1) % kNodeCount;
    scenario.crash_node(joiner_id);
    world.scheduler.sleep_for(2s);
    scenario.get_process(ticker_id).runtime.set_clock_rate(0);
    scenario.start_node(joiner_id);
    world.scheduler.sleep_for(300ms);
    scenario.get_process(ticker_id).runtime.set_clock_rate(100);
    world.scheduler.sleep_for(1s);
    scenario.require_condition(scenario.get_process(joiner_id).node != nullptr,
                               "the join has not returned 1 s after the uptime resumed");
    for (int count = 0; count < 100; ++count) {
      scenario.put_value(joiner_id, 1ms + world.random.draw_duration(500ms));
      world.scheduler.sleep_for(world.random.draw_duration(40ms));
      scenario.check_values(joiner_id);
    }
  });
}

// The put follows the stop at once, or after every estimate has been renewed.
TEST(ExpiryTest, NoValueExpiresEarlyAfterANodesUptimeStopped) {
  const auto script = [](World& world, ExpiryScenario& scenario) {
    for (const Duration delay : {0s, 1s}) {
      for (std::uint32_t id = 0; id < kNodeCount; ++id) {
        scenario.put_value(id, 1h);
        stop_uptime(world, scenario.get_process(id).runtime, 300ms);
        world.scheduler.sleep_for(delay);
        scenario.put_value(id, 500ms);
        world.scheduler.sleep_for(400ms);
        scenario.check_all_nodes();
      }
    }
    scenario.run_load(2s);
  };
  expect_early_expiry_only_with_mutant(script, {.mutant = "compute_expiry_from_estimate"});
}

TEST(ExpiryTest, NoValueExpiresEarlyAfterTheExecutorsUptimeStopped) {
  const auto script = [](World& world, ExpiryScenario& scenario) {
    scenario.put_value(0, 1h);
    for (std::uint32_t id = 0; id < kNodeCount; ++id) {
      world.scheduler.sleep_for(1s);
      scenario.check_all_nodes();
      stop_uptime(world, world.pool.get_executor_runtime(), 300ms);
      scenario.put_value(id, 200ms);
      scenario.check_all_nodes();
    }
    scenario.run_load(2s);
  };
  expect_early_expiry_only_with_mutant(script, {.mutant = "expire_by_estimate"});
}

TEST(ExpiryTest, RestartsOfTheExecutorIgnoreEveryWallClock) {
  const auto script = [](World& world, ExpiryScenario& scenario) {
    for (int count = 0; count < 3; ++count) {
      scenario.put_value(0, 4s);
      scenario.crash_all_nodes();
      world.scheduler.sleep_for(1500ms);
      world.pool.get_executor_runtime().shift_wall_time(draw_clock_error(world));
      world.pool.restart_executor_clock();
      for (std::uint32_t id = 0; id < kNodeCount; ++id)
        scenario.start_node(id, draw_clock_error(world));
      for (std::uint32_t id = 0; id < kNodeCount; ++id) scenario.wait_for_join(id);
      scenario.run_load(1s);
    }
    scenario.run_load(4s);
  };
  expect_early_expiry_only_with_mutant(script, {.mutant = "ignore_recorded_uptime"});
}

TEST(ExpiryTest, JoinsOnSlowLinksDelayNoExpiry) {
  const auto script = [](World& world, ExpiryScenario& scenario) {
    const auto set_delays = [&](Duration delay) {
      for (std::uint32_t id = 0; id < kNodeCount; ++id) {
        world.deadlines.begin_impairment(NodeId{id});
        scenario.require_condition(
            world.pool.inject_fault(NodeId{id}, LinkFault::delay, delay).has_value(),
            "a delay was refused");
      }
    };
    const Duration end_time = world.scheduler.get_time() + 120s + kMaxLateness;
    scenario.put_value(0, 120s);
    for (int count = 0; count < 30; ++count) {
      set_delays(60ms);
      const std::uint32_t id = scenario.find_ticker();
      scenario.crash_node(id);
      world.scheduler.sleep_for(2s);
      scenario.start_node(id);
      scenario.wait_for_join(id);
    }
    set_delays({});
    world.scheduler.sleep_for(std::max(end_time - world.scheduler.get_time(), Duration(1s)));
    scenario.run_load(100ms);
  };
  expect_no_violation(script, {.seed_count = 2});
}

// As during a rolling upgrade from 0.3.0.
TEST(ExpiryTest, NoCallGuessesTheTimeOfAnExecutorWithoutAClock) {
  expect_no_violation(
      [](World&, ExpiryScenario& scenario) {
        scenario.run_in_session(0, [&](Session& session) {
          constexpr Key kKey{"tenant", "key"};
          scenario.require_condition(
              has_error(session.compute_expiry(1h), ErrorCode::unavailable) &&
                  session.put(kKey, {}, {}, ExpiryTime{2}).has_value() &&
                  has_error(session.get(kKey, {}), ErrorCode::unavailable),
              "a call guessed the time");
        });
      },
      {.seed_count = 2, .mutant = "execute_without_clock"});
}

TEST(ExpiryTest, TheDowntimeOfAllNodesCountsOnce) {
  expect_no_violation([](World& world, ExpiryScenario& scenario) {
    scenario.put_value(0, 65s);
    scenario.run_load(1s);
    scenario.crash_all_nodes();
    world.scheduler.sleep_for(60s);
    if (world.random.draw_percent(50)) {
      world.pool.get_executor_runtime().reboot_host();
      world.pool.restart_executor_clock();
    }
    scenario.start_all_nodes();
    scenario.run_load(6s);
    scenario.require_condition(scenario.is_value_absent(0), "the first value has not expired");
  });
}

// A restore by 0.3.0 left the line like this. No value is written afterwards.
TEST(ExpiryTest, AZeroedTimeLineResumesFromTheWallClock) {
  expect_no_violation([](World& world, ExpiryScenario& scenario) {
    scenario.put_value(0, 10s);
    scenario.crash_all_nodes();
    std::fill_n(world.pool.get_device().get_address(world.layout.pool_time), kLineBytes,
                std::byte{});
    world.pool.restart_executor_clock();
    scenario.start_all_nodes();
    for (int count = 0; count < 120; ++count) {
      scenario.check_all_nodes();
      world.scheduler.sleep_for(100ms);
    }
    scenario.require_condition(scenario.is_value_absent(0), "the value has not expired");
  });
}

TEST(ExpiryTest, AScanVisitsAKeyThatIsRenewedAsItExpires) {
  expect_no_violation([](World&, ExpiryScenario& scenario) {
    // The scanner also sweeps, while the writer is paused.
    scenario.put_value(0, 1h);
    const std::uint32_t scanner_id = scenario.find_ticker();
    for (int count = 0; count < 100; ++count)
      scenario.renew_beside_scan((scanner_id + 1) % kNodeCount, scanner_id);
  });
}

// Node 1 pauses in a conditional put until the value has expired. Node 2 pauses twice in a
// snapshot: first until then, and later while that put ends and node 0 changes "other" and erases
// the key.
void renew_and_erase_beside_snapshot(World& world, ExpiryScenario& scenario) {
  constexpr Key kKey{"tenant", "renewed"};
  constexpr Key kOtherKey{"tenant", "other"};
  Scheduler& scheduler = world.scheduler;
  Version version;
  Version other_version;
  scenario.run_in_session(1, [&](Session& session) {
    other_version = session.put(kOtherKey, {}).value();
    version = session.put(kKey, {}, {}, session.compute_expiry(20ms).value()).value();
  });
  const auto start_call = [&](NodeProcess& node, auto call) -> const Task& {
    const Task& task = scheduler.start_task(node.process, "call", [&node, call] {
      Session session = node.node->open_session().value();
      call(session);
    });
    scheduler.sleep_for(world.random.draw_duration(kMaxCallDuration));
    node.process.is_paused = true;
    return task;
  };
  bool was_renewed = false;
  NodeProcess& writer = scenario.get_process(1);
  const Task& writer_task = start_call(
      writer, [&](Session& session) { was_renewed = session.put(kKey, {}, version).has_value(); });
  std::array<Lookup, 2> lookups{{{kKey}, {kOtherKey}}};
  NodeProcess& reader = scenario.get_process(2);
  const Task& reader_task = start_call(reader, [&](Session& session) {
    scenario.require_condition(session.get_snapshot(lookups).has_value(), "a snapshot failed");
  });
  scheduler.sleep_for(300ms);
  scheduler.resume_process(reader.process);
  scheduler.sleep_for(world.random.draw_duration(kMaxCallDuration));
  reader.process.is_paused = true;
  scheduler.resume_process(writer.process);
  scheduler.join_task(writer_task);
  scenario.run_in_session(0, [&](Session& session) {
    scenario.require_condition(session.put(kOtherKey, {}).has_value(), "a put failed");
    std::ignore = session.erase(kKey);
  });
  scheduler.resume_process(reader.process);
  scheduler.join_task(reader_task);
  scenario.require_condition(
      !was_renewed || lookups[0].result || lookups[1].result->version != other_version,
      "a snapshot missed a key that was renewed in time");
  scheduler.sleep_for(100ms);
}

TEST(ExpiryTest, ASnapshotHidesNoKeyThatIsRenewedAndErasedLater) {
  expect_no_violation([](World& world, ExpiryScenario& scenario) {
    // The sweep for expired values does not erase the key while the writer is paused.
    scenario.run_in_session(
        0, [](Session& session) { detail::Access::get_state(session).get_member().expiry.stop(); });
    for (int count = 0; count < 200; ++count) renew_and_erase_beside_snapshot(world, scenario);
  });
}

// Only an executor's start reads the line. A fallback to its wall clock would be an hour early.
TEST(ExpiryTest, ADamagedTimeWordExpiresNothingEarly) {
  expect_no_violation([](World& world, ExpiryScenario& scenario) {
    std::byte* const line = world.pool.get_device().get_address(world.layout.pool_time);
    for (std::size_t index = 0; index < offsetof(TimeLine, zero) / kWordBytes; ++index) {
      for (const bool is_zeroed : {true, false}) {
        scenario.put_value(0, 2s);
        scenario.run_load(200ms);
        const std::uint64_t word = is_zeroed ? 0 : world.random.draw_bits();
        std::memcpy(line + index * kWordBytes, &word, kWordBytes);
        world.pool.get_executor_runtime().shift_wall_time(1h);
        world.pool.restart_executor_clock();
      }
    }
    scenario.run_load(3s);
  });
}

}  // namespace
}  // namespace rackpool::simulation::expiry
