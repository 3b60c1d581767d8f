// The writer process: what it keeps from its node's stray stores, its failures, and its effects on
// the application.
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <list>
#include <random>

#include "core/base/priority_inheriting_mutex.h"
#include "core/base/waiting.h"
#include "core/fabric/mapped/core_sharing.h"
#include "core/fabric/mapped/writer_protocol.h"
#include "core/fabric/sanitizers.h"
#include "fabric/child_process.h"
#include "fabric/contract_suite.h"
#include "fabric/process_mappings.h"
#include "fabric/temporary_pool.h"
#include "fabric/writer_processes.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;

constexpr Duration kExitTimeout = 60s;

// Returns the file of each line of /proc/self/maps that is shared and writable.
std::vector<std::string> list_writable_files() {
  std::vector<std::string> paths;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find(" rw-s ") != std::string::npos) paths.push_back(line.substr(line.find('/')));
  }
  return paths;
}

class WriterProcessTest : public testing::Test {
 protected:
  static constexpr const char* kChannelPath = "/SYSV00000000 (deleted)";

  [[nodiscard]] std::shared_ptr<Fabric> open_pool() const {
    return pool_.open_pool(WriteMode::writer_process).value();
  }
  [[nodiscard]] pid_t get_writer_id(std::uint32_t node_id) const {
    return read_writer_process_id(pool_.get_path(), node_id);
  }

  const Geometry geometry_ = make_test_geometry();
  const PoolOffset control_ = geometry_.get_control_offset();
  const TemporaryPool pool_{geometry_};
  Runtime& runtime_ = get_system_runtime();
  const std::shared_ptr<Fabric> fabric_ = open_pool();
};

TEST_F(WriterProcessTest, OnlyTheChannelIsWritableInTheNode) {
  TestPort port(*fabric_, runtime_, 0);
  const PoolOffset segment = port.claim_segment(0);
  port.write_through(segment, make_pattern(1, 64));
  port.fetch_add(control_, 1);
  port->record_progress();
  EXPECT_THAT(list_writable_files(), testing::ElementsAre(kChannelPath));
  EXPECT_EQ(port.load_fresh_bytes(segment, 64), make_pattern(1, 64));
}

