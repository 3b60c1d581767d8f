// A pool replaces one whose file was deleted while a lock was extended.
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

using VanishedPoolTest = RackFixture;

TEST_F(VanishedPoolTest, LockWaitsForTheExtensionOfADeletedPoolInAnotherDirectory) {
  constexpr Key kName{"tenant", "lock"};
  create_rack({.renew_deadline = 1s});
  Node old_node = join_node(0);
  Session old_session = get_or_throw(old_node.open_session());
  Lock lock = get_or_throw(old_session.acquire_lock(kName, 10s));
  const auto start_time = std::chrono::steady_clock::now();
  const Duration extension = get_or_throw(lock.extend());
  std::filesystem::remove(directory_ / "pool");
  const TemporaryDirectory new_directory("/dev/shm");
  ASSERT_THAT(create_pool(new_directory.get_path() / "pool", {.pool_bytes = 16 * kMebibyte}),
              IsOk());
  Node node = get_or_throw(Node::join({.location = {new_directory.get_path()}}));
  Session session = get_or_throw(node.open_session());
  ASSERT_THAT(session.acquire_lock(kName, 0s), IsOk());
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, extension);
}

}  // namespace
}  // namespace rackpool::test
