// Known issues, in virtual time. The assertion inside each EXPECT_NONFATAL_FAILURE is expected to
// fail. Each scenario also runs without its trigger.
#include <gtest/gtest-spi.h>

#include "core/index/key_reservation.h"
#include "core/node/access.h"
#include "core/node/member.h"
#include "core/node/session_state.h"
#include "core/node/tenant_quotas.h"
#include "simulator/tests/scripted_rack.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kLimitedTenant = "limited";

void run_session(const Configuration& configuration,
                 const std::function<void(World&, Session&)>& script) {
  run_rack(configuration, [&](World& world, Rack& rack) {
    rack.run_on_node(NodeId{0}, [&](Node& node) {
      Session session = node.open_session().value();
      script(world, session);
    });
  });
}

// Returns how many of the puts have succeeded.
int insert_keys(Session& session, std::string_view tenant, int first_index, int count,
                ExpiryTime expiry = ExpiryTime::never) {
  int inserted_count = 0;
  for (int index = first_index; index < first_index + count; ++index) {
    const Result<Version> version = session.put({tenant, std::to_string(index)}, {}, {}, expiry);
    EXPECT_TRUE(version || has_error(version, ErrorCode::full));
    if (version) ++inserted_count;
  }
  return inserted_count;
}

void set_key_quota(Session& session, int max_key_count) {
  EXPECT_TRUE(set_own_quota(session, kLimitedTenant, /*max_bytes=*/0, max_key_count));
}

TEST(KnownQuotaIssueTest, LoweredKeyQuotaAppliesToANodeThatHasWritten) {
  constexpr int kMaxKeyCount = 16;
  const auto count_admitted_keys = [&](bool is_quota_set_first) {
    int key_count = 0;
    run_rack(make_configuration(2, 64, 1 << 17), [&](World& world, Rack& rack) {
      const auto run_step = [&](NodeId id, const std::function<void(Session&)>& step) {
        rack.run_on_node(id, [&](Node& node) {
          Session session = node.open_session().value();
          step(session);
        });
        world.scheduler.sleep_for(3s);
      };
      const auto set_quota = [&](Session& session) { set_key_quota(session, kMaxKeyCount); };
      if (is_quota_set_first) run_step(NodeId{1}, set_quota);
      run_step(NodeId{0},
               [&](Session& session) { key_count = insert_keys(session, kLimitedTenant, 0, 1); });
      run_step(NodeId{1}, set_quota);
      run_step(NodeId{0}, [&](Session& session) {
        key_count += insert_keys(session, kLimitedTenant, 1, 8 * kMaxKeyCount);
      });
    });
    return key_count;
  };
  EXPECT_LE(count_admitted_keys(/*is_quota_set_first=*/true), kMaxKeyCount * 9 / 8);
  const int key_count = count_admitted_keys(/*is_quota_set_first=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(key_count, kMaxKeyCount * 9 / 8), "key_count");
}

// The tenant table of this pool has 16 entries.
TEST(KnownQuotaIssueTest, OwnQuotaHoldsBesideMoreTenantsThanTheTableHas) {
  constexpr int kMaxKeyCount = 4;
  constexpr int kOtherKeyCount = 10;
  constexpr int kRoundCount = 4;
  const auto count_admitted_keys = [&](int other_tenant_count) {
    int key_count = 0;
    run_session(make_configuration(1, 64, 700), [&](World& world, Session& session) {
      const auto insert_other_keys = [&](int first_index, int count) {
        for (int tenant = 0; tenant < other_tenant_count; ++tenant)
          EXPECT_EQ(insert_keys(session, std::to_string(tenant), first_index, count), count);
        world.scheduler.sleep_for(1s);
      };
      set_key_quota(session, kMaxKeyCount);
      insert_other_keys(0, kOtherKeyCount);
      for (int round = 0; round < kRoundCount; ++round) {
        key_count += insert_keys(session, kLimitedTenant, round * kMaxKeyCount, kMaxKeyCount);
        world.scheduler.sleep_for(1s);
        insert_other_keys(kOtherKeyCount + round, 1);
      }
    });
    return key_count;
  };
  EXPECT_EQ(count_admitted_keys(/*other_tenant_count=*/4), kMaxKeyCount);
  const int key_count = count_admitted_keys(/*other_tenant_count=*/36);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(key_count, kMaxKeyCount), "key_count");
}

TEST(KnownQuotaIssueTest, ExpiredKeysDoNotCountAgainstTheQuota) {
  constexpr int kMaxKeyCount = 32;
  const auto count_admitted_keys = [&](std::uint64_t index_capacity) {
    Configuration configuration = make_configuration(1, 64, index_capacity);
    configuration.schedule.round_trip = 10ms;
    int key_count = 0;
    run_session(configuration, [&](World& world, Session& session) {
      set_key_quota(session, kMaxKeyCount);
      const ExpiryTime expiry = session.compute_expiry(3s).value();
      EXPECT_EQ(insert_keys(session, kLimitedTenant, 0, kMaxKeyCount, expiry), kMaxKeyCount);
      world.scheduler.sleep_for(5s);
      key_count = insert_keys(session, kLimitedTenant, kMaxKeyCount, kMaxKeyCount);
    });
    return key_count;
  };
  EXPECT_EQ(count_admitted_keys(/*index_capacity=*/1024), kMaxKeyCount);
  const int key_count = count_admitted_keys(/*index_capacity=*/1 << 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(key_count, kMaxKeyCount), "key_count");
}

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
