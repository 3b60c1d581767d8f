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
    EXPECT_EQ(chain.prefetch(), 0);
    const auto image = get_store().list_images("a").value().at(0);
    EXPECT_EQ(image.resident_bytes, image.size_bytes) << "round " << round;
  }
}

TEST_F(PrefetchTest, CountsPagesThatDoNotFitThePool) {
  start_rack(1, 32 << 20);
  const Chain chain = mount_image(0, registry_.push_image("app", {make_layer("a", 36)})).value();
  EXPECT_GT(chain.prefetch().value(), 0);
}

}  // namespace
}  // namespace rackpool::image::testing
