#include "services/image/storage/page_batcher.h"

#include <latch>

#include "image/store_fixture.h"

namespace rackpool::image::testing {
namespace {

using PageBatcherTest = StoreFixture;
using Tags = std::span<const std::uint64_t>;

TEST_F(PageBatcherTest, FirstPageDoesNotWaitAndLaterOnesShareABatch) {
  constexpr std::uint64_t kPageCount = 100;
  start_rack(1, 64 << 20);
  PoolAccess pool(nodes_[0], {});
  std::latch first_insert_end(1);
  std::latch additions_end(1);
  std::vector<std::size_t> batch_sizes;
  const auto record_batch = [&](std::span<const PageWrite> writes, Tags tags) {
    for (std::size_t index = 0; index < writes.size(); ++index)
      EXPECT_EQ(writes[index].key.name, std::to_string(tags[index]));
    batch_sizes.push_back(writes.size());
    if (batch_sizes.size() == 1) first_insert_end.count_down();
    additions_end.wait();
    return Status{};
  };
  PageBatcher batcher(pool, {.on_batch = record_batch});
  for (std::uint64_t index = 0; index < kPageCount; ++index) {
    EXPECT_THAT(batcher.add_page(std::to_string(index), to_bytes("page"), index), IsOk());
    first_insert_end.wait();
  }
  additions_end.count_down();
  EXPECT_EQ(batcher.finish().value(), 0);
  EXPECT_EQ(batch_sizes, (std::vector<std::size_t>{1, kPageCount - 1}));
  for (std::uint64_t index = 0; index < kPageCount; ++index)
    EXPECT_TRUE(pool.probe_page(make_shared_key(std::to_string(index)), 0, {}).value()) << index;
}

TEST_F(PageBatcherTest, ReturnsTheErrorOfAnInsert) {
  start_rack(1, 64 << 20);
  PoolAccess pool(nodes_[0], {});
  PageBatcher batcher(pool, {});
  ASSERT_THAT(batcher.add_page("large", std::vector<std::byte>(kMaxValueBytes + 1)), IsOk());
  EXPECT_TRUE(has_error(batcher.finish(), ErrorCode::invalid_argument));
  EXPECT_TRUE(has_error(batcher.add_page("next", {}), ErrorCode::invalid_argument));
}

}  // namespace
}  // namespace rackpool::image::testing
