// Estimates from the index, after a client has erased the first keys of a scan.
#include "core/index/index_sample.h"

#include <set>

#include "core/node/access.h"
#include "core/node/member.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

class ScanOrderEvictionTest : public RackFixture {
 protected:
  // Inserts new keys until one is refused. Returns their number.
  std::size_t insert_until_refused(Session& session, std::string_view tenant,
                                   const std::string& value) {
    for (std::size_t key_count = 0;; ++key_count) {
      const Result<Version> version =
          session.put({tenant, std::to_string(next_key_index_++)}, to_bytes(value));
      if (version) continue;
      EXPECT_THAT(version.error().message, testing::HasSubstr("whose quota is 25%"));
      return key_count;
    }
  }

  static void erase_first_keys(Session& session, std::size_t key_count) {
    std::vector<std::string> names;
    const auto append_name = [&](const ScanEntry& entry) {
      names.emplace_back(entry.key.name);
      return names.size() < key_count;
    };
    ASSERT_THAT(session.scan({.tenant = "cache"}, append_name), IsOk());
    ASSERT_EQ(names.size(), key_count);
    for (const std::string& name : names) ASSERT_THAT(session.erase({"cache", name}), IsOk());
  }

 private:
  std::size_t next_key_index_ = 0;
};

TEST_F(ScanOrderEvictionTest, TheByteQuotaHolds) {
  constexpr std::uint64_t kPoolBytes = 256 * kMebibyte;
  constexpr std::uint64_t kSegmentBytes = 4 * kMebibyte;
  constexpr double kBlockBytes = 16 << 10;
  create_rack({.pool_bytes = kPoolBytes,
               .index_capacity = 400'000,
               .segment_bytes = kSegmentBytes,
               .tenant_quota_percent = 25});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const std::string value(16'000, 'v');
  std::size_t key_count = insert_until_refused(session, "cache", value);
  for (int round = 0; round < 2; ++round) {
    erase_first_keys(session, key_count / 2);
    key_count += insert_until_refused(session, "cache", value) - key_count / 2;
    // The tolerance is that of docs/install.md for one node.
    ASSERT_NEAR(key_count * kBlockBytes, 0.25 * kPoolBytes, 0.03 * kPoolBytes + kSegmentBytes);
  }
}

TEST_F(ScanOrderEvictionTest, TheKeyQuotaAndTheIndexUsageHold) {
  constexpr double kMaxKeyCount = 0.25 * 9 / 8 * 65'536;
  // The standard error of the sample is 3%.
  constexpr double kToleranceCount = 0.25 * kMaxKeyCount;
  create_rack({.index_capacity = 65'536, .tenant_quota_percent = 25});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  std::size_t key_count = insert_until_refused(session, "cache", "value");
  for (int round = 0; round < 2; ++round) {
    const std::size_t erase_count = key_count / 3;
    erase_first_keys(session, erase_count);
    key_count -= erase_count;
    EXPECT_NEAR(get_or_throw(open_inspector().estimate_index_usage()).value_count, key_count,
                kToleranceCount);
    key_count += insert_until_refused(session, "cache", "value");
    ASSERT_NEAR(key_count, kMaxKeyCount, kToleranceCount);
  }
  EXPECT_NEAR(insert_until_refused(session, "other", "value"), kMaxKeyCount, kToleranceCount);
}

using IndexSampleTest = RackFixture;

TEST_F(IndexSampleTest, EachBucketIsInExactlyOneRow) {
  create_rack();
  Node node = join_node(0);
  Layout layout = detail::Access::get_member(node)->layout;
  for (const std::uint64_t bucket_count : {2, 1000, 1024, 1025, 2047, 8192, 12'345}) {
    layout.index.bucket_count = bucket_count;
    layout = layout.clone();
    for (const std::uint64_t row_count : {1, 3, 64}) {
      std::vector<int> read_counts(bucket_count);
      for (std::uint64_t row = 0; row * kSampleRowBucketCount < bucket_count; row += row_count) {
        for (const PoolRange& range : get_sample_ranges(layout, 0, row, row_count)) {
          const std::uint64_t first_bucket = (range.offset - layout.index.offset) / kLineBytes;
          for (std::uint64_t index = 0; index < range.size / kLineBytes; ++index)
            ++read_counts.at(first_bucket + index);
        }
      }
      EXPECT_THAT(read_counts, testing::Each(1)) << bucket_count << " buckets, " << row_count;
    }
  }
}

TEST_F(IndexSampleTest, KeysOutsideTheSampleCountTowardsTheQuota) {
  constexpr std::size_t kMaxKeyCount = 65'536 * 9 / 8 / 10;
  create_rack({.index_capacity = 65'536, .tenant_quota_percent = 10});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const Layout& layout = detail::Access::get_member(node)->layout;
  std::set<PoolOffset> sampled_buckets;
  for (const PoolRange& range : get_sample_ranges(layout, 0, 0, 1)) {
    for (std::uint64_t position = 0; position < range.size; position += kLineBytes)
      sampled_buckets.insert(range.offset + position);
  }
  const auto is_sampled = [&](PoolOffset bucket) { return sampled_buckets.contains(bucket); };
  bool is_refused = false;
  for (std::size_t index = 0, key_count = 0; !is_refused && key_count < 2 * kMaxKeyCount; ++index) {
    const std::string name = std::to_string(index);
    const Probe probe(layout, ObjectKind::value, {"tenant", name});
    if (std::ranges::any_of(probe.buckets.lines, is_sampled)) continue;
    is_refused = !session.put(probe.key, to_bytes("value"));
    ++key_count;
  }
  EXPECT_TRUE(is_refused);
}

}  // namespace
}  // namespace rackpool::test
