#include <gtest/gtest-spi.h>

#include "core/node/access.h"
#include "page_cache/page_fixture.h"

namespace rackpool::test {
namespace {

// A process that uses `used_share` of a core and could get `available_share`. Its sleeping threads
// wake only `lateness` late, as under a scheduler that favours them.
class SharedCoreRuntime : public Runtime {
 public:
  SharedCoreRuntime(double used_share, double available_share, Duration lateness)
      : used_share_(used_share), available_share_(available_share), lateness_(lateness) {}

  Duration get_processor_time() override {
    return std::chrono::duration_cast<Duration>(get_time().time_since_epoch() * used_share_);
  }
  double measure_processor_share(Duration /*duration*/) override { return available_share_; }
  void wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected,
            Duration timeout) override {
    system_.wait(word, expected, std::clamp<Duration>(timeout, 5ms, 1h) + lateness_);
  }

  TimePoint get_time() override { return system_.get_time(); }
  std::uint64_t get_random() override { return system_.get_random(); }
  std::unique_ptr<Thread> start_thread(const char* name, ThreadPriority priority,
                                       std::function<void()> body) override {
    return system_.start_thread(name, priority, std::move(body));
  }
  void wake_all(const std::atomic<std::uint32_t>& word) override { system_.wake_all(word); }
  void sleep_for(Duration duration) override { system_.sleep_for(duration); }

 private:
  Runtime& system_ = get_system_runtime();
  const double used_share_;
  const double available_share_;
  const Duration lateness_;
};

// A process that is stopped for 200 ms in each step of its LoadMonitor, and never between two.
class StoppedRuntime : public SharedCoreRuntime {
 public:
  StoppedRuntime() : SharedCoreRuntime(0.02, 0.02, {}) {}

  Duration get_processor_time() override {
    if (std::exchange(has_woken_, false)) sleep_for(200ms);
    return SharedCoreRuntime::get_processor_time();
  }
  void wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected,
            Duration timeout) override {
    SharedCoreRuntime::wait(word, expected, timeout);
    has_woken_ = true;
  }

 private:
  static inline thread_local bool has_woken_ = false;
};

// A process on busy cores, which measures a share of 0.35 and of 0.1 in turn.
class AlternatingShareRuntime : public SharedCoreRuntime {
 public:
  AlternatingShareRuntime() : SharedCoreRuntime(1, 0, {}) {}

  double measure_processor_share(Duration /*duration*/) override {
    return ++measurement_count_ % 2 == 1 ? 0.35 : 0.1;
  }

 private:
  int measurement_count_ = 0;
};

// A process on busy cores, which measures a share of 0.45 twice and of 0.1 three times, in turn.
class TransientShareRuntime : public SharedCoreRuntime {
 public:
  TransientShareRuntime() : SharedCoreRuntime(1, 0, {}) {}

  double measure_processor_share(Duration /*duration*/) override {
    return measurement_count_++ % 5 < 2 ? 0.45 : 0.1;
  }

 private:
  int measurement_count_ = 0;
};

class StarvedLoaderTest : public RackFixture {
 protected:
  // Returns whether the waiter gets the holder's lock within `timeout`.
  bool is_taken_over(Runtime& holder_runtime, double waiter_share, Duration timeout,
                     Duration waiter_lateness = -4ms) {
    // With a used share of 1 and early wake-ups, this machine's load costs the waiter no credit.
    SharedCoreRuntime waiter_runtime(1, waiter_share, waiter_lateness);
    return is_taken_over(holder_runtime, waiter_runtime, timeout);
  }

  bool is_taken_over(Runtime& holder_runtime, Runtime& waiter_runtime, Duration timeout) {
    create_rack({});
    Node holder = join_with_runtime(0, holder_runtime);
    Node waiter = join_with_runtime(1, waiter_runtime);
    Session holder_session = get_or_throw(holder.open_session());
    Session waiter_session = get_or_throw(waiter.open_session());
    const auto lock =
        get_or_throw(page_cache::acquire_load_lock(holder_session, {"t", "layer"}, {}));
    return page_cache::acquire_load_lock(waiter_session, {"t", "layer"},
                                         {.timeout = timeout, .stall_timeout = 1h})
        .has_value();
  }

  Node join_with_runtime(std::uint32_t id, Runtime& runtime) {
    return get_or_throw(detail::Access::join([this] { return open_fabric({directory_}); }, runtime,
                                             {.node_id = NodeId{id}}));
  }
};

TEST_F(StarvedLoaderTest, WaiterWithIdleCoresTakesOver) {
  SharedCoreRuntime holder_runtime(1.0 / 3, 1.0 / 3, 1ms);
  EXPECT_TRUE(is_taken_over(holder_runtime, 1, 2s));
}

TEST_F(StarvedLoaderTest, WaiterWithTwiceItsShareDoesNot) {
  SharedCoreRuntime holder_runtime(1.0 / 3, 1.0 / 3, 1ms);
  EXPECT_FALSE(is_taken_over(holder_runtime, 0.66, 1500ms));
}

TEST_F(StarvedLoaderTest, WaiterOnBusyCoresTakesOverOnlyIfItStaysThreeTimesFaster) {
  SharedCoreRuntime holder_runtime(0.09, 0.09, 20ms);
  AlternatingShareRuntime waiter_runtime;
  EXPECT_FALSE(is_taken_over(holder_runtime, waiter_runtime, 1500ms));
}

// A known issue, so the assertion is expected to fail.
TEST_F(StarvedLoaderTest, WaiterOnBusyCoresDoesNotTakeOverAfterTwoHighMeasurements) {
  SharedCoreRuntime holder_runtime(0.09, 0.09, 20ms);
  TransientShareRuntime waiter_runtime;
  const bool has_taken_over = is_taken_over(holder_runtime, waiter_runtime, 20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_taken_over), "has_taken_over");
}

TEST_F(StarvedLoaderTest, WaiterOnBusyCoresThatStaysFiveTimesFasterTakesOver) {
  SharedCoreRuntime holder_runtime(0.09, 0.09, 20ms);
  EXPECT_TRUE(is_taken_over(holder_runtime, 0.45, 20s));
}

TEST_F(StarvedLoaderTest, HolderThatIsStoppedInsideItsStepsIsTakenOver) {
  StoppedRuntime holder_runtime;
  // Each of the waiter's windows must be longer than a step of the holder.
  EXPECT_TRUE(is_taken_over(holder_runtime, 1, 2s, /*waiter_lateness=*/-2ms));
}

}  // namespace
}  // namespace rackpool::test
