// The quota on bytes, for tenants whose values share segments.
#include <map>
#include <random>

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
  bool put_next_value(const std::string& tenant) {
    const Result<Version> version =
        get_session().put({tenant, std::to_string(value_counts_[tenant])}, to_bytes(value_));
    if (!version) {
      EXPECT_THAT(version.error().message, testing::HasSubstr("whose quota is 25%"));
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
  const auto put_in_section = [this] {
    const ReadSection section = get_session().begin_read();
    return put_next_value("tenant");
  };
  // Such a write does not wait for a sample, so it can be refused on an outdated one.
  EXPECT_TRUE(wait_until([&] {
    while (put_in_section()) {
    }
    return get_block_bytes("tenant") > kQuotaBytes - kToleranceBytes;
  }));
  EXPECT_LT(get_block_bytes("tenant"), kQuotaBytes + kToleranceBytes);
}

INSTANTIATE_TEST_SUITE_P(BlockSizes, ByteQuotaTest, testing::Values(1024, 64 << 10, 512 << 10));

using AtomicQuotaTest = RackFixture;

TEST_F(AtomicQuotaTest, AllValuesOfAnAtomicPublishAreCharged) {
  create_rack({.pool_bytes = 128 * kMebibyte, .tenant_quota_percent = 10});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const std::string value(500'000, 'v');
  std::vector<std::string> names(kMaxAtomicWriteCount);
  std::vector<Write> writes;
  for (std::string& name : names) {
    name = std::to_string(writes.size());
    writes.push_back({{"tenant", name}, to_bytes(value)});
  }
  EXPECT_THAT(session.put_atomic(writes), FailsWith(ErrorCode::full));
  EXPECT_THAT(session.put_atomic(std::span(writes).first(16)), IsOk());
}

}  // namespace
}  // namespace rackpool::test
