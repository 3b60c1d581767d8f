// How much of the pool and the index can be filled, and by whom.
#include "core/rack_fixture.h"
#include "rackpool/page_cache.h"

namespace rackpool::test {
namespace {

class SpaceTest : public RackFixture {
 protected:
  // Puts values under the names `prefix`0, `prefix`1 and so on until one is refused.
  std::size_t fill_pool(Session& session, std::string_view tenant, const std::string& prefix,
                        std::size_t value_size) {
    for (std::size_t count = 0;; ++count) {
      const Result<Version> version = session.put({tenant, prefix + std::to_string(count)},
                                                  to_bytes(make_value(count, value_size)));
      if (version) continue;
      EXPECT_THAT(version, FailsWith(ErrorCode::full));
      last_refusal_ = version.error().message;
      return count;
    }
  }

  static void erase_odd_keys(Session& session, const std::string& prefix, std::size_t count) {
    for (std::size_t index = 1; index < count; index += 2) {
      ASSERT_THAT(session.erase({"tenant", prefix + std::to_string(index)}), IsOk());
    }
  }

  static void expect_even_keys(Session& session, const std::string& prefix, std::size_t count,
                               std::size_t value_size) {
    for (std::size_t index = 0; index < count; index += 2) {
      ASSERT_EQ(get_or_throw(session.get_string({"tenant", prefix + std::to_string(index)})),
                make_value(index, value_size));
    }
  }

  double get_fill_ratio() {
    const CheckReport report = get_or_throw(open_inspector().check());
    EXPECT_THAT(report.problems, testing::IsEmpty());
    return static_cast<double>(report.referenced_bytes) / get_status().capacity_bytes;
  }

