#include "services/image/catalog/image_record.h"

#include <gtest/gtest.h>

namespace rackpool::image {
namespace {

TEST(ImageRecordTest, KeepsARegistryWhoseNameHasOneLabel) {
  for (const char* name : {"Build/app", "Build/team/app:v1", "localhost/app", "team/app", "app"}) {
    const ImageRecord record{.tenant = "a", .reference = registry::Reference::parse(name).value()};
    EXPECT_EQ(decode_record(encode_record(record)).value_or(ImageRecord()).reference,
              record.reference)
        << name;
  }
}

}  // namespace
}  // namespace rackpool::image