TEST_F(WriterProcessTest, MoreThreadsThanSlotsExecuteEachOperationOnce) {
  constexpr std::uint64_t kThreadCount = 2 * writer::kDataQueueCount * writer::kSlotsPerQueue;
  constexpr std::uint64_t kBatchSize = 2 * writer::kMaxCommandCount + 1;
  TestPort port(*fabric_, runtime_, 0);
  std::list<std::jthread> threads;
  while (threads.size() < kThreadCount) {
    threads.emplace_back([&] {
      std::vector<WordOperation> batch(kBatchSize, {WordOperation::Kind::fetch_add, control_, 1});
      for (int round = 0; round < 10; ++round) {
        port.execute(batch);
        EXPECT_TRUE(std::ranges::is_sorted(batch, {}, &WordOperation::result));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(port.load_word(control_), 10 * kThreadCount * kBatchSize);
}

// The stored word is random or one that the same address has held, so old requests are replayed.
TEST_F(WriterProcessTest, StrayStoresIntoTheChannelNeitherForgeNorRepeatAnOperation) {
  const std::unique_ptr<Port> inspection = open_inspection_port(*fabric_, runtime_);
  std::mt19937_64 generator(1);
  for (int trial = 0; trial < 100; ++trial) {
    const std::uint64_t initial_count = inspection->load_word(control_);
    TestPort port(*fabric_, runtime_, 0);
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    auto& channel = *reinterpret_cast<writer::Channel*>(list_mapped_areas(kChannelPath)[0].begin);
    std::uint64_t confirmed_count = initial_count;
    std::jthread stray_thread([&](const std::stop_token& stop_token) {
      [[maybe_unused]] const IgnoredRaceScope ignored_races;
      while (!stop_token.stop_requested()) {
        writer::Queue& queue = channel.queues[generator() % writer::kDataQueueCount];
        // The queue's own words, and the first line of its first slot.
        volatile auto& word = reinterpret_cast<std::uint64_t*>(&queue)[generator() % 16];
        const std::uint64_t value = generator() % 2 == 0 ? word : generator();
        std::this_thread::sleep_for(10us);
        word = value;
      }
    });
    for (std::uint64_t result = 0; (result = port.fetch_add(control_, 1)) != kAllOnes;)
      ASSERT_EQ(result, confirmed_count++);
    stray_thread = {};
    EXPECT_FALSE(port.is_attached());
    // The last one has an unknown outcome.
    ASSERT_LE(inspection->load_word(control_) - confirmed_count, 1U);
  }
  std::vector<std::uint64_t> words(geometry_.control_bytes / kWordBytes - 1);
  inspection->load_words(control_ + kWordBytes, words);
  EXPECT_THAT(words, testing::Each(0));
}

TEST_F(WriterProcessTest, ItsDeathDetachesTheNodeWhichCanJoinAgain) {
  TestPort port(*fabric_, runtime_, 0);
  port.fetch_add(control_, 1);
  const FileDescriptor process = open_process(get_writer_id(0));
  kill(get_writer_id(0), SIGKILL);
  ASSERT_TRUE(wait_until_readable(process, kExitTimeout));
  EXPECT_EQ(port.fetch_add(control_, 1), kAllOnes);
  EXPECT_FALSE(port.is_attached());
  const auto link = fabric_->attach({.predecessor = port.get_incarnation()}).value();
  WordOperation addition{WordOperation::Kind::fetch_add, control_, 1};
  link->execute({&addition, 1});
  EXPECT_EQ(addition.result, 1U);
}

TEST_F(WriterProcessTest, ItsStallEndsAfterTheLinkTimeout) {
  TestPort port(*fabric_, runtime_, 0, {.link_timeout = 1s});
  const FileDescriptor process = open_process(get_writer_id(0));
  pause_all_threads(get_writer_id(0));
  const std::jthread thread([&] { EXPECT_EQ(port.fetch_add(control_, 1), kAllOnes); });
  port->record_progress();
  EXPECT_FALSE(port.is_attached());
  EXPECT_TRUE(wait_until_readable(process, kExitTimeout));
}

TEST_F(WriterProcessTest, ItsStallEndsAlthoughPeriodicSignalsInterruptTheWait) {
  TestPort port(*fabric_, runtime_, 0, {.link_timeout = 1s});
  pause_all_threads(get_writer_id(0));
  const auto previous_handler = std::signal(SIGALRM, [](int) {});
  const TimePoint deadline = runtime_.get_time() + 20s;
  std::jthread signal_thread([&, target = pthread_self()](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested() && runtime_.get_time() < deadline) {
      pthread_kill(target, SIGALRM);
      std::this_thread::sleep_for(1ms);
    }
  });
  port->record_progress();
  EXPECT_TRUE(runtime_.get_time() < deadline);
  signal_thread = {};
  // SIG_IGN discards a pending signal.
  std::ignore = std::signal(SIGALRM, SIG_IGN);
  std::ignore = std::signal(SIGALRM, previous_handler);
  EXPECT_FALSE(port.is_attached());
}

TEST_F(WriterProcessTest, ItsStallEndsAfterARevocation) {
  TestPort port(*fabric_, runtime_, 0, {.link_timeout = {}});
  TestPort revoker(*fabric_, runtime_, 1);
  pause_all_threads(get_writer_id(0));
  const std::jthread thread([&] { revoker.revoke_one(port.get_incarnation()); });
  EXPECT_EQ(port.fetch_add(control_, 1), kAllOnes);
  EXPECT_EQ(revoker.load_word(control_), 0U);
}

TEST_F(WriterProcessTest, EndsWithItsNodeEvenIfItIsStopped) {
  TestPort observer(*fabric_, runtime_, 0);
  std::optional<ChildProcess> node(std::in_place, [&] {
    const TestPort port(*open_pool(), runtime_, 1);
    while (true) pause();
    return 0;
  });
  while (observer.load_port_word(1).state != PortState::attached) std::this_thread::sleep_for(1ms);
  const FileDescriptor process = open_process(get_writer_id(1));
  pause_all_threads(get_writer_id(1));
  node.reset();
  EXPECT_TRUE(wait_until_readable(process, kExitTimeout));
}

TEST_F(WriterProcessTest, EndsWithItsLinkAlthoughAChildOfForkLives) {
  std::optional<TestPort> port(std::in_place, *fabric_, runtime_, 0);
  const FileDescriptor process = open_process(get_writer_id(0));
  const ChildProcess child(pause);
  port.reset();
  EXPECT_TRUE(wait_until_readable(process, kExitTimeout));
}

TEST_F(WriterProcessTest, IgnoresTerminationSignals) {
  TestPort port(*fabric_, runtime_, 0);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGURG})
    kill(get_writer_id(0), signal_number);
  EXPECT_EQ(port.fetch_add(control_, 1), 0U);
  EXPECT_NE(getsid(get_writer_id(0)), getsid(0));
}

TEST_F(WriterProcessTest, IsNoChildOfTheApplication) {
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

TEST_F(WriterProcessTest, LeavesNoZombieToAnApplicationThatIsASubreaper) {
  ChildProcess application([&] {
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    std::ignore = TestPort(*open_pool(), runtime_, 0).is_attached();
    return waitpid(-1, nullptr, WNOHANG | __WALL) == -1 ? 0 : 1;
  });
  EXPECT_EQ(application.wait_for_exit(), 0);
}

TEST_F(WriterProcessTest, KeepsNoDescriptorOfTheApplication) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  const TestPort port(*fabric_, runtime_, 0);
  write_end = {};
  EXPECT_TRUE(wait_until_readable(read_end, 0s));
}

TEST_F(WriterProcessTest, NeedsAFileSizeLimitOf32KiB) {
  const TestPort other_port(*fabric_, runtime_, 1);
  ChildProcess application([&] {
    rlimit limit{32 << 10, 32 << 10};
    if (setrlimit(RLIMIT_FSIZE, &limit) != 0 || !open_pool()->attach({})) return 2;
    limit = {4096, 4096};
    setrlimit(RLIMIT_FSIZE, &limit);
    const auto link = open_pool()->attach({});
    return !link && link.error().message.starts_with("RLIMIT_FSIZE") ? 0 : 1;
  });
  EXPECT_EQ(application.wait_for_exit(), 0);
}

// Returns the `processor` field of the process's main thread.
int read_last_core_index(pid_t process_id) {
  std::ifstream stat(concatenate("/proc/", process_id, "/stat"));
  return std::stoi(*std::next(std::istream_iterator<std::string>(stat), 38));
}

cpu_set_t get_affinity(pid_t thread_id) {
  cpu_set_t cores{};
  EXPECT_EQ(sched_getaffinity(thread_id, sizeof cores, &cores), 0);
  return cores;
}

TEST_F(WriterProcessTest, RenewalOfALargePoolRunsOnTheLeaseThreadsCore) {
  Geometry geometry = geometry_;
  geometry.port_count = 1000;
  const TemporaryPool pool(geometry);
  const auto fabric = pool.open_pool(WriteMode::writer_process).value();
  const TestPort port(*fabric, runtime_, 0);
  port->reserve_lease_channel();
  const pid_t writer_id = read_writer_process_id(pool.get_path(), 0);
  const cpu_set_t expected_cores = get_affinity(0);
  int request_count = 0;
  int same_core_count = 0;
  runtime_
      .start_thread("lease", ThreadPriority::lease,
                    [&] {
                      if (sched_getscheduler(writer_id) != SCHED_RR) return;
                      while (!has_real_time_priority()) std::this_thread::yield();
                      for (int core_index = 0; request_count < 20;
                           core_index = (core_index + 1) % CPU_SETSIZE) {
                        if (!CPU_ISSET(core_index, &expected_cores)) continue;
                        const writer::CoreAffinityScope scope(0, core_index);
                        std::this_thread::sleep_for(5ms);
                        EXPECT_EQ(port.fetch_add(geometry.get_control_offset(), 1),
                                  request_count++);
                        same_core_count += read_last_core_index(writer_id) == core_index ? 1 : 0;
                      }
                      port.fetch_add(geometry.get_control_offset(), 1);
                      for (const pid_t thread_id : {0, writer_id}) {
                        const cpu_set_t cores = get_affinity(thread_id);
                        EXPECT_TRUE(CPU_EQUAL(&cores, &expected_cores));
                      }
                    })
      .reset();
  if (request_count == 0) GTEST_SKIP() << "real-time priority needs CAP_SYS_NICE";
  // A writer that blocks in a page fault can resume on another core.
  EXPECT_GE(same_core_count, 15);
}

TEST_F(WriterProcessTest, PreemptedRenewalContinuesOnAnotherCore) {
  const TestPort port(*fabric_, runtime_, 0);
  const cpu_set_t cores = get_affinity(0);
  if (CPU_COUNT(&cores) < 2 || sched_getscheduler(get_writer_id(0)) != SCHED_RR)
    GTEST_SKIP() << "the test needs two cores and CAP_SYS_NICE";
  writer::CoreSharing core_sharing(get_writer_id(0));
  std::atomic<bool> has_resumed = false;
  const auto occupy_core = [&] {
    const TimePoint deadline = runtime_.get_time() + 3s;
    while (!has_resumed && runtime_.get_time() < deadline) {
    }
    EXPECT_TRUE(has_resumed);
  };
  const auto lease_thread = runtime_.start_thread("lease", ThreadPriority::lease, [&] {
    while (!has_real_time_priority()) std::this_thread::yield();
    core_sharing.run_on_current_core([&] {
      // It inherits this thread's only core.
      const auto thread =
          runtime_.start_thread("busy", ThreadPriority::mailbox_server, occupy_core);
      has_resumed = true;
    });
  });
}

}  // namespace
}  // namespace rackpool
