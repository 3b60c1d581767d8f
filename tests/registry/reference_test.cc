#include "registry/client_fixture.h"

namespace rackpool::registry::testing {
namespace {

constexpr const char* kDigestOfAbc =
    "sha256:ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

TEST(DigestTest, MatchesPublishedVector) {
  Hasher hasher;
  hasher.update(to_bytes("a"));
  hasher.update(to_bytes("bc"));
  EXPECT_EQ(hasher.finish().to_string(), kDigestOfAbc);
  EXPECT_EQ(hasher.finish(), compute_digest({}));
  EXPECT_EQ(Digest::parse(kDigestOfAbc).value(), compute_digest(to_bytes("abc")));
}

TEST(ReferenceTest, ExpandsNamesAsDockerDoes) {
  const std::string digest = kDigestOfAbc;
  const std::map<std::string, std::string> cases = {
      {"debian", "docker.io/library/debian:latest"},
      {" debian:12\r\n", "docker.io/library/debian:12"},
      {"team/app:V1.0_a-b", "docker.io/team/app:V1.0_a-b"},
      {"index.docker.io/debian", "docker.io/library/debian:latest"},
      {"localhost/app", "localhost/app:latest"},
      {"localhost:5000", "docker.io/library/localhost:5000"},
      {"Registry.Example:5000/a/b__c/d--e.f", "registry.example:5000/a/b__c/d--e.f:latest"},
      {"[::1]:5000/app", "[::1]:5000/app:latest"},
      {"app@" + digest, "docker.io/library/app@" + digest},
      {"host:1/app:v1@" + digest, "host:1/app:v1@" + digest}};
  for (const auto& [text, expected] : cases) {
    const auto reference = Reference::parse(text);
    ASSERT_THAT(reference, IsOk()) << text;
    EXPECT_EQ(reference->to_string(), expected);
    EXPECT_TRUE(Reference::parse(expected) == *reference);
  }
}

TEST(ReferenceTest, RefusesInvalidText) {
  for (const std::string& text : std::vector<std::string>{"",
                                                          "Debian",
                                                          "app:",
                                                          "app:-x",
                                                          "app:a?b",
                                                          "a//b",
                                                          "a/",
                                                          "/a",
                                                          "h.example/../a",
                                                          "a___b",
                                                          "a b",
                                                          "h.example:0/a",
                                                          "h.example:65536/a",
                                                          "h.example:/a",
                                                          "h#.example/a",
                                                          "[::1/a",
                                                          "app@",
                                                          "app@sha256:abc",
                                                          "app@sha512:" + std::string(64, 'a'),
                                                          "app@sha256:" + std::string(64, 'A'),
                                                          "a\r\nHost: b",
                                                          std::string("a\0b", 3),
                                                          std::string(256, 'a'),
                                                          "a:" + std::string(129, 'a')}) {
    EXPECT_THAT(Reference::parse(text),
                FailsWith(ErrorCode::invalid_argument, "invalid image reference"))
        << text;
  }
}

TEST(ReferenceTest, KeepsEmbeddedPasswordOutOfError) {
  for (const char* text : {"alice:secret@h.example/app", "https://alice:secret@h.example"}) {
    EXPECT_THAT(Reference::parse(text).error().message,
                ::testing::Not(::testing::HasSubstr("secret")));
  }
}

}  // namespace
}  // namespace rackpool::registry::testing
