// A WriteSession's superblock and records, without any executor.
#include "core/fabric/pool_file/write_session.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <cstdlib>

#include "core/base/errors.h"
#include "core/fabric/pool_file/generation_record.h"
#include "rackpool/node.h"
#include "rackpool/pool.h"
#include "support/temporary_directory.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr std::uint64_t kHourNs = std::uint64_t{3600} * 1'000'000'000;

class WriteSessionTest : public testing::Test {
 protected:
  void SetUp() override {
    setenv("RACKPOOL_STATE_DIRECTORY", directory_.get_path().c_str(), 1);
    ASSERT_TRUE(create_pool(path_, {.pool_bytes = 16 << 20}));
  }
  void TearDown() override { unsetenv("RACKPOOL_STATE_DIRECTORY"); }

  [[nodiscard]] Status run_session(FilePreparer prepare_file = nullptr) const {
    RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path_));
    RACKPOOL_ASSIGN(session, WriteSession::begin(file, prepare_file));
    return session->end();
  }
  [[nodiscard]] Superblock get_superblock() const {
    return read_superblock(PoolFile::open_unverified(path_).value()).value();
  }
  [[nodiscard]] std::uint64_t take_token() const {
    Node node = Node::join({.location = {directory_.get_path()}}).value();
    Session session = node.open_session().value();
    return session.acquire_lock({"tenant", "name"}, std::chrono::seconds(10))->get_fencing_token();
  }
  // As if a pool had run while the clock was `offset_ns` ahead. Returns its bound.
  static std::uint64_t record_pool_ahead_of_the_clock(std::uint64_t offset_ns) {
    const std::uint64_t bound = read_clock_token() + offset_ns;
    EXPECT_TRUE(store_generation_record(geteuid(), {1, 1, bound, "/missing"}, false));
    return bound;
  }

  const TemporaryDirectory directory_{fs::temp_directory_path()};
  const fs::path path_ = directory_.get_path() / "pool";
};

TEST_F(WriteSessionTest, NewStoppedAndRestoredPoolsExceedTokensThatAreAheadOfTheClock) {
  fs::remove(path_);
  std::uint64_t bound = record_pool_ahead_of_the_clock(kHourNs);
  ASSERT_TRUE(create_pool(path_, {.pool_bytes = 16 << 20}));
  EXPECT_GT(take_token(), bound);
  ASSERT_TRUE(restore_pool(path_));
  bound = record_pool_ahead_of_the_clock(2 * kHourNs);
  const std::uint64_t token = take_token();
  EXPECT_GT(token, bound);
  EXPECT_GT(read_token_floor(geteuid()), token);

  // The file itself takes the bound to a machine without records.
  fs::remove_all(directory_.get_path() / concatenate("rackpool-generations-", geteuid()));
  ASSERT_TRUE(restore_pool(path_));
  EXPECT_GT(take_token(), token);
}

TEST_F(WriteSessionTest, CopyOfAnUnusedPoolRepeatsNoToken) {
  const fs::path copy_path = directory_.get_path() / "copy";
  fs::copy_file(path_, copy_path);
  const std::uint64_t token = take_token();
  fs::rename(copy_path, path_);
  EXPECT_GT(take_token(), token);
}

TEST_F(WriteSessionTest, InterruptedPreparerRunsAgainButACompletedOneDoesNot) {
  static int call_count;
  call_count = 0;
  const FilePreparer fail_once = [](const PoolFile&) -> Status {
    return ++call_count == 1 ? make_error(ErrorCode::io_error, "interrupted") : Status{};
  };
  ASSERT_TRUE(run_session());
  EXPECT_FALSE(run_session(fail_once));
  {
    const PoolFile file = PoolFile::open(path_).value();
    EXPECT_TRUE(WriteSession::begin(file, fail_once));
  }
  EXPECT_EQ(call_count, 2);
  const std::uint64_t generation = get_superblock().generation;
  EXPECT_TRUE(run_session(fail_once));
  EXPECT_EQ(call_count, 2);
  EXPECT_EQ(get_superblock().generation, generation + 1);
}

TEST_F(WriteSessionTest, CopyThatLacksOneRoundOfAKilledWriterIsStale) {
  const fs::path copy_path = directory_.get_path() / "copy";
  {
    const PoolFile file = PoolFile::open(path_).value();
    const auto session = WriteSession::begin(file, nullptr).value();
    fs::copy_file(path_, copy_path);
    EXPECT_TRUE(has_error(WriteSession::begin(PoolFile::open(copy_path).value(), nullptr),
                          ErrorCode::conflict));
    alignas(kLineBytes) std::array<std::byte, kHeaderPageBytes> page{};
    ASSERT_TRUE(session->record_progress(page.data()));
    ASSERT_TRUE(file.write_bytes(kRoundCountOffset, Bytes(page).subspan(kRoundCountOffset, 8)));
    page = {};
    EXPECT_FALSE(session->record_progress(page.data()));
  }
  EXPECT_THAT(PoolFile::open(copy_path).error().message, HasSubstr("is stale"));
  EXPECT_TRUE(run_session());
}

TEST_F(WriteSessionTest, RestoreReplacesADamagedCopyOfTheSuperblock) {
  ASSERT_TRUE(run_session());
  const std::uint64_t trailer = PoolFileLayout(PoolFile::open(path_)->get_geometry()).trailer;
  for (const std::uint64_t position : {std::uint64_t{0}, trailer}) {
    ASSERT_TRUE(PoolFile::open(path_)->write_bytes(
        position + kSuperblockOffset + offsetof(Superblock, generation), to_bytes("damage")));
    EXPECT_THAT(run_session().error().message, HasSubstr("has a damaged superblock"));
    ASSERT_TRUE(restore_pool(path_));
    EXPECT_TRUE(run_session());
  }
}

TEST_F(WriteSessionTest, OnlyTheOldestRecordsOfMissingFilesAreRemoved) {
  constexpr std::uint64_t kRecordCount = 300;
  ASSERT_TRUE(run_session());
  const Superblock superblock = get_superblock();
  for (std::uint64_t id = 1; id <= kRecordCount; ++id) {
    ASSERT_TRUE(store_generation_record(geteuid(), {id, 1, superblock.token_bound + id, "/missing"},
                                        /*is_durable=*/false));
  }
  remove_obsolete_records(geteuid());
  const auto get_generation = [](std::uint64_t id) {
    return load_generation_record(geteuid(), id)->generation;
  };
  EXPECT_EQ(get_generation(superblock.instance_id), superblock.generation);
  EXPECT_EQ(get_generation(kRecordCount - 256), 0);
  EXPECT_EQ(get_generation(kRecordCount - 255), 1);
}

TEST_F(WriteSessionTest, RecordDirectoryMayNotBeASymbolicLink) {
  fs::create_directory_symlink(
      directory_.get_path(),
      directory_.get_path() / concatenate("rackpool-generations-", geteuid()));
  EXPECT_FALSE(store_generation_record(geteuid(), {1, 1, 1, path_}, /*is_durable=*/false));
  EXPECT_FALSE(fs::exists(directory_.get_path() / "1"));
}

}  // namespace
}  // namespace rackpool
