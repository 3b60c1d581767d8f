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

using Blocks = std::set<std::uint32_t>;

constexpr std::uint32_t kImageBlockCount = 40'000;

Blocks make_blocks(std::uint32_t first_block, std::uint32_t block_count) {
  Blocks blocks;
  while (blocks.size() < block_count) blocks.insert(first_block + blocks.size());
  return blocks;
}

// Returns the trace after a start whose containers read `containers`, all in layer 0.
ReadTrace run_start(const ReadTrace& trace, const std::vector<Blocks>& containers,
                    std::uint32_t interval_s = 10) {
  StartObservation start{.was_layer_cold = {true},
                         .time_s = std::max(trace.update_time_s, 1000U) + interval_s,
                         .image_block_count = kImageBlockCount};
  Blocks cached_blocks;
  for (const BlockRange& range : plan_replay(trace, start)) cached_blocks.insert(range.first_block);
  for (const Blocks& blocks : containers) {
    auto& missed_ranges = start.missed_ranges.emplace_back();
    for (const std::uint32_t block : blocks) {
      if (cached_blocks.insert(block).second) missed_ranges.push_back({0, block, 1});
    }
  }
  const ReadTrace updated = update_trace(trace, start).value_or(trace);
  return remove_unused_sample(updated, trace, start).value_or(updated);
}

