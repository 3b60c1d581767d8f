// Lost memory in the lock tables, and the records that revoked holders leave there.
#include "core/fabric/pool_file/pool_file.h"
#include "core/locks/grant_canary.h"
#include "core/node/access.h"
#include "core/node/member.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

constexpr Key kKey{"tenant", "key"};

class LockRecoveryTest : public RackFixture {
 protected:
  // Every name has the same two buckets.
  void start_nodes(Duration renew_deadline) {
    create_rack({.lock_capacity = 8, .renew_deadline = renew_deadline});
    for (const std::uint32_t id : {0, 1}) {
      nodes_.push_back(join_node(id));
      sessions_.push_back(get_or_throw(nodes_.back().open_session()));
    }
  }

  void zero_lock_tables() {
    const PoolFile file = get_or_throw(PoolFile::open(directory_ / "pool"));
    const Layout layout = get_or_throw(Layout::parse(file.get_geometry()));
    const std::vector<std::uint64_t> zeros(layout.locks.bucket_count * kWordsPerLine);
    for (const PoolOffset table : {layout.lock_grants, layout.locks.offset, layout.lock_names})
      get_or_throw(file.write_words(table, zeros));
  }

  std::vector<Node> nodes_;
  std::vector<Session> sessions_;
};

// One of the locks is in a bucket's last slot, whose grant is the canary.
TEST_F(LockRecoveryTest, HoldersKeepTheirLocksAfterTheTablesAreLost) {
  constexpr std::size_t kLockCount = kPairSlotCount - 1;
  start_nodes(2s);
  std::vector<Lock> locks;
  locks.reserve(kPairSlotCount);
  for (std::size_t index = 0; index < kLockCount; ++index)
    locks.push_back(get_or_throw(sessions_[0].acquire_lock({"tenant", std::to_string(index)})));
  zero_lock_tables();
  for (std::size_t index = 0; index < kLockCount; ++index) {
    for (Session& session : sessions_) {
      EXPECT_THAT(session.acquire_lock({"tenant", std::to_string(index)}, 0s),
                  FailsWith(ErrorCode::timeout));
    }
  }
  EXPECT_THAT(sessions_[1].acquire_lock(kKey, 0s), IsOk());
  for (std::size_t index = 0; index < kLockCount; ++index) {
    EXPECT_THAT(locks[index].unlock(), IsOk());
    EXPECT_THAT(sessions_[1].acquire_lock({"tenant", std::to_string(index)}, 0s), IsOk());
  }
  EXPECT_THAT(get_or_throw(open_inspector().check()).problems,
              testing::Contains(testing::HasSubstr("lock word")));
}

TEST_F(LockRecoveryTest, LostExtensionOfARevokedHolderStillExcludes) {
  start_nodes(2s);
  Lock lock = get_or_throw(sessions_[0].acquire_lock(kKey));
  const TimePoint start_time = std::chrono::steady_clock::now();
  const Duration extension = get_or_throw(lock.extend());
  nodes_[0].leave();
  zero_lock_tables();
  EXPECT_THAT(sessions_[1].acquire_lock(kKey, 0s), IsOk());
  EXPECT_GE(std::chrono::steady_clock::now(), start_time + extension);
}

TEST_F(LockRecoveryTest, TablesWithoutCanariesBecomeUsableInsideReadSections) {
  start_nodes(1s);
  zero_lock_tables();
  EXPECT_TRUE(wait_until([&] {
    const ReadSection section = sessions_[0].begin_read();
    return sessions_[0].acquire_lock(kKey).has_value();
  }));
  expect_consistent();
}

// Inside a read section, a wait for the extension would fail with `timeout`.
TEST_F(LockRecoveryTest, ExtensionOfARevokedHolderBlocksNoOtherLock) {
  start_nodes(30s);
  Lock lock = get_or_throw(sessions_[0].acquire_lock(kKey));
  ASSERT_THAT(lock.extend(), IsOk());
  nodes_[0].leave();
  const ReadSection section = sessions_[1].begin_read();
  // The attempt erases the lock word, and leaves the grant.
  EXPECT_THAT(sessions_[1].acquire_lock(kKey), FailsWith(ErrorCode::timeout));
  std::vector<Lock> locks;
  locks.reserve(kPairSlotCount);
  for (std::size_t index = 0; index < kPairSlotCount - 1; ++index)
    locks.push_back(get_or_throw(sessions_[1].acquire_lock({"tenant", std::to_string(index)})));
  EXPECT_THAT(sessions_[1].acquire_lock(kKey), FailsWith(ErrorCode::timeout));
}

}  // namespace
}  // namespace rackpool::test
