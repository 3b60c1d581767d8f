#include "simulator/engine/spin_timer.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdlib>

namespace rackpool::simulation {
namespace {

// Uses twice the timeout in user time, and then exits with 0.
[[noreturn]] void spin_past_timeout(bool takes_steps) {
  start_spin_timer(1);
  for (rusage usage{}; usage.ru_utime.tv_sec < 2; getrusage(RUSAGE_SELF, &usage)) {
    for (int count = 0; count < 100'000; ++count) {
      __builtin_ia32_pause();
      if (takes_steps) record_step_for_spin_timer();
    }
  }
  std::_Exit(0);
}

TEST(SpinTimerDeathTest, EndsARunThatTakesNoStep) {
  EXPECT_EXIT(spin_past_timeout(/*takes_steps=*/false), testing::KilledBySignal(SIGVTALRM), "");
}

TEST(SpinTimerDeathTest, DoesNotEndARunThatTakesSteps) {
  EXPECT_EXIT(spin_past_timeout(/*takes_steps=*/true), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace rackpool::simulation
