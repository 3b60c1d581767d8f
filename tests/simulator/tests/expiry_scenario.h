// Expiry in a rack whose hosts have unrelated uptimes, checked against the virtual time.
#pragma once

#include <gtest/gtest.h>

#include "core/node/access.h"
#include "core/node/member.h"
#include "simulator/campaign.h"
#include "simulator/engine/hooks.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation::expiry {

using namespace std::chrono_literals;

inline constexpr std::uint32_t kNodeCount = 3;
inline constexpr Duration kMaxLateness = 1s;
inline constexpr Duration kMaxCallDuration = 1ms;
inline constexpr std::string_view kRenewedValue = "renewed value";

// Writes each key once, and checks every read against the virtual time.
class ExpiryScenario {
 public:
  explicit ExpiryScenario(World& world) : world_(world), rack_(world, [](Rack&, NodeProcess&) {}) {}

  void start_node(std::uint32_t id, Duration wall_error = {}) {
    rack_.start_node(NodeId{id});
    get_process(id).runtime.set_clock_rate(100);
    get_process(id).runtime.shift_wall_time(wall_error);
  }
  void crash_node(std::uint32_t id) { rack_.crash_node(NodeId{id}); }
  void crash_all_nodes() {
    for (std::uint32_t id = 0; id < kNodeCount; ++id) crash_node(id);
  }
  void start_all_nodes() {
    for (std::uint32_t id = 0; id < kNodeCount; ++id) start_node(id);
    for (std::uint32_t id = 0; id < kNodeCount; ++id) wait_for_join(id);
  }
  void wait_for_join(std::uint32_t id) {
    while (get_process(id).node == nullptr) world_.scheduler.sleep_for(1ms);
  }
  NodeProcess& get_process(std::uint32_t id) { return rack_.get_process(NodeId{id}); }

  std::uint32_t find_ticker() {
    for (std::uint32_t id = 0;; id = (id + 1) % kNodeCount) {
      bool is_ticker = false;
      rack_.run_on_node(NodeId{id}, [&](Node& node) {
        const auto member = detail::Access::get_member(node);
        is_ticker = member && member->membership.is_ticker();
      });
      if (is_ticker) return id;
      world_.scheduler.sleep_for(1ms);
    }
  }

  void put_value(std::uint32_t id, Duration time_to_live) {
    run_in_session(id, [&](Session& session) {
      Value value{.name = std::to_string(values_.size()), .min_time = get_time() + time_to_live};
      const ExpiryTime expiry = session.compute_expiry(time_to_live).value();
      require_condition(session.put({"tenant", value.name}, {}, kAbsent, expiry).has_value(),
                        "a put failed");
      value.max_time = get_time() + time_to_live + kMaxLateness;
      values_.push_back(value);
    });
  }

  // Reads the values by a random one of the calls that can tell whether a key exists.
  void check_values(std::uint32_t id) {
    run_in_session(id, [&](Session& session) {
      for (Value& value : values_) {
        const Duration start_time = get_time();
        if (start_time > value.max_time + 1s && value.was_absent) continue;
        const bool is_present = has_value(session, {"tenant", value.name});
        require_condition(is_present || get_time() >= value.min_time, "a value expired early");
        require_condition(!is_present || start_time <= value.max_time, "a value expired late");
        require_condition(!is_present || !value.was_absent, "an expired value returned");
        value.was_absent = !is_present;
      }
    });
  }

  void check_all_nodes() {
    for (std::uint32_t id = 0; id < kNodeCount; ++id) check_values(id);
  }

  // Writes and reads on random running nodes.
  void run_load(Duration duration) {
    for (const Duration end_time = get_time() + duration; get_time() < end_time;) {
      put_value(world_.random.draw_between(0, kNodeCount - 1),
                1ms + world_.random.draw_duration(world_.random.draw_percent(50) ? 100ms : 2500ms));
      for (int count = 0; count < 4; ++count) {
        check_values(world_.random.draw_between(0, kNodeCount - 1));
        world_.scheduler.sleep_for(world_.random.draw_duration(40ms));
      }
    }
  }

  // The writer pauses in a conditional put until the value has expired, and resumes during a scan.
  // If that put succeeds, the key has existed throughout.
  void renew_beside_scan(std::uint32_t writer_id, std::uint32_t scanner_id) {
    constexpr Key kKey{"tenant", "renewed"};
    Scheduler& scheduler = world_.scheduler;
    Version version;
    run_in_session(writer_id, [&](Session& session) {
      version = session.put(kKey, {}, {}, session.compute_expiry(20ms).value()).value();
    });
    bool was_renewed = false;
    NodeProcess& writer = get_process(writer_id);
    const Task& writer_task = scheduler.start_task(writer.process, "writer", [&] {
      Session session = writer.node->open_session().value();
      was_renewed = session.put(kKey, to_bytes(kRenewedValue), version).has_value();
    });
    scheduler.sleep_for(world_.random.draw_duration(kMaxCallDuration));
    writer.process.is_paused = true;
    scheduler.sleep_for(100ms);
    bool was_visited = false;
    NodeProcess& scanner = get_process(scanner_id);
    const Task& scanner_task = scheduler.start_task(scanner.process, "scanner", [&] {
      Session session = scanner.node->open_session().value();
      was_visited = is_visited(session, kKey, {.reads_values = world_.random.draw_percent(50)});
    });
    scheduler.sleep_for(world_.random.draw_duration(kMaxCallDuration));
    scheduler.resume_process(writer.process);
    scheduler.join_task(writer_task);
    scheduler.join_task(scanner_task);
    require_condition(!was_renewed || was_visited, "a scan missed a key that was renewed in time");
  }

