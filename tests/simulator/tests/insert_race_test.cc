// Another insert of a key commits and loses its header, between an inserter's two reads of the
// buckets. Random seeds reach that too rarely.
#include <gtest/gtest.h>

#include "core/index/slot.h"
#include "simulator/campaign.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Key kKey{"tenant", "key"};

// Returns the first slot that is not empty.
std::optional<PoolOffset> find_used_slot(World& world) {
  const PoolOffset end = world.layout.index.offset + world.layout.index.bucket_count * kLineBytes;
  for (PoolOffset slot = world.layout.index.offset; slot < end; slot = slot + kWordBytes) {
    if (!Slot(world.pool.get_device().get_word(slot).load()).is_empty()) return slot;
  }
  return std::nullopt;
}

void insert_beside_destroyed_value(World& world) {
  Rack rack(world, [](Rack&, NodeProcess&) {});
  for (const NodeId id : {NodeId{0}, NodeId{1}}) rack.start_node(id);
  world.scheduler.sleep_for(200ms);
  rack.run_on_node(NodeId{0}, [](Node& node) {
    node.open_session().value().put(kKey, to_bytes("first")).value();
  });
  const Device& device = world.pool.get_device();
  const PoolOffset first_slot = find_used_slot(world).value();
  const Slot rival(device.get_word(first_slot).exchange(world.layout.get_empty_word(first_slot)));
  std::memset(device.get_address(rival.get_offset()), 0, kLineBytes);

  Status status;
  const Task& inserter =
      rack.start_application_task(rack.get_process(NodeId{1}), "inserter", [&](Node& node) {
        status =
            node.open_session().value().put(kKey, to_bytes("second"), kAbsent).map([](auto) {});
      });
  world.policy.wait_for_step(
      [&](const Task&, std::uint32_t, bool) { return find_used_slot(world).has_value(); }, 1s);
  const PoolOffset neighbour{to_integer(find_used_slot(world).value()) ^ kWordBytes};
  device.get_word(neighbour).store(rival.get_word());
  world.scheduler.join_task(inserter);
  if (!has_error(status, ErrorCode::corrupt))
    world.recorder.report_violation("scenario", "the insert did not fail with corrupt");
}

TEST(InsertRaceTest, ConditionalInsertFailsBesideAValueThatIsDestroyedMeanwhile) {
  const Configuration configuration{.pool = {.pool_bytes = 10 * 4096,
                                             .node_count = 2,
                                             .application_count = 0,
                                             .index_capacity = 8,
                                             .lock_capacity = 8,
                                             .segment_bytes = 4096,
                                             .tenant_quota_percent = 100,
                                             .lease_duration = 2s,
                                             .tick_interval = 10ms},
                                    .tuning = {.page_bytes = 1024},
                                    .cache_bytes = 16384,
                                    .schedule = {.round_trip = 100us, .preemption_budget = 1ms},
                                    .workload = {.max_value_bytes = 3000}};
  const auto run_seed = [&](std::uint64_t) {
    return run_script(configuration, nullptr, insert_beside_destroyed_value).violation;
  };
  for (const FailedCase& failure : run_campaign({.case_count = 1}, run_seed).failures)
    ADD_FAILURE() << failure.violation.message;
}

}  // namespace
}  // namespace rackpool::simulation
