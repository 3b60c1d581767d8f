// The quota on bytes, for tenants whose values share segments.
#include <latch>
#include <map>
#include <random>
#include <thread>

#include "core/node/access.h"
#include "core/node/member.h"
#include "core/quota/quota_writer.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

constexpr std::uint64_t kPoolBytes = 256 * kMebibyte;
constexpr std::uint64_t kSegmentBytes = 4 * kMebibyte;
constexpr double kQuotaBytes = 0.25 * kPoolBytes;
// As docs/install.md promises for one node.
constexpr double kToleranceBytes = 0.03 * kPoolBytes + kSegmentBytes;

// The parameter is the size of each block.
class ByteQuotaTest : public RackFixture, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    RackFixture::SetUp();
    create_rack({.pool_bytes = kPoolBytes,
                 .index_capacity = 400'000,
                 .segment_bytes = kSegmentBytes,
                 .tenant_quota_percent = 25});
    node_.emplace(join_node(0));
    session_.emplace(get_or_throw(node_->open_session()));
  }

  void TearDown() override {
    session_.reset();
    node_.reset();
    RackFixture::TearDown();
  }

  Session& get_session() { return session_.value(); }  // NOLINT(bugprone-unchecked-optional-access)

  // Returns whether the tenant's next key was saved.
  bool put_next_value(const std::string& tenant, const char* refusal = "whose quota is 25%") {
    const Result<Version> version =
        get_session().put({tenant, std::to_string(value_counts_[tenant])}, to_bytes(value_));
    if (!version) {
      EXPECT_THAT(version.error().message, testing::HasSubstr(refusal));
      return false;
    }
    ++value_counts_[tenant];
    return true;
  }

  double get_block_bytes(const std::string& tenant) {
    return static_cast<double>(value_counts_[tenant] * GetParam());
  }

  // The header, the key and the checksums fill the rest of the block.
  const std::string value_ = std::string(GetParam() - GetParam() / 256 - 64, 'v');
  std::map<std::string, std::size_t> value_counts_;

 private:
  std::optional<Node> node_;
  std::optional<Session> session_;
};

TEST_P(ByteQuotaTest, ATenantCannotFillTheSegmentsThatAnotherOpens) {
  for (int refusal_count = 0; refusal_count < 6;) {
    refusal_count = put_next_value("large") ? 0 : refusal_count + 1;
    ASSERT_THAT(get_session().put({"small", "counter"}, to_bytes("1")), IsOk());
    ASSERT_LT(get_block_bytes("large"), kQuotaBytes + kToleranceBytes);
  }
  EXPECT_GT(get_block_bytes("large"), kQuotaBytes - kToleranceBytes);
}

TEST_P(ByteQuotaTest, TenantsThatAlternateAreChargedOnlyTheirOwnBytes) {
  for (std::vector<std::string> tenants{"a", "b"}; !tenants.empty();)
    std::erase_if(tenants, [&](const std::string& tenant) { return !put_next_value(tenant); });
  EXPECT_NEAR(get_block_bytes("a"), kQuotaBytes, kToleranceBytes);
  EXPECT_NEAR(get_block_bytes("b"), kQuotaBytes, kToleranceBytes);
}

TEST_P(ByteQuotaTest, ErasedValuesAreNotCharged) {
  std::mt19937 random(1);
  while (get_block_bytes("0") < 0.6 * kQuotaBytes)
    ASSERT_TRUE(put_next_value(std::to_string(random() % 4)));
  for (std::size_t& count = value_counts_["0"]; count > 0;)
    ASSERT_THAT(get_session().erase({"0", std::to_string(--count)}), IsOk());
  while (put_next_value("0")) {
  }
  EXPECT_NEAR(get_block_bytes("0"), kQuotaBytes, kToleranceBytes);
}

TEST_P(ByteQuotaTest, WritesInsideReadSectionsAreLimitedToo) {
  for (bool is_saved = true; is_saved;) {
    const ReadSection section = get_session().begin_read();
    is_saved = put_next_value("tenant", "over byte quota");
  }
  EXPECT_NEAR(get_block_bytes("tenant"), kQuotaBytes, kToleranceBytes);
}

TEST_P(ByteQuotaTest, OverwritesEarnNoRoom) {
  for (bool is_saved = true; is_saved;) {
    is_saved = put_next_value("tenant");
    // It grows and shrinks in turn.
    for (const Bytes value : {to_bytes(value_), to_bytes("1")})
      std::ignore = get_session().put({"tenant", "overwritten"}, value);
  }
  EXPECT_NEAR(get_block_bytes("tenant"), kQuotaBytes, kToleranceBytes);
}

INSTANTIATE_TEST_SUITE_P(BlockSizes, ByteQuotaTest, testing::Values(1024, 64 << 10, 512 << 10));

