#include "core/fabric/link.h"
#include "core/layout/layout.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/pool/creation/initial_words.h"
#include "page_cache/page_fixture.h"

namespace rackpool::test {
namespace {

constexpr std::uint64_t kPoolBytes = 64 * kMebibyte;

class EvictionTest : public RackFixture {
 protected:
  void SetUp() override {
    create_rack({.pool_bytes = kPoolBytes, .segment_bytes = 2 * kMebibyte});
    join_nodes();
  }

  void join_nodes() {
    for (std::uint32_t id = 0; id < 2; ++id) {
      nodes_.push_back(join_node(id));
      sessions_.push_back(get_or_throw(nodes_.back().open_session()));
    }
  }

  // Reads `source` twice, too far apart for the second read to count as part of the first.
  void make_hot(CountingSource& source) {
    source.read_all(sessions_[0]);
    const std::uint64_t epoch = get_status().epoch;
    ASSERT_TRUE(wait_until([&] { return get_status().safe_epoch > epoch + 60; }));
    source.read_all(sessions_[0]);
  }

  void expect_new_working_set_is_cached() {
    CountingSource old_source("old", kPoolBytes * 5 / 8);
    make_hot(old_source);
    CountingSource new_source("new", kPoolBytes / 2);
    for (int pass = 0; pass < 4; ++pass) new_source.read_all(sessions_[1]);
    EXPECT_LE(new_source.read_all(sessions_[1]), kPoolBytes / 2 / 10);
  }