  void run_in_session(std::uint32_t id, const std::function<void(Session&)>& body) {
    rack_.run_on_node(NodeId{id}, [&](Node& node) {
      Session session = node.open_session().value();
      body(session);
    });
  }

  void require_condition(bool holds, const char* message) {
    if (!holds) world_.recorder.report_violation("scenario", message);
  }
  [[nodiscard]] bool is_value_absent(std::size_t index) const { return values_[index].was_absent; }

 private:
  struct Value {
    std::string name;
    Duration min_time;
    Duration max_time{};
    bool was_absent = false;
  };

  [[nodiscard]] Duration get_time() const { return world_.scheduler.get_time(); }

  bool is_visited(Session& session, Key key, const ScanOptions& options = {}) {
    bool was_visited = false;
    const Status status = session.scan(options, [&](const ScanEntry& entry) {
      was_visited |= entry.key.name == key.name;
      const bool has_bytes = options.reads_values && entry.info.size != 0;
      require_condition(std::ranges::equal(entry.value, to_bytes(has_bytes ? kRenewedValue : "")),
                        "a scan returned wrong bytes");
      return true;
    });
    require_condition(status.has_value(), "a scan failed");
    return was_visited;
  }

  bool has_value(Session& session, Key key) {
    const int call_index = world_.random.draw_between(0, 15);
    if (call_index == 0) return is_visited(session, key);
    std::array<Lookup, 2> lookups{{{key}, {{"tenant", "absent"}}}};
    const Status status = call_index < 4   ? session.erase(key, Version{1, 1})
                          : call_index < 8 ? session.get_batch(lookups).and_then([&] {
                              return lookups[0].result.map([](const ValueInfo&) {});
                            })
                                           : session.get(key, {}).map([](const ValueInfo&) {});
    const bool is_present = status || has_error(status, ErrorCode::conflict);
    require_condition(is_present || has_error(status, ErrorCode::not_found), "a read failed");
    return is_present;
  }

  World& world_;
  Rack rack_;
  std::vector<Value> values_;
};

using Script = std::function<void(World&, ExpiryScenario&)>;

struct RunOptions {
  std::uint32_t device_count = 1;
  std::uint64_t seed_count = 8;
  const char* mutant = nullptr;
  Duration detection_time = ShardedPoolOptions{}.detection_time;
  bool reorders_held_messages = true;
};

inline std::vector<FailedCase> run_seeds(const Script& script, const RunOptions& options = {}) {
  const auto run_seed = [&](std::uint64_t seed) {
    if (options.mutant != nullptr) set_mutant_enabled(options.mutant, true);
    const bool has_devices = options.device_count > 1;
    const Configuration configuration{
        .seed = seed,
        .pool = {.pool_bytes = 64 * 16384,
                 .node_count = kNodeCount,
                 .index_capacity = 256,
                 .segment_bytes = 16384,
                 .renew_deadline = 1s,
                 .tick_interval = 20ms},
        .cache_bytes = 16384,
        .links = {.is_remote = seed % 2 == 0 || has_devices},
        .schedule = {.round_trip = 100us},
        .device_count = options.device_count,
        .devices = {
            .network = {.latency = 100us, .reorders_held_messages = options.reorders_held_messages},
            .detection_time = options.detection_time,
            .is_mapped = has_devices && seed % 2 == 1}};
    const auto run_scenario = [&](World& world) {
      ExpiryScenario scenario(world);
      scenario.start_all_nodes();
      script(world, scenario);
    };
    return run_script(configuration, nullptr, run_scenario).violation;
  };
  return run_campaign({options.seed_count}, run_seed).failures;
}

inline void expect_no_violation(const Script& script, const RunOptions& options = {}) {
  for (const FailedCase& failure : run_seeds(script, options))
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
}

// `script` passes as it is, and makes a value expire early with `options.mutant`.
inline void expect_early_expiry_only_with_mutant(const Script& script, RunOptions options) {
  EXPECT_TRUE(std::ranges::any_of(run_seeds(script, options), [](const FailedCase& failure) {
    return failure.violation.message.ends_with("a value expired early");
  })) << options.mutant;
  options.mutant = nullptr;
  expect_no_violation(script, options);
}

inline Duration draw_clock_error(World& world) {
  const Duration error = world.random.draw_percent(50) ? Duration(1h) : Duration(300ms);
  return world.random.draw_percent(70) ? error : -error;
}

// As in a paused virtual machine.
inline void stop_uptime(World& world, SimulatedRuntime& runtime, Duration duration) {
  runtime.set_clock_rate(0);
  world.scheduler.sleep_for(duration);
  runtime.set_clock_rate(100);
}

}  // namespace rackpool::simulation::expiry
