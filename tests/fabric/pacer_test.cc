// Which delays make a node pause its calls.
#include "core/fabric/transport/tcp/pacer.h"

#include <gtest/gtest.h>

#include "core/fabric/transport/tcp/shared_delay.h"

namespace rackpool::test {
namespace {

using namespace std::chrono_literals;

// Its time advances only in `sleep_for`.
class SleepingRuntime final : public Runtime {
 public:
  TimePoint get_time() override { return now_; }
  std::uint64_t get_random() override { return 0; }
  std::unique_ptr<Thread> start_thread(const char*, ThreadPriority,
                                       std::function<void()>) override {
    return nullptr;
  }
  void wait(const std::atomic<std::uint32_t>&, std::uint32_t, Duration) override {}
  void wake_all(const std::atomic<std::uint32_t>&) override {}
  void sleep_for(Duration duration) override { now_ += duration; }

 private:
  TimePoint now_;
};

class PacerTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kTransferBytes = std::uint64_t{16} << 20;

  void SetUp() override { run_ticks({2ms, 2ms}); }

  // Each tick reads from device `i` in `durations[i]`. Returns the pause of the next call.
  Duration run_ticks(std::initializer_list<Duration> durations, int tick_count = 100) {
    for (int tick = 0; tick < tick_count; ++tick) {
      runtime_.sleep_for(16ms);
      std::uint32_t device = 0;
      for (const Duration duration : durations) {
        pacer_.record_delay(
            delay_.record_round_trip(DeviceId{device++}, duration, runtime_.get_time()));
      }
    }
    const TimePoint start_time = runtime_.get_time();
    pacer_.wait_for_admission(Duration::max());
    return runtime_.get_time() - start_time;
  }

  SleepingRuntime runtime_;
  tcp::SharedDelay delay_;
  Pacer pacer_{runtime_, 32};
};

TEST_F(PacerTest, IgnoresOneSlowDevice) { EXPECT_EQ(run_ticks({2ms, 40ms}), 0ms); }

TEST_F(PacerTest, IgnoresConstantLatency) { EXPECT_EQ(run_ticks({2ms, 30ms, 90ms}), 0ms); }

TEST_F(PacerTest, PausesForDelayOfAllDevices) { EXPECT_GT(run_ticks({20ms, 40ms}), 50ms); }

TEST_F(PacerTest, PausesForDeviceThatEndangersSections) {
  EXPECT_GT(run_ticks({2ms, 100ms}), 50ms);
}

TEST_F(PacerTest, ForgetsDeviceThatIsNoLongerSampled) { EXPECT_GT(run_ticks({20ms}), 50ms); }

TEST_F(PacerTest, IgnoresQueueOfOwnTransfers) {
  {
    const Pacer::Transfer transfer(pacer_, kTransferBytes);
    EXPECT_EQ(run_ticks({35ms, 35ms}), 0ms);
  }
  EXPECT_EQ(run_ticks({35ms, 35ms}, 3), 0ms);
  EXPECT_GT(run_ticks({35ms, 35ms}), 50ms);
}

TEST_F(PacerTest, PausesForDelayBeyondOwnTransfers) {
  const Pacer::Transfer transfer(pacer_, kTransferBytes);
  EXPECT_GT(run_ticks({60ms, 60ms}), 50ms);
}

}  // namespace
}  // namespace rackpool::test
