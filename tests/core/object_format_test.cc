#include "core/index/object_format.h"

#include <gtest/gtest.h>

#include <random>

namespace rackpool {
namespace {

// The input ends with its allocation, so the address sanitizer reports a load beyond it.
TEST(ObjectFormatTest, HashOfEachSizeEqualsXxh3) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is reproducible.
  for (std::size_t size = 0; size <= 2 * kMaxMediumHashBytes + 1; ++size) {
    std::vector<std::byte> buffer(size % 7 + size, std::byte{0xff});
    const Bytes input = std::span(buffer).last(size);
    ASSERT_EQ(hash_bytes(input), XXH3_64bits(input.data(), size)) << size;
    for (std::byte& byte : buffer) byte = static_cast<std::byte>(random());
    ASSERT_EQ(hash_bytes(input), XXH3_64bits(input.data(), size)) << size;
  }
}

TEST(ObjectFormatTest, SetFieldsEqualsAssigningEachBitField) {
  const std::string text(kMaxKeyBytes, 'x');
  for (int field_mask = 0; field_mask < 32; ++field_mask) {
    const auto select_value = [&](int field, std::uint64_t maximum) {
      return (field_mask >> field & 1) * maximum;
    };
    const Key key{{text.data(), select_value(0, kMaxTenantBytes)},
                  {text.data(), select_value(1, kMaxKeyBytes)}};
    ObjectHeader expected = make_header(key, select_value(2, kMaxValueBytes));
    expected.incarnation = select_value(3, kIncarnationMask);
    expected.is_unconditional = select_value(4, 1);
    auto header = std::bit_cast<ObjectHeader>(std::array{0UL, kAllOnes, kAllOnes, 0UL});
    header.set_fields(key, expected.value_size, Incarnation{select_value(3, kIncarnationMask)},
                      expected.is_unconditional != 0);
    EXPECT_EQ(std::memcmp(&header, &expected, sizeof header), 0) << field_mask;
  }
}

}  // namespace
}  // namespace rackpool
