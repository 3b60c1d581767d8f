#include "qualification/torture/load/payload.h"

#include <gtest/gtest.h>

#include <set>

namespace rackpool::torture {
namespace {

std::vector<std::byte> make_value(const ValueHeader& header) {
  std::vector<std::byte> value(header.size);
  fill_value(header, value);
  return value;
}

Outcome verify_bytes(std::uint32_t key, Bytes value) {
  ValueHeader header;
  return verify_value(key, value.size(), value, header);
}

TEST(PayloadTest, DetectsEveryChangedByte) {
  auto value = make_value({.id = 5, .key = 9, .size = 203, .stored_bytes = 150});
  ASSERT_EQ(verify_bytes(9, value), Outcome::ok);
  for (std::byte& byte : value) {
    byte ^= std::byte{0x10};
    EXPECT_EQ(verify_bytes(9, value), Outcome::wrong_bytes) << "offset " << &byte - value.data();
    byte ^= std::byte{0x10};
  }
}

TEST(PayloadTest, DetectsTornTruncatedAndForeignValues) {
  auto value = make_value({.id = 5, .key = 9, .size = 256, .stored_bytes = 256});
  EXPECT_EQ(verify_bytes(9 + kTenantCount, value), Outcome::wrong_bytes);
  EXPECT_EQ(verify_bytes(10, value), Outcome::wrong_tenant);
  EXPECT_EQ(verify_bytes(9, Bytes(value).first(192)), Outcome::wrong_bytes);
  const auto next = make_value({.id = 6, .key = 9, .size = 256, .stored_bytes = 256});
  std::copy_n(next.begin() + 128, 64, value.begin() + 128);
  EXPECT_EQ(verify_bytes(9, value), Outcome::wrong_bytes);
}

TEST(PayloadTest, VerifiesUnalignedPageRanges) {
  std::vector<std::byte> bytes(100);
  SourceContent(1).fill_range(0, bytes);
  for (std::size_t offset = 0; offset < 20; ++offset) {
    const Bytes range = Bytes(bytes).subspan(offset, 61);
    EXPECT_EQ(SourceContent(1).verify_range(offset, range), Outcome::ok);
    EXPECT_EQ(SourceContent(1).verify_range(offset + 8, range), Outcome::wrong_bytes);
    EXPECT_EQ(SourceContent(2).verify_range(offset, range), Outcome::wrong_tenant);
  }
}

TEST(PayloadTest, KeysAreDistinctOnlyThroughTheTenantBoundary) {
  std::set<std::pair<std::string, std::string>> keys;
  std::set<std::string> concatenations;
  for (std::uint32_t index = 0; index < 4096; ++index) {
    const KeyName name(index);
    keys.emplace(name.get_key().tenant, name.get_key().name);
    concatenations.insert(std::string(name.get_key().tenant).append(name.get_key().name));
  }
  EXPECT_EQ(keys.size(), 4096);
  EXPECT_LT(concatenations.size(), 4096);
}

}  // namespace
}  // namespace rackpool::torture
