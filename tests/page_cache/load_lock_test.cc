#include "page_cache/page_fixture.h"

namespace rackpool::test {
namespace {

class LoadLockTest : public RackFixture {
 protected:
  static constexpr std::size_t kNameCount = 1000;

  // Tries kNameCount names, which is more than the table has words.
  static std::vector<LoadLock> fill_lock_table(Session& session) {
    std::vector<LoadLock> locks;
    for (std::size_t index = 0; index < kNameCount; ++index) {
      auto lock =
          page_cache::acquire_load_lock(session, {"t", std::to_string(index)}, {.timeout = {}});
      if (lock) locks.push_back(std::move(lock->value()));
    }
    return locks;
  }
};

TEST_F(LoadLockTest, FullTableGrantsNoLockUntilAWordIsFree) {
  create_rack({.lock_capacity = 8});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  std::vector<LoadLock> locks = fill_lock_table(session);
  EXPECT_LT(locks.size(), kNameCount);
  EXPECT_THAT(page_cache::acquire_load_lock(session, {"t", "next"}, {.timeout = 10ms}),
              FailsWith(ErrorCode::timeout, "table is full"));
  locks.clear();
  EXPECT_TRUE(get_or_throw(page_cache::acquire_load_lock(session, {"t", "next"}, {.timeout = {}})));
}

TEST_F(LoadLockTest, WaiterTakesTheWordOfAStalledHolderInAFullTable) {
  create_rack({.lock_capacity = 8});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const std::vector<LoadLock> stalled_locks = fill_lock_table(session);
  const auto lock =
      get_or_throw(page_cache::acquire_load_lock(session, {"t", "next"}, {.stall_timeout = 20ms}));
  EXPECT_TRUE(lock);
  EXPECT_THAT(page_cache::acquire_load_lock(session, {"t", "next"}, {.timeout = {}}),
              FailsWith(ErrorCode::timeout));
}

}  // namespace
}  // namespace rackpool::test
