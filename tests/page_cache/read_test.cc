#include <fstream>
#include <future>
#include <random>

#include "page_cache/page_fixture.h"

namespace rackpool::test {
namespace {

using PageReadTest = RackFixture;

TEST_F(PageReadTest, UnalignedRangesAreLoadedOnceForAllNodes) {
  create_rack();
  CountingSource source("s", 5 * kMebibyte + 17);
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (std::uint32_t id = 0; id < 4; ++id) {
    threads.emplace_back([&, id] {
      Node node = join_node(id);
      Session session = get_or_throw(node.open_session());
      PageReader reader(source.get_source());
      std::mt19937 random(id);
      for (int index = 0; index < 30; ++index) {
        const std::uint64_t size = random() % (3 * kMebibyte) >> random() % 16;
        const std::uint64_t offset = random() % (5 * kMebibyte + 18 - size);
        EXPECT_THAT(source.read_range(session, offset, size, id < 2 ? &reader : nullptr), IsOk());
      }
      source.read_all(session);
    });
  }
  threads.clear();
  EXPECT_EQ(source.loaded_bytes, 5 * kMebibyte + 17);
  expect_consistent();
}

// Only the fast cache streams large reads, and other tests use the adversarial one.
TEST_F(PageReadTest, FastCacheDetectsDamageAnywhereInAPageAndReloadsIt) {
  create_rack({.pool_bytes = 16 * kMebibyte});
  Node node = get_or_throw(Node::join({.location = {directory_}, .cache_mode = CacheMode::fast}));
  Session session = get_or_throw(node.open_session());
  const std::string page = make_value(1, 100'001);
  std::fstream pool(directory_ / "pool", std::ios::in | std::ios::out | std::ios::binary);
  for (const std::size_t damaged_position : {0, 4096, 5000, 50'000, 98'303, 100'000}) {
    for (const std::size_t offset : {0, 7}) {
      ASSERT_TRUE(get_or_throw(page_cache::insert_page(session, {"t", "p"}, to_bytes(page))));
      std::string output(page.size() - 2 * offset, '\0');
      ASSERT_THAT(page_cache::read_page(session, {"t", "p"}, offset, to_mutable_bytes(output)),
                  IsOk());
      EXPECT_EQ(output, page.substr(offset, output.size()));

      // Earlier copies of the page are damaged, so this finds the current one.
      std::string contents(std::filesystem::file_size(directory_ / "pool"), '\0');
      pool.seekg(0).read(contents.data(), contents.size());
      pool.seekp(contents.find(page) + damaged_position).put(~page[damaged_position]).flush();
      EXPECT_THAT(page_cache::read_page(session, {"t", "p"}, offset, to_mutable_bytes(output)),
                  FailsWith(ErrorCode::not_found));
      EXPECT_EQ(output, std::string(output.size(), '\0'));
    }
  }
}

TEST_F(PageReadTest, OutcomeTellsWhetherTheReadWaited) {
  create_rack();
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  CountingSource source("s", std::uint64_t{1} << 40);
  EXPECT_FALSE(get_or_throw(source.read_range(session, 5, 0)).waited_for_load);
  EXPECT_TRUE(
      get_or_throw(source.read_range(session, (std::uint64_t{1} << 40) - 9, 9)).waited_for_load);
  EXPECT_FALSE(
      get_or_throw(source.read_range(session, (std::uint64_t{1} << 40) - 9, 9)).waited_for_load);
}

TEST_F(PageReadTest, TenantsDoNotSharePages) {
  create_rack();
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  for (const char* tenant : {"a", "b", ""}) {
    EXPECT_EQ(CountingSource("s", 1000, tenant).read_all(session), 1000);
  }
}

TEST_F(PageReadTest, RejectsBadRangesAndKeys) {
  create_rack();
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  std::string output(10, 'x');
  CountingSource source("s", 100);
  for (const std::uint64_t offset : {std::uint64_t{91}, UINT64_MAX - 3}) {
    EXPECT_THAT(page_cache::read(session, source.get_source(), offset, to_mutable_bytes(output)),
                FailsWith(ErrorCode::invalid_argument, "outside a source of 100 bytes"));
  }
  EXPECT_THAT(CountingSource(std::string(kMaxKeyBytes - 16, 'k'), 9).read_range(session, 0, 9),
              IsOk());
  EXPECT_THAT(CountingSource(std::string(kMaxKeyBytes - 15, 'k'), 9).read_range(session, 0, 9),
              FailsWith(ErrorCode::invalid_argument));
}

TEST_F(PageReadTest, WaiterDoesNotInheritTheLoadersError) {
  create_rack();
  Node first_node = join_node(0);
  Node second_node = join_node(1);
  CountingSource failing_source("s", 1000);
  std::future<std::uint64_t> waiter;
  failing_source.before_load = [&](std::uint64_t) -> Status {
    waiter = std::async(std::launch::async, [&] {
      Session session = get_or_throw(second_node.open_session());
      return CountingSource("s", 1000).read_all(session);
    });
    EXPECT_EQ(waiter.wait_for(100ms), std::future_status::timeout);
    return make_error(ErrorCode::access_denied);
  };
  Session session = get_or_throw(first_node.open_session());
  EXPECT_THAT(failing_source.read_range(session, 0, 1000), FailsWith(ErrorCode::access_denied));
  EXPECT_EQ(waiter.get(), 1000);
}

TEST_F(PageReadTest, WaiterTakesOverFromAStalledOrFencedLoader) {
  create_rack();
  Node first_node = join_node(0);
  Node second_node = join_node(1);
  Session first = get_or_throw(first_node.open_session());
  Session second = get_or_throw(second_node.open_session());
  const auto stalled_lock = get_or_throw(page_cache::acquire_load_lock(first, {"t", "a"}, {}));
  const auto fenced_lock = get_or_throw(page_cache::acquire_load_lock(first, {"t", "b"}, {}));
  EXPECT_THAT(page_cache::acquire_load_lock(second, {"t", "a"}, {.timeout = 10ms}),
              FailsWith(ErrorCode::timeout));
  EXPECT_TRUE(
      get_or_throw(page_cache::acquire_load_lock(second, {"t", "a"}, {.stall_timeout = 50ms})));
  ASSERT_THAT(open_inspector().inject_fault(NodeId{0}, LinkFault::cut), IsOk());
  EXPECT_TRUE(get_or_throw(
      page_cache::acquire_load_lock(second, {"t", "b"}, {.timeout = 20s, .stall_timeout = 1h})));
}

TEST_F(PageReadTest, SmallSegmentsHoldSmallerPages) {
  create_rack({.pool_bytes = 16 * kMebibyte, .segment_bytes = 64 << 10});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  CountingSource source("s", 2 * kMebibyte);
  EXPECT_EQ(source.read_all(session), 2 * kMebibyte);
  EXPECT_EQ(source.read_all(session), 0);
}

class ReadAheadTest : public RackFixture {
 protected:
  void SetUp() override {
    create_rack({.pool_bytes = 128 * kMebibyte});
    node_.emplace(join_node(0));
    session_.emplace(get_or_throw(node_->open_session()));
    reader_.emplace(source_.get_source());
  }

  std::optional<Node> node_;
  std::optional<Session> session_;
  CountingSource source_{"s", 64 * kMebibyte};
  std::optional<PageReader> reader_;
};

TEST_F(ReadAheadTest, AnnouncedRangeIsLoadedInParallelAndNothingBeyondIt) {
  std::atomic<int> started_count{0};
  source_.before_load = [&](std::uint64_t) {
    ++started_count;
    EXPECT_TRUE(wait_until([&] { return started_count >= 8; }));
    return Status();
  };
  reader_->announce_range(kMebibyte + 5, 30 * kMebibyte - 10);
  source_.read_in_parts(*session_, kMebibyte + 5, 31 * kMebibyte - 5, &*reader_);
  reader_.reset();
  EXPECT_EQ(source_.loaded_bytes, 30 * kMebibyte);
}

TEST_F(ReadAheadTest, SpeculationIsAtMostASixteenthOfTheRun) {
  source_.read_in_parts(*session_, 0, 32 * kMebibyte, &*reader_);
  reader_.reset();
  EXPECT_GT(source_.loaded_bytes, 32 * kMebibyte);
  EXPECT_LE(source_.loaded_bytes, 34 * kMebibyte);
}

TEST_F(ReadAheadTest, SpeculationContinuesOverASmallGap) {
  source_.read_in_parts(*session_, 0, 40 * kMebibyte, &*reader_);
  source_.read_in_parts(*session_, 41 * kMebibyte, 50 * kMebibyte, &*reader_);
  reader_.reset();
  EXPECT_GT(source_.loaded_bytes, 50 * kMebibyte);
  EXPECT_LE(source_.loaded_bytes, 52 * kMebibyte);
}

TEST_F(ReadAheadTest, SmallContiguousReadsShareLookupsAndStillNoticeAFence) {
  source_.read_in_parts(*session_, 0, 2 * kMebibyte);
  const std::uint64_t initial_hit_count = node_->get_counters().page_hit_count;
  std::mt19937 random(1);
  std::uint64_t offset = 3;
  for (int index = 0; index < 600; ++index) {
    const std::size_t size = random() % (index % 100 == 0 ? 100'000 : 4000);
    get_or_throw(source_.read_range(*session_, offset, size, &*reader_));
    offset += size;
  }
  EXPECT_LT(node_->get_counters().page_hit_count - initial_hit_count, 60);
  ASSERT_THAT(open_inspector().inject_fault(NodeId{0}, LinkFault::cut), IsOk());
  EXPECT_THAT(source_.read_range(*session_, offset, 1, &*reader_), FailsWith(ErrorCode::fenced));
}

TEST_F(ReadAheadTest, ScatteredAndBackwardReadsCauseNoSpeculation) {
  for (std::uint64_t index = 0; index < 64; index += 4) {
    get_or_throw(source_.read_range(*session_, index * kMebibyte, 10, &*reader_));
  }
  for (std::uint64_t index = 0; index < 64; index += 4) {
    get_or_throw(source_.read_range(*session_, (62 - index) * kMebibyte, 10, &*reader_));
  }
  reader_.reset();
  EXPECT_EQ(source_.loaded_bytes, 32 * kMebibyte);
}

TEST_F(ReadAheadTest, FailedReadAheadFailsOnlyTheReadThatNeedsIt) {
  source_.before_load = [](std::uint64_t offset) -> Status {
    if (offset == 3 * kMebibyte) return make_error(ErrorCode::io_error);
    return {};
  };
  reader_->announce_range(0, 8 * kMebibyte);
  source_.read_in_parts(*session_, 0, 3 * kMebibyte, &*reader_);
  EXPECT_THAT(source_.read_range(*session_, 3 * kMebibyte - 5, 10, &*reader_),
              FailsWith(ErrorCode::io_error));
  source_.read_in_parts(*session_, 4 * kMebibyte, 8 * kMebibyte, &*reader_);
}

TEST_F(ReadAheadTest, FencedSessionGetsNoBufferedBytesAndTheReaderContinuesAfterTheRejoin) {
  reader_->announce_range(0, 20 * kMebibyte);
  get_or_throw(source_.read_range(*session_, 0, 10, &*reader_));
  ASSERT_THAT(open_inspector().inject_fault(NodeId{0}, LinkFault::cut), IsOk());
  EXPECT_THAT(source_.read_range(*session_, 10, 10, &*reader_), FailsWith(ErrorCode::fenced));
  ASSERT_THAT(open_inspector().inject_fault(NodeId{0}, LinkFault::heal), IsOk());
  Session session = get_or_throw(node_->open_session());
  source_.read_in_parts(session, 10, 20 * kMebibyte, &*reader_);
  expect_consistent();
}

}  // namespace
}  // namespace rackpool::test
