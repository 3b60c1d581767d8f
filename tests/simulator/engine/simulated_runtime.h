// The clock, threads and randomness of one simulated process.
#pragma once

#include <optional>
#include <vector>

#include "core/base/runtime.h"
#include "simulator/engine/random.h"
#include "simulator/engine/scheduler.h"

namespace rackpool::simulation {

// How much of a core a process gets. Its threads still run as if each had a core of its own.
struct ProcessorModel {
  double used_share = 0;
  // The results of Runtime::measure_processor_share, which repeat.
  std::vector<double> available_shares = {1};
  // Added to the timeout of each wait.
  Duration lateness{};
};

class SimulatedRuntime final : public Runtime {
 public:
  SimulatedRuntime(Scheduler& scheduler, Process& process, std::uint64_t seed);

  TimePoint get_time() override;
  std::uint64_t get_boot_id() override { return boot_id_; }
  Duration get_wall_time() override { return wall_offset_ + scheduler_.get_time(); }
  Duration get_processor_time() override;
  double measure_processor_share(Duration duration) override;
  std::uint64_t get_random() override { return random_.draw_bits(); }
  std::unique_ptr<Thread> start_thread(const char* name, ThreadPriority priority,
                                       std::function<void()> body) override;
  void wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected,
            Duration timeout) override;
  void wake_all(const std::atomic<std::uint32_t>& word) override { scheduler_.wake_all(&word); }
  void sleep_for(Duration duration) override;

  // From now on the clock advances by `percent` of virtual time. Timeouts follow the clock, except
  // that they still expire while it is stopped: every wait may return early.
  void set_clock_rate(std::int64_t percent);
  void set_processor_model(ProcessorModel model) { processor_model_ = std::move(model); }
  void advance_clock(Duration duration) { clock_base_ += duration; }
  void shift_wall_time(Duration duration) { wall_offset_ += duration; }
  // Gives the host a new boot id and an unrelated uptime. No thread may be waiting.
  void reboot_host() {
    boot_id_ = random_.draw_bits() | 1;
    clock_base_ = TimePoint(random_.draw_duration(std::chrono::hours(100'000)));
    virtual_base_ = scheduler_.get_time();
  }

 private:
  [[nodiscard]] Duration convert_timeout(Duration timeout) const;

  Scheduler& scheduler_;
  Process& process_;
  Random random_;
  // The clock read `clock_base_` at the virtual time `virtual_base_`.
  TimePoint clock_base_;
  Duration virtual_base_;
  std::int64_t clock_percent_ = 100;
  std::uint64_t boot_id_;
  Duration wall_offset_ = std::chrono::hours(500'000);
  std::optional<ProcessorModel> processor_model_;
  std::size_t measurement_count_ = 0;
};

}  // namespace rackpool::simulation
