#include "simulator/crash_points.h"

#include "simulator/rack/fault_injector.h"
#include "simulator/rack/healthy_phase.h"
#include "simulator/rack/workload.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

// Node 0 joins first, so it ticks and recovers.
constexpr NodeId kVictim{0};
constexpr NodeId kPeer{1};
constexpr NodeId kReader{2};
constexpr std::uint64_t kNoStep = ~std::uint64_t{0};
constexpr std::size_t kValueBytes = 900;

// What a scenario works with.
struct Stage {
  const Task& start_client(NodeId id, const std::function<void(Client&)>& body) const {
    return rack.start_application_task(rack.get_process(id), "operator", [this, body](Node& node) {
      Client client(world, node);
      if (client.ensure_session(1s)) body(client);
    });
  }
  void run_client(NodeId id, const std::function<void(Client&)>& body) const {
    const Task& task = start_client(id, body);
    world.wait_until([&] { return task.is_finished || task.process->is_crashed; }, "liveness",
                     [] { return "the scenario's operation does not return"; });
  }
  void sleep_ticks(int count) const {
    world.scheduler.sleep_for(count * world.configuration.pool.tick_interval);
  }

  World& world;
  Rack& rack;
  FaultInjector& faults;
};

struct Scenario {
  std::string_view name;
  // The victim's threads whose steps count.
  std::vector<std::string_view> task_names;
  // A case that the operation must reach.
  const char* expected_case;
  void (*prepare)(const Stage&);
  void (*perform)(const Stage&);
};

void prepare_nothing(const Stage&) {}

void write_on_peer(const Stage& stage) {
  stage.run_client(kPeer, [](Client& client) {
    for (KeyIndex key = 0; key < 3; ++key) client.put_value(key, kValueBytes);
  });
}

void load_pages(const Stage& stage) {
  stage.run_client(kVictim, [](Client& client) { client.read_pages(0, false); });
}

// Leaves one value in each of the victim's three segments.
void fragment_victim(const Stage& stage) {
  stage.run_client(kVictim, [](Client& client) {
    for (KeyIndex key = 0; key < 12; ++key) client.put_value(key, kValueBytes);
    for (KeyIndex key = 0; key < 12; ++key) {
      if (key % 4 != 0) client.erase_value(key);
    }
  });
  stage.sleep_ticks(12);
}

// The peer crashes with values in its segment, a lock held and an insert half done.
void crash_peer_during_insert(const Stage& stage) {
  write_on_peer(stage);
  stage.start_client(kPeer, [](Client& client) {
    client.run_under_lock(0, 0s, [&] { client.put_value(3, kValueBytes); });
  });
  World& world = stage.world;
  world.policy.wait_for_step(
      [&](const Task&, std::uint32_t, bool) { return world.blocks.has_tentative_slots(); }, 1s);
  stage.faults.start_fault(FaultKind::crash, kPeer, 3 * world.configuration.pool.lease_duration);
}

// The deadline holds although the recovering node fails too.
void wait_for_rollback(const Stage& stage) {
  stage.world.scheduler.sleep_for(stage.world.configuration.pool.lease_duration);
  stage.world.blocks.check_rolled_back(stage.rack.get_incarnation(kPeer));
}

const std::vector<Scenario>& get_scenarios() {
  static const std::vector<Scenario> scenarios{
      {"insert",
       {"operator", "pool-sealer"},
       "overlap.checked_allocation",
       prepare_nothing,
       [](const Stage& stage) {
         stage.run_client(kVictim, [](Client& client) { client.put_value(0, kValueBytes); });
         stage.sleep_ticks(8);
       }},
      {"replace",
       {"operator", "pool-sealer", "pool-cleaner"},
       "block_discarded",
       write_on_peer,
       [](const Stage& stage) {
         stage.run_client(kVictim, [](Client& client) {
           client.put_value(0, kValueBytes);
           client.put_conditionally(0, kValueBytes);
         });
         stage.sleep_ticks(8);
       }},
      {"erase",
       {"operator", "pool-sealer", "pool-cleaner"},
       "block_discarded",
       write_on_peer,
       [](const Stage& stage) {
         stage.run_client(kVictim, [](Client& client) { client.erase_value(0); });
         stage.sleep_ticks(8);
       }},
      {"transaction",
       {"operator"},
       "atomicity.commit",
       write_on_peer,
       [](const Stage& stage) {
         stage.run_client(kVictim, [](Client& client) {
           client.publish_group();
           client.put_atomic(std::array<KeyIndex, 2>{0, 4}, kValueBytes, 0);
           client.publish_group();
         });
       }},
      {"lock",
       {"operator"},
       "locks.acquisition",
       prepare_nothing,
       [](const Stage& stage) {
         stage.run_client(kVictim, [](Client& client) { client.run_under_lock(0, 0s, [] {}); });
       }},
      {"page_load", {"operator"}, "single_flight.load", prepare_nothing, load_pages},
      {"eviction",
       {"operator", "pool-sealer", "pool-cleaner"},
       "eviction_started",
       load_pages,
       [](const Stage& stage) {
         stage.run_client(kVictim, [](Client& client) {
           static_cast<void>(page_cache::evict_all_pages(client.get_session()));
         });
         stage.sleep_ticks(8);
       }},
      {"cleaning",
       {"pool-cleaner"},
       "object_moved",
       fragment_victim,
       [](const Stage& stage) {
         stage.run_client(kVictim, [](Client& client) {
           for (KeyIndex key = 1; key < 4; ++key) client.put_value(key, 3000);
         });
         stage.sleep_ticks(8);
       }},
      {"recovery",
       {"pool-fencer", "pool-recovery", "pool-auditor"},
       "orphaned_tentative_slot_cleared",
       crash_peer_during_insert,
       wait_for_rollback},
      {"growth",
       {"operator"},
       "level_activated",
       write_on_peer,
       [](const Stage& stage) {
         stage.run_client(kVictim, [](Client& client) { client.grow_index(400); });
         stage.run_client(kPeer, [](Client& client) {
           for (KeyIndex key = 3; key < 8; ++key) client.put_value(key, 16);
         });
       }},
  };
  return scenarios;
}

