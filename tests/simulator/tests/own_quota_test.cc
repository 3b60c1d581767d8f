// A tenant's own quota, in virtual time.
#include "core/node/tenant_quotas.h"
#include "simulator/tests/scripted_session.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kLimitedTenant = "limited";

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

TEST(OwnQuotaTest, LoweredKeyQuotaAppliesToANodeThatHasWritten) {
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
  EXPECT_LE(key_count, kMaxKeyCount * 9 / 8);
}

// The tenant table of this pool has 16 entries.
TEST(OwnQuotaTest, OwnQuotaHoldsBesideMoreTenantsThanTheTableHas) {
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
  EXPECT_EQ(key_count, kMaxKeyCount);
}

TEST(OwnQuotaTest, ExpiredKeysDoNotCountAgainstTheQuota) {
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
  EXPECT_EQ(key_count, kMaxKeyCount);
}

TEST(OwnQuotaTest, LoweredQuotaAppliesOnceTheCallHasReturned) {
  run_rack(make_configuration(2, 64, 1 << 17), [](World&, Rack& rack) {
    const auto run_step = [&](NodeId id, const std::function<void(Session&)>& step) {
      rack.run_on_node(id, [&](Node& node) {
        Session session = node.open_session().value();
        step(session);
      });
    };
    run_step(NodeId{0},
             [](Session& session) { EXPECT_EQ(insert_keys(session, kLimitedTenant, 0, 1), 1); });
    run_step(NodeId{1}, [](Session& session) { set_key_quota(session, 4); });
    run_step(NodeId{0},
             [](Session& session) { EXPECT_EQ(insert_keys(session, kLimitedTenant, 1, 8), 3); });
  });
}

TEST(OwnQuotaTest, NewQuotaCountsTheKeysOfAReplacedEntry) {
  run_session(make_configuration(1, 64, 700), [](World& world, Session& session) {
    EXPECT_EQ(insert_keys(session, kLimitedTenant, 0, 3), 3);
    world.scheduler.sleep_for(1s);
    for (int tenant = 0; tenant < 36; ++tenant)
      EXPECT_EQ(insert_keys(session, std::to_string(tenant), 0, 10), 10);
    world.scheduler.sleep_for(10s);
    set_key_quota(session, 4);
    world.scheduler.sleep_for(1s);
    EXPECT_EQ(insert_keys(session, kLimitedTenant, 3, 4), 1);
  });
}

// The values take 7/8 of the quota, and the threads would have 1/4 of it pending.
TEST(OwnQuotaTest, ConcurrentOverwritesNearTheQuotaStarveNoThread) {
  constexpr int kThreadCount = 4;
  constexpr std::size_t kBlockBytes = 4096;
  Configuration configuration = make_configuration(1, 256, 1024);
  configuration.schedule.round_trip = 10ms;
  run_rack(configuration, [](World& world, Rack& rack) {
    const std::vector<std::byte> value(kBlockBytes - 128);
    const auto publish_values = [&](Session& session, int number) {
      const std::array names{std::to_string(2 * number), std::to_string(2 * number + 1)};
      std::array<Write, 2> writes{
          {{{kLimitedTenant, names[0]}, value}, {{kLimitedTenant, names[1]}, value}}};
      const Status status = session.put_atomic(writes);
      EXPECT_TRUE(status) << status.error().describe();
    };
    rack.run_on_node(NodeId{0}, [&](Node& node) {
      Session session = node.open_session().value();
      EXPECT_TRUE(set_own_quota(session, kLimitedTenant, 32 * kBlockBytes, /*max_key_count=*/0));
      for (int number = 0; number < 14; ++number) publish_values(session, number);
    });
    NodeProcess& node = rack.get_process(NodeId{0});
    std::vector<const Task*> tasks;
    tasks.reserve(kThreadCount);
    for (int number = 0; number < kThreadCount; ++number) {
      tasks.push_back(&world.scheduler.start_task(node.process, "writer", [&, number] {
        Session session = node.node->open_session().value();
        for (int count = 0; count < 100; ++count) publish_values(session, number);
      }));
    }
    for (const Task* task : tasks) world.scheduler.join_task(*task);
  });
}

