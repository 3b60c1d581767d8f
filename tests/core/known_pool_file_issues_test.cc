// Known issues of replaced and torn pool files. The assertion inside each EXPECT_NONFATAL_FAILURE
// is expected to fail.
#include <gtest/gtest-spi.h>

#include "core/fabric/pool_file/pool_file.h"
#include "core/layout/layout.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

using KnownPoolFileIssueTest = RackFixture;

// The same holds for a pool on another machine, which has no record of the extension.
TEST_F(KnownPoolFileIssueTest, LockWaitsForTheExtensionOfAPoolThatVanishesAfterItsCreation) {
  constexpr Key kName{"tenant", "lock"};
  create_rack({.renew_deadline = 30s});
  const TemporaryDirectory new_directory("/dev/shm");
  ASSERT_THAT(create_pool(new_directory.get_path() / "pool", {.pool_bytes = 16 * kMebibyte}),
              IsOk());
  Node node = get_or_throw(Node::join({.location = {new_directory.get_path()}}));
  Session session = get_or_throw(node.open_session());
  Node old_node = join_node(0);
  Session old_session = get_or_throw(old_node.open_session());
  Lock lock = get_or_throw(old_session.acquire_lock(kName, 10s));
  const auto start_time = std::chrono::steady_clock::now();
  const Duration extension = get_or_throw(lock.extend());
  std::filesystem::remove(directory_ / "pool");
  const bool has_second_holder = session.acquire_lock(kName, 0s).has_value() &&
                                 std::chrono::steady_clock::now() - start_time < extension;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_second_holder), "has_second_holder");
}

TEST_F(KnownPoolFileIssueTest, RestoreOfATornFileServesNoPartOfAnAtomicPublish) {
  constexpr std::array kKeys{Key{"tenant", "first"}, Key{"tenant", "second"}};
  create_rack({.index_capacity = 1024});
  const PoolFile file = get_or_throw(PoolFile::open_unverified(directory_ / "pool"));
  const BucketArray index = get_or_throw(Layout::parse(file.get_geometry())).index;
  std::array<std::vector<std::uint64_t>, 2> slots;
  {
    Node node = join_node(0);
    Session session = get_or_throw(node.open_session());
    for (const int version : {0, 1}) {
      const std::string value = std::to_string(version);
      std::array<Write, 2> writes{{{kKeys[0], to_bytes(value)}, {kKeys[1], to_bytes(value)}}};
      ASSERT_THAT(session.put_atomic(writes), IsOk());
      slots[version].resize(index.bucket_count * kWordsPerLine);
      get_or_throw(file.read_words(index.offset, slots[version]));
    }
  }
  // One slot is older than the other.
  const auto [older, newer] = std::ranges::mismatch(slots[0], slots[1]);
  *newer = *older;
  get_or_throw(file.write_words(index.offset, slots[1]));
  ASSERT_THAT(restore_pool(directory_ / "pool"), IsOk());
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const Result<std::string> first = session.get_string(kKeys[0]);
  const Result<std::string> second = session.get_string(kKeys[1]);
  const bool is_partial = first && second && *first != *second;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_partial), "is_partial");
}

}  // namespace
}  // namespace rackpool::test
