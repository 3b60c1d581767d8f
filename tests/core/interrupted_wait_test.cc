#include <gtest/gtest.h>
#include <pthread.h>

#include <csignal>
#include <thread>

#include "core/base/runtime.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;

// Lock extensions are counted in epochs, which these waits keep `tick_interval` apart.
TEST(InterruptedWaitTest, HandledSignalsDoNotShortenAWait) {
  const auto previous_handler = std::signal(SIGUSR1, [](int) {});
  {
    const std::jthread sender([target = pthread_self()](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        pthread_kill(target, SIGUSR1);
        std::this_thread::sleep_for(1ms);
      }
    });
    Runtime& runtime = get_system_runtime();
    const std::atomic<std::uint32_t> word{0};
    const TimePoint start_time = runtime.get_time();
    runtime.wait(word, 0, 200ms);
    EXPECT_GE(runtime.get_time() - start_time, 200ms);
  }
  EXPECT_NE(std::signal(SIGUSR1, previous_handler), SIG_ERR);
}

}  // namespace
}  // namespace rackpool