// Each tenant has room for one more value.
TEST(OwnQuotaTest, AtomicPublishesOfTwoTenantsInOppositeOrdersDoNotDeadlock) {
  constexpr std::size_t kBlockBytes = 4096;
  constexpr std::array<std::string_view, 2> kTenants{"first", "second"};
  for (const std::uint32_t node_count : {1, 2}) {
    Configuration configuration = make_configuration(node_count, 256, 1024);
    configuration.schedule.round_trip = 1ms;
    run_rack(configuration, [&](World& world, Rack& rack) {
      const std::vector<std::byte> value(kBlockBytes - 128);
      rack.run_on_node(NodeId{0}, [&](Node& node) {
        Session session = node.open_session().value();
        for (const std::string_view tenant : kTenants) {
          EXPECT_TRUE(set_own_quota(session, tenant, 32 * kBlockBytes, /*max_key_count=*/0));
          int count = 0;
          while (session.put({tenant, std::to_string(count)}, value)) ++count;
          EXPECT_TRUE(session.erase({tenant, std::to_string(count - 1)}));
        }
      });
      for (std::uint32_t index = 0; index < kTenants.size(); ++index) {
        NodeProcess& process = rack.get_process(NodeId{index % node_count});
        rack.start_application_task(process, "writer", [&, index](Node& node) {
          Session session = node.open_session().value();
          const std::string name = std::to_string(index);
          for (int count = 0; count < 20; ++count) {
            std::array<Write, 2> writes{
                {{{kTenants[index], name}, value}, {{kTenants[1 - index], name}, value}}};
            const Duration start_time = world.scheduler.get_time();
            const Status status = session.put_atomic(writes);
            EXPECT_TRUE(status) << status.error().describe();
            EXPECT_LT(world.scheduler.get_time() - start_time, 2s);
          }
        });
      }
      rack.wait_for_application_tasks();
    });
  }
}

Configuration make_slow_sweep_configuration() {
  Configuration configuration = make_configuration(1, 64, 1 << 20);
  configuration.schedule.round_trip = 10ms;
  return configuration;
}

TEST(OwnQuotaTest, ExpiredValuesDoNotCountAgainstTheByteQuotaOfABatch) {
  constexpr int kValueCount = 16;
  run_session(make_slow_sweep_configuration(), [](World& world, Session& session) {
    const std::vector<std::byte> value(400);
    const auto put_values = [&](int first_index, ExpiryTime expiry) {
      for (int index = first_index; index < first_index + kValueCount; index += 2) {
        const std::array names{std::to_string(index), std::to_string(index + 1)};
        std::array<Write, 2> writes{{{{kLimitedTenant, names[0]}, value, {}, {}, expiry},
                                     {{kLimitedTenant, names[1]}, value, {}, {}, expiry}}};
        EXPECT_TRUE(index % 4 == 0 ? session.put_batch(writes) : session.put_atomic(writes));
      }
    };
    put_values(0, session.compute_expiry(3s).value());
    world.scheduler.sleep_for(500ms);
    const std::uint64_t used_bytes = load_tenant_quota(session, kLimitedTenant).value().used_bytes;
    EXPECT_TRUE(set_own_quota(session, kLimitedTenant, used_bytes * 5 / 4, /*max_key_count=*/0));
    world.scheduler.sleep_for(3s);
    put_values(kValueCount, ExpiryTime::never);
  });
}

TEST(OwnQuotaTest, TenantWhoseLiveKeysFillItsQuotaSeldomSearches) {
  run_session(make_slow_sweep_configuration(), [](World& world, Session& session) {
    set_key_quota(session, 8);
    EXPECT_EQ(insert_keys(session, kLimitedTenant, 0, 8, session.compute_expiry(1h).value()), 8);
    const Duration start_time = world.scheduler.get_time();
    EXPECT_EQ(insert_keys(session, kLimitedTenant, 8, 20), 0);
    EXPECT_LT(world.scheduler.get_time() - start_time, 4s);
  });
}

}  // namespace
}  // namespace rackpool::simulation
