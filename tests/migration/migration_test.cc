// The pools that each release has written open with every value, or are refused unchanged.
#include <future>

#include "core/base/file_descriptor.h"
#include "core/fabric/link.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/layout/layout.h"
#include "core/pool/migration/migration.h"
#include "core/pool/migration/released_contents.h"
#include "core/pool/migration/released_users.h"
#include "core/quota/tenant_table.h"
#include "migration/released_fixture.h"

namespace rackpool::migration {
namespace {

class MigrationTest : public testing::WithParamInterface<const char*>, public ReleasedFixture {
 protected:
  MigrationTest() : ReleasedFixture(GetParam()) {}
};

TEST_P(MigrationTest, ConcurrentCallersMigrateOnce) {
  std::array<std::future<Status>, 8> results;
  for (auto& result : results) result = std::async(std::launch::async, migrate_pool, path_);
  for (auto& result : results) EXPECT_THAT(result.get(), IsOk());
  EXPECT_EQ(file_size(path_), get_or_throw(compute_pool_file_bytes(get_status().options)));
  expect_migrated_pool();
}

TEST_P(MigrationTest, TenantsAreCountedBeforeTheFirstJoin) {
  ASSERT_THAT(migrate_pool(path_), IsOk());
  Layout layout{};
  std::vector<std::uint64_t> words;
  {
    const PoolFile file = get_or_throw(PoolFile::open(path_));
    layout = get_or_throw(Layout::parse(file.get_geometry()));
    words.resize(layout.tenant_bucket_count * kTenantBucketBytes / kWordBytes);
    get_or_throw(file.read_words(layout.tenants, words));
  }
  std::int64_t key_count = 0;
  for (std::size_t index = 1 + offsetof(TenantUsage, key_count) / kWordBytes; index < words.size();
       index += kWordsPerLine) {
    key_count +=
        tenant_format::decode_count(layout.tenants + index * kWordBytes, words[index]).value_or(-1);
  }
  EXPECT_EQ(key_count,
            get_or_throw(get_or_throw(Inspector::open({directory_})).check()).value_count);
}

TEST_P(MigrationTest, OldSegmentsAreCleanedAndFreed) {
  Node node = join_migrated_pool();
  Session session = get_or_throw(node.open_session());
  const std::string filler(10'000, 'x');
  for (int count = 0; count < 5000; ++count)
    get_or_throw(session.put({"c", std::to_string(count % 20)}, to_bytes(filler)));
  std::vector<std::pair<std::string, std::string>> keys;
  get_or_throw(session.scan({}, [&](const ScanEntry& entry) {
    keys.emplace_back(entry.key.tenant, entry.key.name);
    return true;
  }));
  if (!name_.starts_with("pages")) expect_values_and_pages(session);
  for (const auto& [tenant, name] : keys) get_or_throw(session.erase({tenant, name}));
  get_or_throw(page_cache::evict_all_pages(session));
  expect_all_free();
  EXPECT_EQ(node.get_counters().damage_count, 0);
}

INSTANTIATE_TEST_SUITE_P(, MigrationTest,
                         testing::Values("default", "few_ports", "sparse", "insert_6075d56",
                                         "pending_6d37236", "committed_1745819", "native_1745819",
                                         "stuck_1745819", "pages_1745819"),
                         [](const auto& test) { return test.param; });

class RefusedMigrationTest : public MigrationTest {};

TEST_P(RefusedMigrationTest, WaitsForTheProcessesOfTheRelease) {
  {
    // The lock of a node.
    const FileDescriptor file(::open(path_.c_str(), O_RDWR | O_CLOEXEC));
    struct flock range = {.l_type = F_RDLCK, .l_start = (off_t{1} << 40) + 1, .l_len = 1};
    ASSERT_EQ(::fcntl(file.get(), F_OFD_SETLK, &range), 0);
    EXPECT_THAT(Node::join({.location = {directory_}}),
                FailsWith(ErrorCode::conflict, "previous release"));
  }
  expect_unchanged_file();
  expect_migrated_pool();
}

TEST_P(RefusedMigrationTest, FileThatWasInUseOnAnotherBootIsRefusedUntilItIsRestored) {
  set_boot_id("another boot");
  EXPECT_THAT(migrate_pool(path_), FailsWith(ErrorCode::corrupt, "rackpool restore"));
  expect_unchanged_file();
  // As if the restore had been killed after its first step.
  ASSERT_THAT(migrate_released_pool(path_, /*is_restoring=*/true), IsOk());
  EXPECT_THAT(migrate_pool(path_), FailsWith(ErrorCode::corrupt, "rackpool restore"));
  ASSERT_THAT(restore_pool(path_), IsOk());
  Node node = join_node(1);
  Session session = get_or_throw(node.open_session());
  expect_values_and_pages(session);
  expect_consistent();
}

TEST_P(RefusedMigrationTest, TruncatedFileIsRefused) {
  std::filesystem::resize_file(path_, released_bytes_.size() - 1);
  EXPECT_THAT(migrate_pool(path_), FailsWith(ErrorCode::corrupt, "truncated"));
}

INSTANTIATE_TEST_SUITE_P(, RefusedMigrationTest, testing::Values("default", "committed_1745819"),
                         [](const auto& test) { return test.param; });

class SparseFormat2Test : public ReleasedFixture {
 protected:
  SparseFormat2Test() : ReleasedFixture("sparse") {}

  void zero_words(const std::function<PoolRange(const Layout&)>& get_range) const {
    const PoolFile file = get_or_throw(PoolFile::open(path_));
    const PoolRange range = get_range(get_or_throw(Layout::parse(file.get_geometry())));
    get_or_throw(file.write_words(range.offset, std::vector<std::uint64_t>(range.size / 8)));
  }
};

// Its empty slots were zero.
TEST_F(SparseFormat2Test, MigratedPoolDetectsLostIndexMemory) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  zero_words([](const Layout& layout) {
    return PoolRange{layout.index.offset, layout.index.bucket_count * kLineBytes};
  });
  EXPECT_THAT(session.get_string({get_tenant(0), get_name(0)}), FailsWith(ErrorCode::corrupt));
}

// Its token counters started at zero.
TEST_F(SparseFormat2Test, MigratedPoolDetectsLostTokenCounters) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  for (std::uint64_t replica = 0; replica < 3; ++replica) {
    zero_words([replica](const Layout& layout) {
      return PoolRange{layout.lock_tokens + replica * layout.replica_stride_bytes,
                       kTokenStripeCount * kLineBytes};
    });
  }
  EXPECT_THAT(session.acquire_lock({"a", "lock"}), FailsWith(ErrorCode::corrupt, "token"));
}

TEST_F(SparseFormat2Test, MigratedPoolDetectsALossOfAllWordsBeforeItsIndex) {
  expect_migrated_pool();
  zero_words([](const Layout& layout) {
    return PoolRange{PoolOffset{0}, to_integer(layout.index.offset)};
  });
  EXPECT_THAT(Node::join({.location = {directory_}}), FailsWith(ErrorCode::corrupt));
}

class KilledRackTest : public ReleasedFixture {
 protected:
  explicit KilledRackTest(const char* name = "committed_1745819") : ReleasedFixture(name) {}

