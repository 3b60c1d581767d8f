// Reading a value that is absent ends the process, in every build.
#include <gtest/gtest.h>

#include "services/registry/reference.h"

namespace rackpool::registry {
namespace {

TEST(UncheckedAccessDeathTest, FailedResultAborts) {
  Result<Reference> result = Reference::parse("scheme://app");
  EXPECT_DEATH(std::ignore = *result, "invalid image reference");
  EXPECT_DEATH(std::ignore = std::as_const(result)->tag, "invalid image reference");
}

TEST(UncheckedAccessDeathTest, EmptyOptionalAborts) {
  EXPECT_DEATH(std::ignore = *Reference::parse("app")->digest, "Assertion");
}

}  // namespace
}  // namespace rackpool::registry
