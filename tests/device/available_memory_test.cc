// The memory that a device may allocate, with the files of both cgroup versions.
#include <gtest/gtest.h>

#include <fstream>

#include "core/base/cgroup_limit.h"
#include "support/temporary_directory.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;

class AvailableMemoryTest : public testing::Test {
 protected:
  void SetUp() override { write_file("proc/meminfo", "MemTotal: 8 kB\nMemAvailable: 4 kB\n"); }

  void write_file(const fs::path& name, std::string_view text) const {
    const fs::path path = root_.get_path() / name;
    fs::create_directories(path.parent_path());
    std::ofstream(path) << text;
  }
  [[nodiscard]] std::uint64_t read_bytes(MemoryHeadroom headroom = MemoryHeadroom::none) const {
    return read_available_memory_bytes(headroom, root_.get_path());
  }

  const TemporaryDirectory root_{fs::temp_directory_path()};
};

TEST_F(AvailableMemoryTest, MachineBoundsAProcessWithoutALimit) {
  EXPECT_EQ(read_bytes(), 4096);
  EXPECT_EQ(read_bytes(MemoryHeadroom::full), 0);
}

TEST_F(AvailableMemoryTest, Version2CountsTheUnreclaimableUsageOfAnAncestor) {
  write_file("proc/self/cgroup", "0::/slice/unit\n");
  write_file("sys/fs/cgroup/slice/memory.max", "1000\n");
  write_file("sys/fs/cgroup/slice/memory.current", "900\n");
  write_file("sys/fs/cgroup/slice/memory.stat",
             "file 700\nshmem 500\ninactive_file 150\nactive_file 50\nslab_reclaimable 7\n");
  write_file("sys/fs/cgroup/slice/unit/memory.max", "max\n");
  EXPECT_EQ(read_bytes(), 307);
  write_file("sys/fs/cgroup/slice/memory.current", "2000\n");
  EXPECT_EQ(read_bytes(), 0);
}

TEST_F(AvailableMemoryTest, Version1CountsTheUnreclaimableUsage) {
  write_file("proc/self/cgroup", "4:memory:/unit\n0::/\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  write_file("sys/fs/cgroup/memory/unit/memory.limit_in_bytes", "1000\n");
  write_file("sys/fs/cgroup/memory/unit/memory.usage_in_bytes", "900\n");
  write_file("sys/fs/cgroup/memory/unit/memory.stat",
             "inactive_file 1\ntotal_cache 700\ntotal_inactive_file 150\ntotal_active_file 50\n");
  EXPECT_EQ(read_bytes(), 300);
}

}  // namespace
}  // namespace rackpool