  void write_word(std::uint64_t offset, std::uint64_t word) const {
    get_or_throw(storage_.write_object(layout_.address_space_position + offset, word));
  }
  [[nodiscard]] ReleasedPool open_pool() const {
    return get_or_throw(ReleasedPool::open(storage_));
  }

  const Storage storage_ = get_or_throw(Storage::open(path_, O_RDWR));
  const ReleasedLayout layout_ = open_pool().get_layout();
};

TEST_F(KilledRackTest, TokensThatAreAheadOfTheClockKeepRising) {
  constexpr std::uint64_t kToken = std::uint64_t{1} << 62;
  constexpr std::array<std::uint64_t, 3> kMultipliers{1, 0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9};
  for (std::uint64_t replica = 0; replica < 3; ++replica)
    write_word(layout_.epoch_offset + (66 * replica + 2) * 64, kToken * kMultipliers[replica]);
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  EXPECT_GT(get_or_throw(session.acquire_lock({"a", "lock"})).get_fencing_token(), kToken);
}

TEST_F(KilledRackTest, LostPortWordRepeatsNoIncarnation) {
  write_word(64, 0);
  expect_migrated_pool();
}

// Each kind of damage hits the slots or objects of a few values.
TEST_F(KilledRackTest, NoDamageMakesAKeyAbsentOrWrong) {
  std::vector<IndexEntry> entries =
      get_or_throw(read_released_contents(open_pool(), ScanMode::whole)).entries;
  std::erase_if(entries, [](const IndexEntry& entry) { return entry.type != IndexEntry::value; });
  const auto read_slot = [&](const IndexEntry& entry) {
    return get_or_throw(open_pool().read_array(layout_.index_offset + entry.slot_index * 8, 1))[0];
  };
  constexpr std::size_t kDamageCount = 70;
  for (std::size_t index = 0; index < kDamageCount; ++index) {
    const IndexEntry& entry = entries[index];
    const std::array<std::uint64_t, 5> words{0, read_slot(entry) ^ 1ULL << 50,
                                             read_slot(entry) ^ 1ULL << 46, read_slot(entry) ^ 1,
                                             read_slot(entries[index + 100])};
    if (index % 7 < words.size()) {
      write_word(layout_.index_offset + entry.slot_index * 8, words[index % 7]);
    } else {
      // The checksum of the value, or the sizes in the header.
      write_word(entry.get_offset() + (index % 7 - words.size()) * 8, 0);
    }
  }
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  std::size_t corrupt_count = 0;
  for (int index = 0; index < kKeyCount; ++index) {
    const std::optional<std::string> expected = get_final_value(index);
    const Result<std::string> value = session.get_string({get_tenant(index), get_name(index)});
    if (has_error(value, ErrorCode::corrupt)) {
      corrupt_count += expected ? 1 : 0;
    } else {
      EXPECT_TRUE(expected ? value == *expected : has_error(value, ErrorCode::not_found)) << index;
    }
  }
  EXPECT_GT(corrupt_count, kDamageCount / 2);
  EXPECT_LE(corrupt_count, kDamageCount);
}

class KilledNativeRackTest : public KilledRackTest {
 protected:
  KilledNativeRackTest() : KilledRackTest("native_1745819") {}

