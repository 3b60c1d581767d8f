// The pool's time, which decides when values expire. See journal/decisions/expiry.md.
//
// One node, the timekeeper, publishes its uptime plus a fixed offset in a word of the pool. From
// that word, every node derives a lower and an upper bound for its own offset to the pool's time.
//
// Invariants:
// 1. The published time never falls.
// 2. A new timekeeper continues from its lower bound, or from the same boot's offset. Only a node
//    that has no close bounds uses its wall clock, to measure how long nobody has published.
// 3. An expiry time is computed from the upper bound, and is reached by the lower bound.
#pragma once

#include <atomic>
#include <optional>

#include "core/base/runtime.h"
#include "core/membership/signal_board.h"

namespace rackpool {

// Thread-safe. Nothing is published before the pool's first `compute_expiry`.
class PoolClock {
 public:
  // It has been reached even in a pool that has no time yet.
  static constexpr ExpiryTime kPastTime{1};

  PoolClock(Port& port, const Layout& layout, Runtime& runtime, SignalBoard& signals);

  // Call it after a join. If the pool has a time, it returns once that is current, which takes
  // `renew_deadline` / 2 if other nodes are attached and none of them publishes.
  void synchronize();
  // Publishes or observes the time once, and returns the delay until the next step.
  [[nodiscard]] Duration run_step();
  [[nodiscard]] bool is_timekeeper() const { return is_timekeeper_.load(); }

  // Waits like `synchronize` for a first upper bound. Returns nullopt if the port is detached.
  [[nodiscard]] std::optional<ExpiryTime> compute_expiry(Duration time_to_live);
  // Both bounds make no round trip. While they are unknown, they are the largest time.
  [[nodiscard]] ExpiryTime get_upper_bound() const { return get_time(upper_offset_.load()); }
  [[nodiscard]] ExpiryTime get_lower_bound() const { return get_time(lower_offset_.load()); }
  // By the upper bound, or else by the lower one.
  [[nodiscard]] Duration get_time_to_live(ExpiryTime expiry) const;
  // Returns a time that the pool has reached. It takes a round trip unless `time` is known as one.
  [[nodiscard]] ExpiryTime confirm_time(ExpiryTime time);
  // Once it is true on this node, it stays true.
  [[nodiscard]] bool has_expired(ExpiryTime expiry) {
    return expiry != ExpiryTime::never &&
           expiry <= std::max(confirmed_time_.load(), get_upper_bound()) &&
           expiry <= confirm_time(expiry);
  }

 private:
  static constexpr Duration kUnknownOffset = Duration::max();

  // The time word, the fields of Offsets, and their check.
  using Words = std::array<std::uint64_t, 5>;
  // The offsets from the timekeeper's clocks to the pool's time.
  struct Offsets {
    std::uint64_t boot_id;
    Duration uptime_offset;
    Duration wall_offset;

    [[nodiscard]] std::uint64_t compute_check() const;
  };
  // The time word as of some instant between two uptimes.
  struct Sample {
    Words words;
    Duration start_time;
    Duration end_time;
    // Unset if they are torn or damaged.
    std::optional<Offsets> offsets;
    // Set if the timekeeper's uptime is this node's.
    std::optional<Duration> exact_offset;
  };

  [[nodiscard]] ExpiryTime get_time(Duration offset) const;
  Sample load_sample();
  // `serial` is the value of `sample_count_` before the sample was taken.
  void apply_sample(const Sample& sample, std::uint64_t serial);
  void narrow_bounds(const Sample& sample, Duration time);
  // Returns the offset with which this node should become the timekeeper, if it should.
  std::optional<Duration> plan_takeover(const Sample& sample);
  void publish_time(std::uint64_t term);
  // Runs steps until `is_done` or a detachment, and returns `is_done()`.
  bool run_steps_until(const std::function<bool()>& is_done);

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  SignalBoard& signals_;
  const std::uint64_t boot_id_;

  // Written under `bounds_mutex_`.
  std::atomic<Duration> lower_offset_{kUnknownOffset};
  std::atomic<Duration> upper_offset_{kUnknownOffset};
  std::atomic<ExpiryTime> confirmed_time_{kPastTime};
  std::atomic<std::uint64_t> sample_count_{0};
  std::atomic<Duration> sample_time_{};
  std::atomic<bool> has_seen_change_{false};
  Mutex bounds_mutex_;
  std::uint64_t word_ = 0;
  std::optional<Duration> change_time_;
  // When the latest loads began that found `word_`, and the valid word before it.
  std::optional<Duration> word_time_;
  std::optional<Duration> previous_word_time_;

  // Written under `step_mutex_`, which is held during round trips.
  std::atomic<bool> is_timekeeper_{false};
  Mutex step_mutex_;
  // What the next publication expects in the pool.
  Words expected_words_{};
  Duration published_offset_{};

  std::atomic<Duration> next_signal_time_{};
};

}  // namespace rackpool