  std::string last_refusal_;
};

TEST_F(SpaceTest, BlocksFillThePoolAgainAfterTheSizeAndTheNodeChange) {
  create_rack({.pool_bytes = 128 * kMebibyte});
  Node first_node = join_node(0);
  Node second_node = join_node(1);
  Session first = get_or_throw(first_node.open_session());
  Session second = get_or_throw(second_node.open_session());

  const std::size_t small_count = fill_pool(first, "tenant", "small", 1000);
  EXPECT_GE(get_fill_ratio(), 0.85);
  erase_odd_keys(second, "small", small_count);
  const std::size_t medium_count = fill_pool(first, "tenant", "medium", 5000);
  EXPECT_GE(get_fill_ratio(), 0.85);
  erase_odd_keys(first, "medium", medium_count);
  fill_pool(second, "tenant", "large", 40000);
  EXPECT_GE(get_fill_ratio(), 0.85);

  expect_even_keys(second, "small", small_count, 1000);
  expect_even_keys(second, "medium", medium_count, 5000);
}

TEST_F(SpaceTest, SegmentsOfDepartedNodeAreCompacted) {
  create_rack({.pool_bytes = 128 * kMebibyte});
  std::size_t count = 0;
  {
    Node node = join_node(0);
    Session session = get_or_throw(node.open_session());
    count = fill_pool(session, "tenant", "old", 3000);
    erase_odd_keys(session, "old", count);
  }
  Node node = join_node(1);
  Session session = get_or_throw(node.open_session());
  fill_pool(session, "tenant", "new", 3000);
  EXPECT_GE(get_fill_ratio(), 0.85);
  expect_even_keys(session, "old", count, 3000);
}

TEST_F(SpaceTest, MoreNodesThanSegmentsCanEachStoreAValue) {
  create_rack({.pool_bytes = 16 * kMebibyte, .tenant_quota_percent = 100});
  std::vector<Node> nodes;
  for (int index = 0; index < 20; ++index) {
    nodes.push_back(get_or_throw(Node::join({.location = {directory_}})));
    ASSERT_THAT(
        get_or_throw(nodes.back().open_session()).put({"tenant", std::to_string(index)}, {}),
        IsOk());
  }
  EXPECT_EQ(get_or_throw(open_inspector().check()).value_count, 20);
}

TEST_F(SpaceTest, AFullPoolStillErasesLocksReadsPagesAndReusesSpace) {
  create_rack();
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  fill_pool(session, "tenant", "key", 20000);
  EXPECT_THAT(last_refusal_, testing::HasSubstr("the pool is full"));
  EXPECT_THAT(session.acquire_lock({"tenant", "lock"}), IsOk());
  EXPECT_TRUE(
      get_or_throw(page_cache::insert_page(session, {"tenant", "page"}, to_bytes("bytes"))));
  ASSERT_THAT(session.erase({"tenant", "key0"}), IsOk());
  EXPECT_THAT(session.put({"tenant", "key0"}, to_bytes(make_value(0, 20000))), IsOk());
}

TEST_F(SpaceTest, ValuesEvictPages) {
  create_rack({.pool_bytes = 128 * kMebibyte});
  Node page_node = join_node(0);
  Node value_node = join_node(1);
  Session pages = get_or_throw(page_node.open_session());
  const std::string page = make_value(0, 200000);
  for (int index = 0; index < 800; ++index) {
    ASSERT_THAT(page_cache::insert_page(pages, {"tenant", std::to_string(index)}, to_bytes(page)),
                testing::AnyOf(IsOk(), FailsWith(ErrorCode::full)));
  }
  Session values = get_or_throw(value_node.open_session());
  EXPECT_GE(fill_pool(values, "tenant", "key", 30000) * 30000, 0.85 * 128 * kMebibyte);
}

TEST_F(SpaceTest, ValuesOfTheMaximumSizeFillMostOfADefaultPool) {
  create_rack({.pool_bytes = 128 * kMebibyte});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  EXPECT_GE(fill_pool(session, "tenant", "key", kMaxValueBytes), 128 * 2 / 3);
}

TEST_F(SpaceTest, ARefusalNamesTheSegmentSizeIfThatIsItsCause) {
  create_rack();
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  fill_pool(session, "tenant", "key", kMaxValueBytes);
  EXPECT_THAT(last_refusal_, testing::HasSubstr("a segment of 2097152 bytes holds only 1 of them"));
  EXPECT_THAT(last_refusal_, testing::Not(testing::HasSubstr("quota")));
  fill_pool(session, "tenant", "small", 30000);
  EXPECT_GE(get_fill_ratio(), 0.85);
}

TEST_F(SpaceTest, OneTenantCannotFillThePoolAgainstAnother) {
  create_rack();
  Node first_node = join_node(0);
  Node second_node = join_node(1);
  Session first = get_or_throw(first_node.open_session());
  Session second = get_or_throw(second_node.open_session());
  fill_pool(first, "greedy", "a", 50000);
  EXPECT_EQ(fill_pool(second, "greedy", "b", 50000), 0);
  EXPECT_THAT(last_refusal_, testing::HasSubstr("quota"));
  EXPECT_GE(fill_pool(second, "modest", "a", 50000), 30);
}

TEST_F(SpaceTest, AQuotaLimitsEachTenantAcrossNodes) {
  create_rack({.pool_bytes = 128 * kMebibyte, .tenant_quota_percent = 25});
  Node first_node = join_node(0);
  Node second_node = join_node(1);
  Session first = get_or_throw(first_node.open_session());
  Session second = get_or_throw(second_node.open_session());
  for (const char* tenant : {"first", "second", "third"}) {
    const double count =
        fill_pool(first, tenant, "a", 30000) + fill_pool(second, tenant, "b", 30000);
    EXPECT_NEAR(count * 30000 / (128 * kMebibyte), 0.25, 0.1) << tenant;
  }
}

TEST_F(SpaceTest, OneTenantFillsTheIndexToItsCapacityButNotAgainstAnother) {
  create_rack({.index_capacity = 2000});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  EXPECT_GE(fill_pool(session, "greedy", "key", 8), 2000);
  EXPECT_THAT(last_refusal_, testing::HasSubstr("the index is full"));
  for (int index = 0; index < 10000; ++index) {
    static_cast<void>(session.put({"greedy", std::to_string(index)}, {}));
  }
  EXPECT_THAT(session.put({"modest", "key"}, {}), IsOk());
  EXPECT_THAT(session.put({"greedy", "key0"}, to_bytes("replaced")), IsOk());
}

TEST_F(SpaceTest, AQuotaLimitsEachTenantsShareOfTheIndex) {
  constexpr std::size_t kShare = 10'000;
  create_rack({.index_capacity = 4 * kShare, .tenant_quota_percent = 25});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  for (const char* tenant : {"first", "second", "third", "fourth"}) {
    EXPECT_EQ(fill_pool(session, tenant, "key", 8), kShare * 9 / 8) << tenant;
    EXPECT_THAT(last_refusal_, testing::HasSubstr("whose quota is 25%"));
  }
  EXPECT_THAT(session.put({"first", "key0"}, to_bytes("replaced")), IsOk());
}

TEST_F(SpaceTest, NoKeyEscapesTheIndexQuota) {
  create_rack({.application_count = 0, .index_capacity = 4000, .tenant_quota_percent = 25});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  fill_pool(session, "tenant", "key", 8);
  get_or_throw(session.erase({"tenant", "key0"}));
  // Each candidate takes the last slot of the quota.
  for (int index = 0; index < 3000; ++index) {
    const std::string name = "candidate" + std::to_string(index);
    ASSERT_THAT(session.put({"tenant", name}, {}), IsOk());
    ASSERT_THAT(session.put({"tenant", "probe"}, {}), FailsWith(ErrorCode::full));
    get_or_throw(session.erase({"tenant", name}));
  }
}

TEST_F(SpaceTest, TheIndexQuotaCoversEveryKindOfWriteUntilKeysAreErased) {
  create_rack({.index_capacity = 4000, .tenant_quota_percent = 10});
  Node first_node = join_node(0);
  Session first = get_or_throw(first_node.open_session());
  const std::size_t count = fill_pool(first, "tenant", "key", 8);

  Node second_node = join_node(1);
  Session second = get_or_throw(second_node.open_session());
  std::array writes{Write{{"tenant", "batch"}}, Write{{"other", "batch"}}};
  EXPECT_THAT(second.put_atomic(writes), FailsWith(ErrorCode::full));
  EXPECT_THAT(second.get_string({"other", "batch"}), FailsWith(ErrorCode::not_found));
  EXPECT_THAT(second.put_batch(writes), FailsWith(ErrorCode::full));
  EXPECT_THAT(writes[1].result, IsOk());
  EXPECT_THAT(second.publish(get_or_throw(second.allocate({"tenant", "draft"}, 8))),
              FailsWith(ErrorCode::full));

  erase_odd_keys(first, "key", count);
  EXPECT_THAT(second.put_batch(writes), IsOk());
  EXPECT_THAT(first.put({"tenant", "single"}, {}), IsOk());
  expect_consistent();
}

TEST_F(SpaceTest, ValuesDisplacePagesFromAFullIndex) {
  create_rack({.index_capacity = 200});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  for (int index = 0; index < 2000; ++index) {
    ASSERT_THAT(page_cache::insert_page(session, {"tenant", std::to_string(index)}, {}), IsOk());
  }
  EXPECT_GE(fill_pool(session, "tenant", "key", 8), 200);
  expect_consistent();
}

}  // namespace
}  // namespace rackpool::test
