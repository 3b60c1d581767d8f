#include "services/image/catalog/image_record.h"

#include <gtest/gtest.h>

#include "core/base/checked_optional.h"
#include "services/registry/base64.h"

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

// Written by version 0.2.0 for `rackpool mount --auth-file`.
constexpr std::string_view kReleasedRecordBase64 =
    "qmlhdXRoX2ZpbGVwL3RtcC9jb25maWcuanNvbmhjaGVja3N1bRuVRemecfcN8Wppc19yZW1vdmVk9GhrZXljaGFpbnhj"
    "eyJhdXRocyI6eyIxMjcuMC4wLjE6NDU2NDMiOnsiYXV0aCI6IllXeHBZMlU2Y0dGemMzZHZjbVE9IiwiaWRlbnRpdHl0"
    "b2tlbiI6IiIsInJlZ2lzdHJ5dG9rZW4iOiIifX19ZmxheWVyc4GoZGRhdGFgZ2RpZmZfaWR4R3NoYTI1NjphNTBhMTNk"
    "MmQ5N2QyZWIzZTM1MDBmZjAwMTY5ZjE3ZDFhZGE3MThhMWRjYTRkOTY3YmM3MGU2ODY5NDg5ZWQ3ZmRpZ2VzdHhHc2hh"
    "MjU2OmQ4NzNlNDA3MDYzNjY4NzNiNDgwYzliYmM0MjU0ZTNhODliYzQ2NTI4Y2U5ZTJmYmY2YmU3ZWJkOTk4ODIyYWRq"
    "aGFzX29yaWdpbvVqcGFnZV9jb3VudAFkc2l6ZRiUanNpemVfYnl0ZXMEZHVybHOAb21hbmlmZXN0X2RpZ2VzdHhHc2hh"
    "MjU2OmMxMmU5ZDBjMTA4NjhhZWVkODBiYzRjM2RhY2Y5OTdkMmQwNDNjMDQyOGI3OGMwZjczM2I0MGYyYTllNTIyMDBj"
    "cGlueBxtb3VudCAxMjcuMC4wLjE6NDU2NDMvYXBwOnYxaXJlZmVyZW5jZXYxMjcuMC4wLjE6NDU2NDMvYXBwOnYxaHNl"
    "cXVlbmNlAWZ0ZW5hbnRnZGVmYXVsdA==";

TEST(ImageRecordTest, OpensAReleasedRecordAndAddsRetainedCredentials) {
  const auto bytes = registry::decode_base64(kReleasedRecordBase64);
  const auto released = decode_record(get_checked(bytes));
  ASSERT_TRUE(released);
  ImageRecord record = get_checked(released);
  EXPECT_EQ(record.tenant, "default");
  EXPECT_EQ(record.reference.to_string(), "127.0.0.1:45643/app:v1");
  EXPECT_EQ(record.layers.at(0).size_bytes, 4);
  EXPECT_EQ(record.keychain.get_credentials("127.0.0.1:45643").username, "alice");
  EXPECT_EQ(record.auth_file, "/tmp/config.json");
  EXPECT_FALSE(record.retained_credentials);
  EXPECT_EQ(encode_record(record).find("retained_"), std::string::npos);

  record.retained_credentials = PullCredentials{record.keychain, "/etc/config.json"};
  EXPECT_EQ(decode_record(encode_record(record)).value_or(ImageRecord()).retained_credentials,
            record.retained_credentials);
}

}  // namespace
}  // namespace rackpool::image
