#include "services/mount/idle_trees.h"

#include <gmock/gmock.h>

namespace rackpool::mount {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr std::uint64_t kMebibyte = 1 << 20;
constexpr std::uint64_t kGibibyte = 1 << 30;

class IdleTreesTest : public ::testing::Test {
 protected:
  std::vector<std::string> list_unmounted_tenants() const {
    std::vector<std::string> tenants;
    for (const TreeKey& key : select_trees_to_unmount(trees_, resources_))
      tenants.push_back(key.tenant);
    return tenants;
  }

  std::vector<IdleTree> trees_{{{"old"}, 20h, 10 * kMebibyte}, {{"recent"}, 1h, 10 * kMebibyte}};
  NodeResources resources_{.memory_bytes = 64 * kGibibyte,
                           .available_memory_bytes = 7 * kGibibyte,
                           .file_system_bytes = 6 * kGibibyte};
};

TEST_F(IdleTreesTest, StayUntilMemoryIsShort) {
  EXPECT_THAT(list_unmounted_tenants(), IsEmpty());
  resources_.available_memory_bytes = 6 * kGibibyte;
  EXPECT_THAT(list_unmounted_tenants(), ElementsAre("recent", "old"));
}

TEST_F(IdleTreesTest, OldestIsUnmountedUnderACgroupLimit) {
  resources_.cgroup_limit_bytes = 8 * kGibibyte;
  EXPECT_THAT(list_unmounted_tenants(), ElementsAre("old"));
}

TEST_F(IdleTreesTest, OldestIsUnmountedOnASmallFileSystem) {
  resources_.file_system_bytes = kGibibyte;
  EXPECT_THAT(list_unmounted_tenants(), ElementsAre("old"));
}

TEST_F(IdleTreesTest, OldestIsUnmountedAboveTheCount) {
  trees_.insert(trees_.end(), kMaxIdleTreeCount - 1, {{"small"}, 2h});
  EXPECT_THAT(list_unmounted_tenants(), ElementsAre("old"));
}

TEST_F(IdleTreesTest, TreeOfARemovedImageOrAHugeOneDisplacesNoOther) {
  trees_.push_back({{"removed"}, 10min, 90 * kMebibyte, /*is_worth_keeping=*/false});
  trees_.push_back({{"huge"}, 20min, kGibibyte});
  EXPECT_THAT(list_unmounted_tenants(), ElementsAre("removed", "huge"));
}

TEST(NodeResourcesTest, AreMeasured) {
  const NodeResources resources = NodeResources::measure("/dev/shm");
  EXPECT_GT(resources.available_memory_bytes, 0);
  EXPECT_GT(resources.memory_bytes, resources.available_memory_bytes);
  EXPECT_GT(resources.file_system_bytes, 0);
}

}  // namespace
}  // namespace rackpool::mount
