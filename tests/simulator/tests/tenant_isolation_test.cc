// The reservations and pauses of several tenants, in virtual time.
#include <deque>
#include <set>

#include "core/index/key_reservation.h"
#include "core/node/access.h"
#include "core/node/member.h"
#include "core/node/session_state.h"
#include "simulator/tests/scripted_session.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

KeyReservation make_reservation(Member& member) {
  return {member.port, member.layout, member.membership.get_sections(), member.signals};
}

// A snapshot of changing keys starves until it has reserved them.
TEST(TenantIsolationTest, TenantReservesKeysWhileAnotherTenantHoldsAReservation) {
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
  EXPECT_TRUE(is_reserved);
}

TEST(TenantIsolationTest, PausesOfManyTenantsDelayNoAtomicPublishOfAnother) {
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
  EXPECT_LE(duration_ms, kMaxDurationMs);
}

TEST(TenantIsolationTest, EachSlotDelaysOnlyItsOwnKeyUntilItsRelease) {
  run_session(make_configuration(1, 64, 256), [](World& world, Session& session) {
    Member& member = detail::Access::get_state(session).get_member();
    const auto measure_put = [&](const Key& key) {
      const Duration start_time = world.scheduler.get_time();
      EXPECT_TRUE(session.put(key, {}));
      return world.scheduler.get_time() - start_time;
    };
    const auto try_reserve_key = [&](KeyReservation& reservation, const Key& key) {
      KeyFilter filter;
      filter.add_key(member.layout, {member.layout, ObjectKind::value, key});
      return reservation.try_reserve(filter, kAllOnes);
    };
    // The last has no reservation.
    std::vector<std::string> tenants;
    std::set<TenantFilter> signatures;
    for (int number = 0; tenants.size() <= kReservationSlotCount; ++number) {
      const std::string tenant = std::to_string(number);
      if (signatures.insert(TenantSignature(member.layout, tenant).get_bits()).second)
        tenants.push_back(tenant);
    }
    for (std::size_t last_index = 0; last_index < kReservationSlotCount; ++last_index) {
      std::deque<KeyReservation> reservations;
      for (std::size_t index = 0; index <= last_index; ++index) {
        EXPECT_TRUE(try_reserve_key(reservations.emplace_back(make_reservation(member)),
                                    {tenants[index], "reserved"}));
      }
      const std::string& tenant = tenants[last_index];
      KeyReservation second_reservation = make_reservation(member);
      EXPECT_FALSE(try_reserve_key(second_reservation, {tenant, "second"}));
      world.scheduler.sleep_for(100ms);
      EXPECT_LT(measure_put({tenant, "unrelated"}), 100ms);
      EXPECT_LT(measure_put({tenants.back(), "reserved"}), 100ms);
      EXPECT_GT(measure_put({tenant, "reserved"}), 500ms);
      for (KeyReservation& reservation : reservations) reservation.release_keys();
      world.scheduler.sleep_for(100ms);
      EXPECT_FALSE(member.signals.has_reservations());
    }
  });
}

// The seed fixes the pool's hashes.
TEST(TenantIsolationTest, ReservationOfManyKeysContainsNoUnrelatedKey) {
  run_session(make_configuration(1, 64, 256), [](World& world, Session& session) {
    Member& member = detail::Access::get_state(session).get_member();
    const auto make_probe = [&](const std::string& name) {
      return Probe(member.layout, ObjectKind::value, {"tenant", name});
    };
    KeyFilter filter;
    for (std::size_t index = 0; index < kMaxAtomicWriteCount; ++index)
      filter.add_key(member.layout, make_probe(std::to_string(index)));
    EXPECT_TRUE(make_reservation(member).try_reserve(filter, kAllOnes));
    world.scheduler.sleep_for(100ms);
    KeyReservation reservation = make_reservation(member);
    EXPECT_TRUE(reservation.update_foreign_filters());
    for (std::size_t index = 0; index < 1000; ++index) {
      EXPECT_EQ(reservation.find_foreign_filter({make_probe(std::to_string(index))}) != 0,
                index < kMaxAtomicWriteCount);
    }
  });
}

}  // namespace
}  // namespace rackpool::simulation
