// Known issues, in virtual time. The assertion inside each EXPECT_NONFATAL_FAILURE is expected to
// fail. Each scenario also runs without its trigger.
#include <gtest/gtest-spi.h>

#include "core/index/key_reservation.h"
#include "core/node/access.h"
#include "core/node/member.h"
#include "core/node/session_state.h"
#include "simulator/tests/scripted_session.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

// A silent crash closes no connection, like a power failure of the node's host.
TEST(KnownProgressIssueTest, OnlyNodeRejoinsWithinALeaseAfterASilentCrash) {
  constexpr NodeId kNode{0};
  const auto measure_rejoin = [&](bool is_silent) {
    Configuration configuration = make_configuration(1, 64, 1024);
    configuration.device_count = 4;
    Duration duration{};
    run_rack(configuration, [&](World& world, Rack& rack) {
      rack.get_process(kNode).process.is_crashed = true;
      if (!is_silent) rack.crash_node(kNode);
      const Duration start_time = world.scheduler.get_time();
      rack.start_node(kNode);
      wait_for_join(world, rack, kNode);
      duration = world.scheduler.get_time() - start_time;
    });
    return duration / 1ms;
  };
  EXPECT_LE(measure_rejoin(/*is_silent=*/false), 2000);
  const std::int64_t duration_ms = measure_rejoin(/*is_silent=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(duration_ms, 2000), "duration_ms");
}

// A snapshot of changing keys starves until it has reserved them.
TEST(KnownIsolationIssueTest, TenantReservesKeysWhileAnotherTenantHoldsAReservation) {
  const auto try_reserve_keys = [](bool has_other_reservation) {
    bool is_reserved = false;
    run_session(make_configuration(1, 64, 256), [&](World&, Session& session) {
      Member& member = detail::Access::get_state(session).get_member();
      const auto try_reserve_key = [&](Key key) {
        KeyFilter filter;
        filter.add_key(member.layout, {member.layout, ObjectKind::value, key});
        return KeyReservation(member.port, member.layout, member.membership.get_sections(),
                              member.signals)
            .try_reserve(filter, kAllOnes);
      };
      if (has_other_reservation) {
        EXPECT_TRUE(try_reserve_key({"other", "counter"}));
      }
      is_reserved = try_reserve_key({"tenant", "counter"});
    });
    return is_reserved;
  };
  EXPECT_TRUE(try_reserve_keys(/*has_other_reservation=*/false));
  const bool is_reserved = try_reserve_keys(/*has_other_reservation=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_reserved), "is_reserved");
}

TEST(KnownIsolationIssueTest, PausesOfManyTenantsDelayNoAtomicPublishOfAnother) {
  constexpr std::int64_t kMaxDurationMs = 100;
  const auto measure_publishes = [](int paused_tenant_count) {
    Duration duration{};
    run_session(make_configuration(1, 64, 256), [&](World& world, Session& session) {
      Member& member = detail::Access::get_state(session).get_member();
      const TransactionTable table(member.port, member.layout);
      const Epoch last_epoch =
          member.membership.get_sections().get_node_epoch() + table.get_max_pause_tick_count();
      for (int index = 0; index < paused_tenant_count; ++index) {
        table.pause_transactions(
            last_epoch, TenantSignature(member.layout, "busy" + std::to_string(index)).get_bits());
      }
      const Duration start_time = world.scheduler.get_time();
      for (const std::string_view tenant : {"idle0", "idle1", "idle2", "idle3"}) {
        std::array<Write, 2> writes{{{{tenant, "a"}}, {{tenant, "b"}}}};
        EXPECT_TRUE(session.put_atomic(writes));
      }
      duration = world.scheduler.get_time() - start_time;
    });
    return duration / 1ms;
  };
  EXPECT_LE(measure_publishes(/*paused_tenant_count=*/1), kMaxDurationMs);
  const std::int64_t duration_ms = measure_publishes(/*paused_tenant_count=*/12);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(duration_ms, kMaxDurationMs), "duration_ms");
}

}  // namespace
}  // namespace rackpool::simulation
