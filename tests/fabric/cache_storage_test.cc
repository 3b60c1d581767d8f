#include "core/fabric/cache/cache_storage.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <latch>
#include <mutex>
#include <thread>

namespace rackpool {
namespace {

using namespace std::chrono_literals;

TEST(CacheStorageTest, WaiterForAGroupLockDoesNotPoll) {
  SequenceLock lock;
  std::latch waiter_started(1);
  lock.lock();
  const auto start_time = std::chrono::steady_clock::now();
  const std::jthread waiter([&] {
    waiter_started.count_down();
    const std::scoped_lock guard(lock);
    rusage usage{};
    ASSERT_EQ(getrusage(RUSAGE_THREAD, &usage), 0);
    EXPECT_LT(usage.ru_nvcsw, (std::chrono::steady_clock::now() - start_time) / 1ms);
  });
  waiter_started.wait();
  std::this_thread::sleep_for(100ms);
  lock.unlock();
}

TEST(CacheStorageTest, LoadWithoutTheLockNeverReturnsAnotherFramesBytes) {
  constexpr std::size_t kFrameBytes = 4096;
  const CacheStorage storage(kFrameBytes, PoolOffset{2 * kFrameBytes});
  const CacheChunk chunk = storage.get_chunk(PoolOffset{0}, kFrameBytes);
  const CacheChunk conflicting_chunk = storage.get_chunk(PoolOffset{kFrameBytes}, kFrameBytes);
  std::atomic<bool> is_writer_finished = false;
  const std::jthread writer([&] {
    for (int round = 0; round < 20'000; ++round) {
      for (const CacheChunk& filled_chunk : {conflicting_chunk, chunk}) {
        const std::scoped_lock guard(filled_chunk.group->lock);
        std::memset(filled_chunk.lines, static_cast<int>(filled_chunk.tag), kFrameBytes);
        filled_chunk.set_tags(filled_chunk.tag);
      }
    }
    is_writer_finished = true;
  });
  const std::vector<std::byte> expected(kFrameBytes, static_cast<std::byte>(chunk.tag));
  std::vector<std::byte> output(kFrameBytes);
  while (!is_writer_finished) {
    if (chunk.try_load_resident(output.data())) {
      ASSERT_EQ(output, expected);
    }
  }
  EXPECT_FALSE(conflicting_chunk.try_load_resident(output.data()));
  EXPECT_TRUE(chunk.try_load_resident(output.data()));
  EXPECT_EQ(output, expected);
}

}  // namespace
}  // namespace rackpool
