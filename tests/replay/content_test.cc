#include "qualification/load/content.h"

#include <gtest/gtest.h>
#include <zstd.h>

#include <cmath>
#include <vector>

#include "qualification/load/zipf.h"
#include "qualification/replay/latency_histogram.h"

namespace rackpool::replay {
namespace {

TEST(LayerContentTest, UnalignedRangesAgreeWithTheWholeLayer) {
  constexpr std::uint64_t kBase = std::uint64_t{1} << 32;
  std::vector<std::byte> whole(20000);
  generate_pattern(7, kBase, whole);
  Random random(1);
  for (int trial = 0; trial < 500; ++trial) {
    const std::uint32_t offset = random.draw_between(0, 10000);
    std::vector<std::byte> part(random.draw_between(8, 9000));
    generate_pattern(7, kBase + offset, part);
    EXPECT_TRUE(std::ranges::equal(part, std::span(whole).subspan(offset, part.size())));
    EXPECT_TRUE(matches_pattern(7, kBase + offset, part));
    EXPECT_FALSE(matches_pattern(8, kBase + offset, part));
    EXPECT_FALSE(matches_pattern(7, offset, part));
  }
}

TEST(LayerContentTest, EveryChangedByteIsDetected) {
  std::vector<std::byte> bytes(4500);
  generate_pattern(7, 37, bytes);
  for (std::byte& byte : bytes) {
    byte ^= std::byte{0x80};
    EXPECT_FALSE(matches_pattern(7, 37, bytes));
    byte ^= std::byte{0x80};
  }
}

TEST(LayerContentTest, IsIncompressible) {
  std::vector<std::byte> bytes(4 << 20);
  generate_pattern(0, 0, bytes);
  std::vector<std::byte> compressed(ZSTD_compressBound(bytes.size()));
  EXPECT_GE(ZSTD_compress(compressed.data(), compressed.size(), bytes.data(), bytes.size(), 15),
            bytes.size());
}

TEST(ValueContentTest, EveryChangedByteIsDetectedAtEverySize) {
  std::vector<std::byte> buffer(200 + kValuePaddingBytes);
  for (std::size_t size = 0; size <= 200; ++size) {
    const MutableBytes value(buffer.data(), size);
    generate_value(5, {3, 9}, value);
    buffer[size] ^= std::byte{1};
    ASSERT_TRUE(matches_value(5, value));
    for (std::byte& byte : value) {
      byte ^= std::byte{4};
      EXPECT_FALSE(matches_value(5, value));
      byte ^= std::byte{4};
    }
  }
}

TEST(ValueContentTest, DetectsTornTruncatedAndForeignValues) {
  std::vector<std::byte> first(192);
  std::vector<std::byte> second(192);
  const MutableBytes value(first.data(), 128);
  generate_value(5, {65535, 4000000000}, value);
  EXPECT_EQ(get_write_id(value).writer, 65535);
  EXPECT_EQ(get_write_id(value).sequence, 4000000000);
  EXPECT_FALSE(matches_value(6, value));
  EXPECT_FALSE(matches_value(5, value.first(127)));
  generate_value(5, {65535, 4000000001}, {second.data(), 128});
  std::copy_n(&second[64], 64, &first[64]);
  EXPECT_FALSE(matches_value(5, value));
}

TEST(ZipfSamplerTest, MatchesTheExactDistribution) {
  constexpr std::uint64_t kRankCount = 100003;
  constexpr int kSampleCount = 1000000;
  for (const double exponent : {0.0, 0.99, 1.0, 1.5, 100.0}) {
    const ZipfSampler sampler(kRankCount, exponent);
    Random random(1);
    std::vector<int> counts(kRankCount);
    for (int index = 0; index < kSampleCount; ++index) ++counts.at(sampler.sample_rank(random));
    double total_weight = 0;
    for (std::uint64_t rank = 1; rank <= kRankCount; ++rank)
      total_weight += std::pow(rank, -exponent);
    double error = 0;
    for (std::uint64_t rank = 0; rank < kRankCount; ++rank) {
      error += counts[rank] / double{kSampleCount} - std::pow(rank + 1, -exponent) / total_weight;
      ASSERT_LT(std::abs(error), 0.003) << "exponent " << exponent << ", rank " << rank;
    }
  }
}

TEST(ZipfSamplerTest, SupportsTheSmallestAndLargestRankCounts) {
  const ZipfSampler single(1, 0.99);
  const ZipfSampler largest(std::uint64_t{1} << 32, 0);
  Random random(1);
  std::uint64_t max_rank = 0;
  for (int index = 0; index < 10000; ++index) {
    EXPECT_EQ(single.sample_rank(random), 0);
    max_rank = std::max(max_rank, largest.sample_rank(random));
  }
  EXPECT_EQ(max_rank >> 26, 63);
}

TEST(LatencyHistogramTest, QuantilesAreUpperBoundsWithinSevenPercent) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.get_quantile(0.99), Duration::zero());
  for (int index = 1; index < 1000; ++index) histogram.record_latency(Duration(index * 1000));
  histogram.record_latency(Duration::max());
  EXPECT_GE(histogram.get_quantile(0.5).count(), 500000);
  EXPECT_LE(histogram.get_quantile(0.5).count(), 535000);
  EXPECT_GT(histogram.get_quantile(1), std::chrono::seconds(30));
}

}  // namespace
}  // namespace rackpool::replay
