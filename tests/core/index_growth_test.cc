#include "core/fabric/pool_file/pool_file.h"
#include "core/node/access.h"
#include "core/node/member.h"
#include "core/node/pool_resize.h"
#include "core/pool/level_recovery.h"
#include "core/pool/stored_pool.h"
#include "core/rack_fixture.h"
#include "rackpool/page_cache.h"

namespace rackpool::test {
namespace {

class IndexGrowthTest : public RackFixture {
 protected:
  static std::string make_name(std::size_t index) { return "key" + std::to_string(index); }
  static void put_keys(Session& session, std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index)
      ASSERT_THAT(session.put({"a", make_name(index)}, to_bytes(make_value(index, 20))), IsOk());
  }
  // By single lookups, by batches, and by a scan in three parts.
  static void expect_keys(Session& session, std::size_t count) {
    std::vector<std::string> names;
    for (std::size_t index = 0; index < count; ++index) {
      ASSERT_EQ(get_or_throw(session.get_string({"a", names.emplace_back(make_name(index))})),
                make_value(index, 20));
    }
    names.push_back(make_name(count));
    std::vector<Lookup> lookups;
    lookups.reserve(names.size());
    for (const std::string& name : names) lookups.push_back({{"a", name}});
    ASSERT_THAT(session.get_batch(lookups), IsOk());
    EXPECT_THAT(lookups.back().result, FailsWith(ErrorCode::not_found));
    EXPECT_EQ(std::ranges::count_if(lookups, [](const Lookup& lookup) { return !lookup.result; }),
              1);
    names.pop_back();
    std::vector<std::string> scanned;
    const auto visit = [&](const ScanEntry& entry) {
      scanned.emplace_back(entry.key.name);
      return true;
    };
    for (std::uint64_t part = 0; part < 3; ++part) {
      for (std::uint64_t cursor = 0;
           (cursor = get_or_throw(
                session.resume_scan({.part_index = part, .part_count = 3}, cursor, visit))) != 0;) {
      }
    }
    std::ranges::sort(names);
    std::ranges::sort(scanned);
    EXPECT_TRUE(scanned == names) << scanned.size() << " keys were scanned";
  }
  std::uint64_t get_capacity() { return get_status().options.index_capacity; }
  // Zeroes the word at `offset`, as a loss of memory would.
  void zero_word(PoolOffset offset) {
    const PoolFile file = get_or_throw(PoolFile::open_unverified(directory_ / "pool"));
    const std::uint64_t word = 0;
    ASSERT_THAT(file.write_words(offset, {&word, 1}), IsOk());
  }
};

TEST_F(IndexGrowthTest, AFullIndexTakesSixteenTimesItsKeys) {
  create_rack({.index_capacity = 1000, .tenant_quota_percent = 100});
  Node writer_node = join_node(0);
  Session writer = get_or_throw(writer_node.open_session());
  std::size_t count = 0;
  while (writer.put({"a", make_name(count)}, to_bytes(make_value(count, 20)))) ++count;
  ASSERT_THAT(count, testing::AllOf(testing::Ge(1000), testing::Le(2000)));

  Node grower_node = join_node(1);
  Session grower = get_or_throw(grower_node.open_session());
  std::uint64_t reported_bytes = 0;
  ASSERT_THAT(
      grower.grow_index(16'000, [&](std::uint64_t done, std::uint64_t) { reported_bytes = done; }),
      IsOk());
  EXPECT_EQ(reported_bytes, 15'000 * 16);
  put_keys(writer, count, 16'000);

  Node late_node = join_node(2);
  Session reader = get_or_throw(late_node.open_session());
  expect_keys(reader, 16'000);
  EXPECT_EQ(get_capacity(), 16'000);
  EXPECT_EQ(get_or_throw(open_inspector().check()).value_count, 16'000);
  EXPECT_NEAR(get_or_throw(open_inspector().estimate_index_usage()).value_count, 16'000, 1600);
  expect_consistent();
}

TEST_F(IndexGrowthTest, SmallStepsReachSixtyFourTimesTheCapacity) {
  create_rack({.index_capacity = 100});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  std::size_t count = 0;
  for (std::uint64_t capacity = 101; capacity <= 6400; capacity += capacity / 8) {
    ASSERT_THAT(session.grow_index(capacity), IsOk());
    ASSERT_EQ(get_capacity(), capacity);
    put_keys(session, std::exchange(count, capacity * 9 / 10), capacity * 9 / 10);
  }
  expect_keys(session, count);
  EXPECT_THAT(session.grow_index(6401), FailsWith(ErrorCode::full, "at most 6400 keys"));
  expect_consistent();
}

TEST_F(IndexGrowthTest, ARefusalNamesTheSizesAndChangesNothing) {
  create_rack({.index_capacity = 1000});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  EXPECT_THAT(session.grow_index(999),
              FailsWith(ErrorCode::invalid_argument, "is 999, but must be from 1000"));
  for (const std::uint64_t capacity : {kMaxIndexCapacity + 1, UINT64_MAX}) {
    EXPECT_THAT(session.grow_index(capacity),
                FailsWith(ErrorCode::full, "has 1000 and can grow to at most 34359738368"));
  }
  EXPECT_THAT(session.grow_index(4 << 20),
              FailsWith(ErrorCode::full, "from 1000 to 4194304 needs 64"));
  {
    const ReadSection section = session.begin_read();
    EXPECT_THAT(session.grow_index(2000), FailsWith(ErrorCode::invalid_argument));
  }
  EXPECT_THAT(session.grow_index(1000), IsOk());
  EXPECT_EQ(get_capacity(), 1000);
  expect_all_free();
}

TEST_F(IndexGrowthTest, ATenantKeepsItsByteQuota) {
  create_rack({.index_capacity = 1000, .tenant_quota_percent = 25});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const std::string value = make_value(0, 60'000);
  for (std::size_t index = 0; index < 220; ++index) {
    if (index == 200) {
      ASSERT_THAT(session.grow_index(2'000'000), IsOk());
    }
    ASSERT_THAT(session.put({"a", make_name(index)}, to_bytes(value)), IsOk());
  }
}

TEST_F(IndexGrowthTest, ALevelLeavesHeadroomOrNamesASufficientPoolSize) {
  create_rack({.index_capacity = 1000});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const std::string value = make_value(0, 60'000);
  for (std::size_t index = 0; index < 600; ++index)
    ASSERT_THAT(session.put({"a", make_name(index)}, to_bytes(value)), IsOk());
  // 35 MiB of values and a level of 22 MiB fit the pool of 64 MiB, but without headroom.
  constexpr std::uint64_t kCapacity = 22 << 16;
  const Status status = session.grow_index(kCapacity);
  ASSERT_THAT(status, FailsWith(ErrorCode::full, "it needs a pool size of "));
  EXPECT_EQ(get_capacity(), 1000);
  const std::string& message = status.error().message;
  ASSERT_THAT(grow_pool_bytes(session, std::stoull(message.substr(message.rfind(' '))) * kMebibyte),
              IsOk());
  EXPECT_THAT(session.grow_index(kCapacity), IsOk());
}

// The parameter is the index of the directory's damaged word.
class LostDirectoryTest : public IndexGrowthTest, public testing::WithParamInterface<int> {};

TEST_P(LostDirectoryTest, ARestoreRecoversTheValuesOfTheLostLevels) {
  create_rack({.index_capacity = 200, .segment_bytes = 64 << 10});
  Node node = join_node(0);
  {
    Session session = get_or_throw(node.open_session());
    ASSERT_THAT(session.grow_index(4000), IsOk());
    put_keys(session, 0, 2000);
    ASSERT_THAT(session.grow_index(20'000), IsOk());
    put_keys(session, 2000, 6000);
  }
  const auto directories = detail::Access::get_member(node)->layout.level_directories;
  node.leave();
  for (const PoolOffset directory : directories) zero_word(directory + GetParam() * kWordBytes);
  // The restore below repeats one that has ended after this step.
  if (GetParam() == 1) {
    ASSERT_THAT(recover_lost_levels(get_or_throw(PoolFile::open_unverified(directory_ / "pool"))),
                IsOk());
  }
  ASSERT_THAT(restore_pool(directory_ / "pool"), IsOk());
  Node restored_node = join_node(1);
  Session session = get_or_throw(restored_node.open_session());
  expect_keys(session, 6000);
  EXPECT_GE(get_capacity(), 20'000);
  expect_consistent();
}

// The state, the bucket counts of both further levels, and the id of their first segment.
INSTANTIATE_TEST_SUITE_P(, LostDirectoryTest, testing::Values(0, 1, 2, 8));

TEST_F(IndexGrowthTest, ARestoreReportsDamagedSlotsOfLevelsWithoutADirectory) {
  create_rack({.index_capacity = 200});
  Node node = join_node(0);
  {
    Session session = get_or_throw(node.open_session());
    ASSERT_THAT(session.grow_index(4000), IsOk());
    put_keys(session, 0, 2000);
  }
  const Layout layout = detail::Access::get_member(node)->layout;
  node.leave();
  for (const PoolOffset directory : layout.level_directories) zero_word(directory);
  zero_word(layout.levels->get_bucket_offset(1, 0));
  EXPECT_THAT(restore_pool(directory_ / "pool"), FailsWith(ErrorCode::corrupt, "lost at least"));
  const Node restored_node = join_node(1);
  EXPECT_GE(get_or_throw(open_inspector().check()).value_count, 1999);
  expect_consistent();
}

TEST_F(IndexGrowthTest, AnExceptionFromTheProgressCallbackFreesTheSegments) {
  create_rack({.index_capacity = 1000});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  EXPECT_ANY_THROW(std::ignore =
                       session.grow_index(1 << 20, [](auto, auto) { throw std::exception(); }));
  expect_all_free();
  EXPECT_THAT(session.grow_index(1 << 20), IsOk());
}

TEST_F(IndexGrowthTest, ALevelEvictsPagesFromAFullPool) {
  create_rack({.index_capacity = 4096});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  put_keys(session, 0, 100);
  const std::string page = make_value(1, 64 << 10);
  for (int index = 0; index < 1500; ++index)
    std::ignore = page_cache::insert_page(session, {"", make_name(index)}, to_bytes(page));
  ASSERT_LT(get_status().free_segment_bytes, 16 * kMebibyte);
  ASSERT_THAT(session.grow_index(2 << 20), IsOk());
  expect_keys(session, 100);
  ASSERT_THAT(page_cache::evict_all_pages(session), IsOk());
  EXPECT_TRUE(
      wait_until([this] { return get_or_throw(open_inspector().check()).page_count == 0; }));
  expect_consistent();
}

TEST_F(IndexGrowthTest, ExpiredValuesOfEveryLevelAreErased) {
  create_rack({.index_capacity = 200});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  ASSERT_THAT(session.grow_index(40'000), IsOk());
  const ExpiryTime expiry = get_or_throw(session.compute_expiry(1ms));
  for (int index = 0; index < 2000; ++index)
    ASSERT_THAT(session.put({"a", make_name(index)}, to_bytes("value"), {}, expiry), IsOk());
  EXPECT_TRUE(
      wait_until([this] { return get_or_throw(open_inspector().check()).value_count == 0; }));
}

TEST_F(IndexGrowthTest, AStoppedOrRestoredPoolKeepsItsLevels) {
  create_rack({.index_capacity = 200});
  for (const std::uint64_t capacity : {4000, 300'000}) {
    Node node = join_node(0);
    Session session = get_or_throw(node.open_session());
    ASSERT_THAT(session.grow_index(capacity), IsOk());
    put_keys(session, capacity == 4000 ? 0 : 3000, capacity == 4000 ? 3000 : 6000);
  }
  ASSERT_THAT(restore_pool(directory_ / "pool"), IsOk());
  EXPECT_EQ(get_or_throw(load_pool_options(directory_ / "pool")).index_capacity, 300'000);
  Node node = join_node(1);
  Session session = get_or_throw(node.open_session());
  put_keys(session, 6000, 7000);
  expect_keys(session, 7000);
  expect_consistent();
}

TEST_F(IndexGrowthTest, TheChecksumOfAStoppedFileCoversItsLevels) {
  create_rack({.index_capacity = 200});
  Node node = join_node(0);
  ASSERT_THAT(get_or_throw(node.open_session()).grow_index(4000), IsOk());
  const PoolOffset slot = detail::Access::get_member(node)->layout.levels->get_bucket_offset(1, 0);
  node.leave();
  ASSERT_THAT(end_interrupted_session(directory_ / "pool"), IsOk());
  ASSERT_THAT(check_pool_storage(directory_ / "pool"), IsOk());
  zero_word(slot);
  EXPECT_THAT(check_pool_storage(directory_ / "pool"), FailsWith(ErrorCode::corrupt, "is torn"));
}

TEST_F(IndexGrowthTest, AJoinRepairsLostMetadataOfALevel) {
  create_rack({.index_capacity = 200});
  Node first_node = join_node(0);
  Session session = get_or_throw(first_node.open_session());
  ASSERT_THAT(session.grow_index(4000), IsOk());
  put_keys(session, 0, 2000);
  const Layout layout = detail::Access::get_member(first_node)->layout;
  const SegmentId segment = layout.levels->get_segment(0);
  // Each replica in turn is the only intact one.
  for (std::uint32_t replica = 0; replica < 2; ++replica) {
    for (const std::uint64_t position : {std::uint64_t{0}, kWordBytes, kLineBytes})
      zero_word(layout.level_directories[replica] + position);
    zero_word(layout.geometry.get_permission_offset(segment));
    Node node = join_node(1 + replica);
    Session other = get_or_throw(node.open_session());
    put_keys(other, 0, 2000);
    expect_keys(other, 2000);
  }
  for (const PoolOffset directory : layout.level_directories) zero_word(directory + kLineBytes);
  EXPECT_THAT(Node::join({.location = {directory_}, .node_id = NodeId{3}}),
              FailsWith(ErrorCode::corrupt, "directory of the index's levels"));
}

}  // namespace
}  // namespace rackpool::test
