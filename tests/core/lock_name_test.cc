#include <gtest/gtest-spi.h>

#include <unordered_map>

#include "core/node/access.h"
#include "core/node/member.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

using LockNameTest = RackFixture;

// Returns two names with one fingerprint. About 15,000 names contain such a pair.
std::pair<std::string, std::string> find_colliding_names(const LockTable& locks) {
  std::unordered_map<std::uint64_t, std::string> names;
  while (true) {
    const std::string name = std::to_string(names.size());
    const auto [entry, is_new] =
        names.emplace(get_lock_fingerprint(locks.hash_name({"tenant", name})), name);
    if (!is_new) return {entry->second, name};
  }
}

// Expected to fail; see journal/lock-name-collision.md.
TEST_F(LockNameTest, NamesWithOneFingerprintAreDistinctLocks) {
  // Every name has the same two buckets.
  create_rack({.lock_capacity = 8});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const auto names = find_colliding_names(detail::Access::get_member(node)->locks);
  const Lock first = get_or_throw(session.acquire_lock({"tenant", names.first}));
  const Result<Lock> second = session.acquire_lock({"tenant", names.second}, 0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(second) << second.error().message, "held by another thread");
}

}  // namespace
}  // namespace rackpool::test
