#include "services/mount/prefetch/read_ahead_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>

#include "core/node/section_byte_budget.h"

namespace rackpool::mount {
namespace {

using CachedRead = image::Chain::CachedRead;

constexpr std::size_t kMebibyte = 1 << 20;

struct BatchStatistics {
  std::size_t batch_count = 0;
  std::size_t max_batch_bytes = 0;
  std::size_t max_concurrent_count = 0;
  std::size_t correct_reply_count = 0;
};

// No batch ends before all reads are queued, as on a link with a long round trip.
BatchStatistics run_queue(std::size_t read_count, std::size_t read_bytes, std::size_t byte_budget) {
  BatchStatistics statistics;
  std::mutex mutex;
  std::size_t concurrent_count = 0;
  std::promise<void> submission;
  const std::shared_future<void> is_submitted = submission.get_future();
  const auto get_byte = [&](const CachedRead& read) {
    return static_cast<std::byte>(read.range.offset / read_bytes);
  };
  const auto read_bulk = [&](std::span<CachedRead> reads) {
    std::unique_lock lock(mutex);
    ++statistics.batch_count;
    statistics.max_batch_bytes = std::max(statistics.max_batch_bytes, reads.size() * read_bytes);
    statistics.max_concurrent_count = std::max(statistics.max_concurrent_count, ++concurrent_count);
    lock.unlock();
    is_submitted.wait();
    for (const CachedRead& read : reads) std::ranges::fill(read.range.output, get_byte(read));
    lock.lock();
    --concurrent_count;
    return std::optional(byte_budget);
  };
  const auto reply = [&](const CachedRead& read) {
    const MutableBytes output = read.range.output;
    const std::scoped_lock lock(mutex);
    if (output.size() == read_bytes && output.front() == get_byte(read) &&
        output.back() == get_byte(read)) {
      ++statistics.correct_reply_count;
    }
  };
  {
    ReadAheadQueue queue(read_bulk);
    for (std::size_t index = 0; index < read_count; ++index)
      queue.submit_read({nullptr, 0, index * read_bytes, read_bytes, reply});
    submission.set_value();
  }
  return statistics;
}

TEST(ReadAheadQueueTest, BatchesGrowToTheSectionBudget) {
  const BatchStatistics statistics = run_queue(1024, 64 << 10, 8 * kMebibyte);
  EXPECT_EQ(statistics.correct_reply_count, 1024);
  EXPECT_EQ(statistics.max_batch_bytes, 8 * kMebibyte);
  // Two batches begin with the initial budget.
  EXPECT_LE(statistics.batch_count, 2 + 8);
}

TEST(ReadAheadQueueTest, SlowLinkHasAtMostTwoBatchesOfTheInitialBudget) {
  const BatchStatistics statistics = run_queue(1024, 64 << 10, SectionByteBudget::kMinBytes);
  EXPECT_EQ(statistics.correct_reply_count, 1024);
  EXPECT_LE(statistics.max_batch_bytes, SectionByteBudget::kInitialBytes);
  EXPECT_LE(statistics.max_concurrent_count, 2);
}

TEST(ReadAheadQueueTest, ReadAboveTheBudgetIsABatchOfItsOwn) {
  const BatchStatistics statistics = run_queue(8, kMebibyte, SectionByteBudget::kMinBytes);
  EXPECT_EQ(statistics.correct_reply_count, 8);
  EXPECT_EQ(statistics.batch_count, 8);
}

TEST(ReadAheadQueueTest, SmallReadsShareBatchesOfABoundedCount) {
  const BatchStatistics statistics = run_queue(4096, 4096, 8 * kMebibyte);
  EXPECT_EQ(statistics.correct_reply_count, 4096);
  EXPECT_EQ(statistics.max_batch_bytes, 512 * 4096);
  EXPECT_LE(statistics.batch_count, 2 + 8);
}

// The running batches wait until all reads are queued.
class BlockedQueueTest : public testing::Test {
 protected:
  void submit_reads(const image::Chain* chain, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index)
      queue_->submit_read({chain, 0, 0, kMebibyte, [](const CachedRead&) {}});
  }

  // Returns the chain of each read that has had its lookup, in their order.
  std::vector<const image::Chain*> finish_reads() {
    submission_.set_value();
    queue_.reset();
    return chains_;
  }

  std::promise<void> submission_;
  std::shared_future<void> is_submitted_ = submission_.get_future();
  std::mutex mutex_;
  std::vector<const image::Chain*> chains_;
  std::unique_ptr<ReadAheadQueue> queue_ =
      std::make_unique<ReadAheadQueue>([this](std::span<CachedRead> reads) {
        is_submitted_.wait();
        const std::scoped_lock lock(mutex_);
        for (const CachedRead& read : reads) chains_.push_back(read.chain);
        return std::optional(kMebibyte);
      });
};

TEST_F(BlockedQueueTest, ChainsTakeTurns) {
  // The queue only compares the address.
  const auto* const other_chain = reinterpret_cast<const image::Chain*>(this);
  submit_reads(nullptr, 100);
  submit_reads(other_chain, 2);
  const std::vector<const image::Chain*> chains = finish_reads();
  ASSERT_EQ(chains.size(), 102);
  // One of the two threads may be preempted with a read of `other_chain`.
  EXPECT_LT(std::ranges::find(chains, other_chain) - chains.begin(), 8);
}

TEST_F(BlockedQueueTest, NoLookupBeginsAfterTheDeadline) {
  submit_reads(nullptr, 100);
  queue_->set_deadline(std::chrono::steady_clock::now());
  EXPECT_LE(finish_reads().size(), 2);
}

}  // namespace
}  // namespace rackpool::mount
