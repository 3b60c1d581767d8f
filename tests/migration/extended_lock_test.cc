// The extension of a lock in a released pool outlasts that pool.
#include "core/base/runtime.h"
#include "core/pool/attached_nodes.h"
#include "core/pool/migration/migration.h"
#include "core/pool/migration/released_pool.h"
#include "migration/released_fixture.h"

namespace rackpool::migration {
namespace {

class ExtendedLockTest : public ReleasedFixture {
 protected:
  static constexpr std::chrono::milliseconds kLockExtension{1500};

  ExtendedLockTest() : ReleasedFixture("committed_1745819") {
    const Storage storage = get_or_throw(Storage::open(path_, O_RDWR));
    const ReleasedLayout layout = get_or_throw(ReleasedPool::open(storage)).get_layout();
    get_or_throw(storage.write_object(layout.address_space_position + layout.lock_extensions_offset,
                                      std::uint64_t{2}));
  }

  const TimePoint start_time_ = get_system_runtime().get_time();
};

TEST_F(ExtendedLockTest, MigrationWaitsForTheExtension) {
  ASSERT_THAT(migrate_pool(path_), IsOk());
  EXPECT_GE(get_system_runtime().get_time() - start_time_, kLockExtension);
}

TEST_F(ExtendedLockTest, EndOfTheSessionWaitsForTheExtension) {
  ASSERT_THAT(end_released_session(path_), IsOk());
  EXPECT_GE(get_system_runtime().get_time() - start_time_, kLockExtension);
}

TEST_F(ExtendedLockTest, DeletionWaitsForTheExtension) {
  const AttachedNodes nodes(path_);
  std::filesystem::remove(path_);
  ASSERT_THAT(nodes.fence_all_nodes(), IsOk());
  EXPECT_GE(get_system_runtime().get_time() - start_time_, kLockExtension);
}

}  // namespace
}  // namespace rackpool::migration
