// The pool's time during a rolling upgrade from release 0.3.0.
#include "core/fabric/transport/file/local_time.h"
#include "simulator/tests/expiry_scenario.h"

namespace rackpool::simulation::expiry {
namespace {

// Executes operations on one line, as an executor without a clock does.
struct LineLink {
  void execute(std::span<WordOperation> operations) {
    bool has_succeeded = true;
    for (WordOperation& operation : operations) {
      if (operation.kind == WordOperation::Kind::chained_compare_exchange && !has_succeeded)
        continue;
      std::uint64_t& word = words.at(to_integer(operation.offset) / kWordBytes);
      operation.result = word;
      has_succeeded = word == operation.expected;
      if (operation.is_atomic() && has_succeeded) word = operation.operand;
    }
    if (const auto callback = std::exchange(after_next_call, nullptr)) callback();
  }

  std::array<std::uint64_t, kWordsPerLine> words{};
  std::function<void()> after_next_call;
};

// The first call is delayed after its loads, while another stores the line.
TEST(TimeUpgradeTest, AFilePoolWithoutATimeIgnoresStepsOfTheWallClock) {
  const auto script = [](World& world, ExpiryScenario& scenario) {
    SimulatedRuntime& runtime = world.pool.get_executor_runtime();
    LineLink link;
    const auto compute_time = [&] {
      return Duration(
          static_cast<std::int64_t>(compute_time_locally(runtime, PoolOffset{0}, link)));
    };
    Duration first_time{};
    link.after_next_call = [&] {
      first_time = compute_time();
      runtime.shift_wall_time(2h);
      world.scheduler.sleep_for(1s);
    };
    const Duration increase = compute_time() - first_time;
    scenario.require_condition(increase >= 1s && increase < 2s, "the time followed the wall clock");
  };
  expect_no_violation(script, {.seed_count = 1});
}

TEST(TimeUpgradeTest, AnExecutorIgnoresTheWallOffsetOfARunningNode) {
  const auto script = [](World& world, ExpiryScenario& scenario) {
    const Device& device = world.pool.get_device();
    const PoolOffset offset = world.layout.pool_time;
    const auto load_line = [&] {
      return TimeLine::load_words(offset,
                                  [&](PoolOffset word) { return device.get_word(word).load(); });
    };
    SimulatedRuntime& runtime = world.pool.get_executor_runtime();
    scenario.put_value(0, 1h);
    const Duration stored_time = load_line().time;
    // A node of 0.3.0 stores neither word, and the successor has another boot id and wall clock.
    device.get_word(offset + offsetof(TimeLine, time)).store(0);
    device.get_word(offset + offsetof(TimeLine, checked_boot_id)).store(0);
    runtime.reboot_host();
    runtime.shift_wall_time(2h);
    DirectExecutor(device, ExecutorClock(runtime, offset)).refresh_time();
    world.pool.restart_executor_clock();
    scenario.require_condition(std::chrono::abs(load_line().time - stored_time) < 1s,
                               "the time followed the wall clock");
  };
  expect_no_violation(script, {.seed_count = 1});
}

TEST(TimeUpgradeTest, AWriteThatNeedsTheTimeFailsWithoutAFence) {
  const auto script = [](World&, ExpiryScenario& scenario) {
    scenario.run_in_session(0, [&](Session& session) {
      constexpr Key kKey{"tenant", "key"};
      const Result<Version> version = session.put(kKey, {}, {}, ExpiryTime{2});
      std::array writes{Write{.key = kKey, .expected = kAbsent}, Write{.key = {"tenant", "other"}}};
      scenario.require_condition(
          version && has_error(session.erase(kKey), ErrorCode::unavailable) &&
              has_error(session.put(kKey, {}, *version), ErrorCode::unavailable) &&
              has_error(session.put(kKey, {}, kAbsent), ErrorCode::unavailable) &&
              has_error(session.put_atomic(writes), ErrorCode::unavailable) &&
              has_error(session.put_batch(writes), ErrorCode::unavailable) &&
              session.put(kKey, {}).has_value(),
          "a write did not fail with `unavailable`, or fenced the node");
    });
  };
  expect_no_violation(script, {.seed_count = 2, .mutant = "execute_without_clock"});
}

}  // namespace
}  // namespace rackpool::simulation::expiry
