#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "fabric/port.h"
#include "membership/layout.h"
#include "membership/section_table.h"

namespace rackpool {

// This node's view of the rack-wide signals. Thread-safe.
class SignalBoard {
 public:
  SignalBoard(Port& port, const Layout& layout, const SectionTable& sections)
      : port_(port), layout_(layout), sections_(sections) {}

  void raise(Signal signal) { port_.fetch_add(layout_.get_signal_offset(signal), 1); }
  void raise_to(Signal signal, std::uint64_t value) {
    const PoolOffset offset = layout_.get_signal_offset(signal);
    for (std::uint64_t expected = get_value(signal); expected < value;) {
      const std::uint64_t seen = port_.compare_exchange(offset, expected, value);
      expected = seen == expected ? value : seen;
    }
  }
  // It costs the rack at most one atomic per node and tick.
  void raise_once_per_tick(Signal signal) {
    const Epoch epoch = sections_.get_node_epoch() + 1;
    if (raised_epochs_[to_integer(signal)].exchange(epoch) != epoch) raise(signal);
  }
  // The same without a round trip, and up to a tick later.
  void raise_with_next_poll(Signal signal) { is_pending_[to_integer(signal)].store(true); }

  // While it exists, each poll adds one to the signal, however slowly its thread runs.
  class Hold {
   public:
    Hold(SignalBoard& board, Signal signal) : count_(board.hold_counts_[to_integer(signal)]) {
      ++count_;
    }
    Hold(const Hold&) = delete;
    ~Hold() { --count_; }

   private:
    std::atomic<std::uint32_t>& count_;
  };

  // Executes `operations`, raises the signals that are pending or held, and loads all signals and
  // `other_word`, in one round trip. Returns whether any of them has changed. Agent thread only.
  bool poll(std::vector<WordOperation>& operations, PoolOffset other_word);

  [[nodiscard]] std::uint64_t load_value(Signal signal) {
    return port_.load_word(layout_.get_signal_offset(signal));
  }
  // The value at the last poll.
  [[nodiscard]] std::uint64_t get_value(Signal signal) const {
    return values_[to_integer(signal)].load();
  }
  // By how much the signal rose between the last two polls.
  [[nodiscard]] std::uint64_t get_increase(Signal signal) const {
    return increases_[to_integer(signal)].load();
  }
  // The value of `other_word` at the last poll.
  [[nodiscard]] std::uint64_t get_other_word() const { return values_[kCount].load(); }
  // Whether this node saw the signal change within the last `tick_count` ticks.
  [[nodiscard]] bool was_raised_within(Signal signal, std::uint64_t tick_count) const {
    const Epoch epoch = change_epochs_[to_integer(signal)].load(std::memory_order_relaxed);
    return epoch != Epoch{} && count_lag(epoch, sections_.get_node_epoch()) <= tick_count;
  }
  // Whether a state that is signalled once per tick still lasts.
  [[nodiscard]] bool is_active(Signal signal) const { return was_raised_within(signal, 3); }
  // Returns whether the last polled value differs from `seen_value`, and updates that.
  [[nodiscard]] bool consume(Signal signal, std::uint64_t& seen_value) const {
    const std::uint64_t value = values_[to_integer(signal)].load();
    return std::exchange(seen_value, value) != value;
  }

 private:
  static constexpr std::size_t kCount = to_integer(Signal::count);

  Port& port_;
  const Layout& layout_;
  const SectionTable& sections_;
  std::array<std::atomic<std::uint64_t>, kCount + 1> values_{};
  std::array<std::atomic<Epoch>, kCount + 1> change_epochs_{};
  std::array<std::atomic<std::uint64_t>, kCount + 1> increases_{};
  bool has_polled_ = false;
  std::array<std::atomic<Epoch>, kCount> raised_epochs_{};
  std::array<std::atomic<bool>, kCount> is_pending_{};
  std::array<std::atomic<std::uint32_t>, kCount> hold_counts_{};
};

}  // namespace rackpool