  std::vector<Node> nodes_;
  std::vector<Session> sessions_;
};

TEST_F(EvictionTest, NodeThatStallsTheGracePeriodDelaysALoadByAtMostTwoSeconds) {
  const auto time_scan = [this](const char* name) {
    const auto start_time = std::chrono::steady_clock::now();
    // A read of refused pages loads only those again, and not their whole extent.
    EXPECT_LE(CountingSource(name, 2 * kPoolBytes).read_all(sessions_[1]), 4 * 2 * kPoolBytes);
    return std::chrono::steady_clock::now() - start_time;
  };
  const Duration healthy_duration = time_scan("first");
  const std::jthread slow_reader([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const ReadSection section = sessions_[0].begin_read();
      std::this_thread::sleep_for(300ms);
    }
  });
  // The factor allows for a busy machine.
  EXPECT_LT(time_scan("second") / 1ms, (2 * healthy_duration + 2s) / 1ms);
}

TEST_F(EvictionTest, ScanOfThreePoolsLeavesTheHotSet) {
  CountingSource hot_source("hot", kPoolBytes / 2);
  make_hot(hot_source);
  EXPECT_EQ(CountingSource("scan", 3 * kPoolBytes).read_all(sessions_[1]), 3 * kPoolBytes);
  EXPECT_LE(hot_source.read_all(sessions_[1]), kPoolBytes / 2 / 10);
  expect_consistent();
}

// The segments of a quarantined node stay open until its host confirms that it cannot write.
TEST_F(EvictionTest, OpenSegmentsOfAnotherNodeDoNotBlockEviction) {
  SegmentTable& table = detail::Access::get_state(sessions_[0]).get_member().segments;
  SegmentSample sample = table.load_sample(0);
  for (std::size_t count = 0; count < sample.size() * 5 / 8; ++count)
    ASSERT_TRUE(table.open_segment(sample, get_label(ObjectKind::page), 1, true));
  CountingSource("scan", kPoolBytes / 2).read_all(sessions_[1]);
  CountingSource source("new", 2 * kMebibyte);
  EXPECT_TRUE(wait_until([&] { return source.read_all(sessions_[1]) == 0; }));
  EXPECT_GT(nodes_[1].get_counters().evicted_bytes, 0);
}

TEST_F(EvictionTest, OnlyASecondPassCountsAsHits) {
  CountingSource source("s", 3 * kMebibyte);
  source.read_all(sessions_[0]);
  EXPECT_EQ(nodes_[0].get_counters().page_hit_count, 0);
  source.read_all(sessions_[0]);
  EXPECT_GE(nodes_[0].get_counters().page_hit_count, 3 * kMebibyte / kPartBytes);
}

TEST_F(EvictionTest, NewWorkingSetDisplacesAnOldOne) { expect_new_working_set_is_cached(); }

// With these seeds, a load history that samples pages by key hash misses half of the new set.
class HashSeedEvictionTest : public EvictionTest,
                             public testing::WithParamInterface<std::uint64_t> {
  void SetUp() override {
    const PoolOptions options{.pool_bytes = kPoolBytes,
                              .node_count = 4,
                              .segment_bytes = 2 * kMebibyte,
                              .cache_mode = CacheMode::adversarial};
    const Layout layout =
        get_or_throw(plan_pool(options, /*pool_id=*/1, GetParam()).and_then(Layout::parse));
    ASSERT_THAT(create_pool_file(directory_ / "pool", layout.geometry, make_initial_fills(layout)),
                IsOk());
    join_nodes();
  }
};

TEST_P(HashSeedEvictionTest, NewWorkingSetDisplacesAnOldOne) { expect_new_working_set_is_cached(); }
INSTANTIATE_TEST_SUITE_P(Seeds, HashSeedEvictionTest, testing::Values(11, 162, 190, 308));

TEST_F(EvictionTest, ProtectedPageOutlastsAScan) {
  const std::string page = make_value(1, 5000);
  const std::array<Key, 2> keys{Key{"t", "protected"}, Key{"t", "absent"}};
  EXPECT_TRUE(get_or_throw(page_cache::insert_page(sessions_[0], keys[0], to_bytes(page))));
  EXPECT_FALSE(get_or_throw(page_cache::insert_page(sessions_[1], keys[0], to_bytes(page))));
  EXPECT_EQ(get_or_throw(page_cache::protect_pages(sessions_[1], keys, 1h)), 1);
  CountingSource("scan", 2 * kPoolBytes).read_all(sessions_[1]);
  std::string output(5000, '\0');
  EXPECT_EQ(get_or_throw(page_cache::read_page(sessions_[1], keys[0], 0, to_mutable_bytes(output))),
            5000);
  EXPECT_EQ(output, page);
}

TEST_F(EvictionTest, RecentUseOutranksProtection) {
  const std::string page = make_value(1, 120'000);
  for (std::uint64_t index = 0; index * page.size() < kPoolBytes * 7 / 8; ++index) {
    const std::string name = std::to_string(index);
    const Key key{"idle", name};
    get_or_throw(page_cache::insert_page(sessions_[0], key, to_bytes(page)));
    get_or_throw(page_cache::protect_pages(sessions_[0], {&key, 1}, 1h));
  }
  CountingSource source("running", kPoolBytes / 2);
  for (int pass = 0; pass < 4; ++pass) source.read_all(sessions_[1]);
  EXPECT_LE(source.read_all(sessions_[1]), kPoolBytes / 2 / 10);
}

TEST_F(EvictionTest, ValuesEvictPagesAndAPoolFullOfValuesStillServesReads) {
  CountingSource source("s", kPoolBytes);
  source.read_all(sessions_[0]);
  const std::string value = make_value(1, 60000);
  std::uint64_t count = 0;
  while (sessions_[1].put({"t", std::to_string(count)}, to_bytes(value))) ++count;
  EXPECT_GT(count * value.size(), kPoolBytes * 3 / 4);
  PageReader reader(source.get_source());
  EXPECT_LE(source.read_in_parts(sessions_[0], 0, 12 * kMebibyte, &reader), 16 * kMebibyte);
  EXPECT_EQ(get_or_throw(open_inspector().check()).value_count, count);
}

TEST_F(EvictionTest, PagesCostAtMostTenPercentAndAllOfItReturns) {
  constexpr std::uint64_t kSourceBytes = 45 * kMebibyte;
  // It would close a partly filled segment whenever this thread is delayed between two pages.
  detail::Access::get_member(nodes_[0])->sealing.stop();
  CountingSource("s", kSourceBytes).read_all(sessions_[0]);
  EXPECT_LE(kPoolBytes - get_status().free_segment_bytes, kSourceBytes * 11 / 10);
  sessions_.erase(sessions_.begin());
  nodes_.erase(nodes_.begin());
  ASSERT_THAT(page_cache::evict_all_pages(sessions_[0]), IsOk());
  expect_all_free();
}

}  // namespace
}  // namespace rackpool::test
