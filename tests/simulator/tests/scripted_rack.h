// Runs a script on a simulated rack without random faults, in the test's own process.
#pragma once

#include <gtest/gtest.h>

#ifdef __has_feature
#if __has_feature(address_sanitizer)
#include <sanitizer/lsan_interface.h>
#define RACKPOOL_HAS_LEAK_SANITIZER
#endif
#endif

#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {

inline constexpr std::uint64_t kSegmentBytes = 16384;

inline Configuration make_configuration(std::uint32_t node_count, std::uint64_t segment_count,
                                        std::uint64_t index_capacity) {
  using namespace std::chrono_literals;
  return {.seed = 1,
          .pool = {.pool_bytes = segment_count * kSegmentBytes,
                   .node_count = node_count,
                   .index_capacity = index_capacity,
                   .segment_bytes = kSegmentBytes,
                   .renew_deadline = 1s,
                   .lease_duration = 2s,
                   .tick_interval = 20ms},
          .tuning = {.page_bytes = 1024},
          .cache_bytes = 16384,
          .links = {.is_remote = true},
          .schedule = {.round_trip = 100us}};
}

inline void wait_for_join(World& world, Rack& rack, NodeId id) {
  world.wait_until([&] { return rack.get_process(id).node != nullptr; }, "scenario",
                   [] { return "a node does not join"; });
}

// Calls `script` once all nodes have joined.
inline void run_rack(const Configuration& configuration,
                     const std::function<void(World&, Rack&)>& script) {
#ifdef RACKPOOL_HAS_LEAK_SANITIZER
  // A simulated node never unwinds, and these runs are not in the child processes of a campaign.
  const __lsan::ScopedDisabler leak_check_disabler;
#endif
  const RunResult result = run_script(configuration, nullptr, [&](World& world) {
    Rack rack(world, [](Rack&, NodeProcess&) {});
    for (std::uint32_t id = 0; id < rack.get_node_count(); ++id) {
      rack.start_node(NodeId{id});
      wait_for_join(world, rack, NodeId{id});
    }
    script(world, rack);
  });
  if (result.violation) ADD_FAILURE() << result.violation->message;
}

}  // namespace rackpool::simulation
