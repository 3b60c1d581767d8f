// Images with a common layer that start lazily, or are pulled, at the same time.
#include <future>
#include <thread>

#include "image/lazy_start_fixture.h"
#include "image/merged_tree.h"
#include "support/manual_clock.h"

namespace rackpool::image::testing {
namespace {

using namespace std::chrono_literals;

class SharedLayerFillTest : public LazyStartFixture {
 protected:
  SharedLayerFillTest() {
    options_.stall_timeout = 1h;
    start_rack(3);
  }

  registry::Reference push_app(const TestLayer& own_layer) {
    registry::Reference reference = push_indexed_image("app", {base_layer_, own_layer});
    reference.tag = own_layer.digest.to_hex();
    registry_.set_document("app", "manifests/" + reference.tag,
                           registry_.get_document("app", "manifests/latest"));
    return reference;
  }

  const TestLayer base_layer_ = make_layer("base", 3);
  const TestLayer first_layer_ = make_layer("first", 1);
  const TestLayer second_layer_ = make_layer("second", 1);
};

TEST_F(SharedLayerFillTest, FillsAndAPullOfSeveralTenantsDownloadItOnce) {
  const auto first_reference = push_app(first_layer_);
  const auto second_reference = push_app(second_layer_);
  const TestLayer pulled_layer = make_layer("pulled", 1);
  const auto pulled_reference = registry_.push_image("app", {base_layer_, pulled_layer});
  hold_blob(base_layer_.digest);
  const Chain first = start_image(0, first_reference).value();
  wait_for_held_request();
  const Chain second = start_image(1, second_reference, "b").value();
  auto pull = std::async([&] { return get_store(2).pull({"c", pulled_reference}); });
  // Each attempts the larger base layer first.
  EXPECT_TRUE(wait_until([&] {
    return count_blob_bytes(second_layer_.digest) != 0 &&
           count_blob_bytes(pulled_layer.digest) != 0;
  }));
  release_blobs();
  EXPECT_THAT(pull.get(), IsOk());
  EXPECT_THAT(wait_until_verified(0, first), IsOk());
  EXPECT_THAT(wait_until_verified(1, second), IsOk());
  EXPECT_THAT(verify_files(second, base_layer_), IsOk());
  EXPECT_LT(count_blob_bytes(base_layer_.digest), 1.5 * base_layer_.blob.size());
}

TEST_F(SharedLayerFillTest, PendingFillReadsTheLayerThatAnotherHasLoaded) {
  const auto first_reference = push_app(first_layer_);
  const auto second_reference = push_app(second_layer_);
  hold_blob(base_layer_.digest);
  const Chain first = start_image(0, first_reference).value();
  wait_for_held_request();
  hold_blob(second_layer_.digest);
  const Chain second = start_image(1, second_reference).value();
  release_blob(base_layer_.digest);
  EXPECT_THAT(wait_until_verified(0, first), IsOk());
  EXPECT_TRUE(wait_until(
      [&] { return !read_file(second, "base/2-1048576", /*is_cached=*/true).value().empty(); }));
  EXPECT_TRUE(second.is_filling());
  EXPECT_LT(count_blob_bytes(base_layer_.digest), 1.5 * base_layer_.blob.size());
}

class SlowTransferTest : public LazyStartFixture {
 protected:
  SlowTransferTest() {
    static ManualClock clock;
    options_.refetch_clock = clock_ = &clock;
    start_rack(2);
  }
  ~SlowTransferTest() override { *is_released_ = true; }

  // Until `is_released_`, the start pack stalls, and the layer arrives at 40 KiB/s. Without
  // `serves_spans`, requests for spans fail.
  void throttle_registry(bool serves_spans) {
    registry_.set_layer_hook([=, is_released = is_released_, pack = statement_.pack.digest,
                              layer = layer_](const MockRequest& request, MockResponse& response) {
      if (request.target.ends_with(pack.to_string())) {
        response.before_chunk = [is_released] {
          while (!*is_released) std::this_thread::sleep_for(10ms);
          return true;
        };
      }
      if (!request.target.ends_with(layer.digest.to_string())) return;
      if (!serves_spans && response.body.size() > 1 && response.body.size() < layer.blob.size())
        response = {.status = 503};
      response.before_chunk = [is_released] {
        if (!*is_released) std::this_thread::sleep_for(100ms);
        return true;
      };
    });
  }

  // Returns whether a read that is older than `retry_timeout` reaches its second poll.
  bool wait_for_extended_timeout(const Chain& chain) {
    const MergedTree tree(chain.get_tree());
    std::array<std::byte, 1> byte{};
    const ImageRange range = tree.find_file("base/2-1048576").value()->get_range(500'000, byte);
    return wait_until([&] {
      // A read fails as a repeat unless there was progress 500 ms after the previous timeout.
      clock_->advance_time(1s);
      std::this_thread::sleep_for(300ms);
      int poll_count = 0;
      const Status status = chain.read(range, clock_->get_time() - 2 * options_.retry_timeout,
                                       [&] { return ++poll_count < 2; });
      return poll_count == 2 && has_error(status, ErrorCode::not_found);
    });
  }

  void expect_extension_by_other_load(const std::string& loading_repository) {
    const auto pulled_reference = registry_.push_image(loading_repository, {layer_});
    const auto reference = push_indexed_image("app", {layer_});
    throttle_registry(/*serves_spans=*/false);
    auto pull = std::async([&] { return get_store(0).pull({"b", pulled_reference}); });
    EXPECT_TRUE(wait_until([&] { return registry_.take_layer_bytes() != 0; }));
    EXPECT_TRUE(wait_for_extended_timeout(start_image(1, reference).value()));
    *is_released_ = true;
    EXPECT_THAT(pull.get(), IsOk());
  }

  ManualClock* clock_ = nullptr;
  const TestLayer layer_ = make_layer("base", 4);
  const std::shared_ptr<std::atomic<bool>> is_released_ = std::make_shared<std::atomic<bool>>();
};

TEST_F(SlowTransferTest, LoadFromTheSameRepositoryExtendsTheReadTimeout) {
  expect_extension_by_other_load("app");
}

TEST_F(SlowTransferTest, LoadFromAnotherRepositoryExtendsTheReadTimeout) {
  expect_extension_by_other_load("other");
}

TEST_F(SlowTransferTest, FetchOfASpanExtendsTheReadTimeout) {
  const auto reference = push_indexed_image("app", {layer_}, {.packed_paths = {"base/0-1048576"}});
  throttle_registry(/*serves_spans=*/true);
  EXPECT_TRUE(wait_for_extended_timeout(start_image(0, reference).value()));
}

}  // namespace
}  // namespace rackpool::image::testing
