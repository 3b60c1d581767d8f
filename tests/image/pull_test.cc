#include <fstream>
#include <future>

#include "core/base/errors.h"
#include "image/merged_tree.h"
#include "image/store_fixture.h"
#include "services/image/catalog/load_limiter.h"
#include "services/image/storage/pool_access.h"

namespace rackpool::image::testing {
namespace {

using namespace std::chrono_literals;

class PullTest : public StoreFixture {
 protected:
  // Makes the next layer request deliver a part of the blob and then nothing more.
  void stall_next_download() {
    registry_.set_layer_hook([this](const MockRequest&, MockResponse& response) {
      if (is_stalled_.exchange(true)) return;
      response.sent_byte_count = response.body.size() / 2;
      response.stalls = true;
    });
  }

  std::atomic<bool> is_stalled_{false};
};

TEST_F(PullTest, SecondNodeFetchesNoLayer) {
  start_rack(2);
  const std::vector layers{make_layer("a", 2), make_layer("b", 1)};
  const auto reference = registry_.push_image("app", layers);
  std::vector<LayerProgress> progress;
  const PullRequest request{.tenant = "a", .reference = reference, .on_progress = [&](auto layers) {
                              progress.assign(layers.begin(), layers.end());
                            }};
  const Image image = get_store(0).pull(request).value();
  EXPECT_EQ(image.chain_id, registry::compute_chain_id(layers[0].diff_id, layers[1].diff_id));
  EXPECT_EQ(progress.at(0).state, LayerState::loaded);
  EXPECT_EQ(progress.at(0).fetched_bytes, layers[0].blob.size());
  EXPECT_EQ(registry_.take_layer_bytes(), layers[0].blob.size() + layers[1].blob.size());

  ASSERT_THAT(get_store(1).pull(request), IsOk());
  EXPECT_EQ(progress.at(1).state, LayerState::cached);
  const Chain chain = get_store(1).open_chain("a", image.chain_id).value();
  EXPECT_THAT(verify_files(chain, layers[0]), IsOk());
  EXPECT_THAT(verify_files(chain, layers[1]), IsOk());
  const Chain prefix = get_store(1).open_chain("a", image.layers[0].chain_id).value();
  EXPECT_THAT(verify_files(prefix, layers[0]), IsOk());
  EXPECT_THAT(verify_files(prefix, layers[1]), FailsWith(ErrorCode::not_found, ""));
  EXPECT_EQ(registry_.take_layer_bytes(), 0);
}

TEST_F(PullTest, ThirtyTwoNodesFetchAColdImageOnce) {
  constexpr std::size_t kNodeCount = 32;
  options_.stall_timeout = 60s;
  start_rack(kNodeCount, 512 << 20);
  std::vector<TestLayer> layers;
  std::uint64_t image_bytes = 0;
  for (int index = 0; index < 12; ++index) {
    image_bytes += layers.emplace_back(make_layer(std::to_string(index), 1)).blob.size();
  }
  const auto reference = registry_.push_image("app", layers);
  std::vector<std::future<Status>> results(kNodeCount);
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    results[index] = std::async(std::launch::async, [&, index] {
      return mount_image(index, reference).and_then([&](const Chain& chain) {
        return verify_files(chain, layers[index % layers.size()]);
      });
    });
  }
  for (auto& result : results) EXPECT_THAT(result.get(), IsOk());
  EXPECT_EQ(registry_.take_layer_bytes(), image_bytes);
}

TEST_F(PullTest, AnotherNodeLoadsTheOtherLayersAndTakesOverAStalledOne) {
  options_.stall_timeout = 500ms;
  start_rack(2);
  const std::vector layers{make_layer("a", 2), make_layer("b", 1)};
  stall_next_download();
  std::jthread stalled_pull([&](std::stop_token stop_token) {
    EXPECT_THAT(get_store(0).pull({.tenant = "a",
                                   .reference = registry_.push_image("app", {layers[0]}),
                                   .stop_token = std::move(stop_token)}),
                FailsWith(ErrorCode::unavailable, "cancelled"));
  });
  ASSERT_TRUE(wait_until([&] { return is_stalled_.load(); }));
  const Chain chain = mount_image(1, registry_.push_image("app", layers)).value();
  EXPECT_THAT(verify_files(chain, layers[0]), IsOk());
  EXPECT_EQ(get_store(1).get_counters().layer_load_count, 2);
}

TEST_F(PullTest, LoadThatMakesProgressKeepsItsLockBeyondTheStallTimeout) {
  constexpr Duration kStallTimeout = 1s;
  start_rack(2);
  std::atomic<int> load_count{0};
  std::atomic<bool> is_loaded{false};
  const auto load = [&](const std::function<void()>& report_progress) -> Status {
    ++load_count;
    for (Duration elapsed{}; elapsed < 3 * kStallTimeout; elapsed += 10ms) {
      std::this_thread::sleep_for(10ms);
      report_progress();
    }
    is_loaded = true;
    return {};
  };
  const auto run_load = [&](Node& node) {
    EXPECT_THAT(
        PoolAccess(node, {}).run_single_flight({.name = "layer",
                                                .is_loaded = [&] { return is_loaded.load(); },
                                                .load = load,
                                                .stall_timeout = kStallTimeout}),
        IsOk());
  };
  std::jthread other_node([&] { run_load(nodes_[1]); });
  run_load(nodes_[0]);
  other_node.join();
  EXPECT_EQ(load_count, 1);
}

TEST_F(PullTest, PullSurvivesAFenceDuringItsDownload) {
  start_rack(2);
  const TestLayer layer = make_layer("a", 4);
  const auto reference = registry_.push_image("app", {layer});
  std::atomic<bool> is_cut{false};
  registry_.set_layer_hook([&](const MockRequest&, MockResponse&) {
    if (!is_cut.exchange(true)) inject_fault(0, LinkFault::cut);
  });
  auto chain = std::async(std::launch::async, [&] { return mount_image(0, reference); });
  ASSERT_TRUE(wait_until([&] { return nodes_[0].get_counters().fence_count > 0; }));
  inject_fault(0, LinkFault::heal);
  EXPECT_THAT(verify_files(chain.get().value(), layer), IsOk());
  EXPECT_THAT(verify_files(mount_image(1, reference).value(), layer), IsOk());
}

TEST_F(PullTest, ImageWith127LayersAndRepeatedLayers) {
  start_rack(1);
  const TestLayer repeated({make_file("repeated", "again")});
  std::vector<TestLayer> layers;
  layers.reserve(127);
  for (int index = 0; index < 127; ++index) {
    layers.push_back(index % 3 == 0 ? repeated
                                    : TestLayer({make_file(".wh.repeated"),
                                                 make_file(concatenate("d/", index), "text")}));
  }
  const Chain chain = mount_image(0, registry_.push_image("app", layers)).value();
  EXPECT_THAT(verify_files(chain, repeated), IsOk());
  EXPECT_EQ(MergedTree(chain.get_tree()).find_file("d").value()->children.size(), 84);
  EXPECT_EQ(get_store().get_counters().layer_load_count, 85);
}

TEST_F(PullTest, ImageWithoutLayersHasAnEmptyRoot) {
  start_rack(1);
  const Chain chain = mount_image(0, registry_.push_image("app", {})).value();
  EXPECT_TRUE(MergedTree(chain.get_tree()).get_files().empty());
}

TEST_F(PullTest, MismatchedLayersAreRefusedAndPoisonNothing) {
  start_rack(2);
  const TestLayer genuine({make_file("file", "genuine")});
  const TestLayer forged({make_file("file", "forgery")});
  TestLayer wrong_digest = forged;
  wrong_digest.digest = genuine.digest;
  wrong_digest.diff_id = genuine.diff_id;
  TestLayer wrong_diff_id = forged;
  wrong_diff_id.diff_id = genuine.diff_id;
  TestLayer truncated = genuine;
  truncated.blob.resize(truncated.blob.size() / 2);
  const auto expect_refusals = [&](std::size_t index) {
    const auto mount_layer = [&](const char* name, const TestLayer& layer) {
      return mount_image(index, registry_.push_image(name, {layer}), "b");
    };
    registry_.set_password("genuine", "secret");
    EXPECT_THAT(mount_layer("digest", wrong_digest),
                FailsWith(ErrorCode::corrupt, "digest mismatch"));
    EXPECT_THAT(mount_layer("diff", wrong_diff_id),
                FailsWith(ErrorCode::corrupt, "diffID mismatch"));
    EXPECT_THAT(mount_layer("short", truncated), FailsWith(ErrorCode::corrupt, "truncated"));
    EXPECT_THAT(get_store(index).open_chain("b", genuine.diff_id),
                FailsWith(ErrorCode::not_found, ""));
    EXPECT_TRUE(get_store(index).list_images("b").value().empty());
  };
  expect_refusals(0);
  const auto keychain = registry_.set_password("genuine", "secret");
  const auto reference = registry_.push_image("genuine", {genuine});
  EXPECT_THAT(verify_files(mount_image(0, reference, "a", keychain).value(), genuine), IsOk());
  ASSERT_THAT(mount_image(0, registry_.push_image("diff", {forged}), "c"), IsOk());
  expect_refusals(1);
  EXPECT_THAT(verify_files(mount_image(1, reference, "a", keychain).value(), genuine), IsOk());
}

TEST_F(PullTest, KnowingADigestGrantsNothing) {
  start_rack(1);
  const TestLayer layer = make_layer("secret", 1);
  const auto reference = registry_.push_image("private", {layer});
  const Chain chain =
      mount_image(0, reference, "a", registry_.set_password("private", "a")).value();
  const auto is_denied = FailsWith(ErrorCode::access_denied, "");
  EXPECT_THAT(mount_image(0, reference, "b"), is_denied);
  // The tenant's own earlier pull does not replace the registry's answer either.
  EXPECT_THAT(mount_image(0, reference, "a"), is_denied);
  EXPECT_THAT(mount_image(0, registry_.push_image("own", {layer}, false), "b"), is_denied);
  EXPECT_THAT(get_store().open_chain("b", layer.diff_id), FailsWith(ErrorCode::not_found, ""));

  // A repository that claims to have the blob, but sends other bytes.
  TestLayer pretended = layer;
  pretended.blob.assign(layer.blob.size(), '\0');
  EXPECT_THAT(mount_image(0, registry_.push_image("lying", {pretended}), "b"),
              FailsWith(ErrorCode::corrupt, "digest mismatch"));
  // The same on another registry, with the path of the private repository.
  TestRegistry other_registry;
  EXPECT_THAT(mount_image(0, other_registry.push_image("private", {layer}, false), "b"), is_denied);
  EXPECT_THAT(verify_files(chain, layer), IsOk());
}

TEST_F(PullTest, TenantWithItsOwnCopyDownloadsOnceAndSharesTheStorage) {
  start_rack(2);
  const TestLayer layer = make_layer("base", 2);
  ASSERT_THAT(
      mount_image(0, registry_.push_image("a", {layer}), "a", registry_.set_password("a", "a")),
      IsOk());
  const std::uint64_t referenced_bytes = inspector_->check().value().referenced_bytes;
  registry_.take_layer_bytes();
  const auto reference = registry_.push_image("b", {layer});
  EXPECT_THAT(verify_files(mount_image(0, reference, "b").value(), layer), IsOk());
  EXPECT_THAT(verify_files(mount_image(1, reference, "b").value(), layer), IsOk());
  EXPECT_NEAR(registry_.take_layer_bytes(), layer.blob.size(), 10);
  EXPECT_LT(inspector_->check().value().referenced_bytes, referenced_bytes + (100 << 10));
}

TEST_F(PullTest, AccessToTheFirstRepositoryAvoidsTheDownloadForThatTenantOnly) {
  start_rack(1);
  const TestLayer layer = make_layer("base", 1);
  const auto keychain = registry_.set_password("base", "a");
  ASSERT_THAT(mount_image(0, registry_.push_image("base", {layer}), "a", keychain), IsOk());
  registry_.take_layer_bytes();
  const auto derived = registry_.push_image("derived", {layer});
  EXPECT_THAT(verify_files(mount_image(0, derived, "a", keychain).value(), layer), IsOk());
  EXPECT_LT(registry_.take_layer_bytes(), 10);
  ASSERT_THAT(mount_image(0, derived, "b"), IsOk());
  EXPECT_GE(registry_.take_layer_bytes(), layer.blob.size());
}

TEST_F(PullTest, ConcurrentLoadsAreLimitedAndBlockNoOtherTenantOrNode) {
  constexpr std::size_t kPermitCount = LoadLimiter::kSharedPermitCount + 1;
  options_.stall_timeout = 1h;
  start_rack(2);
  std::atomic<std::size_t> stalled_count = 0;
  std::atomic<bool> is_stalling = true;
  registry_.set_layer_hook([&](const MockRequest&, MockResponse& response) {
    if (!is_stalling) return;
    ++stalled_count;
    response.sent_byte_count = 1;
    response.stalls = true;
  });
  const auto push_image = [&](const std::string& name) {
    return registry_.push_image(name, {TestLayer({make_file(name, name)})});
  };
  std::vector<std::jthread> stalled_pulls;
  stalled_pulls.reserve(kPermitCount);
  for (std::size_t index = 0; index < kPermitCount; ++index) {
    stalled_pulls.emplace_back([&, index](std::stop_token stop_token) {
      EXPECT_FALSE(get_store().pull({.tenant = "a",
                                     .reference = push_image("slow" + std::to_string(index)),
                                     .stop_token = std::move(stop_token)}));
    });
  }
  ASSERT_TRUE(wait_until([&] { return stalled_count == kPermitCount; }));
  is_stalling = false;
  const auto start_pull = [&](const registry::Reference& reference) {
    return std::async(std::launch::async, [=, this] { return get_store().pull({"a", reference}); });
  };
  const auto reference = push_image("first");
  auto first_pull = start_pull(reference);
  auto second_pull = start_pull(push_image("second"));
  EXPECT_EQ(first_pull.wait_for(300ms), std::future_status::timeout);

  EXPECT_THAT(get_store().pull({"b", push_image("other")}), IsOk());
  EXPECT_THAT(get_store(1).pull({"b", reference}), IsOk());
  EXPECT_THAT(first_pull.get(), IsOk());
  EXPECT_EQ(second_pull.wait_for(0s), std::future_status::timeout);
  stalled_pulls.pop_back();
  EXPECT_THAT(second_pull.get(), IsOk());
}

TEST(LoadLimiterTest, BoundsTheLoadsOfAnyNumberOfTenants) {
  LoadLimiter limiter;
  std::vector<std::unique_ptr<LoadLimiter::Permit>> permits;
  for (int tenant = 0; tenant < 1000; ++tenant) {
    if (auto permit = limiter.try_acquire(std::to_string(tenant)))
      permits.push_back(std::move(permit));
  }
  EXPECT_EQ(permits.size(), LoadLimiter::kSharedPermitCount + LoadLimiter::kReservedPermitCount);
  permits.pop_back();
  EXPECT_NE(limiter.try_acquire("next"), nullptr);
}

TEST_F(PullTest, StalledRepositoryDelaysNoOther) {
  options_.stall_timeout = 1h;
  start_rack(1);
  const TestLayer layer = make_layer("base", 2);
  stall_next_download();
  const std::jthread stalled_pull([&](std::stop_token stop_token) {
    EXPECT_FALSE(get_store().pull({.tenant = "b",
                                   .reference = registry_.push_image("slow", {layer}),
                                   .stop_token = std::move(stop_token)}));
  });
  ASSERT_TRUE(wait_until([&] { return is_stalled_.load(); }));
  EXPECT_THAT(verify_files(mount_image(0, registry_.push_image("fast", {layer})).value(), layer),
              IsOk());
}

TEST_F(PullTest, CredentialsDoNotReachThePool) {
  start_rack(1, 32 << 20);
  const auto keychain = registry_.set_password("app", "unusual-password");
  ASSERT_THAT(mount_image(0, registry_.push_image("app", {make_layer("a", 1)}), "a", keychain),
              IsOk());
  const std::string pool = concatenate(std::ifstream(directory_ / "pool").rdbuf());
  EXPECT_NE(pool.find("0-5000"), std::string::npos);
  EXPECT_EQ(pool.find("unusual-password"), std::string::npos);
  EXPECT_EQ(pool.find(keychain.serialize()), std::string::npos);
  EXPECT_EQ(std::filesystem::status(directory_ / "0").permissions(),
            std::filesystem::perms::owner_all);
}

}  // namespace
}  // namespace rackpool::image::testing
