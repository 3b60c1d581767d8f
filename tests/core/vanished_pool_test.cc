// A pool replaces one whose file was deleted while a lock was extended.
#include "core/pool/creation/shard_plan.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

constexpr Key kName{"tenant", "lock"};

class VanishedPoolTest : public RackFixture {
 protected:
  // `replace_pool` returns once the new pool can grant the lock.
  void expect_wait_for_extension(Duration renew_deadline,
                                 const std::function<void()>& replace_pool) {
    create_rack({.renew_deadline = renew_deadline});
    Node old_node = join_node(0);
    Session old_session = get_or_throw(old_node.open_session());
    Lock lock = get_or_throw(old_session.acquire_lock(kName, 10s));
    const auto start_time = std::chrono::steady_clock::now();
    const Duration extension = get_or_throw(lock.extend());
    std::filesystem::remove(directory_ / "pool");
    replace_pool();
    EXPECT_GE(std::chrono::steady_clock::now() - start_time, extension);
  }

  static void acquire_lock_in_new_pool() {
    const TemporaryDirectory new_directory("/dev/shm");
    ASSERT_THAT(create_pool(new_directory.get_path() / "pool", {.pool_bytes = 16 * kMebibyte}),
                IsOk());
    Node node = get_or_throw(Node::join({.location = {new_directory.get_path()}}));
    Session session = get_or_throw(node.open_session());
    ASSERT_THAT(session.acquire_lock(kName, 0s), IsOk());
  }
};

TEST_F(VanishedPoolTest, LockWaitsForTheExtensionOfADeletedPoolInAnotherDirectory) {
  expect_wait_for_extension(1s, acquire_lock_in_new_pool);
}

TEST_F(VanishedPoolTest, LockWaitsForALongExtensionOfADeletedPoolInAnotherDirectory) {
  expect_wait_for_extension(2s, acquire_lock_in_new_pool);
}

TEST_F(VanishedPoolTest, RootShardOfANewPoolWaitsForTheExtensionOfADeletedPool) {
  expect_wait_for_extension(1s, [] {
    const ShardMap map = get_or_throw(create_shard_map({.pool_bytes = 16 * kMebibyte}, 3));
    std::vector<std::byte> memory(to_integer(map.geometry.get_end_offset()));
    ASSERT_THAT(fill_initial_memory(map, kRootShard, memory.data()), IsOk());
  });
}

}  // namespace
}  // namespace rackpool::test
