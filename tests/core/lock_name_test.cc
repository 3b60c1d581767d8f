#include <unordered_map>

#include "core/fabric/pool_file/pool_file.h"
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

TEST_F(LockNameTest, NamesWithOneFingerprintAreDistinctLocks) {
  // Every name has the same two buckets.
  create_rack({.lock_capacity = 8});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const auto names = find_colliding_names(detail::Access::get_member(node)->locks);
  Node other_node = join_node(1);
  Session other_session = get_or_throw(other_node.open_session());
  Lock first = get_or_throw(session.acquire_lock({"tenant", names.first}));
  EXPECT_THAT(other_session.acquire_lock({"tenant", names.second}, 0s), IsOk());
  const Lock second = get_or_throw(session.acquire_lock({"tenant", names.second}, 0s));
  for (const std::string& name : {names.first, names.second})
    EXPECT_THAT(other_session.acquire_lock({"tenant", name}, 0s), FailsWith(ErrorCode::timeout));
  expect_consistent();
  EXPECT_THAT(first.unlock(), IsOk());
  EXPECT_THAT(other_session.acquire_lock({"tenant", names.first}, 0s), IsOk());
  EXPECT_THAT(second.check_held(), IsOk());
}

TEST_F(LockNameTest, StrayNameWordGivesNoLockTwice) {
  create_rack({.lock_capacity = 8});
  Node node = join_node(0);
  Node other_node = join_node(1);
  Session session = get_or_throw(node.open_session());
  Session other_session = get_or_throw(other_node.open_session());
  const PoolFile file = get_or_throw(PoolFile::open(directory_ / "pool"));
  const Layout layout = get_or_throw(Layout::parse(file.get_geometry()));
  const Lock lock = get_or_throw(session.acquire_lock({"tenant", "name"}));
  std::array<std::uint64_t, kPairSlotCount> words{};
  get_or_throw(file.read_words(layout.lock_names, words));
  ASSERT_EQ(std::ranges::count(words, 0), words.size() - 1);
  std::uint64_t& word = *std::ranges::max_element(words);
  const std::uint64_t original = word;
  for (int bit = 0; bit <= 64; ++bit) {
    word = bit == 64 ? 0 : original ^ std::uint64_t{1} << bit;
    get_or_throw(file.write_words(layout.lock_names, words));
    EXPECT_THAT(other_session.acquire_lock({"tenant", "name"}, 0s), FailsWith(ErrorCode::timeout));
  }
}

}  // namespace
}  // namespace rackpool::test
