// All nodes of a new rack verify the same pages of its pool file at the same time.
#include <fstream>

#include "core/fabric/pool_file/pool_file.h"
#include "core/pool/port_repair.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

std::uint64_t count_read_calls() {
  std::ifstream statistics("/proc/thread-self/io");
  std::uint64_t value = 0;
  for (std::string name; statistics >> name >> value;) {
    if (name == "syscr:") return value;
  }
  return 0;
}

using FirstJoinTest = RackFixture;

TEST_F(FirstJoinTest, VerificationOfANewPoolReadsNoWordOfASharedPageSeparately) {
  constexpr std::uint32_t kApplicationCount = 900;
  create_rack({.application_count = kApplicationCount});
  const PoolFile file = get_or_throw(PoolFile::open(directory_ / "pool"));
  const std::uint64_t initial_count = count_read_calls();
  if (initial_count == 0) GTEST_SKIP() << "the kernel has no I/O accounting";
  EXPECT_TRUE(verify_lineage(file));
  // Each port has a thread table on pages of its own.
  EXPECT_LT(count_read_calls() - initial_count, 2 * kApplicationCount);
}

}  // namespace
}  // namespace rackpool::test
