// Pool files that version 0.1.0 has written open with every value, wherever the conversion is
// killed.
#include <fcntl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>

#include "core/base/file_descriptor.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/rack_fixture.h"
#include "migration/fixture_contents.h"
#include "rackpool/page_cache.h"

namespace rackpool::migration {
namespace {

using namespace std::chrono_literals;

class MigrationTest : public test::RackFixture, public testing::WithParamInterface<std::string> {
 protected:
  MigrationTest() {
    run_command(concatenate("tar -xf '" FIXTURE_ARCHIVE "' --no-same-owner -C ", directory_, " ",
                            GetParam()));
    // The fixture's rack was killed. These tests upgrade it without a restart of the machine.
    std::string boot_id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
    set_boot_id(boot_id);
  }

  void set_boot_id(const std::string& boot_id) {
    std::fstream(directory_ / GetParam() / "pool").seekp(kBootIdOffset) << boot_id;
    restore_fixture();
  }

  static void run_command(const std::string& command) {
    ASSERT_EQ(std::system(command.c_str()), 0);
  }
  void restore_fixture() {
    run_command(concatenate("cp --remove-destination --sparse=always ",
                            directory_ / GetParam() / "pool", " ", path_));
  }
  void expect_unchanged_file() {
    run_command(concatenate("cmp ", directory_ / GetParam() / "pool", " ", path_));
  }

  static void expect_values_and_pages(Session& session) {
    for (int index = 0; index < kKeyCount; ++index) {
      const Result<std::string> value = session.get_string({get_tenant(index), get_name(index)});
      if (const std::optional<std::string> expected = get_final_value(index)) {
        ASSERT_TRUE(get_or_throw(value) == *expected) << "key " << index;
      } else {
        ASSERT_THAT(value, FailsWith(ErrorCode::not_found));
      }
    }
    for (int index = 0; index < kPageCount; ++index) {
      std::string page(make_page(index).size(), '\0');
      get_or_throw(page_cache::read_page(session, {"a", std::to_string(index)}, 0,
                                         test::to_mutable_bytes(page)));
      ASSERT_TRUE(page == make_page(index)) << "page " << index;
    }
    EXPECT_THAT(session.get_string({"a", "interrupted"}), FailsWith(ErrorCode::not_found));
  }

  static void expect_contents(Session& session) {
    expect_values_and_pages(session);
    Version version;
    get_or_throw(
        session.get({"a", "version of key 0"}, std::as_writable_bytes(std::span(&version, 1))));
    EXPECT_EQ(get_or_throw(session.get({get_tenant(0), get_name(0)}, {})).version, version);
    // No new write may repeat the version of an old one.
    EXPECT_NE(get_or_throw(session.put({"a", "interrupted"}, {}, kAbsent)).writer, version.writer);
    get_or_throw(session.erase({"a", "interrupted"}));
    EXPECT_GT(get_or_throw(session.acquire_lock({"a", "lock"}, 10s)).get_fencing_token(),
              kNodeCount * kAcquisitionCount);
  }

  void expect_migrated_pool() {
    Node node = join_node(1);
    Session session = get_or_throw(node.open_session());
    expect_contents(session);
    const CheckReport report = get_or_throw(open_inspector().check());
    EXPECT_THAT(report.problems, testing::IsEmpty());
    EXPECT_EQ(report.tentative_count, 0);
    EXPECT_EQ(node.get_counters().damage_count, 0);
  }

