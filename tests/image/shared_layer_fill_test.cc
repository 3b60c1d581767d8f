// Images with a common layer that start lazily, or are pulled, at the same time.
#include <future>

#include "image/lazy_start_fixture.h"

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

}  // namespace
}  // namespace rackpool::image::testing
