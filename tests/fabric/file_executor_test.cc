// The executor of a `file` pool: its failures, its lifetime, and its effects on the application.
#include <gmock/gmock.h>
#include <sys/ptrace.h>
#include <sys/resource.h>

#include <list>

#include "core/base/waiting.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/transport/ring/messages.h"
#include "fabric/child_process.h"
#include "fabric/contract_suite.h"
#include "fabric/executor_processes.h"
#include "fabric/temporary_pool.h"
#include "fabric/written_lines_scenario.h"
#include "support/wait_until.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;
using Kind = WordOperation::Kind;

constexpr Duration kExitTimeout = 60s;

class FileExecutorTest : public testing::Test {
 protected:
  [[nodiscard]] std::shared_ptr<Fabric> open_pool() const { return pool_.open_pool().value(); }

  [[nodiscard]] pid_t get_executor_id() const {
    std::vector<pid_t> process_ids;
    EXPECT_TRUE(wait_until([&] {
      process_ids = list_executor_ids(pool_.get_path());
      return process_ids.size() == 1;
    }));
    return process_ids.at(0);
  }

  void kill_executor() const {
    const pid_t process_id = get_executor_id();
    const FileDescriptor process = open_process(process_id);
    kill(process_id, SIGKILL);
    ASSERT_TRUE(wait_until_readable(process, kExitTimeout));
  }

  // Sends `signal_number` to `fault_count` successive executors, while three threads check the
  // result of each of their atomics and the lines of each of their writes.
  void check_requests_under_faults(int signal_number, int fault_count) {
    TestPort port(*fabric_, runtime_, 0);
    std::atomic<std::uint64_t> total_count{0};
    std::list<std::jthread> threads;
    for (const std::size_t batch_size : {1, 7, 300}) {
      const auto index = static_cast<std::uint32_t>(threads.size());
      threads.emplace_back([&, batch_size, index](const std::stop_token& stop_token) {
        const PoolOffset own = control_ + (index + 1) * kLineBytes;
        const PoolOffset segment = port.claim_segment(index);
        std::vector<WordOperation> batch(batch_size, {Kind::fetch_add, own, 1});
        batch.push_back({Kind::fetch_add, control_, 1});
        for (std::uint64_t count = 0; !stop_token.stop_requested(); ++total_count) {
          port.execute(batch);
          for (const WordOperation& operation : std::span(batch).first(batch_size))
            ASSERT_EQ(operation.result, count++);
          const std::vector<std::byte> lines = make_pattern(count, batch_size * 256);
          port.write_through(segment, lines);
          ASSERT_TRUE(port.load_fresh_bytes(segment, lines.size()) == lines);
        }
      });
    }
    for (int fault = 0; fault < fault_count && !HasFailure(); ++fault) {
      const std::uint64_t initial_count = total_count;
      ASSERT_TRUE(wait_until([&] { return total_count > initial_count + 3; }));
      const pid_t process_id = get_executor_id();
      const FileDescriptor process = open_process(process_id);
      kill(process_id, signal_number);
      ASSERT_TRUE(wait_until_readable(process, kExitTimeout));
    }
    threads.clear();
    EXPECT_EQ(port.load_word(control_), total_count);
  }

  const Geometry geometry_ = make_test_geometry();
  const PoolOffset control_ = geometry_.get_control_offset();
  const TemporaryPool pool_{geometry_};
  Runtime& runtime_ = get_system_runtime();
  const std::shared_ptr<Fabric> fabric_ = open_pool();
};

TEST_F(FileExecutorTest, KillsLoseAndRepeatNoRequest) { check_requests_under_faults(SIGKILL, 60); }

TEST_F(FileExecutorTest, PausesLoseAndRepeatNoRequest) { check_requests_under_faults(SIGSTOP, 6); }

TEST_F(FileExecutorTest, SuccessorDeniesAnOverwriteOfAnUnsealedLine) {
  TestPort owner(*fabric_, runtime_, 0);
  TestPort reader(*fabric_, runtime_, 1);
  const PoolOffset offset = geometry_.get_segment_offset(SegmentId{0});
  ASSERT_TRUE(owner.change_permission(0, {}, {owner.get_incarnation(), true, 1}));
  owner.write_through(offset, make_pattern(1, kLineBytes));
  const std::uint64_t saved_word = reader.load_word(offset);
  const pid_t process_id = get_executor_id();
  const FileDescriptor process = open_process(process_id);
  kill(process_id, SIGKILL);
  ASSERT_TRUE(wait_until_readable(process, kExitTimeout));
  owner.write_through(offset, make_pattern(2, kLineBytes));
  EXPECT_EQ(reader.load_word(offset), saved_word);
}

