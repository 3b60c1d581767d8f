// The pool's counts of each tenant's values, and their recount after a failure or damage.
#include "core/node/access.h"
#include "core/node/member.h"
#include "core/node/tenant_quotas.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

// Its block has 128 bytes with each key of these tests.
const std::string kValue(64, 'v');
constexpr std::int64_t kBlockBytes = 128;
constexpr std::uint64_t kIndexCapacity = 4000;
constexpr std::size_t kMaxKeyCount = kIndexCapacity * 9 / 8 / 10;

class TenantCountTest : public RackFixture {
 protected:
  void SetUp() override {
    create_rack({.index_capacity = kIndexCapacity, .tenant_quota_percent = 10});
    join_observer();
  }
  void join_observer() {
    observer_.push_back(join_node(0));
    member_ = detail::Access::get_member(observer_.back());
    member_->port.register_thread();
  }

  // Returns how many of the keys from `first_index` on were saved before the first refusal.
  static std::size_t insert_keys(Session& session, std::string_view tenant, std::size_t max_count,
                                 std::size_t first_index = 0) {
    std::size_t count = 0;
    while (count < max_count &&
           session.put({tenant, std::to_string(first_index + count)}, to_bytes(kValue)))
      ++count;
    return count;
  }
  std::size_t insert_on_new_node(std::string_view tenant, std::size_t max_count,
                                 std::size_t first_index = 0) {
    Node node = join_node(1);
    Session session = get_or_throw(node.open_session());
    return insert_keys(session, tenant, max_count, first_index);
  }
  TenantUsage load_usage(std::string_view tenant) {
    return member_->tenants.load_usage(get_tenant_id(member_->layout, tenant));
  }
  // Also waits for the end of any recount.
  void expect_key_count(std::string_view tenant, std::int64_t key_count) {
    EXPECT_TRUE(wait_until([&] {
      const RecountWord word = member_->tenants.load_recount_word();
      return word.counter == Incarnation::none && word.need != RecountNeed::immediate &&
             load_usage(tenant) == TenantUsage{key_count * kBlockBytes, 0, key_count};
    })) << tenant
        << " has " << load_usage(tenant).key_count << " keys, not " << key_count;
  }
  // Replaces each word of the table with `change_word(word)`.
  void damage_table(const std::function<std::uint64_t(std::uint64_t)>& change_word) {
    const Layout& layout = member_->layout;
    std::vector<std::uint64_t> words(layout.tenant_bucket_count * kTenantBucketBytes / kWordBytes);
    member_->port.load_words(layout.tenants, words);
    for (PoolOffset offset = layout.tenants; const std::uint64_t word : words) {
      std::ignore = member_->port.compare_exchange(offset, word, change_word(word));
      offset = offset + kWordBytes;
    }
  }

  std::vector<Node> observer_;
  std::shared_ptr<Member> member_;
};

