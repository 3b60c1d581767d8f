// The pool's time, which only the executor measures: its host's uptime plus an offset. See
// journal/decisions/executor-clock.md and models/pool_time.pml.
//
// Invariants:
// 1. Between two results of `advance_time`, the time rises by at most the real time, whichever
//    executors return them and whichever uptime stops. Only a wall clock can break this.
// 2. Every result is stored in the time line before it is returned, and changes that line. A
//    successor continues from the latest line, at an uptime that does not precede its arrival.
// 3. The wall clock is used only if no offset is known for this boot of this host, and the owner
//    has not called `ignore_wall_offset`.
#pragma once

#include <array>
#include <bit>
#include <optional>
#include <utility>

#include "core/base/runtime.h"
#include "core/fabric/operations.h"

namespace rackpool {

// A line of control words. It is all zeros until the pool first needs a time.
struct TimeLine {
  template <typename WordLoader>
  [[nodiscard]] static TimeLine load_words(PoolOffset offset, const WordLoader& load_word) {
    std::array<std::uint64_t, kWordsPerLine> words{};
    for (std::size_t index = 0; index < words.size(); ++index)
      words[index] = load_word(offset + index * kWordBytes);
    return std::bit_cast<TimeLine>(words);
  }
  [[nodiscard]] Bytes get_bytes() const { return std::as_bytes(std::span(this, 1)); }
  [[nodiscard]] bool has_offsets() const;
  // Whether the latest writer was a node of release 0.3.0, which stores only the first five words.
  [[nodiscard]] bool is_written_by_node() const;
  friend bool operator==(const TimeLine&, const TimeLine&) = default;

  // 42 bits of milliseconds, 4 ignored bits, and a check of both.
  std::uint64_t checked_time = 0;
  // The offsets from one host's clocks to the pool's time, and a check of these three words.
  std::uint64_t host_boot_id = 0;
  Duration uptime_offset{};
  Duration wall_offset{};
  std::uint64_t check = 0;
  // It counts only if it agrees with `checked_time`.
  Duration time{};
  // That host's Runtime::get_boot_id, combined with `check`.
  std::uint64_t checked_boot_id = 0;
  // Always 0. It is the word of `make_time_advance`.
  std::uint64_t zero = 0;
};
static_assert(sizeof(TimeLine) == kLineBytes);

// What the receiver of a line knows about its arrival.
struct LineArrival {
  // It arrived at least this long ago.
  Duration min_age{};
  // Whether its writer certainly runs on this machine, and not on a clone of it.
  bool is_local = false;
};

// One thread uses it at a time. Only the constructor makes system calls.
class ExecutorClock {
 public:
  // Without `line_offset`, the owner learns where the time line is only from an operation.
  explicit ExecutorClock(Runtime& runtime, std::optional<PoolOffset> line_offset = std::nullopt);

  [[nodiscard]] const std::optional<PoolOffset>& get_line_offset() const { return line_offset_; }
  [[nodiscard]] Runtime& get_runtime() const { return *runtime_; }
  // Whether it has a time, so that `advance_time` needs no `stored` line.
  [[nodiscard]] bool is_running() const { return line_.check != 0; }
  // For an executor that starts in a running rack. If `stored` is another host's, `advance_time`
  // then continues from its time, which is late by the part of the interval since it was stored
  // that `add_outage` has not covered.
  void ignore_wall_offset() { ignores_wall_offset_ = true; }
  // States that at least `duration` has passed since `stored`, the latest line, was written. It has
  // no effect if the clock is running.
  void add_outage(const TimeLine& stored, Duration duration);
  // Returns the line with the current time. The first call continues from `stored`.
  [[nodiscard]] const TimeLine& advance_time(const TimeLine& stored);
  // Continues from the line that another executor has written last. Returns it with this host's
  // offsets.
  const TimeLine& adopt_line(const TimeLine& line, const LineArrival& arrival = {});
  // Adopts the line if it has changed since the previous call. The first one may be of any age.
  template <typename WordLoader>
  void observe_line(const WordLoader& load_word) {
    if (!line_offset_) return;
    const TimeLine line = TimeLine::load_words(*line_offset_, load_word);
    if (std::exchange(observed_line_, line).value_or(line) != line) adopt_line(line);
  }

 private:
  [[nodiscard]] Duration recover_uptime_offset(const TimeLine& stored) const;
  void update_line(Duration uptime_offset, Duration min_time);

  Runtime* runtime_;
  std::optional<PoolOffset> line_offset_;
  std::uint64_t boot_id_;
  std::uint64_t host_boot_id_;
  bool ignores_wall_offset_ = false;
  // A lower bound of the first result.
  Duration min_initial_time_{};
  TimeLine line_;
  std::optional<TimeLine> observed_line_;
};

}  // namespace rackpool
