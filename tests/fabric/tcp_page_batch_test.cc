// Batches of page inserts over TCP, where runs of pages bypass the cache.
#include <fstream>

#include "core/fabric/transport/tcp/credentials.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/page_cache/page_batch.h"
#include "core/rack_fixture.h"
#include "services/pool_process/pool_server.h"

namespace rackpool::test {
namespace {

struct PageBatch {
  void add_page(std::uint64_t seed, std::size_t size) {
    writes.push_back({{"tenant", names.emplace_back(std::to_string(seed))},
                      to_bytes(pages.emplace_back(make_value(seed, size)))});
  }

  std::deque<std::string> names;
  std::deque<std::string> pages;
  std::vector<PageWrite> writes;
};

class TcpPageBatchTest : public RackFixture {
 protected:
  void SetUp() override {
    create_rack({.renew_deadline = 10s, .is_remote = true});
    ASSERT_THAT(create_credentials(directory_ / "credentials"), IsOk());
    server_ = get_or_throw(tcp::PoolServer::start(
        {directory_ / "pool", "127.0.0.1:0", directory_ / "credentials", 2}));
    std::ofstream(directory_ / "pool.address") << server_->get_address();
  }

  static void expect_pages(Session& session, const PageBatch& batch) {
    for (std::size_t index = 0; index < batch.writes.size(); ++index) {
      std::string output(batch.pages[index].size(), '?');
      ASSERT_EQ(get_or_throw(page_cache::read_page(session, batch.writes[index].key, 0,
                                                   to_mutable_bytes(output))),
                output.size());
      ASSERT_TRUE(output == batch.pages[index]) << index;
    }
  }

  std::unique_ptr<tcp::PoolServer> server_;
};

TEST_F(TcpPageBatchTest, StoresPagesOfEachSizeAcrossSegmentsAndGroups) {
  Node writing_node = join_node(0);
  Node reading_node = join_node(1);
  Session writer = get_or_throw(writing_node.open_session());
  Session reader = get_or_throw(reading_node.open_session());
  constexpr std::array kSizes{0, 1, 63, 4096, 4097, 8192, 20'001, 65'536, 130'000};
  PageBatch batch;
  for (std::uint64_t seed = 0; seed < 600; ++seed)
    batch.add_page(seed, kSizes[seed % kSizes.size()]);
  ASSERT_THAT(page_cache::insert_pages(writer, batch.writes), IsOk());
  for (const PageWrite& write : batch.writes) EXPECT_TRUE(get_or_throw(write.result));
  expect_pages(writer, batch);
  expect_pages(reader, batch);
  expect_consistent();
}

TEST_F(TcpPageBatchTest, AllocatesNeitherRepeatedNorPresentPages) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  PageBatch batch;
  for (std::uint64_t index = 0; index < 300; ++index) batch.add_page(index % 3, 65'536);
  ASSERT_TRUE(
      get_or_throw(page_cache::insert_page(session, batch.writes[1].key, batch.writes[1].bytes)));
  ASSERT_THAT(page_cache::insert_pages(session, batch.writes), IsOk());
  for (std::size_t index = 0; index < batch.writes.size(); ++index)
    EXPECT_EQ(get_or_throw(batch.writes[index].result), index == 0 || index == 2) << index;
  expect_pages(session, batch);
  const PoolStatus status = get_status();
  EXPECT_LE(status.capacity_bytes - status.free_segment_bytes, 2 * kMebibyte);
}

TEST_F(TcpPageBatchTest, BatchTakesFewerRoundTripsThanItHasPages) {
  constexpr std::uint64_t kPageCount = 100;
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const Port& port = detail::Access::get_state(session).get_member().port;
  // The node's other threads add round trips to some of the repetitions.
  std::uint64_t min_count = UINT64_MAX;
  for (std::uint64_t repetition = 0; repetition < 50; ++repetition) {
    PageBatch batch;
    for (std::uint64_t index = 0; index < kPageCount; ++index)
      batch.add_page(repetition * kPageCount + index, 5000);
    const std::uint64_t first_count = port.get_counters().round_trip_count;
    ASSERT_THAT(page_cache::insert_pages(session, batch.writes), IsOk());
    min_count = std::min(min_count, port.get_counters().round_trip_count - first_count);
  }
  EXPECT_LE(min_count, kPageCount / 4);
}

TEST_F(TcpPageBatchTest, InvalidPageFailsTheBatch) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  PageBatch batch;
  batch.add_page(0, 5000);
  batch.add_page(1, kMaxValueBytes + 1);
  EXPECT_TRUE(
      has_error(page_cache::insert_pages(session, batch.writes), ErrorCode::invalid_argument));
  expect_consistent();
}

}  // namespace
}  // namespace rackpool::test
