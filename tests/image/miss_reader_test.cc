// How many round trips and bytes a program's misses take, and that each answer is right.
#include "services/image/read_ahead/miss_reader.h"

#include <algorithm>
#include <numeric>
#include <random>

#include "image/store_fixture.h"
#include "services/image/format/erofs_format.h"
#include "support/get_or_throw.h"

namespace rackpool::image::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kReadBytes = 128 << 10;
constexpr std::size_t kLinkBytes = 1 << 20;

class MissReaderTest : public StoreFixture {
 protected:
  void mount_files(const std::vector<std::size_t>& sizes) {
    start_rack(1);
    std::vector<TarEntry> entries;
    for (const std::size_t size : sizes) {
      contents_.push_back(make_random_bytes(size, contents_.size()));
      entries.push_back(make_file(std::to_string(100'000 + contents_.size()), contents_.back()));
    }
    chain_ = get_or_throw(mount_image(0, registry_.push_image("app", {TestLayer(entries)})));
    pool_.emplace(nodes_[0], std::stop_token());
    reader_.emplace(*pool_, kLinkBytes);
    // Each chunk is located after a miss in it.
    for (std::size_t index = 0; index < sizes.size(); index += 500) {
      locate_file(index);
      ASSERT_TRUE(wait_for_locations());
    }
    first_counters_ = reader_->get_counters();
  }

  void locate_file(std::size_t file_index) {
    ReadAheadPolicy policy;
    policy.spend_credit(ReadAheadPolicy::kInitialCreditBytes);
    read_range(file_index, 0, 1, &policy);
  }

  [[nodiscard]] bool wait_for_locations() const {
    return wait_until([&] { return !reader_->get_locations().has_pending_requests(); });
  }

  // Returns whether the reader has answered. It fails the test after a wrong answer.
  bool read_range(std::size_t file_index, std::size_t offset, std::size_t size,
                  ReadAheadPolicy* policy = nullptr) {
    const FileTree& tree = chain_->get_tree();
    const FileRecord file = get_or_throw(tree.layers[0].read_file(file_index));
    std::string output(std::min(size, file.size - offset), '\0');
    const ImageRange range{0, std::uint64_t{file.first_block} * erofs::kBlockBytes + offset,
                           std::as_writable_bytes(std::span(output))};
    std::vector<PageSlice> slices;
    EXPECT_TRUE(tree.plan_read(range, slices));
    Miss miss{&tree, policy != nullptr ? policy : &policy_, range, slices};
    reader_->answer_misses({&miss, 1});
    EXPECT_TRUE(!miss.is_answered || output == contents_[file_index].substr(offset, size))
        << "file " << file_index << ", offset " << offset << ", size " << size;
    return miss.is_answered;
  }

  [[nodiscard]] std::uint64_t count_round_trips() const {
    return reader_->get_counters().located_count - first_counters_.located_count;
  }
  [[nodiscard]] std::uint64_t count_predicted_bytes() const {
    return reader_->get_counters().predicted_bytes - first_counters_.predicted_bytes;
  }

  std::vector<std::string> contents_;
  std::optional<Chain> chain_;
  std::optional<PoolAccess> pool_;
  std::optional<MissReader> reader_;
  ReadAheadPolicy policy_;
  MissCounters first_counters_;
  std::mt19937_64 random_{1};
};

TEST_F(MissReaderTest, AnswersAnyRangeOfAnyFile) {
  mount_files({1, 63, 4095, 4096, 4097, 8192, 65535, 65536, 65537, 69632, 69633, 300'001, 3 << 20});
  for (int count = 0; count < 2000; ++count) {
    const std::size_t file_index = random_() % contents_.size();
    const std::size_t offset = random_() % contents_[file_index].size();
    ASSERT_TRUE(read_range(file_index, offset, 1 + random_() % (1 << random_() % 19)));
  }
}

TEST_F(MissReaderTest, SequentialReadTakesOneRoundTripForEachSectionBudget) {
  constexpr std::size_t kFileBytes = 16 << 20;
  mount_files({kFileBytes});
  // The kernel's windows begin anywhere in a page.
  for (std::size_t offset = 8192; offset < kFileBytes; offset += kReadBytes)
    ASSERT_TRUE(read_range(0, offset, kReadBytes));
  EXPECT_LE(count_round_trips(), 20U);
  EXPECT_LE(count_predicted_bytes(), kFileBytes);
}

TEST_F(MissReaderTest, SmallFilesInRandomOrderShareRoundTrips) {
  std::vector<std::size_t> sizes(4000);
  for (std::size_t& size : sizes) size = 1 + random_() % 8192;
  mount_files(sizes);
  std::vector<std::size_t> indexes(sizes.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::shuffle(indexes, random_);
  indexes.resize(1000);
  for (const std::size_t index : indexes) ASSERT_TRUE(read_range(index, 0, kReadBytes));
  EXPECT_LE(count_round_trips(), indexes.size() / 4);
  EXPECT_LE(count_predicted_bytes(), std::reduce(sizes.begin(), sizes.end()) * 11 / 10);
}

TEST_F(MissReaderTest, UselessPredictionsCostLittleForEachMiss) {
  constexpr std::size_t kFileCount = 64;
  mount_files(std::vector<std::size_t>(kFileCount, 600 << 10));
  for (std::size_t index = 0; index < kFileCount; ++index) ASSERT_TRUE(read_range(index, 0, 4096));
  EXPECT_LE(count_predicted_bytes(),
            ReadAheadPolicy::kInitialCreditBytes +
                kFileCount * kLinkBytes / ReadAheadPolicy::kMissCreditDivisor);
}

TEST_F(MissReaderTest, EvictedPagesAreLeftToLookupsAndAreLocatedAgain) {
  mount_files({1 << 20, 1 << 20, 1 << 20});
  ASSERT_TRUE(read_range(0, 0, kReadBytes));
  evict_all_pages();
  // Until its segment is retired, a page is still intact at its location.
  ReadAheadPolicy policy;
  const auto read_without_predictions = [&](std::size_t file_index) {
    policy.spend_credit(SIZE_MAX);
    return read_range(file_index, (1 << 20) - kReadBytes, kReadBytes, &policy);
  };
  ASSERT_TRUE(wait_until([&] { return !read_without_predictions(1); }));
  ASSERT_TRUE(chain_->prefetch());
  EXPECT_TRUE(wait_until([&] { return read_without_predictions(2); }));
}

TEST(ReadAheadBuffer, EachKindKeepsItsNewestPagesWithinItsCapacity) {
  ReadAheadBuffer buffer;
  const auto make_page = [](int index) {
    return PageRecord{registry::compute_digest(to_bytes(std::to_string(index))), kPageBytes};
  };
  const auto add_page = [&](int index, PredictionKind kind) {
    buffer.add_page(make_page(index), kind, std::make_unique<std::byte[]>(kPageBytes));
  };
  add_page(0, PredictionKind::neighbour);
  for (int index = 1; index <= 300; ++index) add_page(index, PredictionKind::rest_of_file);
  EXPECT_TRUE(buffer.has_page(make_page(0).digest));
  EXPECT_FALSE(buffer.has_page(make_page(1).digest));
  EXPECT_TRUE(buffer.has_page(make_page(300).digest));
  EXPECT_LE(buffer.get_used_bytes(), ReadAheadBuffer::kCapacityBytes[0] + 2 * kPageBytes);
  EXPECT_GT(buffer.remove_pages_added_before(TimePoint::max()), 0U);
  EXPECT_EQ(buffer.get_used_bytes(), 0U);
}

using RoundTripModel = std::function<double(double byte_count)>;

// Returns the estimate after misses that each load a share of the estimate ahead. `model` returns
// the seconds of a round trip.
double estimate_link_bytes(const RoundTripModel& model) {
  BandwidthDelayEstimator estimator;
  for (int count = 0; count < 2000; ++count) {
    const std::size_t byte_count = count % 3 == 0 ? 4096 : kReadBytes + estimator.get_bytes() / 2;
    const std::chrono::duration<double> duration(model(static_cast<double>(byte_count)));
    estimator.record_round_trip(byte_count, std::chrono::duration_cast<Duration>(duration));
  }
  return static_cast<double>(estimator.get_bytes());
}

TEST(BandwidthDelayEstimator, ApproachesTheProductOfEachLink) {
  for (const auto& [round_trip_s, rate] :
       {std::pair(2.3e-3, 500e6), std::pair(100e-6, 1e9), std::pair(5e-3, 10e6)}) {
    const auto model = [fixed_s = round_trip_s, link_rate = rate](double byte_count) {
      return fixed_s + byte_count / link_rate;
    };
    EXPECT_NEAR(estimate_link_bytes(model), round_trip_s * rate, round_trip_s * rate / 10);
  }
}

TEST(BandwidthDelayEstimator, CountsTheWaitForBusyDevices) {
  const auto model = [count = 0](double byte_count) mutable {
    return (++count % 4 == 0 ? 34e-3 : 2e-3) + byte_count / 500e6;
  };
  EXPECT_NEAR(estimate_link_bytes(model), 5e6, 1e6);
}

TEST(BandwidthDelayEstimator, IgnoresTheBurstsOfASlowLink) {
  const auto model = [count = 0](double byte_count) mutable {
    return 200e-6 + byte_count / (++count % 20 == 0 ? 1e9 : 12e6);
  };
  EXPECT_LT(estimate_link_bytes(model), 16e3);
}

}  // namespace
}  // namespace rackpool::image::testing