Configuration make_configuration(std::uint64_t seed) {
  return {
      .seed = seed,
      .pool = {.pool_bytes = 6 * 4096,
               .node_count = 3,
               .application_count = 0,
               .index_capacity = 32,
               .lock_capacity = 8,
               .segment_bytes = 4096,
               .tenant_quota_percent = 100,
               .renew_deadline = 1s,
               .lease_duration = 2s,
               .tick_interval = 40ms,
               .incoherence_bound = 1,
               .cache_mode = CacheMode::adversarial},
      .format = {.fingerprint_bits = 2},
      .tuning = {.page_bytes = 1024},
      .cache_bytes = 16384,
      .has_checksums = false,
      .rare_path_mask = seed % 2 == 0 ? kAllOnes : 0,
      .schedule = {.round_trip = 100us, .preemption_budget = 1ms},
      .workload = {.key_count = 12, .max_value_bytes = 3000},
  };
}

// Reads the scenario's first key and page, and contends for its lock, throughout the run.
void start_reader(World& world, Rack& rack, const bool& should_stop, std::string_view scenario) {
  rack.start_application_task(
      rack.get_process(kReader), "reader", [&world, &should_stop, scenario](Node& node) {
        Client client(world, node);
        while (!should_stop && client.ensure_session(1s)) {
          const std::array<KeyIndex, 2> keys{0, 4};
          client.read_views(keys, 2 * world.configuration.pool.tick_interval);
          if (scenario == "transaction") client.read_group();
          if (scenario == "lock") client.run_under_lock(0, 0s, [] {});
        }
      });
}

}  // namespace

std::vector<std::string_view> list_scenarios() {
  std::vector<std::string_view> names;
  for (const Scenario& scenario : get_scenarios()) names.push_back(scenario.name);
  return names;
}

CrashEnumeration::CrashEnumeration(std::string_view scenario, std::uint64_t schedule_count)
    : scenario_index_(std::ranges::find(get_scenarios(), scenario, &Scenario::name) -
                      get_scenarios().begin()) {
  for (std::uint64_t seed = 0; seed < schedule_count; ++seed) {
    cases_.push_back({seed, kNoStep, FaultKind::crash});
    std::uint64_t step_count = 0;
    run_scenario(cases_.back(), nullptr, step_count);
    for (std::uint64_t step_index = 0; step_index < step_count; ++step_index) {
      for (const FaultKind fault : {FaultKind::crash, FaultKind::pause, FaultKind::cut}) {
        cases_.push_back({seed, step_index, fault});
      }
    }
  }
}

RunResult CrashEnumeration::run_case(std::uint64_t case_index, std::ostream* trace_stream) const {
  std::uint64_t step_count = 0;
  return run_scenario(cases_.at(case_index), trace_stream, step_count);
}

RunResult CrashEnumeration::run_scenario(const Case& failure, std::ostream* trace_stream,
                                         std::uint64_t& step_count) const {
  const Scenario& scenario = get_scenarios().at(scenario_index_);
  return run_script(make_configuration(failure.schedule_seed), trace_stream, [&](World& world) {
    create_keys(world);
    Rack rack(world, [](Rack&, NodeProcess&) {});
    FaultInjector faults(world, rack);
    const Stage stage{world, rack, faults};
    rack.start_node(kVictim);
    stage.sleep_ticks(8);
    rack.start_node(kPeer);
    rack.start_node(kReader);
    stage.sleep_ticks(1);
    bool should_reader_stop = false;
    start_reader(world, rack, should_reader_stop, scenario.name);
    scenario.prepare(stage);

    bool is_performing = true;
    bool is_injected = false;
    const StepPolicy::Trigger trigger = [&](const Task& task, std::uint32_t, bool) {
      return is_performing && task.process->node_index == static_cast<int>(to_integer(kVictim)) &&
             std::ranges::count(scenario.task_names, task.name) != 0 &&
             step_count++ == failure.step_index;
    };
    world.scheduler.start_task(world.scheduler.create_process("faults"), "trigger", [&] {
      is_injected = world.policy.wait_for_step(trigger, Duration::max()) != nullptr;
      faults.start_fault(failure.fault, kVictim, world.configuration.pool.lease_duration);
    });
    const std::uint64_t previous_count = get_case_counts()[scenario.expected_case];
    scenario.perform(stage);
    is_performing = false;
    if (failure.step_index == kNoStep ? get_case_counts()[scenario.expected_case] == previous_count
                                      : !is_injected) {
      world.recorder.report_violation(
          "coverage", "scenario ", scenario.name, " did not reach ",
          failure.step_index == kNoStep ? scenario.expected_case : "its step");
    }
    faults.wait_for_healing();
    should_reader_stop = true;
    rack.wait_for_application_tasks();
    run_healthy_phase(world, rack);
  });
}

}  // namespace rackpool::simulation