  // Each process that uses a regular file records this host.
  static constexpr HostIdentity kFixtureHost{1, 1};
  static constexpr HostIdentity kOtherHost{2, 2};
};

TEST_F(KilledNativeRackTest, AnotherHostMigratesItOnlyAfterAFence) {
  EXPECT_THAT(check_hosts_have_stopped(open_pool(), kFixtureHost), IsOk());
  EXPECT_THAT(check_hosts_have_stopped(open_pool(), {kFixtureHost.machine, 2}), IsOk());
  EXPECT_THAT(check_hosts_have_stopped(open_pool(), kOtherHost),
              FailsWith(ErrorCode::conflict, "node 0 of the previous release"));
  // The words of the first host record.
  const std::uint64_t record = layout_.native_position + (256 << 10) + 3 * 2048 * 8;
  const std::uint64_t off_mark = record + 40;
  const std::uint64_t claim_end_mark = record + 56;
  get_or_throw(storage_.write_object(claim_end_mark, std::uint64_t{0}));
  EXPECT_THAT(check_hosts_have_stopped(open_pool(), kOtherHost),
              FailsWith(ErrorCode::conflict, "a pool process of the previous release"));
  get_or_throw(storage_.write_object(off_mark, ~kFixtureHost.boot));
  EXPECT_THAT(check_hosts_have_stopped(open_pool(), kOtherHost), IsOk());
}

TEST_F(KilledNativeRackTest, PinsBlockTheMigrationUntilTheirHostHasRebooted) {
  write_word(layout_.pin_hosts_offset + 8, kFixtureHost.machine);
  write_word(layout_.pin_planes_offset, 0b10);
  EXPECT_THAT(check_hosts_have_stopped(open_pool(), kFixtureHost),
              FailsWith(ErrorCode::conflict, "zero-copy containers"));
  EXPECT_THAT(check_hosts_have_stopped(open_pool(), {kFixtureHost.machine, 2}), IsOk());
}

// As if the pool process had died after it had logged the round that commits the publish.
TEST_F(KilledNativeRackTest, LastRoundOfTheRedoLogIsApplied) {
  const auto log = get_or_throw(
      storage_.read_array<std::uint64_t>(layout_.native_position + 2 * 4096 + 64, 512));
  const std::uint64_t write_count = log[1];
  ASSERT_GT(write_count, 0);
  for (std::uint64_t index = 0; index < write_count; ++index)
    write_word(log[8 + 2 * index] % (1ULL << 44), 0);
  expect_migrated_pool();
}

class StuckPoolTest : public ReleasedFixture {
 protected:
  StuckPoolTest() : ReleasedFixture("stuck_1745819") {}
};

TEST_F(StuckPoolTest, AcceptsPutsAfterItsMigration) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  for (int count = 0; count < 2 * kFullValueCount; ++count) {
    const int index = count * 7 % kFullValueCount;
    ASSERT_THAT(session.put({"full", std::to_string(index)}, to_bytes(make_full_value(index))),
                IsOk());
  }
  expect_values_and_pages(session);
}

}  // namespace
}  // namespace rackpool::migration
