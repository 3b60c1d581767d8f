#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>
#include <latch>
#include <sstream>

#include "core/base/runtime.h"
#include "core/fabric/cache/link_cache.h"
#include "core/fabric/cache/sequence_lock.h"
#include "core/fabric/transport/tcp/credentials.h"
#include "core/fabric/transport/tcp/protocol.h"
#include "fabric/contract_suite.h"
#include "fabric/temporary_pool.h"
#include "services/pool_process/pool_server.h"
#include "support/wait_until.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;

bool set_real_time_priority(int priority) {
  const sched_param parameters{.sched_priority = priority};
  return sched_setscheduler(0, SCHED_RR, &parameters) == 0;
}

// Returns the thread's real-time priority, including an inherited one, or 0 if it has none.
int read_effective_priority(pid_t thread_id) {
  std::string line;
  std::getline(std::ifstream("/proc/self/task/" + std::to_string(thread_id) + "/stat"), line);
  // Field 3 follows the thread's name. Field 18 is -1 minus the real-time priority.
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string field;
  for (int index = 3; index <= 18; ++index) fields >> field;
  return std::max(0, -1 - std::stoi(field));
}

template <typename Lock>
class PriorityInversionTest : public testing::Test {
 protected:
  void SetUp() override {
    bool is_permitted = false;
    std::jthread([&] { is_permitted = set_real_time_priority(2); }).join();
    if (!is_permitted) GTEST_SKIP() << "needs CAP_SYS_NICE";
  }

  // Starts a thread that waits for `lock_` at real-time `priority`, or at normal priority if 0.
  std::jthread start_waiter(int priority) {
    return std::jthread([this, priority] {
      if (priority != 0) set_real_time_priority(priority);
      waiter_id_ = gettid();
      const std::scoped_lock guard(lock_);
    });
  }

  Lock lock_;
  std::atomic<pid_t> waiter_id_ = 0;
};

using LockTypes = testing::Types<SequenceLock, Mutex>;
TYPED_TEST_SUITE(PriorityInversionTest, LockTypes);

TYPED_TEST(PriorityInversionTest, HolderHasTheWaitersPriorityUntilItUnlocks) {
  std::unique_lock guard(this->lock_);
  const std::jthread waiter = this->start_waiter(2);
  EXPECT_TRUE(wait_until([] { return read_effective_priority(gettid()) == 2; }));
  guard.unlock();
  EXPECT_EQ(read_effective_priority(gettid()), 0);
}

TYPED_TEST(PriorityInversionTest, WaiterThatIsBoostedDuringItsWaitRaisesTheHoldersPriority) {
  std::unique_lock guard(this->lock_);
  const std::jthread waiter = this->start_waiter(0);
  EXPECT_TRUE(wait_until([&] { return this->waiter_id_ != 0; }));
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(read_effective_priority(gettid()), 0);
  begin_priority_boost(this->waiter_id_, SCHED_OTHER);
  EXPECT_TRUE(wait_until([] { return read_effective_priority(gettid()) == 1; }));
  guard.unlock();
}

TYPED_TEST(PriorityInversionTest, WaiterPassesItsInheritedPriorityToTheHolder) {
  std::unique_lock guard(this->lock_);
  Mutex outer_mutex;
  std::latch outer_mutex_locked(1);
  const std::jthread normal_waiter([&] {
    const std::scoped_lock outer_guard(outer_mutex);
    outer_mutex_locked.count_down();
    const std::scoped_lock inner_guard(this->lock_);
  });
  outer_mutex_locked.wait();
  const std::jthread real_time_waiter([&] {
    set_real_time_priority(2);
    const std::scoped_lock outer_guard(outer_mutex);
  });
  EXPECT_TRUE(wait_until([] { return read_effective_priority(gettid()) == 2; }));
  guard.unlock();
  EXPECT_EQ(read_effective_priority(gettid()), 0);
}

TYPED_TEST(PriorityInversionTest, InheritedPriorityAndSectionBoostEndIndependently) {
  std::unique_lock guard(this->lock_);
  const std::jthread waiter = this->start_waiter(2);
  EXPECT_TRUE(wait_until([] { return read_effective_priority(gettid()) == 2; }));
  // SectionTable boosts only the threads for which this holds.
  EXPECT_EQ(get_time_sharing_policy(gettid()), SCHED_OTHER);
  begin_priority_boost(gettid(), SCHED_OTHER);
  end_priority_boost(gettid(), SCHED_OTHER);
  EXPECT_EQ(read_effective_priority(gettid()), 2);
  begin_priority_boost(gettid(), SCHED_OTHER);
  guard.unlock();
  EXPECT_EQ(read_effective_priority(gettid()), 1);
  end_priority_boost(gettid(), SCHED_OTHER);
}