TEST_F(FileExecutorTest, SuccessorKnowsExactlyTheWrittenLines) {
  check_written_lines_across_failovers(*fabric_, runtime_, [this] { kill_executor(); });
}

// Such an executor leaves the table unchanged when it frees a segment.
TEST_F(FileExecutorTest, SuccessorIgnoresTheWrittenRangesAfterARoundOfAnEarlierRelease) {
  TestPort owner(*fabric_, runtime_, 0);
  const PoolOffset offset = geometry_.get_segment_offset(SegmentId{0});
  ASSERT_TRUE(owner.change_permission(0, {}, {owner.get_incarnation(), true, 1}));
  owner.write_through(offset, make_pattern(1, kLineBytes));
  kill_executor();
  // The header of a round without changes, as release 0.3.0 writes it.
  const ring::MessageLine header =
      ring::encode_message(std::array<std::uint64_t, 4>{1000, 0, 0, hash_bytes({})});
  ASSERT_TRUE(PoolFile::open_unverified(pool_.get_path())
                  .value()
                  .write_bytes(ring::RingLayout(geometry_).log_header,
                               std::as_bytes(std::span(&header, 1))));
  owner.fetch_add(control_, 1);
  kill_executor();
  owner.write_through(offset, make_pattern(2, kLineBytes));
  EXPECT_TRUE(owner.is_attached());
}

// A successor repeats the writes of a round that has no log.
TEST_F(FileExecutorTest, KillsFenceNoWriterOfWriteOnceSegments) {
  TestPort owner(*fabric_, runtime_, 0);
  const Permission open{owner.get_incarnation(), true, 1};
  const PoolOffset offset = geometry_.get_segment_offset(SegmentId{0});
  std::atomic<std::uint64_t> use_count{0};
  const std::jthread writer([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); ++use_count) {
      ASSERT_TRUE(owner.change_permission(0, {}, open));
      for (const std::uint64_t index : {1, 3, 5, 0, 4, 2})
        owner.write_through(offset + index * 2048, make_pattern(use_count, 2048));
      ASSERT_TRUE(owner.change_permission(0, open, {}));
    }
  });
  for (int count = 0; count < 30 && !HasFailure(); ++count) {
    const std::uint64_t initial_count = use_count;
    ASSERT_TRUE(wait_until([&] { return use_count > initial_count + 1 || HasFailure(); }));
    kill_executor();
  }
}

TEST_F(FileExecutorTest, IsReplacedAfterAFaultWhileItSleeps) {
  TestPort port(*fabric_, runtime_, 0);
  std::uint64_t count = 0;
  for (const int signal_number : {SIGKILL, SIGSTOP}) {
    std::this_thread::sleep_for(20ms);
    kill(get_executor_id(), signal_number);
    EXPECT_EQ(port.fetch_add(control_, 1), count++);
  }
}

TEST_F(FileExecutorTest, IsReplacedIfATracerStopsOnlyItsServingThread) {
  TestPort port(*fabric_, runtime_, 0);
  pid_t thread_id = 0;
  for (const auto& entry :
       std::filesystem::directory_iterator(concatenate("/proc/", get_executor_id(), "/task"))) {
    std::string name;
    std::ifstream(entry.path() / "comm") >> name;
    if (name == "pool-executor") thread_id = std::stoi(entry.path().filename());
  }
  if (ptrace(PTRACE_SEIZE, thread_id, nullptr, nullptr) != 0)
    GTEST_SKIP() << "tracing the executor needs CAP_SYS_PTRACE";
  ASSERT_EQ(ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr), 0);
  ASSERT_EQ(waitpid(thread_id, nullptr, __WALL), thread_id);
  EXPECT_EQ(port.fetch_add(control_, 1), 0U);
  EXPECT_EQ(waitpid(thread_id, nullptr, __WALL), thread_id);
}

