// The stop and the start of a pool in memory, with a kill or an I/O error at each file system call,
// and a reboot.
#include <gmock/gmock.h>

#include <fstream>

#include "core/base/snapshot_names.h"
#include "core/fabric/pool_file/session_record.h"
#include "core/fabric/pool_file/write_session.h"
#include "core/pool/pool_counters.h"
#include "core/pool/stored_pool.h"
#include "rackpool/pool.h"
#include "support/system_call_faults.h"
#include "support/temporary_directory.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;

// The second parameter tells whether the snapshot is retained.
class PoolSnapshotTest : public testing::TestWithParam<std::tuple<SystemCallFault, bool>> {
 protected:
  void SetUp() override {
    setenv("RACKPOOL_STATE_DIRECTORY", directory_.get_path().c_str(), 1);
    fs::create_directory(snapshot_directory_);
    fs::create_directory_symlink(snapshot_directory_, path_.native() + kSnapshotLinkSuffix);
    if (std::get<bool>(GetParam()))
      std::ofstream(snapshot_directory_ / kRetentionMarkerName).put('\n');
    ASSERT_TRUE(
        create_pool(path_, {.pool_bytes = 16 << 20, .node_count = 1, .application_count = 1}));
  }

  void TearDown() override {
    remove_pool();
    unsetenv("RACKPOOL_STATE_DIRECTORY");
  }

  // The session stays open, as after a kill of its executor.
  [[nodiscard]] Status start_pool() const {
    RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path_));
    RACKPOOL_TRY(WriteSession::begin(file, raise_tokens_of_stopped_file));
    return {};
  }

  [[nodiscard]] Status stop_pool() const {
    RACKPOOL_TRY(end_interrupted_session(path_));
    return save_pool_snapshot(path_);
  }

  [[nodiscard]] Superblock load_superblock() const {
    return read_superblock(PoolFile::open_unverified(path_).value()).value();
  }

  void remove_pool() const {
    if (!fs::exists(path_)) return;
    SessionRecord::remove_if_unused(geteuid(), load_superblock().instance_id);
    fs::remove(path_);
  }

  [[nodiscard]] Status load_pool() const { return load_pool_snapshot(snapshot_path_, path_); }

  // Calls `run_step` with a function that injects the fault into each call in turn.
  template <typename Step>
  void inject_at_each_call(Step run_step) {
    int call_index = 0;
    for (bool is_injected = true; is_injected && !HasFailure(); ++call_index) {
      SCOPED_TRACE(call_index);
      run_step([&](const std::function<Status()>& operation) {
        const FaultedRun run = run_with_fault(std::get<SystemCallFault>(GetParam()), call_index,
                                              [&] { return operation().has_value(); });
        is_injected = run.is_injected;
        return run.has_succeeded;
      });
    }
    EXPECT_GT(call_index, 10);
  }

  const TemporaryDirectory directory_{"/dev/shm"};
  const fs::path path_ = directory_.get_path() / "pool";
  const fs::path snapshot_directory_ = directory_.get_path() / "snapshot";
  const fs::path snapshot_path_ = snapshot_directory_ / kSnapshotName;
};

TEST_P(PoolSnapshotTest, StopThatSucceedsOrIsRepeatedSurvivesAReboot) {
  inject_at_each_call([&](const auto& run_faulted) {
    ASSERT_TRUE(start_pool());
    const std::uint64_t generation = load_superblock().generation;
    const Status status = run_faulted([&] { return stop_pool(); }) ? Status{} : stop_pool();
    if (!status) {
      // After a failed synchronisation of the pool file itself, every stop fails until a restore.
      ASSERT_THAT(status.error().message, testing::HasSubstr("has failed writes"));
      ASSERT_TRUE(restore_pool(path_));
    }
    remove_pool();
    ASSERT_TRUE(load_pool());
    EXPECT_TRUE(!status || load_superblock().generation > generation);
    EXPECT_TRUE(check_pool_storage(path_));
  });
}

TEST_P(PoolSnapshotTest, StartRetiresTheSnapshotOnlyAsItsLastStep) {
  ASSERT_TRUE(start_pool());
  int retiring_failure_count = 0;
  inject_at_each_call([&](const auto& run_faulted) {
    ASSERT_TRUE(stop_pool());
    const bool is_started = run_faulted([&] { return start_pool(); });
    const bool is_usable = PoolFile::open(snapshot_path_).has_value();
    ASSERT_FALSE(is_started && is_usable);
    if (!is_started && !is_usable) ++retiring_failure_count;
    // The process that has seen the start fail stops the pool again.
    ASSERT_TRUE(is_usable || stop_pool());
    remove_pool();
    ASSERT_TRUE(load_pool());
  });
  // The synchronisations, the generation record and the two superblocks follow.
  EXPECT_LE(retiring_failure_count, 16);
}

TEST_P(PoolSnapshotTest, InterruptedLoadIsRepeatable) {
  ASSERT_TRUE(start_pool());
  ASSERT_TRUE(stop_pool());
  const Superblock superblock = load_superblock();
  inject_at_each_call([&](const auto& run_faulted) {
    remove_pool();
    run_faulted([&] { return load_pool(); });
    ASSERT_TRUE(fs::exists(path_) || load_pool());
    EXPECT_TRUE(load_superblock() == superblock);
    EXPECT_TRUE(check_pool_storage(path_));
  });
}

INSTANTIATE_TEST_SUITE_P(
    , PoolSnapshotTest,
    testing::Combine(testing::Values(SystemCallFault::kill, SystemCallFault::io_error),
                     testing::Bool()),
    [](const auto& test) {
      return std::string(std::get<SystemCallFault>(test.param) == SystemCallFault::kill
                             ? "kill"
                             : "io_error") +
             (std::get<bool>(test.param) ? "_retained" : "");
    });

}  // namespace
}  // namespace rackpool