TEST_F(TenantCountTest, EveryKindOfWriteIsCountedWithoutARecount) {
  {
    Node node = join_node(1);
    Session session = get_or_throw(node.open_session());
    ASSERT_EQ(insert_keys(session, "a", 10), 10);
    get_or_throw(session.erase({"a", "0"}));
    get_or_throw(session.put({"a", "1"}, to_bytes(std::string(50'000, 'v'))));
    get_or_throw(session.put({"a", "1"}, to_bytes(kValue)));
    EXPECT_THAT(session.put({"a", "2"}, {}, kAbsent), FailsWith(ErrorCode::conflict));
    std::array batch{Write{{"a", "x"}, {}}, Write{{"b", "x"}, to_bytes(kValue)},
                     Write{{"a", "x"}, to_bytes(kValue)}};
    get_or_throw(session.put_batch(batch));
    std::array atomic{Write{{"a", "3"}, to_bytes(kValue)}, Write{{"b", "y"}, to_bytes(kValue)}};
    get_or_throw(session.put_atomic(atomic));
    get_or_throw(session.publish(get_or_throw(session.allocate({"b", "z"}, kValue.size()))));
    std::ignore = get_or_throw(session.allocate({"b", "abandoned"}, 100'000));
  }
  EXPECT_EQ(load_usage("a"), (TenantUsage{10 * kBlockBytes, 0, 10}));
  EXPECT_EQ(load_usage("b"), (TenantUsage{3 * kBlockBytes, 0, 3}));
  EXPECT_EQ(member_->tenants.load_recount_word().encode(), RecountWord{}.encode());
}

TEST_F(TenantCountTest, TheChangesOfAFailedNodeAreRecounted) {
  ASSERT_EQ(insert_on_new_node("tenant", 100), 100);
  Node node = join_node(1);
  const auto member = detail::Access::get_member(node);
  // The node can then flush nothing.
  member->sealing.stop();
  Session session = get_or_throw(node.open_session());
  ASSERT_EQ(insert_keys(session, "tenant", 1, 100), 1);
  ASSERT_EQ(load_usage("tenant").key_count, 100);
  member->port.detach();
  expect_key_count("tenant", 101);
}

TEST_F(TenantCountTest, LostCountsAreDetectedAndRecounted) {
  ASSERT_EQ(insert_on_new_node("tenant", 1000), kMaxKeyCount);
  damage_table([](std::uint64_t) { return 0; });
  expect_key_count("tenant", kMaxKeyCount);
  EXPECT_GT(member_->counters->damage_count, 0);
  EXPECT_EQ(insert_on_new_node("tenant", 1, kMaxKeyCount), 0);
}

TEST_F(TenantCountTest, ADamagedOwnQuotaIsRestoredFromItsRecord) {
  const std::string tenant(kMaxTenantBytes, 't');
  Session session = get_or_throw(observer_.back().open_session());
  get_or_throw(set_own_quota(session, tenant, /*max_bytes=*/0, /*max_key_count=*/7));
  // The three words of the quotas, one after another, and then the whole table.
  for (std::size_t damaged_index = TenantTable::kQuotaOwnerIndex; damaged_index <= kWordsPerLine;
       ++damaged_index) {
    std::size_t index = 0;
    damage_table([&](std::uint64_t word) {
      return damaged_index == kWordsPerLine || index++ % kWordsPerLine == damaged_index ? 0 : word;
    });
    expect_key_count(tenant, 0);
    ASSERT_TRUE(wait_until([&] {
      return get_or_throw(load_tenant_quota(session, tenant)).max_key_count == 7;
    })) << damaged_index;
  }
}

TEST_F(TenantCountTest, ARecountKeepsAQuotaThatHasChangedWithoutItsRecord) {
  Session session = get_or_throw(observer_.back().open_session());
  get_or_throw(set_own_quota(session, "changed", /*max_bytes=*/0, /*max_key_count=*/7));
  get_or_throw(set_own_quota(session, "cleared", /*max_bytes=*/0, /*max_key_count=*/7));
  ASSERT_TRUE(member_->tenants.try_store_quota(get_tenant_id(member_->layout, "changed"), {0, 9}));
  ASSERT_TRUE(member_->tenants.try_store_quota(get_tenant_id(member_->layout, "cleared"), {}));
  member_->tenants.request_recount(RecountNeed::immediate);
  const auto get_limit = [&](const char* tenant) {
    return get_or_throw(load_tenant_quota(session, tenant)).max_key_count;
  };
  ASSERT_TRUE(wait_until([&] { return get_limit("cleared") == 7; }));
  EXPECT_EQ(get_limit("changed"), 9);
}

TEST_F(TenantCountTest, EachChangedBitOfACountIsDetected) {
  for (const PoolOffset offset : {member_->layout.tenants + kWordBytes, PoolOffset{1 << 30}}) {
    for (const std::int64_t count : {-5, 0, 1, 1 << 30}) {
      const std::uint64_t word = tenant_format::encode_count(offset, count);
      ASSERT_EQ(tenant_format::decode_count(offset, word), count);
      for (int bit = 0; bit < 64; ++bit)
        ASSERT_FALSE(tenant_format::decode_count(offset, word ^ std::uint64_t{1} << bit)) << bit;
    }
  }
}

TEST_F(TenantCountTest, DamagedCountsRefuseNoWrite) {
  ASSERT_EQ(insert_on_new_node("tenant", 100), 100);
  damage_table([](std::uint64_t word) { return word ^ 1 << 20; });
  EXPECT_EQ(insert_on_new_node("tenant", 100, 100), 100);
  expect_key_count("tenant", 200);
}

TEST_F(TenantCountTest, ARestoredPoolEnforcesItsQuotasAtOnce) {
  ASSERT_EQ(insert_on_new_node("tenant", 1000), kMaxKeyCount);
  member_.reset();
  observer_.clear();
  ASSERT_TRUE(wait_until([this] { return restore_pool(directory_ / "pool").has_value(); }));
  EXPECT_EQ(insert_on_new_node("tenant", 1, kMaxKeyCount), 0);
  join_observer();
  expect_key_count("tenant", kMaxKeyCount);
}

TEST_F(TenantCountTest, FarMoreTenantsThanEntriesAreAdmittedAndALargeOneIsLimited) {
  const std::size_t tenant_count = 10 * member_->layout.tenant_bucket_count * kTenantsPerBucket;
  Node node = join_node(1);
  Session session = get_or_throw(node.open_session());
  std::size_t large_key_count = 0;
  for (std::size_t index = 0; index < tenant_count; ++index) {
    ASSERT_EQ(insert_keys(session, std::to_string(index), 2), 2) << index;
    large_key_count += insert_keys(session, "large", 1, large_key_count);
  }
  // Its entry may have been replaced while it was the smallest.
  EXPECT_GE(large_key_count, kMaxKeyCount);
  EXPECT_LE(large_key_count, kMaxKeyCount * 9 / 8);
  expect_key_count("large", static_cast<std::int64_t>(large_key_count));
}

TEST_F(TenantCountTest, AnEraseOnAnIdleNodeFreesTheQuotaAtOnce) {
  Session eraser = get_or_throw(observer_[0].open_session());
  ASSERT_EQ(insert_keys(eraser, "tenant", 1), 1);
  expect_key_count("tenant", 1);
  const std::uint64_t epoch = get_status().epoch;
  Node node = join_node(1);
  Session session = get_or_throw(node.open_session());
  ASSERT_EQ(insert_keys(session, "tenant", 1000, 1), kMaxKeyCount - 1);
  ASSERT_TRUE(wait_until([&] { return get_status().safe_epoch > epoch + 32; }));
  get_or_throw(eraser.erase({"tenant", "0"}));
  EXPECT_EQ(insert_keys(session, "tenant", 2, 1000), 1);
}

}  // namespace
}  // namespace rackpool::test