TEST_F(FileExecutorTest, NodeThatIsPausedWhileItStartsOneDelaysNoOther) {
  TestPort port(*fabric_, runtime_, 0);
  const PoolFile paused_node = PoolFile::open(pool_.get_path()).value();
  ASSERT_TRUE(
      paused_node.try_lock_launch_interval(runtime_.get_time().time_since_epoch() / 100ms + 1));
  kill(get_executor_id(), SIGKILL);
  EXPECT_EQ(port.fetch_add(control_, 1), 0U);
}

TEST_F(FileExecutorTest, MissingSuccessorDetachesAfterTheLinkTimeout) {
  TestPort port(*fabric_, runtime_, 0, {.link_timeout = 300ms});
  const pid_t process_id = get_executor_id();
  const FileDescriptor process = open_process(process_id);
  kill(process_id, SIGKILL);
  ASSERT_TRUE(wait_until_readable(process, kExitTimeout));
  std::optional<PoolFile> hung_executor = PoolFile::open(pool_.get_path()).value();
  ASSERT_TRUE(hung_executor->try_lock_incarnation(kServerLock));
  // Periodic signals interrupt each sleep of the wait.
  const auto previous_handler = std::signal(SIGALRM, [](int) {});
  std::jthread signal_thread([target = pthread_self()](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(1ms))
      pthread_kill(target, SIGALRM);
  });
  EXPECT_EQ(port.fetch_add(control_, 1), kAllOnes);
  signal_thread = {};
  // SIG_IGN discards a pending signal.
  std::ignore = std::signal(SIGALRM, SIG_IGN);
  std::ignore = std::signal(SIGALRM, previous_handler);
  EXPECT_FALSE(port.is_attached());
  hung_executor.reset();
  const auto link = fabric_->attach({.predecessor = port.get_incarnation()}).value();
  WordOperation addition{Kind::fetch_add, control_, 1};
  link->execute({&addition, 1});
  EXPECT_LE(addition.result, 1U);
}

TEST_F(FileExecutorTest, RepeatsNoRoundOverTheChangesOfAnotherWriter) {
  TestPort(*fabric_, runtime_, 0).fetch_add(control_, 1);
  const PoolFile file = PoolFile::open_unverified(pool_.get_path()).value();
  std::optional<ChildProcess> node(std::in_place, [&] {
    TestPort port(*open_pool(), runtime_, 0);
    port.fetch_add(control_, 1);
    return pause();
  });
  std::uint64_t word = 0;
  ASSERT_TRUE(wait_until([&] { return file.read_words(control_, {&word, 1}) && word == 2; }));
  kill(get_executor_id(), SIGKILL);
  node.reset();
  ASSERT_TRUE(wait_until([&] { return !file.has_writer(); }));
  word = 77;
  ASSERT_TRUE(file.write_words(control_, {&word, 1}));
  EXPECT_EQ(TestPort(*fabric_, runtime_, 0).load_word(control_), 77U);
}

