// An image is downloaded once, at any number of tenants, images, repositories and waiters.
#include <future>

#include "core/base/errors.h"
#include "image/store_fixture.h"

namespace rackpool::image::testing {
namespace {

using namespace std::chrono_literals;

class SingleDownloadTest : public StoreFixture {
 protected:
  // Runs `start` for each index on a thread of its own.
  static void expect_concurrent_starts(std::size_t count,
                                       const std::function<Result<Chain>(std::size_t)>& start) {
    std::vector<std::future<Result<Chain>>> chains(count);
    for (std::size_t index = 0; index < count; ++index) {
      chains[index] = std::async(std::launch::async, start, index);
    }
    for (auto& chain : chains) EXPECT_THAT(chain.get(), IsOk());
  }

  const TestLayer layer_ = make_layer("d", 8);
  const registry::Reference reference_ = registry_.push_image("app", {layer_});
};

TEST_F(SingleDownloadTest, WithMoreTenantsAndMountedImagesThanLockWords) {
  constexpr std::size_t kNodeCount = 8;
  constexpr std::size_t kTenantCount = 200;
  lock_capacity_ = 16;
  options_.protection_interval = 1s;
  options_.protected_quota_bytes = 1 << 30;
  options_.stall_timeout = 1h;
  start_rack(kNodeCount);
  const auto small_image = registry_.push_image("small", {TestLayer({make_file("file", "1")})});
  std::deque<Chain> chains;
  for (std::size_t tenant = 0; tenant < kTenantCount; ++tenant) {
    chains.push_back(mount_image(0, small_image, std::to_string(tenant)).value());
  }
  ASSERT_TRUE(
      wait_until([&] { return get_store().get_counters().protected_bytes >= kTenantCount; }));
  registry_.take_layer_bytes();
  expect_concurrent_starts(kNodeCount,
                           [&](std::size_t index) { return start_image(index, reference_); });
  EXPECT_EQ(registry_.take_layer_bytes(), layer_.blob.size());
}

TEST_F(SingleDownloadTest, WithMoreColdImagesThanLockWordsAndPermits) {
  constexpr std::size_t kImageCount = 100;
  lock_capacity_ = 4;
  options_.stall_timeout = 1h;
  start_rack(2);
  std::vector<registry::Reference> references;
  std::uint64_t blob_bytes = 0;
  for (std::size_t index = 0; index < kImageCount; ++index) {
    const TestLayer layer({make_file("file", make_random_bytes(100'000, index))});
    references.push_back(registry_.push_image(concatenate("app", index), {layer}));
    blob_bytes += layer.blob.size();
  }
  expect_concurrent_starts(2 * kImageCount, [&](std::size_t index) {
    return start_image(index % 2, references[index / 2]);
  });
  EXPECT_EQ(registry_.take_layer_bytes(), blob_bytes);
}

TEST_F(SingleDownloadTest, WaitingStartsBlockNoOtherTenantAndOutliveTheFirstCaller) {
  // More than the 1,024 sessions that a node of version 0.1.0 had.
  constexpr std::size_t kStartCount = 1100;
  options_.stall_timeout = 1h;
  options_.retry_timeout = 5s;
  start_rack(1);
  const TestLayer other_layer = make_layer("other", 1);
  const Chain other_chain =
      mount_image(0, registry_.push_image("other", {other_layer}), "b").value();
  std::atomic<bool> is_stalled = false;
  registry_.set_layer_hook([&](const MockRequest&, MockResponse& response) {
    response.stalls = !is_stalled.exchange(true);
    if (response.stalls) response.sent_byte_count = 0;
  });
  registry_.take_layer_bytes();
  std::jthread first_pull([&](std::stop_token stop_token) {
    EXPECT_FALSE(get_store().pull(
        {.tenant = "0", .reference = reference_, .stop_token = std::move(stop_token)}));
  });
  ASSERT_TRUE(wait_until([&] { return is_stalled.load(); }));
  std::atomic<std::size_t> waiting_count = 0;
  std::vector<std::jthread> pulls(kStartCount);
  for (std::size_t index = 0; index < kStartCount; ++index) {
    pulls[index] = std::jthread([&, index] {
      std::once_flag first_report;
      const auto count_waiter = [&](auto) {
        std::call_once(first_report, [&] { ++waiting_count; });
      };
      EXPECT_THAT(get_store().pull({std::to_string(index % 10), reference_, {}, count_waiter}),
                  IsOk());
    });
  }
  EXPECT_TRUE(wait_until([&] { return waiting_count == kStartCount; }));
  EXPECT_THAT(nodes_[0].open_session(), IsOk());
  EXPECT_THAT(verify_files(other_chain, other_layer), IsOk());
  first_pull = {};
  pulls.clear();
  EXPECT_EQ(registry_.take_layer_bytes(), layer_.blob.size());
}

TEST_F(SingleDownloadTest, ForRepositoriesThatShareALayerAndStartTogether) {
  constexpr std::size_t kRepositoryCount = 8;
  start_rack(4);
  std::deque<registry::Reference> references;
  for (std::size_t index = 0; index < kRepositoryCount; ++index) {
    references.push_back(registry_.push_image(concatenate("service", index), {layer_}));
  }
  expect_concurrent_starts(kRepositoryCount, [&](std::size_t index) {
    return start_image(index % 4, references[index], index % 3 == 0 ? "a" : "b");
  });
  // Each proof of access is a request for one byte.
  EXPECT_NEAR(registry_.take_layer_bytes(), layer_.blob.size(), 100);
}

TEST_F(SingleDownloadTest, ForAnotherRepositoryWhileTheLoadPausesForLessThanTenSeconds) {
  start_rack(2);
  const auto is_paused = std::make_shared<std::atomic<bool>>();
  registry_.set_layer_hook([is_paused](const MockRequest&, MockResponse& response) {
    response.before_chunk = [is_paused] {
      if (!is_paused->exchange(true)) std::this_thread::sleep_for(4s);
      return true;
    };
  });
  const auto other_reference = registry_.push_image("other", {layer_});
  auto first = std::async(std::launch::async, [&] { return start_image(0, reference_); });
  EXPECT_TRUE(wait_until([&] { return is_paused->load(); }));
  EXPECT_THAT(start_image(1, other_reference, "b"), IsOk());
  EXPECT_THAT(first.get(), IsOk());
  EXPECT_NEAR(registry_.take_layer_bytes(), layer_.blob.size(), 100);
}

TEST_F(SingleDownloadTest, AccessToLayersOfAnotherRepositoryIsCheckedConcurrently) {
  constexpr std::size_t kLayerCount = 20;
  start_rack(1);
  std::vector<TestLayer> layers;
  layers.reserve(kLayerCount);
  for (std::size_t index = 0; index < kLayerCount; ++index)
    layers.emplace_back(std::vector{make_file(std::to_string(index), "contents")});
  ASSERT_THAT(get_store().pull({"a", registry_.push_image("base", layers)}), IsOk());
  // No request to the new repository is answered until all have arrived.
  const auto request_count = std::make_shared<std::atomic<std::size_t>>();
  registry_.set_layer_hook([=](const MockRequest& request, MockResponse& response) {
    if (!request.target.starts_with("/v2/derived/")) return;
    ++*request_count;
    response.before_chunk = [=] {
      EXPECT_TRUE(wait_until([&] { return *request_count >= kLayerCount; }));
      return true;
    };
  });
  registry_.take_layer_bytes();
  EXPECT_THAT(get_store().pull({"b", registry_.push_image("derived", layers)}), IsOk());
  EXPECT_EQ(registry_.take_layer_bytes(), 2 * kLayerCount);
}

TEST_F(SingleDownloadTest, StartOfAnEvictedImageDownloadsNothingOnAnyNode) {
  options_.protection_interval = 1s;
  start_rack(2);
  ASSERT_THAT(get_store(0).pull({"a", reference_}), IsOk());
  restart_store(0);
  evict_all_pages();
  registry_.take_layer_bytes();
  const Chain chain = start_image(0, reference_).value();
  EXPECT_EQ(registry_.take_layer_bytes(), 0);
  ASSERT_TRUE(wait_until([&] { return get_store(0).get_counters().protected_bytes > 0; }));
  ASSERT_THAT(start_image(1, reference_, "b"), IsOk());
  EXPECT_EQ(registry_.take_layer_bytes(), 0);
}

TEST_F(SingleDownloadTest, ConfigurationIsFetchedOnceForEachRepository) {
  start_rack(2);
  ASSERT_THAT(start_image(0, registry_.push_image("first", {})), IsOk());
  EXPECT_EQ(registry_.count_requests(), 2);
  ASSERT_THAT(start_image(1, registry_.push_image("first", {}), "b"), IsOk());
  EXPECT_EQ(registry_.count_requests(), 3);
  ASSERT_THAT(start_image(1, registry_.push_image("second", {}), "b"), IsOk());
  EXPECT_EQ(registry_.count_requests(), 5);
}

}  // namespace
}  // namespace rackpool::image::testing