  // Kills a conversion just before its system call with the index `step` among those that change a
  // file. Returns false if it has fewer.
  bool kill_migration(int step) {
    constexpr std::array kChangingCalls{SYS_pwrite64,  SYS_ftruncate, SYS_fsync,
                                        SYS_fdatasync, SYS_rename,    SYS_unlink};
    const pid_t pid = ::fork();
    if (pid == 0) {
      if (::ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0) ::_exit(1);
      ::raise(SIGSTOP);
      ::syscall(SYS_exit_group, migrate_pool(path_) ? 0 : 1);
    }
    int status = 0;
    int line_write_count = 0;
    ::waitpid(pid, &status, 0);
    ::ptrace(PTRACE_SETOPTIONS, pid, nullptr, PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL);
    while (WIFSTOPPED(status)) {
      __ptrace_syscall_info call{};
      ::ptrace(PTRACE_GET_SYSCALL_INFO, pid, sizeof call, &call);
      // A copy gets one write of a line for each object, and only the first of them is a step.
      const bool is_line_write = call.entry.nr == SYS_pwrite64 && call.entry.args[2] == 64;
      if (call.op == PTRACE_SYSCALL_INFO_ENTRY && (!is_line_write || line_write_count++ == 0) &&
          std::ranges::count(kChangingCalls, static_cast<int>(call.entry.nr)) != 0 && step-- == 0) {
        ::kill(pid, SIGKILL);
      } else {
        ::ptrace(PTRACE_SYSCALL, pid, nullptr, nullptr);
      }
      ::waitpid(pid, &status, 0);
    }
    EXPECT_EQ(status, step < 0 ? SIGKILL : 0);
    return step < 0;
  }

  const std::filesystem::path path_ = directory_ / "pool";
};

TEST_P(MigrationTest, SurvivesAKillAtEveryStep) {
  int step = 0;
  for (; !HasFailure() && kill_migration(step); ++step, restore_fixture()) {
    SCOPED_TRACE(step);
    // The repetition is interrupted too.
    kill_migration(step / 2);
    expect_migrated_pool();
  }
  EXPECT_GT(step, 10);
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(directory_)), 2);
}

TEST_P(MigrationTest, OldSegmentsAreCleanedAndFreed) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  expect_contents(session);
  const std::string filler(100'000, 'x');
  for (int count = 0; count < 1000; ++count) {
    get_or_throw(session.put({"c", std::to_string(count % 100)}, to_bytes(filler)));
  }
  for (int index = 0; index < kKeyCount; ++index) {
    const std::optional<std::string> expected = get_final_value(index);
    if (index < 100) get_or_throw(session.erase({"c", std::to_string(index)}));
    if (!expected) continue;
    ASSERT_TRUE(get_or_throw(session.get_string({get_tenant(index), get_name(index)})) ==
                *expected);
    get_or_throw(session.erase({get_tenant(index), get_name(index)}));
  }
  get_or_throw(session.erase({"a", "version of key 0"}));
  get_or_throw(page_cache::evict_all_pages(session));
  expect_all_free();
  EXPECT_EQ(node.get_counters().damage_count, 0);
}

TEST_P(MigrationTest, ConcurrentCallersConvertOnce) {
  std::array<std::future<Status>, 8> results;
  for (auto& result : results) result = std::async(std::launch::async, migrate_pool, path_);
  for (auto& result : results) EXPECT_THAT(result.get(), IsOk());
  expect_migrated_pool();
}

TEST_P(MigrationTest, WaitsForTheProcessesOfTheOldVersion) {
  {
    // The lock of a node of version 0.1.0.
    const FileDescriptor file(::open(path_.c_str(), O_RDWR | O_CLOEXEC));
    struct flock range = {.l_type = F_RDLCK, .l_start = (off_t{1} << 40) + 1, .l_len = 1};
    ASSERT_EQ(::fcntl(file.get(), F_OFD_SETLK, &range), 0);
    EXPECT_THAT(Node::join({.location = {directory_}}),
                FailsWith(ErrorCode::conflict, "previous release"));
  }
  expect_unchanged_file();
  expect_migrated_pool();
}

TEST_P(MigrationTest, FileThatWasInUseOnAnotherBootIsRefusedUntilItIsRestored) {
  set_boot_id("another boot");
  EXPECT_THAT(migrate_pool(path_), FailsWith(ErrorCode::corrupt, "rackpool restore"));
  expect_unchanged_file();
  ASSERT_THAT(restore_pool(path_), IsOk());
  Node node = join_node(1);
  Session session = get_or_throw(node.open_session());
  expect_values_and_pages(session);
  expect_consistent();
}

TEST_P(MigrationTest, TruncatedFileIsRefused) {
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 1);
  EXPECT_THAT(migrate_pool(path_), FailsWith(ErrorCode::corrupt, "truncated"));
}

INSTANTIATE_TEST_SUITE_P(, MigrationTest, testing::Values("default", "few_ports", "sparse"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace rackpool::migration
