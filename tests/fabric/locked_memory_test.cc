// mlockall(MCL_FUTURE) must not make a pool's mappings, or their replacements, resident.
#include <sys/mman.h>

#include <fstream>

#include "core/fabric/pool_file/pool_mapping.h"
#include "fabric/child_process.h"
#include "fabric/contract_suite.h"
#include "fabric/temporary_pool.h"

namespace rackpool {
namespace {

std::int64_t read_resident_bytes() {
  std::int64_t total_page_count = 0;
  std::int64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * 4096;
}

TEST(LockedMemory, FenceAndRejoinAllocateNoPoolSizedMemory) {
  if (geteuid() != 0) GTEST_SKIP() << "locking this much memory needs root";
  Geometry geometry = make_test_geometry();
  geometry.segment_shift = 23;
  geometry.segment_count = 32;
  const TemporaryPool pool(geometry);
  ChildProcess child([&] {
    const PoolFile file = PoolFile::open(pool.get_path()).value();
    const auto mapping = PoolMapping::create(file, PoolMapping::Access::read_only).value();
    const std::int64_t max_resident_bytes = read_resident_bytes() + (64 << 20);
    if (mlockall(MCL_FUTURE) != 0) return 1;
    mapping->replace();
    if (mapping->is_intact() || read_resident_bytes() > max_resident_bytes) return 2;
    const auto next_mapping = PoolMapping::create(file, PoolMapping::Access::read_only).value();
    return read_resident_bytes() > max_resident_bytes ? 3 : 0;
  });
  EXPECT_EQ(child.wait_for_exit(), 0);
}

}  // namespace
}  // namespace rackpool
