// Known issues of expiry, in virtual time. The assertion inside each EXPECT_NONFATAL_FAILURE is
// expected to fail. Each scenario also runs without its trigger.
#include <gtest/gtest-spi.h>

#include "core/node/access.h"
#include "core/node/session_state.h"
#include "simulator/tests/scripted_rack.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

// Returns the percentage of snapshots that time out while their keys expire, and no client writes.
double measure_timeout_percent(std::uint32_t reader_count) {
  constexpr int kKeyCount = 400;
  constexpr Duration kExpiryInterval = 10ms;
  Configuration configuration = make_configuration(4, 256, 4096);
  configuration.schedule.round_trip = 1ms;
  int timeout_count = 0;
  int snapshot_count = 0;
  run_rack(configuration, [&](World& world, Rack& rack) {
    std::vector<std::string> names(kKeyCount);
    rack.run_on_node(NodeId{0}, [&](Node& node) {
      Session session = node.open_session().value();
      const auto first_expiry = to_integer(session.compute_expiry(1s).value());
      std::vector<Write> writes;
      for (int index = 0; index < kKeyCount; ++index) {
        names[index] = std::to_string(index);
        writes.emplace_back(Key{"tenant", names[index]}).expiry =
            ExpiryTime(first_expiry + index * kExpiryInterval / 1ms);
      }
      EXPECT_TRUE(session.put_batch(writes));
    });
    const Duration end_time = world.scheduler.get_time() + 1s + kKeyCount * kExpiryInterval;
    for (std::uint32_t index = 0; index < reader_count; ++index) {
      NodeProcess& process = rack.get_process(NodeId{index % rack.get_node_count()});
      rack.start_application_task(process, "reader", [&](Node& node) {
        Session session = node.open_session().value();
        std::vector<Lookup> lookups;
        lookups.reserve(names.size());
        for (const std::string& name : names) lookups.push_back({{"tenant", name}});
        world.scheduler.sleep_for(900ms);
        while (world.scheduler.get_time() < end_time) {
          // With a past deadline, only the minimum number of passes limits the call.
          const Status status = detail::Access::get_state(session).get_snapshot_with_placeholders(
              lookups, TimePoint::min());
          EXPECT_TRUE(status || has_error(status, ErrorCode::timeout));
          if (!status) ++timeout_count;
          ++snapshot_count;
        }
      });
    }
    rack.wait_for_application_tasks();
  });
  return 100.0 * timeout_count / snapshot_count;
}

// A few snapshots also time out because other readers erase values between their passes.
TEST(KnownExpiryIssueTest, ConcurrentSnapshotsOfExpiringKeysSeldomTimeOut) {
  constexpr double kMaxTimeoutPercent = 15;
  EXPECT_LE(measure_timeout_percent(1), kMaxTimeoutPercent);
  const double timeout_percent = measure_timeout_percent(8);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(timeout_percent, kMaxTimeoutPercent), "timeout_percent");
}

}  // namespace
}  // namespace rackpool::simulation