using AtomicQuotaTest = RackFixture;

// Each value has 500 kB.
Status publish_values(Session& session, const std::string& prefix, std::size_t value_count) {
  const std::string value(500'000, 'v');
  std::vector<std::string> names(value_count);
  std::vector<Write> writes;
  for (std::string& name : names) {
    name = prefix + std::to_string(writes.size());
    writes.push_back({{"tenant", name}, to_bytes(value)});
  }
  return session.put_atomic(writes);
}

TEST_F(AtomicQuotaTest, AllValuesOfAnAtomicPublishAreCharged) {
  create_rack({.pool_bytes = 128 * kMebibyte, .tenant_quota_percent = 10});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  EXPECT_THAT(publish_values(session, "", kMaxAtomicWriteCount), FailsWith(ErrorCode::full));
  EXPECT_THAT(publish_values(session, "", 16), IsOk());
}

TEST_F(AtomicQuotaTest, ANewNodeIsLimitedInItsFirstReadSection) {
  create_rack({.pool_bytes = 64 * kMebibyte, .tenant_quota_percent = 25});
  int saved_count = 0;
  for (int index = 0; index < 16; ++index) {
    Node node = join_node(0);
    Session session = get_or_throw(node.open_session());
    const ReadSection section = session.begin_read();
    saved_count += publish_values(session, std::to_string(index) + "/", 4) ? 1 : 0;
  }
  // Each takes 2 MiB of the quota of 16 MiB.
  EXPECT_NEAR(saved_count, 8, 2);
}

TEST_F(AtomicQuotaTest, ConcurrentPublishesOfANodeShareTheQuota) {
  create_rack({.pool_bytes = 128 * kMebibyte, .tenant_quota_percent = 25});
  Node node = join_node(0);
  std::atomic<int> saved_count = 0;
  std::vector<std::jthread> threads(6);
  for (int index = 0; std::jthread & thread : threads) {
    thread = std::jthread([&, prefix = std::to_string(index++) + "/"] {
      Session session = get_or_throw(node.open_session());
      saved_count += publish_values(session, prefix, 40) ? 1 : 0;
    });
  }
  threads.clear();
  // Each takes 20 MiB of the quota of 32 MiB.
  EXPECT_EQ(saved_count, 1);
}

// Returns how many of four nodes' simultaneous publishes of 20 MiB were saved.
int count_saved_publishes(std::vector<Node>& nodes) {
  std::atomic<int> saved_count = 0;
  std::latch start(std::ssize(nodes));
  std::vector<std::jthread> threads;
  threads.reserve(nodes.size());
  for (Node& node : nodes) {
    threads.emplace_back([&, prefix = std::to_string(threads.size()) + "/"] {
      Session session = get_or_throw(node.open_session());
      start.arrive_and_wait();
      saved_count += publish_values(session, prefix, 40) ? 1 : 0;
    });
  }
  threads.clear();
  return saved_count;
}

TEST_F(AtomicQuotaTest, ConcurrentPublishesOfSeveralNodesShareTheQuota) {
  create_rack({.pool_bytes = 128 * kMebibyte, .tenant_quota_percent = 25});
  std::vector<Node> nodes;
  nodes.reserve(4);
  for (std::uint32_t id = 0; id < 4; ++id) nodes.push_back(join_node(id));
  EXPECT_EQ(count_saved_publishes(nodes), 1);
}

// The quota is 32 MiB, and a sample of this index would miss most values.
TEST_F(AtomicQuotaTest, APublishInASectionStaysWithinTheQuota) {
  create_rack(
      {.pool_bytes = 128 * kMebibyte, .index_capacity = 2'000'000, .tenant_quota_percent = 25});
  Node first_node = join_node(0);
  Session first = get_or_throw(first_node.open_session());
  ASSERT_THAT(publish_values(first, "first/", 50), IsOk());
  first_node.leave();
  Node second_node = join_node(1);
  Session second = get_or_throw(second_node.open_session());
  const ReadSection section = second.begin_read();
  EXPECT_THAT(publish_values(second, "second/", 15), FailsWith(ErrorCode::full));
  EXPECT_THAT(publish_values(second, "second/", 14), IsOk());
}

// Each of eight tenants has 12 MiB of its quota of 12 MiB pending on node 0.
TEST_F(AtomicQuotaTest, PendingWritesAreChargedOnlyToTheirTenants) {
  constexpr std::uint64_t kPendingBytes = 12 * kMebibyte;
  create_rack({.pool_bytes = 128 * kMebibyte, .tenant_quota_percent = 10});
  Node pending_node = join_node(0);
  const auto member = detail::Access::get_member(pending_node);
  member->port.register_thread();
  QuotaWriter writer(member->layout, member->runtime, member->tenant_accounts);
  writer.begin_writes();
  Duration wait_duration{};
  for (int index = 0; index < 8; ++index) {
    TenantAccount& account =
        writer.get_account(get_tenant_id(member->layout, "writer-" + std::to_string(index)));
    ASSERT_TRUE(writer.admit_blocks(account, {kPendingBytes, kMebibyte, false}, wait_duration));
  }
  Node node = join_node(1);
  const auto reader = detail::Access::get_member(node);
  reader->port.register_thread();
  for (int index = 0; index < 10'000; ++index)
    ASSERT_EQ(reader->tenants.load_usage(get_tenant_id(reader->layout, std::to_string(index))),
              TenantUsage{});
  Session session = get_or_throw(node.open_session());
  const ReadSection section = session.begin_read();
  EXPECT_THAT(session.put({"writer-7", "key"}, {}), FailsWith(ErrorCode::full));
  EXPECT_THAT(publish_values(session, "", 24), IsOk());
}

class NewNodeQuotaTest : public RackFixture {
 protected:
  // Joins a new node, whose threads each insert until their first refusal. Returns the number of
  // saved values.
  std::size_t insert_until_refused(std::size_t thread_count, const std::string& value,
                                   bool is_in_section) {
    Node node = join_node(0);
    const std::size_t first_index = next_key_index_;
    std::latch start(static_cast<std::ptrdiff_t>(thread_count));
    std::vector<std::jthread> threads(thread_count);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        Session session = get_or_throw(node.open_session());
        const auto insert_value = [&] {
          return session.put({"tenant", std::to_string(next_key_index_++)}, to_bytes(value))
              .has_value();
        };
        const auto insert_in_section = [&] {
          const ReadSection section = session.begin_read();
          return insert_value();
        };
        start.arrive_and_wait();
        while (is_in_section ? insert_in_section() : insert_value()) {
        }
      });
    }
    threads.clear();
    return next_key_index_ - first_index - thread_count;
  }

 private:
  std::atomic<std::size_t> next_key_index_ = 0;
};

