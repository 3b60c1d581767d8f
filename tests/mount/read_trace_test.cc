// How a trace follows the starts of an image, and what a damaged one decodes to.
#include "services/mount/prefetch/read_trace.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "image/layer_builder.h"
#include "image/offline_image.h"

namespace rackpool::mount {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Returns the trace after a start that reads the blocks `read_blocks` of layer 0.
ReadTrace run_start(const ReadTrace& trace, std::set<std::uint32_t> read_blocks) {
  for (const BlockRange& range : trace.replayed_ranges) read_blocks.erase(range.first_block);
  StartObservation start{.was_layer_cold = {true}, .time_s = trace.update_time_s + 10};
  for (const std::uint32_t block : read_blocks) start.missed_ranges.push_back({0, block, 1});
  return update_trace(trace, start);
}

TEST(ReadTraceTest, KeepsTheCommonReadsAndForgetsTheOthers) {
  std::mt19937 random(1);
  ReadTrace trace;
  for (const std::uint32_t first_block : {0, 300}) {
    for (int start_index = 0; start_index < 300; ++start_index) {
      std::set<std::uint32_t> blocks;
      while (blocks.size() < 900) blocks.insert(first_block + blocks.size());
      while (blocks.size() < 1000) blocks.insert(2000 + random() % 15'000);
      trace = run_start(trace, blocks);
      ASSERT_LT(count_blocks(trace.replayed_ranges), first_block + 1100);
    }
    const auto common_count = std::ranges::count_if(trace.replayed_ranges, [&](const auto& range) {
      return range.first_block - first_block < 900;
    });
    EXPECT_GT(common_count, 870);
    EXPECT_LT(count_blocks(trace.replayed_ranges) - common_count, 90);
  }
}

TEST(ReadTraceTest, StartOnACachedLayerRemovesNothing) {
  ReadTrace trace{.candidate_ranges = {{0, 5000, 1}}};
  for (std::uint32_t block = 0; block < 200; ++block)
    trace.replayed_ranges.push_back({0, block, 1});
  const ReadTrace updated = update_trace(trace, {.was_layer_cold = {false}});
  EXPECT_EQ(updated.replayed_ranges, trace.replayed_ranges);
  EXPECT_EQ(updated.candidate_ranges, trace.candidate_ranges);
}

class TraceEncodingTest : public ::testing::Test {
 protected:
  void SetUp() override {
    using namespace image::testing;
    ASSERT_TRUE(image_.add_layer(
        build_tar({make_sparse_file("large", 1 << 30, {{0, "x"}}), make_file("small", "text")})));
    ASSERT_TRUE(image_.merge_layers());
    large_block_ = image_.tree.layers[0].get_files()[0].first_block;
    small_block_ = image_.tree.layers[0].get_files()[1].first_block;
  }

  ReadTrace encode_and_decode(const ReadTrace& trace) const {
    return decode_trace(encode_trace(trace, image_.tree), image_.tree);
  }

  image::testing::OfflineImage image_;
  std::uint32_t large_block_ = 0;
  std::uint32_t small_block_ = 0;
};

TEST_F(TraceEncodingTest, JoinsSequentialRangesWithinOneFile) {
  const ReadTrace trace = encode_and_decode({{{0, large_block_, 4},
                                              {0, small_block_ - 1, 1},
                                              {0, small_block_, 1},
                                              {0, large_block_ + 4, 8}}});
  EXPECT_THAT(trace.replayed_ranges,
              ElementsAre(BlockRange{0, large_block_, 12}, BlockRange{0, small_block_ - 1, 1},
                          BlockRange{0, small_block_, 1}));
  EXPECT_THAT(trace.candidate_ranges, IsEmpty());
}

TEST_F(TraceEncodingTest, NewTraceOmitsTheKernelsReadAheadUntilAStartMissesIt) {
  StartObservation start{.missed_ranges = {{0, large_block_ + 100, 200}, {0, large_block_, 70}},
                         .was_layer_cold = {false}};
  start.speculative_ranges = find_speculative_ranges(start.missed_ranges, image_.tree);
  const ReadTrace trace = update_trace({}, start);
  EXPECT_THAT(trace.replayed_ranges,
              ElementsAre(BlockRange{0, large_block_ + 116, 152}, BlockRange{0, large_block_, 38}));
  start.missed_ranges = {{0, large_block_ + 268, 48}};
  EXPECT_EQ(update_trace(trace, start).replayed_ranges.back(),
            (BlockRange{0, large_block_ + 268, 32}));
}

TEST_F(TraceEncodingTest, BoundsTheSizeOfATraceAndOfItsReplay) {
  const std::vector<BlockRange> ranges(100'000, {0, large_block_, 200'000});
  EXPECT_LE(encode_trace({ranges, ranges}, image_.tree).size(), kMaxValueBytes);
  EXPECT_EQ(count_blocks(encode_and_decode({ranges}).replayed_ranges), kMaxTraceBlockCount);
}

TEST_F(TraceEncodingTest, DamagedBytesGiveOnlyRangesInsideFiles) {
  const std::string intact = encode_trace(
      {{{0, large_block_ + 9, 4}, {0, small_block_, 1}}, {{0, large_block_, 2}}}, image_.tree);
  std::mt19937 random(1);
  for (int round = 0; round < 5000; ++round) {
    std::string bytes = intact;
    for (int count = 0; count < 3; ++count) bytes[random() % bytes.size()] = random();
    if (round % 4 == 0) bytes.resize(random() % bytes.size());
    const ReadTrace trace = decode_trace(bytes, image_.tree);
    for (const auto& ranges : {trace.replayed_ranges, trace.candidate_ranges}) {
      for (const auto& [layer_index, first_block, block_count] : ranges) {
        const image::LayerTree& layer = image_.tree.layers.at(layer_index);
        ASSERT_NE(layer.find_file(first_block), nullptr);
        ASSERT_EQ(layer.find_file(first_block), layer.find_file(first_block + block_count - 1));
      }
    }
  }
}

}  // namespace
}  // namespace rackpool::mount