TEST_F(FileExecutorTest, MoreThreadsThanRingLinesExecuteEachOperationOnce) {
  constexpr std::uint64_t kThreadCount = 64;
  constexpr std::uint64_t kBatchSize = ring::kDataRingLineCount + 1;
  TestPort port(*fabric_, runtime_, 0);
  std::list<std::jthread> threads;
  while (threads.size() < kThreadCount) {
    threads.emplace_back([&] {
      std::vector<WordOperation> batch(kBatchSize, {Kind::fetch_add, control_, 1});
      for (int round = 0; round < 10; ++round) {
        port.execute(batch);
        EXPECT_TRUE(std::ranges::is_sorted(batch, {}, &WordOperation::result));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(port.load_word(control_), 10 * kThreadCount * kBatchSize);
}

TEST_F(FileExecutorTest, OutlastsTheNodeThatStartedItAndEndsAfterTheLastOne) {
  const auto attach_until_killed = [&](std::uint32_t node_id) {
    auto node = std::make_unique<ChildProcess>([&] {
      const TestPort port(*open_pool(), runtime_, node_id);
      return pause();
    });
    const std::unique_ptr<Port> inspection = open_inspection_port(*fabric_, runtime_);
    EXPECT_TRUE(wait_until(
        [&] { return inspection->load_word(Geometry::get_port_offset(NodeId{node_id})) != 0; }));
    return node;
  };
  std::unique_ptr<ChildProcess> first = attach_until_killed(0);
  std::unique_ptr<ChildProcess> second = attach_until_killed(1);
  const FileDescriptor process = open_process(get_executor_id());
  first.reset();
  EXPECT_FALSE(wait_until_readable(process, 200ms));
  second.reset();
  EXPECT_TRUE(wait_until_readable(process, kExitTimeout));
  EXPECT_TRUE(PoolFile::open(pool_.get_path()).value().is_stopped_cleanly());
}

TEST_F(FileExecutorTest, EndsWithItsLastLinkAlthoughAChildOfForkLives) {
  std::optional<TestPort> port(std::in_place, *fabric_, runtime_, 0);
  // Until it first runs, the child still has the parent's descriptors.
  const ChildProcess child([] { return raise(SIGSTOP); });
  siginfo_t child_status{};
  ASSERT_EQ(waitid(P_ALL, 0, &child_status, WSTOPPED), 0);
  port.reset();
  EXPECT_TRUE(PoolFile::open(pool_.get_path()).value().is_stopped_cleanly());
}

TEST_F(FileExecutorTest, SleepsWithoutRequests) {
  TestPort port(*fabric_, runtime_, 0);
  for (int count = 0; count < 1000; ++count) port.fetch_add(control_, 1);
  clockid_t clock{};
  ASSERT_EQ(clock_getcpuclockid(get_executor_id(), &clock), 0);
  const auto get_processor_time = [clock] {
    timespec time{};
    EXPECT_EQ(clock_gettime(clock, &time), 0);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  };
  const Duration initial_time = get_processor_time();
  std::this_thread::sleep_for(500ms);
  EXPECT_LT(get_processor_time() - initial_time, 100ms);
}

TEST_F(FileExecutorTest, IgnoresTerminationSignals) {
  TestPort port(*fabric_, runtime_, 0);
  const pid_t process_id = get_executor_id();
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP, SIGQUIT})
    kill(process_id, signal_number);
  EXPECT_EQ(port.fetch_add(control_, 1), 0U);
  EXPECT_EQ(get_executor_id(), process_id);
  EXPECT_NE(getsid(process_id), getsid(0));
}

TEST_F(FileExecutorTest, JoinLeavesTheHandlerOfSigurgAlone) {
  ChildProcess application([&] {
    const auto handler = +[](int) {};
    std::ignore = std::signal(SIGURG, handler);
    const TestPort port(*open_pool(), runtime_, 0);
    return std::signal(SIGURG, SIG_DFL) == handler ? 0 : 1;
  });
  EXPECT_EQ(application.wait_for_exit(), 0);
}

TEST_F(FileExecutorTest, IsNoChildOfTheApplication) {
  ChildProcess application([&] {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGCHLD);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    {
      const TestPort port(*open_pool(), runtime_, 0);
      if (waitpid(-1, nullptr, WNOHANG | __WALL) != -1) return 1;
    }
    sigpending(&signals);
    return sigismember(&signals, SIGCHLD) == 1 ? 2 : 0;
  });
  EXPECT_EQ(application.wait_for_exit(), 0);
}

TEST_F(FileExecutorTest, LeavesNoZombieToAnApplicationThatIsASubreaper) {
  ChildProcess application([&] {
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    std::ignore = TestPort(*open_pool(), runtime_, 0).is_attached();
    return waitpid(-1, nullptr, WNOHANG | __WALL) == -1 ? 0 : 1;
  });
  EXPECT_EQ(application.wait_for_exit(), 0);
}

TEST_F(FileExecutorTest, KeepsNoDescriptorOfTheApplication) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  const TestPort port(*fabric_, runtime_, 0);
  write_end = {};
  EXPECT_TRUE(wait_until_readable(read_end, 0s));
}

TEST_F(FileExecutorTest, OnlyTheNodeThatStartsItNeedsAFileSizeLimit) {
  const auto attach_with_limit = [&] {
    return ChildProcess([&] {
             const rlimit limit{4096, 4096};
             setrlimit(RLIMIT_FSIZE, &limit);
             const auto link = open_pool()->attach({});
             if (link) return 0;
             return link.error().message.starts_with("RLIMIT_FSIZE") ? 1 : 2;
           })
        .wait_for_exit();
  };
  EXPECT_EQ(attach_with_limit(), 1);
  const TestPort other_port(*fabric_, runtime_, 1);
  EXPECT_EQ(attach_with_limit(), 0);
}

}  // namespace
}  // namespace rackpool
