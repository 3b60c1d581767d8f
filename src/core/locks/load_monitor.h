// Watches the load locks that this node holds or waits for, all in one round trip. It wakes a
// waiter when its lock is released, or when this node would load much faster than the holder.
//
// Speed is compared through credit: the part of each interval in which a node could have loaded. A
// node loses credit while it waits for a processor, and in proportion to its round-trip time. A
// holder adds its credit to the progress word of each of its locks, and a waiter's node compares
// that with its own. The credit that a network link's bandwidth costs is counted apart, because a
// waiter knows its own only after a probe. Neither a slow source nor a slow rack thus causes a
// second load. See journal/decisions/slow-loaders.md.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "core/base/worker.h"
#include "core/locks/lock_table.h"
#include "core/locks/processor_meter.h"

namespace rackpool {

// The totals of all holders of a lock word, which wrap around. A carry adds one unit to the next.
struct LoadProgress {
  static constexpr Duration kLossUnit = std::chrono::microseconds(64);

  std::uint16_t report_count = 0;
  // The part of the credit that their links' bandwidth cost them, in kLossUnit.
  std::uint16_t bandwidth_loss = 0;
  std::uint32_t credit_us = 0;
};

[[nodiscard]] inline PoolOffset get_progress_offset(const Layout& layout, const LockEntry& entry) {
  return layout.load_progress + (entry.slot - layout.load_locks.offset);
}

// Thread-safe.
class LoadMonitor {
 public:
  enum class Role { holder, waiter };

  struct Watch {
    Watch(LockEntry entry, Role role) : entry(entry), role(role) {}

    const LockEntry entry;
    const Role role;
    // Set by the holder, and cleared by the monitor when it reports that.
    std::atomic<bool> has_progress{true};
    // Written by the monitor before `has_ended`, and read by the waiter.
    std::atomic<bool> is_holder_slow{false};
    // The monitor sets it to 1 and wakes it when the lock word changes or the holder is slow.
    std::atomic<std::uint32_t> has_ended{0};
    // Monitor only: the progress word at the previous step.
    std::optional<std::uint64_t> progress_word;
  };

  // Exists while a thread transfers pages. A holder's round trips cost it credit only then,
  // and shortly afterwards.
  class Transfer {
   public:
    explicit Transfer(LoadMonitor& monitor)
        : monitor_(monitor.get_watch_count() != 0 ? &monitor : nullptr) {
      if (monitor_ != nullptr) ++monitor_->transfer_count_;
    }
    Transfer(const Transfer&) = delete;
    ~Transfer() {
      if (monitor_ == nullptr) return;
      monitor_->has_ended_transfer_ = true;
      --monitor_->transfer_count_;
    }

   private:
    LoadMonitor* const monitor_;
  };

  LoadMonitor(Port& port, const Layout& layout, Runtime& runtime);

  void stop();

  // The lock is watched until the result is destroyed or has ended.
  [[nodiscard]] std::shared_ptr<Watch> watch_lock(LockEntry entry, Role role);
  [[nodiscard]] std::size_t get_watch_count() const { return watch_count_.load(); }
  // Called before a page is stored, so that a probe does not measure the node's own queue.
  void wait_for_probe();

 private:
  struct Credit {
    Duration total{};
    Duration bandwidth_loss{};

    friend auto operator<=>(const Credit&, const Credit&) = default;
  };
  // Sums over the steps in which this node has waited for one holder. They restart whenever the
  // credits show that the holder is fast enough.
  struct Window {
    std::int64_t step_count = 0;
    Duration duration{};
    Duration own_credit{};
    Credit holder_credit;
    // Of this node's measurements of its share of a core.
    int measurement_count = 0;
    double core_share_sum = 0;
    // The `duration` until the next measurement.
    Duration measurement_delay{};
  };
  struct Holder {
    Window window;
    TimePoint step_time;
    std::optional<TimePoint> slow_time;
  };
  struct Step {
    TimePoint time;
    // Since the previous step.
    Duration elapsed{};
    Duration own_credit{};
  };
  using Watches = std::vector<std::shared_ptr<Watch>>;

  // Requires `mutex_`.
  [[nodiscard]] bool start_threads();
  Duration run_step();
  [[nodiscard]] Watches list_watches();
  void update_saturation();
  [[nodiscard]] Duration apply_round_trip(Duration credit) const;
  void update_round_trip(Duration sample);
  // Returns the shortest of several round trips of `load_count` loads, with this node's stores held
  // back. It ends at one of `fast_duration`, and starts none after `timeout`.
  [[nodiscard]] Duration probe_link(std::size_t load_count, Duration fast_duration,
                                    Duration timeout);
  // Returns the share of its credit that the link's bandwidth leaves this node. It repeats the
  // probe if the previous one is older than `max_age`.
  [[nodiscard]] double measure_bandwidth_share(Duration max_age);
  // Adds one step to the window of `incarnation`, and returns whether that proves it slow.
  [[nodiscard]] bool compare_credits(Incarnation incarnation, const Step& step,
                                     const Credit& holder_credit);
  // Measures this node's share of a core, and its bandwidth, and returns whether all measurements
  // of `window` together prove its holder slow.
  [[nodiscard]] bool confirm_slow_holder(Window& window);
  // Returns the own credit above which the holder is slow, if the holder pays for its bandwidth.
  [[nodiscard]] static Duration get_net_threshold(const Window& window);
  void end_watch(Watch& watch);

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  const Duration interval_;

  Mutex mutex_;
  std::vector<std::weak_ptr<Watch>> watches_;
  // False once the threads have been started, or have been stopped.
  bool may_start_ = true;
  // The size of `watches_`.
  std::atomic<std::size_t> watch_count_{0};
  std::atomic<std::uint32_t> transfer_count_{0};
  // Since the previous step.
  std::atomic<bool> has_ended_transfer_{false};
  std::atomic<std::uint32_t> is_probing_{0};

  ProcessorMeter processor_meter_;

  // Monitor thread only.
  std::optional<TimePoint> step_time_;
  Duration holding_duration_{};
  // Of the latest step that has found a Transfer.
  TimePoint transfer_time_;
  // Since `is_saturated_` was updated.
  ProcessorMeter::Sample usage_;
  // Whether this node's loads use all the processor time that it can get, and that is little.
  bool is_saturated_ = false;
  Duration round_trip_{};
  TimePoint next_probe_time_;
  double bandwidth_share_ = 1;
  // The age of `bandwidth_share_` counts from then.
  TimePoint bandwidth_time_;
  std::map<Incarnation, Holder> holders_;
  Worker worker_;
};

}  // namespace rackpool
