// A migration loses nothing, wherever its process is killed or its machine loses power.
#include <sys/ptrace.h>
#include <sys/syscall.h>

#include <random>

#include "core/pool/migration/migration.h"
#include "core/pool/migration/storage.h"
#include "migration/released_fixture.h"

namespace rackpool::migration {
namespace {

enum class Medium {
  file,
  // A file of a fixed size stands for a DAX device. The second is too small for the journal.
  large_device,
  full_device,
};

struct CrashCase {
  const char* name;
  Medium medium;

  friend std::ostream& operator<<(std::ostream& stream, const CrashCase& test) {
    constexpr std::array kSuffixes{"", "_on_large_device", "_on_full_device"};
    return stream << test.name << kSuffixes.at(static_cast<int>(test.medium));
  }
};

class MigrationCrashTest : public testing::WithParamInterface<CrashCase>, public ReleasedFixture {
 protected:
  MigrationCrashTest() : ReleasedFixture(GetParam().name) {
    if (GetParam().medium == Medium::file) return;
    // A full device has room for the larger control words, but not for the journal.
    const std::size_t spare_mebibytes = GetParam().medium == Medium::large_device ? 34 : 2;
    released_bytes_.resize(released_bytes_.size() + spare_mebibytes * test::kMebibyte);
    write_pool(released_bytes_);
  }

  Status migrate() const {
    RACKPOOL_ASSIGN(storage, Storage::open(path_, O_RDWR, GetParam().medium != Medium::file));
    return migrate_storage(storage, /*is_restoring=*/false, journal_directory_);
  }

  // Runs a migration in a child, and calls `may_continue` with the number of each system call that
  // is about to change a file. Returns false if that has had the child killed.
  bool trace_migration(const std::function<bool(long)>& may_continue) {
    constexpr std::array kChangingCalls{SYS_pwrite64,  SYS_ftruncate, SYS_fallocate, SYS_fsync,
                                        SYS_fdatasync, SYS_rename,    SYS_unlink};
    const pid_t pid = ::fork();
    if (pid == 0) {
      if (::ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0) ::_exit(1);
      ::raise(SIGSTOP);
      ::syscall(SYS_exit_group, migrate() ? 0 : 1);
    }
    int status = 0;
    bool is_killed = false;
    ::waitpid(pid, &status, 0);
    ::ptrace(PTRACE_SETOPTIONS, pid, nullptr, PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL);
    while (WIFSTOPPED(status)) {
      __ptrace_syscall_info call{};
      ::ptrace(PTRACE_GET_SYSCALL_INFO, pid, sizeof call, &call);
      const auto number = static_cast<long>(call.entry.nr);
      is_killed = call.op == PTRACE_SYSCALL_INFO_ENTRY &&
                  std::ranges::count(kChangingCalls, number) != 0 && !may_continue(number);
      is_killed ? ::kill(pid, SIGKILL) : ::ptrace(PTRACE_SYSCALL, pid, nullptr, nullptr);
      ::waitpid(pid, &status, 0);
    }
    EXPECT_EQ(status, is_killed ? SIGKILL : 0);
    return !is_killed;
  }

  void complete_and_verify() {
    ASSERT_THAT(migrate(), IsOk());
    expect_migrated_pool();
  }

  const std::filesystem::path journal_directory_ = directory_ / name_ / "host";
};

class MigrationKillTest : public MigrationCrashTest {};

TEST_P(MigrationKillTest, SurvivesAKillBeforeEveryWrite) {
  ASSERT_THAT(migrate(), IsOk());
  write_pool(released_bytes_);
  int step = 0;
  for (; !HasFailure(); ++step, write_pool(released_bytes_)) {
    SCOPED_TRACE(step);
    // A kill before a synchronisation leaves the same bytes as one before the next write.
    const auto kill_at = [](int remaining_count) {
      return [remaining_count](long number) mutable {
        return number == SYS_fdatasync || remaining_count-- != 0;
      };
    };
    if (trace_migration(kill_at(step))) break;
    // The repetition is interrupted too.
    trace_migration(kill_at(step / 3));
    complete_and_verify();
  }
  EXPECT_GT(step, 10);
  EXPECT_TRUE(!exists(journal_directory_) || is_empty(journal_directory_));
  EXPECT_EQ(exists(journal_directory_), GetParam().medium == Medium::full_device);
}

class MigrationPowerLossTest : public MigrationCrashTest {};

// A disk may have stored any of the pages that were written since the last synchronisation.
TEST_P(MigrationPowerLossTest, SurvivesTheLossOfUnsynchronisedPages) {
  constexpr std::size_t kPageBytes = 4096;
  const std::filesystem::path snapshots = directory_ / name_;
  int snapshot_count = 0;
  trace_migration([&](long number) {
    if (number == SYS_fdatasync) copy_file(path_, snapshots / std::to_string(snapshot_count++));
    return true;
  });
  EXPECT_GT(snapshot_count, 5);
  std::mt19937 random(1);
  std::string durable_bytes = released_bytes_;
  for (int index = 0; index < snapshot_count && !HasFailure(); ++index) {
    const std::string written_bytes = read_file(snapshots / std::to_string(index));
    remove(snapshots / std::to_string(index));
    durable_bytes.resize(written_bytes.size());
    // Only the first and the last page, which hold the header and the progress; or a random half.
    for (const bool is_random : {false, true}) {
      SCOPED_TRACE(concatenate("synchronisation ", index, ", is_random ", is_random));
      std::string bytes = durable_bytes;
      for (std::size_t position = 0; position < bytes.size(); position += kPageBytes) {
        if (is_random ? random() % 2 == 0 : position == 0 || position + kPageBytes >= bytes.size())
          bytes.replace(position, kPageBytes, written_bytes, position, kPageBytes);
      }
      write_pool(bytes);
      complete_and_verify();
    }
    durable_bytes = written_bytes;
  }
}

INSTANTIATE_TEST_SUITE_P(, MigrationKillTest,
                         testing::Values(CrashCase{"default", Medium::file},
                                         CrashCase{"committed_1745819", Medium::file},
                                         CrashCase{"pages_1745819", Medium::file},
                                         CrashCase{"native_1745819", Medium::large_device},
                                         CrashCase{"stuck_1745819", Medium::full_device}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(, MigrationPowerLossTest,
                         testing::Values(CrashCase{"pending_6d37236", Medium::file},
                                         CrashCase{"stuck_1745819", Medium::file}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace rackpool::migration
