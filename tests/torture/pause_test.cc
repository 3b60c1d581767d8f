#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>

#include "core/base/errors.h"
#include "support/get_or_throw.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"
#include "tools/rack/process.h"

namespace rackpool::torture {
namespace {

constexpr const char* kPidFileVariable = "RACKPOOL_TEST_PID_FILE";

// A signal to this process is assigned to its main thread, which cannot handle it while it waits
// for a child that was cloned with CLONE_VFORK. The same holds for a thread without a processor.
[[noreturn]] void run_with_blocked_main_thread(const char* pid_file) {
  const std::jthread second_thread([] { std::this_thread::sleep_for(std::chrono::minutes(1)); });
  const FileDescriptor file(::creat(pid_file, 0600));
  const pid_t pid = ::getpid();
  if (::syscall(SYS_clone, CLONE_VFORK | SIGCHLD, 0, 0, 0, 0) == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::write(file.get(), &pid, sizeof pid) > 0) ::sleep(60);
  }
  ::_exit(EXIT_FAILURE);
}

// The paused process is this test program, which runs the same test with `kPidFileVariable` set.
class PauseTest : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    if (const char* pid_file = std::getenv(kPidFileVariable))
      run_with_blocked_main_thread(pid_file);
  }

  [[nodiscard]] std::vector<std::string> make_arguments() const {
    return {"/usr/bin/env", concatenate(kPidFileVariable, "=", pid_file_.native()),
            std::filesystem::read_symlink("/proc/self/exe"), "--gtest_filter=PauseTest.*"};
  }

  [[nodiscard]] bool try_read_pid() {
    return std::ifstream(pid_file_).read(reinterpret_cast<char*>(&pid_), sizeof pid_).good();
  }

  [[nodiscard]] bool has_stopped_thread() const {
    for (const auto& thread :
         std::filesystem::directory_iterator(concatenate("/proc/", pid_, "/task"))) {
      std::string fields;
      std::getline(std::ifstream(thread.path() / "stat"), fields);
      if (fields.find(") T ") != std::string::npos) return true;
    }
    return false;
  }

  void expect_pause_and_resume(const std::function<void(int)>& send_signal) {
    ASSERT_TRUE(wait_until([&] { return try_read_pid(); }));
    EXPECT_FALSE(has_stopped_thread());
    send_signal(SIGSTOP);
    EXPECT_TRUE(wait_until([&] { return has_stopped_thread(); }));
    send_signal(SIGCONT);
    EXPECT_TRUE(wait_until([&] { return !has_stopped_thread(); }));
  }

  TemporaryDirectory directory_;
  const std::filesystem::path pid_file_ = directory_.get_path() / "pid";
  pid_t pid_ = 0;
};

TEST_F(PauseTest, TortureNodeStopsAlthoughItsMainThreadCannotRun) {
  const ChildProcess process = get_or_throw(ChildProcess::spawn(make_arguments(), {}));
  expect_pause_and_resume([&](int signal) { rack::signal_child(process, signal); });
}

TEST_F(PauseTest, RackProcessStopsAlthoughItsMainThreadCannotRun) {
  const daemon::ProcessLayout layout{directory_.get_path()};
  std::ofstream(layout.get_lock_file()).close();
  const rack::Process process =
      get_or_throw(rack::Process::spawn_detached(layout, make_arguments()));
  expect_pause_and_resume([&](int signal) { EXPECT_TRUE(process.send_signal(signal)); });
  EXPECT_TRUE(process.send_signal(SIGKILL));
  EXPECT_TRUE(process.wait_for_exit(std::chrono::steady_clock::now() + std::chrono::seconds(20)));
}

}  // namespace
}  // namespace rackpool::torture