TYPED_TEST(PriorityInversionTest, NormalAndRealTimeThreadsExcludeEachOther) {
  constexpr int kThreadCount = 8;
  constexpr int kIncrementCount = 2000;
  int total_count = 0;
  std::latch start(kThreadCount);
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&, index] {
      if (index % 2 == 0) set_real_time_priority(1);
      start.arrive_and_wait();
      for (int increment = 0; increment < kIncrementCount; ++increment) {
        if (increment % 16 == 8) std::this_thread::sleep_for(100us);
        const std::scoped_lock guard(this->lock_);
        const int previous_count = total_count;
        // Long enough for waiters to stop spinning.
        if (increment % 16 == 0) std::this_thread::sleep_for(20us);
        total_count = previous_count + 1;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(total_count, kThreadCount * kIncrementCount);
}

// Calls `on_write` in place of each write-back.
struct WriteCallbackLink final : Link {
  [[nodiscard]] Incarnation get_incarnation() const override { return Incarnation::none; }
  void execute(std::span<WordOperation> /*operations*/) override {}
  void read_lines(std::span<const LineRead> /*reads*/) override {}
  void write_lines(std::span<const LineWrite> /*writes*/) override { on_write(); }
  void revoke(std::span<const Incarnation> /*incarnations*/) override {}
  void detach() override {}

  std::function<void()> on_write;
};

using WriteBackPriorityTest = PriorityInversionTest<Mutex>;

TEST_F(WriteBackPriorityTest, WriterOfALineHasTheWaitersPriority) {
  const Geometry geometry{
      .port_count = 1, .segment_count = 1, .segment_shift = 12, .control_bytes = 4096};
  WriteCallbackLink link;
  MeteredLink metered_link(link);
  CacheStorage storage(4096, geometry.get_end_offset());
  LinkCache cache(storage, metered_link, get_system_runtime(), geometry, CacheMode::fast);
  const PoolRange line{geometry.get_segment_offset(SegmentId{0}), kLineBytes};
  const auto flush_line = [&] {
    cache.flush(line, /*should_invalidate=*/false);
    cache.barrier();
  };
  bool has_inherited = false;
  std::jthread waiter;
  link.on_write = [&] {
    waiter = std::jthread([&] {
      set_real_time_priority(2);
      flush_line();
    });
    has_inherited = wait_until([] { return read_effective_priority(gettid()) != 0; });
  };
  cache.store(line.offset, std::array<std::byte, kLineBytes>{});
  flush_line();
  ASSERT_TRUE(waiter.joinable());
  EXPECT_TRUE(has_inherited);
  EXPECT_EQ(read_effective_priority(gettid()), 0);
}

// A link whose lease channel is reserved has one other connection until its next admission.
class ConnectionPriorityTest : public PriorityInversionTest<Mutex> {
 protected:
  ConnectionPriorityTest() {
    const std::filesystem::path credentials = pool_.get_directory() / "credentials";
    EXPECT_TRUE(create_credentials(credentials));
    server_ = tcp::PoolServer::start({pool_.get_path(), "127.0.0.1:0", credentials, 2}).value();
    link_ = open_fabric({.address = server_->get_address(), .credentials_directory = credentials})
                .value()
                ->attach({})
                .value();
    link_->reserve_lease_channel();
  }

  static Geometry make_geometry() {
    Geometry geometry = make_test_geometry();
    geometry.segment_shift = 20;
    return geometry;
  }

  // Calls `body` between the two frames of a read.
  void hold_connection(const std::function<void()>& body) {
    std::vector<std::byte> bytes(2 * tcp::kMaxDataBytes);
    link_->stream_lines({{LineRead{geometry_.get_segment_offset(SegmentId{0}), bytes}}},
                        [&](std::size_t) { body(); });
  }

  // Stores the number of earlier increments in `result`.
  std::jthread start_increment(int priority, std::uint64_t& result) {
    return std::jthread([this, priority, &result] {
      if (priority != 0) set_real_time_priority(priority);
      waiter_id_ = gettid();
      WordOperation increment{WordOperation::Kind::fetch_add, geometry_.get_control_offset(), 1};
      link_->execute({&increment, 1});
      result = increment.result;
    });
  }

  const Geometry geometry_ = make_geometry();
  const TemporaryPool pool_{geometry_};
  std::unique_ptr<tcp::PoolServer> server_;
  std::unique_ptr<Link> link_;
};

TEST_F(ConnectionPriorityTest, OwnerHasThePriorityOfAWaiterThatPrecedesNormalWaiters) {
  std::uint64_t normal_result = kAllOnes;
  std::uint64_t real_time_result = kAllOnes;
  std::vector<std::jthread> waiters;
  hold_connection([&] {
    waiters.push_back(start_increment(0, normal_result));
    EXPECT_TRUE(wait_until([&] { return waiter_id_ != 0; }));
    std::this_thread::sleep_for(50ms);
    EXPECT_EQ(read_effective_priority(gettid()), 0);
    waiters.push_back(start_increment(2, real_time_result));
    EXPECT_TRUE(wait_until([] { return read_effective_priority(gettid()) == 2; }));
  });
  waiters.clear();
  EXPECT_EQ(real_time_result, 0);
  EXPECT_EQ(normal_result, 1);
  EXPECT_EQ(read_effective_priority(gettid()), 0);
}

}  // namespace
}  // namespace rackpool
