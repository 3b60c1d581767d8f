#include "image/store_fixture.h"

namespace rackpool::image::testing {
namespace {

using PrefetchTest = StoreFixture;

// From the second refetch on, the node's spill file has the pages.
TEST_F(PrefetchTest, StoresPagesThatTheNodeHasSpilled) {
  start_rack(1);
  const Chain chain = mount_image(0, registry_.push_image("app", {make_layer("a", 4)})).value();
  for (int round = 0; round < 4; ++round) {
    evict_all_pages();
    EXPECT_THAT(chain.prefetch(), IsOk());
    const auto image = get_store().list_images("a").value().at(0);
    EXPECT_EQ(image.resident_bytes, image.size_bytes) << "round " << round;
  }
}

TEST_F(PrefetchTest, FailsIfPagesDoNotFitThePool) {
  start_rack(1, 32 << 20);
  const Chain chain = mount_image(0, registry_.push_image("app", {make_layer("a", 36)})).value();
  EXPECT_THAT(chain.prefetch(), FailsWith(ErrorCode::full, "no space for"));
}

}  // namespace
}  // namespace rackpool::image::testing
