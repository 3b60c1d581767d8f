// The limits on the reads that wait for a registry.
#include "services/mount/fuse/read_executor.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>

namespace rackpool::mount {
namespace {

TEST(ReadExecutorTest, OnlyTheLargestTenantLosesReadsAtTheLimit) {
  constexpr std::size_t kLayerCount = 40;
  constexpr std::size_t kSmallReadCount = 2000;
  std::atomic<std::size_t> large_drop_count = 0;
  std::atomic<std::size_t> small_drop_count = 0;
  std::promise<void> registry_response;
  const std::shared_future<void> response = registry_response.get_future().share();
  // A read of thread 0 never counts as read-ahead.
  const auto make_read = [&](std::atomic<std::size_t>& drop_count) {
    return DeferredRead{.reply = [&drop_count, response](bool is_dropped) {
      if (!is_dropped) return response.wait();
      ++drop_count;
    }};
  };
  ReadExecutor executor;
  for (std::size_t index = 0; index < ReadExecutor::kMaxReadCount; ++index) {
    executor.submit_read({"large", index % kLayerCount}, make_read(large_drop_count));
  }
  for (std::size_t index = 0; index < kSmallReadCount; ++index) {
    executor.submit_read({"small", kLayerCount}, make_read(small_drop_count));
  }
  EXPECT_GE(large_drop_count, kSmallReadCount);
  EXPECT_EQ(small_drop_count, 0);
  registry_response.set_value();
}

}  // namespace
}  // namespace rackpool::mount
