// Which pages the bulk load of small files takes, and when.
#include "services/image/read_ahead/small_file_loader.h"

#include "image/store_fixture.h"
#include "services/image/format/erofs_format.h"
#include "services/image/read_ahead/miss_reader.h"
#include "support/get_or_throw.h"

namespace rackpool::image::testing {
namespace {

constexpr std::size_t kLinkBytes = 1 << 20;
constexpr std::size_t kMinMissCount = SmallFileProgress::kMinMissCount;
// File sizes repeat in this order.
constexpr std::array<std::size_t, 4> kFileSizes{60'000, 500, 70'000, 6000};
constexpr std::size_t kFileCount = 200 * kFileSizes.size();

class SmallFileLoaderTest : public StoreFixture {
 protected:
  void SetUp() override {
    start_rack(1);
    std::vector<TarEntry> entries;
    for (std::size_t index = 0; index < kFileCount; ++index) {
      contents_.push_back(make_random_bytes(kFileSizes[index % kFileSizes.size()], index));
      entries.push_back(make_file(std::to_string(100'000 + index), contents_.back()));
    }
    chain_ = get_or_throw(mount_image(0, registry_.push_image("app", {TestLayer(entries)})));
    pool_.emplace(nodes_[0], std::stop_token());
    loader_.emplace(*pool_, buffer_);
  }

  // Waits for the load that each read starts.
  void record_reads(std::size_t count, bool has_taken_round_trip,
                    std::size_t link_bytes = kLinkBytes) {
    for (std::size_t index = 0; index < count; ++index) {
      loader_->record_read(*progress_, chain_->get_tree(), has_taken_round_trip, link_bytes);
      ASSERT_TRUE(wait_until([&] { return !loader_->is_loading(); }));
    }
  }

  // Counts the files of this size that the buffer has, and fails the test for a wrong byte.
  std::size_t count_buffered_files(std::size_t size) {
    const FileTree& tree = chain_->get_tree();
    std::size_t count = 0;
    for (std::size_t index = 0; index < kFileCount; ++index) {
      if (contents_[index].size() != size) continue;
      const FileRecord file = get_or_throw(tree.layers[0].read_file(index));
      std::string output(size, '\0');
      std::vector<PageSlice> slices;
      EXPECT_TRUE(tree.plan_read({0, std::uint64_t{file.first_block} * erofs::kBlockBytes,
                                  std::as_writable_bytes(std::span(output))},
                                 slices));
      if (!buffer_.take_slice(slices.front())) continue;
      EXPECT_TRUE(output == contents_[index]) << index;
      ++count;
    }
    return count;
  }

  std::vector<std::string> contents_;
  std::optional<Chain> chain_;
  std::optional<PoolAccess> pool_;
  ReadAheadBuffer buffer_;
  std::shared_ptr<SmallFileProgress> progress_ = std::make_shared<SmallFileProgress>();
  std::optional<SmallFileLoader> loader_;
};

TEST_F(SmallFileLoaderTest, LoadsEveryFileOfOnePageAfterManyMisses) {
  record_reads(kMinMissCount - 1, /*has_taken_round_trip=*/true);
  record_reads(1000, /*has_taken_round_trip=*/false);
  EXPECT_EQ(loader_->get_loaded_bytes(), 0U);
  record_reads(10, /*has_taken_round_trip=*/true);
  for (const std::size_t size : kFileSizes)
    EXPECT_EQ(count_buffered_files(size), size <= kPageBytes ? 200U : 0U) << size;
}

TEST_F(SmallFileLoaderTest, SlowLinkPaysOnlyForTheSmallestFiles) {
  constexpr std::size_t kReadCount = 500;
  constexpr std::size_t kSlowLinkBytes = 20'000;
  record_reads(kReadCount, /*has_taken_round_trip=*/true, kSlowLinkBytes);
  EXPECT_LE(loader_->get_loaded_bytes(), kReadCount * kSlowLinkBytes / 2);
  EXPECT_EQ(count_buffered_files(500), 200U);
  EXPECT_EQ(count_buffered_files(6000), 200U);
  EXPECT_LT(count_buffered_files(60'000), 100U);
}

TEST_F(SmallFileLoaderTest, TracedStartLoadsOnlyIfItMissesMuch) {
  progress_->record_replay(2000);
  record_reads(499, /*has_taken_round_trip=*/true);
  EXPECT_EQ(loader_->get_loaded_bytes(), 0U);
  record_reads(10, /*has_taken_round_trip=*/true);
  EXPECT_GT(loader_->get_loaded_bytes(), 0U);
}

TEST_F(SmallFileLoaderTest, EvictedPagesAreNotFetched) {
  evict_all_pages();
  const std::uint64_t blob_bytes = client_.get_counters().blob_bytes;
  record_reads(2 * kMinMissCount, /*has_taken_round_trip=*/true);
  EXPECT_EQ(loader_->get_loaded_bytes(), 0U);
  EXPECT_EQ(client_.get_counters().blob_bytes, blob_bytes);
}

TEST_F(SmallFileLoaderTest, OnlyMissesOfSmallFilesStartTheLoad) {
  MissReader reader(*pool_, kLinkBytes);
  const FileTree& tree = chain_->get_tree();
  const auto read_files = [&](std::size_t first_index) {
    for (std::size_t index = first_index; index < kFileCount; index += kFileSizes.size()) {
      const FileRecord file = get_or_throw(tree.layers[0].read_file(index));
      std::string output(100, '\0');
      ReadAheadPolicy policy;
      policy.spend_credit(SIZE_MAX);
      Miss miss{.tree = &tree,
                .policy = &policy,
                .range = {0, std::uint64_t{file.first_block} * erofs::kBlockBytes,
                          std::as_writable_bytes(std::span(output))},
                .small_files = progress_.get()};
      ASSERT_TRUE(tree.plan_read(miss.range, miss.slices));
      reader.answer_misses({&miss, 1});
      ASSERT_TRUE(!miss.is_answered || contents_[index].starts_with(output)) << index;
      ASSERT_TRUE(wait_until([&] { return !reader.get_small_file_loader().is_loading(); }));
    }
  };
  read_files(2);
  EXPECT_EQ(reader.get_small_file_loader().get_loaded_bytes(), 0U);
  read_files(0);
  EXPECT_GE(reader.get_counters().buffered_count, 200 - 2 * kMinMissCount);
}

}  // namespace
}  // namespace rackpool::image::testing
