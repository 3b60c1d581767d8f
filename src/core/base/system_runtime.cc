#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <fstream>
#include <random>
#include <sstream>
#include <thread>

#include "core/base/hash.h"
#include "core/base/runtime.h"

namespace rackpool {
namespace {

std::mt19937_64 make_generator() {
  std::random_device device;
  std::seed_seq seeds{device(), device(), device(), device()};
  return std::mt19937_64(seeds);
}

std::mt19937_64& get_generator() {
  // A child of fork would otherwise repeat its parent's pool ids and claims.
  [[maybe_unused]] static const int kRegistration =
      pthread_atfork(nullptr, nullptr, [] { get_generator() = make_generator(); });
  thread_local std::mt19937_64 generator = make_generator();
  return generator;
}

constinit thread_local ThreadPriority current_priority = ThreadPriority::normal;

class SystemThread final : public Thread {
 public:
  SystemThread(const char* name, ThreadPriority priority, std::function<void()> body)
      : thread_([priority, run = std::move(body)] {
          current_priority = priority;
          run();
        }) {
    pthread_setname_np(thread_.native_handle(), name);
    // Set explicitly for normal threads too, since a thread inherits its creator's policy. Without
    // CAP_SYS_NICE or RLIMIT_RTPRIO the call fails and the thread keeps normal priority.
    const sched_param parameters{.sched_priority = static_cast<int>(priority)};
    pthread_setschedparam(thread_.native_handle(),
                          priority == ThreadPriority::normal ? SCHED_OTHER : SCHED_RR, &parameters);
  }

 private:
  std::jthread thread_;
};

// A time namespace shifts the uptime.
std::uint64_t hash_boot_id(bool includes_host_name) {
  std::ostringstream identity;
  if (!(identity << std::ifstream("/proc/sys/kernel/random/boot_id").rdbuf())) return 0;
  if (includes_host_name) identity << std::ifstream("/proc/sys/kernel/hostname").rdbuf();
  identity << std::ifstream("/proc/self/timens_offsets").rdbuf();
  return hash_text(identity.view(), 0);
}

class SystemRuntime final : public Runtime {
 public:
  TimePoint get_time() override { return std::chrono::steady_clock::now(); }

  Duration get_uptime() override {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }

  std::uint64_t get_boot_id() override { return hash_boot_id(/*includes_host_name=*/false); }
  std::uint64_t get_host_boot_id() override { return hash_boot_id(/*includes_host_name=*/true); }

  Duration get_wall_time() override { return std::chrono::system_clock::now().time_since_epoch(); }

  Duration get_processor_time() override {
    return std::chrono::duration<std::clock_t, std::ratio<1, CLOCKS_PER_SEC>>(std::clock());
  }

  double measure_processor_share(Duration duration) override {
    const TimePoint start_time = get_time();
    const Duration initial_time = get_processor_time();
    while (get_time() - start_time < duration) {
    }
    return std::min(1.0, 1.0 * (get_processor_time() - initial_time) / (get_time() - start_time));
  }

  std::uint64_t get_random() override { return get_generator()(); }

  std::unique_ptr<Thread> start_thread(const char* name, ThreadPriority priority,
                                       std::function<void()> body) override {
    return std::make_unique<SystemThread>(name, priority, std::move(body));
  }

  void wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected,
            Duration timeout) override {
    // A signal handler must not end the wait, because lock extensions are counted in ticks.
    const TimePoint start_time = get_time();
    for (Duration rest = timeout; rest > Duration::zero();
         rest = timeout - (get_time() - start_time)) {
      const timespec relative{.tv_sec = rest.count() / std::nano::den,
                              .tv_nsec = rest.count() % std::nano::den};
      if (syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, expected, &relative) == 0 || errno != EINTR)
        return;
    }
  }

  void wake_all(const std::atomic<std::uint32_t>& word) override {
    syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, INT_MAX);
  }

  void sleep_for(Duration duration) override { std::this_thread::sleep_for(duration); }
};

}  // namespace

bool is_lease_thread() { return current_priority == ThreadPriority::lease; }

Runtime& get_system_runtime() {
  // Never destroyed: a node with static storage duration may outlive any static runtime.
  static auto* const runtime = new SystemRuntime;
  return *runtime;
}

}  // namespace rackpool