TEST_F(NewNodeQuotaTest, ThreadsInReadSectionsCannotExceedTheByteQuota) {
  create_rack(
      {.pool_bytes = kPoolBytes, .segment_bytes = kSegmentBytes, .tenant_quota_percent = 25});
  const std::string value(100'000, 'v');
  std::size_t value_count = insert_until_refused(1, value, false);
  for (int index = 0; index < 20; ++index) value_count += insert_until_refused(4, value, true);
  EXPECT_NEAR(static_cast<double>(value_count * value.size()), kQuotaBytes, kToleranceBytes);
}

TEST_F(NewNodeQuotaTest, ThreadsCannotExceedTheKeyQuota) {
  create_rack({.index_capacity = 20'000, .tenant_quota_percent = 25});
  ASSERT_GT(insert_until_refused(1, "value", false), 4000);
  for (int index = 0; index < 20; ++index) ASSERT_EQ(insert_until_refused(4, "value", false), 0);
}

using OverwriteQuotaTest = RackFixture;

// The values take 28 MiB of the quota of 32 MiB, and the threads have up to 8 MiB pending.
TEST_F(OverwriteQuotaTest, ConcurrentOverwritesNearTheQuotaAreNotRefused) {
  create_rack({.pool_bytes = 128 * kMebibyte, .tenant_quota_percent = 25});
  Node node = join_node(0);
  std::vector<std::jthread> threads(4);
  for (int index = 0; std::jthread & thread : threads) {
    thread = std::jthread([&, prefix = std::to_string(index++) + "/"] {
      Session session = get_or_throw(node.open_session());
      for (int count = 0; count < 28; ++count) {
        // Each thread has 14 values.
        const int number = count % 4;
        EXPECT_THAT(publish_values(session, prefix + std::to_string(number), number == 3 ? 2 : 4),
                    IsOk());
      }
    });
  }
}

using TailQuotaTest = RackFixture;

TEST_F(TailQuotaTest, TailsThatSmallValuesFillAreChargedOnce) {
  create_rack({.pool_bytes = 96 * kMebibyte, .tenant_quota_percent = 50});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const std::string large(kMaxValueBytes, 'v');
  const std::string small(60'000, 'v');
  for (int index = 0; index < 500; ++index)
    get_or_throw(session.put({"other", std::to_string(index)}, to_bytes(small)));
  std::uint64_t saved_bytes = 0;
  for (int index = 0;; ++index) {
    const std::string& value = index % 16 == 0 ? large : small;
    if (!session.put({"tenant", std::to_string(index)}, to_bytes(value))) break;
    saved_bytes += value.size();
  }
  EXPECT_GT(saved_bytes, 40 * kMebibyte);
}

}  // namespace
}  // namespace rackpool::test