TEST(ReadTraceTest, KeepsTheCommonReadsAndForgetsTheOthers) {
  std::mt19937 random(1);
  ReadTrace trace;
  for (const std::uint32_t first_block : {0, 300}) {
    for (int start_index = 0; start_index < 300; ++start_index) {
      Blocks blocks = make_blocks(first_block, 900);
      while (blocks.size() < 1000) blocks.insert(2000 + random() % 15'000);
      trace = run_start(trace, {blocks});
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
  const ReadTrace updated =
      update_trace(trace, {.was_layer_cold = {false}, .time_s = 1000}).value_or(ReadTrace{});
  EXPECT_EQ(updated.replayed_ranges, trace.replayed_ranges);
  EXPECT_EQ(updated.candidate_ranges, trace.candidate_ranges);
  EXPECT_FALSE(remove_unused_sample(trace, trace, {.was_layer_cold = {false}, .time_s = 1000}));
}

TEST(ReadTraceTest, OnlyAStartThatUpdatesTheTraceWithholdsRanges) {
  const Blocks blocks = make_blocks(0, 610);
  const ReadTrace trace = run_start(run_start({}, {blocks}), {blocks});
  StartObservation start{.was_layer_cold = {true}, .time_s = trace.update_time_s + 1};
  EXPECT_EQ(count_blocks(plan_replay(trace, start)), 610);
  EXPECT_FALSE(update_trace(trace, start));
  start.time_s += 10;
  EXPECT_EQ(count_blocks(plan_replay(trace, start)), 600);
  EXPECT_EQ(run_start(trace, {blocks}).replayed_ranges, trace.replayed_ranges);
}

TEST(ReadTraceTest, OneScanIsNeverReplayed) {
  for (int scan_index = 0; scan_index < 4; ++scan_index) {
    ReadTrace trace;
    for (int index = 0; index < 8; ++index) {
      const bool is_scan = index == scan_index || index == scan_index + 2;
      trace = run_start(trace, {make_blocks(0, is_scan ? kImageBlockCount : 500)}, 1);
      EXPECT_LE(count_blocks(trace.replayed_ranges), 500);
    }
    EXPECT_EQ(count_blocks(trace.replayed_ranges), 500);
  }
}

TEST(ReadTraceTest, ScanIsReplayedIfEveryStartScans) {
  const Blocks blocks = make_blocks(0, kImageBlockCount);
  const ReadTrace trace = run_start(run_start({}, {blocks}), {blocks}, 1);
  EXPECT_EQ(count_blocks(trace.replayed_ranges), kImageBlockCount);
}

TEST(ReadTraceTest, TraceOfAnUnusualFirstStartIsReplacedWithinFourStarts) {
  ReadTrace trace = run_start({}, {make_blocks(0, 15'000)});
  ASSERT_EQ(count_blocks(trace.replayed_ranges), 15'000);
  for (int count = 0; count < 4; ++count) trace = run_start(trace, {make_blocks(0, 500)}, 1);
  EXPECT_EQ(count_blocks(trace.replayed_ranges), 500);
}

TEST(ReadTraceTest, TwoStartsThatReadNothingRemoveOnlyTheirSamples) {
  ReadTrace trace;
  for (const std::uint32_t block_count : {6100, 6100, 0, 0, 6100, 0, 0}) {
    trace = run_start(trace, {make_blocks(0, block_count)});
    EXPECT_GE(count_blocks(trace.replayed_ranges), 5700);
  }
}

TEST(ReadTraceTest, UnfinishedStartsRemoveNothing) {
  ReadTrace trace = run_start({}, {make_blocks(0, 6100)});
  for (std::uint32_t time_s = 2000; time_s < 2100; time_s += 10)
    trace = update_trace(trace, {.was_layer_cold = {true}, .time_s = time_s}).value();
  EXPECT_EQ(count_blocks(trace.replayed_ranges), 6100);
  EXPECT_EQ(trace.unused_sample_count, 0);
}

TEST(ReadTraceTest, UnusedSampleOfAReplacedTraceDoesNotChangeTheCurrentTrace) {
  const ReadTrace replayed = run_start({}, {make_blocks(0, 6100)});
  const ReadTrace current = run_start({}, {make_blocks(10'000, 6100)});
  const StartObservation start{.was_layer_cold = {true}, .time_s = 2000};
  EXPECT_TRUE(remove_unused_sample(replayed, replayed, start));
  EXPECT_FALSE(remove_unused_sample(current, replayed, start));
}

TEST(ReadTraceTest, OverlappingStartsDiscardTheTraceAfterThreeDistinctUnusedSamples) {
  const ReadTrace replayed = run_start({}, {make_blocks(0, 6100)});
  ReadTrace current = replayed;
  for (const std::uint32_t time_s : {2000, 2000, 2001, 2001, 2002}) {
    ASSERT_GE(count_blocks(current.replayed_ranges), 5900);
    const StartObservation start{
        .missed_ranges = {{{0, 0, 500}}}, .was_layer_cold = {true}, .time_s = time_s};
    current = remove_unused_sample(current, replayed, start).value_or(current);
  }
  EXPECT_THAT(current.replayed_ranges, IsEmpty());
}

TEST(ReadTraceTest, SlowStartsThatReadTheirSamplesLateKeepTheTrace) {
  const ReadTrace replayed = run_start({}, {make_blocks(0, 6100)});
  ReadTrace current = replayed;
  for (const std::uint32_t time_s : {2000, 2001, 2002}) {
    const StartObservation start{.missed_ranges = {{{0, 0, 500}}},
                                 .was_layer_cold = {true},
                                 .time_s = time_s,
                                 .late_ranges = {{0, 500, 9000}}};
    current = update_trace(current, start).value_or(current);
    current = remove_unused_sample(current, replayed, start).value_or(current);
  }
  EXPECT_EQ(current.replayed_ranges, replayed.replayed_ranges);
  EXPECT_THAT(current.candidate_ranges, IsEmpty());
}

TEST(ReadTraceTest, HoldsEveryContainerOfAPod) {
  const std::vector pod{make_blocks(0, 300), make_blocks(1000, 2000), make_blocks(5000, 100)};
  const ReadTrace trace = run_start({}, pod);
  EXPECT_EQ(count_blocks(trace.replayed_ranges), 2300);
  EXPECT_EQ(count_blocks(run_start(trace, pod).replayed_ranges), 2400);
}

TEST(ReadTraceTest, ReplicasOnOneNodeDoNotAddTheirDifferingReads) {
  std::mt19937 random(1);
  ReadTrace trace;
  for (int start_index = 0; start_index < 100; ++start_index) {
    std::vector replicas(8, make_blocks(0, 900));
    for (Blocks& blocks : replicas) {
      while (blocks.size() < 1000) blocks.insert(2000 + random() % 15'000);
    }
    trace = run_start(trace, replicas);
    ASSERT_LT(count_blocks(trace.replayed_ranges), 1300);
  }
}

class TraceEncodingTest : public ::testing::Test {
 protected:
  void SetUp() override {
    using namespace image::testing;
    ASSERT_TRUE(image_.add_layer(
        build_tar({make_sparse_file("large", 1 << 30, {{0, "x"}}), make_file("small", "text")})));
    ASSERT_TRUE(image_.merge_layers());
    large_block_ = image_.tree.layers[0].read_file(0)->first_block;
    small_block_ = image_.tree.layers[0].read_file(1)->first_block;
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
  StartObservation start{.missed_ranges = {{{0, large_block_ + 100, 200}, {0, large_block_, 70}}},
                         .was_layer_cold = {false}};
  start.speculative_ranges = find_speculative_ranges(start, image_.tree);
  const ReadTrace trace = update_trace({}, start).value_or(ReadTrace{});
  EXPECT_THAT(trace.replayed_ranges,
              ElementsAre(BlockRange{0, large_block_ + 116, 152}, BlockRange{0, large_block_, 38}));
  start.missed_ranges = {{{0, large_block_ + 268, 48}}};
  start.time_s = 1000;
  EXPECT_EQ(update_trace(trace, start).value_or(trace).replayed_ranges.back(),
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
        const image::FileRecord file = layer.find_file(first_block).value();
        ASSERT_EQ(file.first_block,
                  layer.find_file(first_block + block_count - 1).value().first_block);
      }
    }
  }
}

}  // namespace
}  // namespace rackpool::mount
