#include <gtest/gtest.h>

#include <locale>

#include "core/base/errors.h"

namespace rackpool::test {
namespace {

struct GroupedDigits : std::numpunct<char> {
  [[nodiscard]] std::string do_grouping() const override { return "\3"; }
};

// A revocation lists the threads of a process under such a path.
TEST(LocaleTest, PathsHaveNoDigitGrouping) {
  const std::locale previous = std::locale::global({std::locale::classic(), new GroupedDigits});
  EXPECT_EQ(concatenate("/proc/", 12345, "/task"), "/proc/12345/task");
  std::locale::global(previous);
}

}  // namespace
}  // namespace rackpool::test
