#pragma once

#include <algorithm>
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
    for (std::uint64_t expected = 0; expected < value;) {
      const std::uint64_t seen = port_.compare_exchange(offset, expected, value);
      expected = seen == expected ? value : seen;
    }
  }
  // For signals that describe a lasting state. It costs the rack at most one atomic per node and
  // tick.
  void raise_once_per_tick(Signal signal) {
    const Epoch epoch = sections_.get_node_epoch() + 1;
    if (raised_epochs_[to_integer(signal)].exchange(epoch) != epoch) raise(signal);
  }

  // Executes `renewal`, then loads the signals and `other_word`, in one round trip. Returns
  // whether any of them has changed. Agent thread only.
  bool poll(std::span<WordOperation> renewal, PoolOffset other_word) {
    operations_.assign(renewal.begin(), renewal.end());
    operations_.resize(renewal.size() + kCount + 1);
    const std::span loads = std::span(operations_).subspan(renewal.size());
    for (std::size_t index = 0; index < kCount; ++index) {
      loads[index].offset = layout_.get_signal_offset(Signal{index});
    }
    loads[kCount].offset = other_word;
    port_.execute(operations_);
    std::copy_n(operations_.begin(), renewal.size(), renewal.begin());
    bool is_changed = false;
    for (std::size_t index = 0; index < loads.size(); ++index) {
      if (values_[index].load() == loads[index].result) continue;
      values_[index].store(loads[index].result);
      if (has_polled_) change_epochs_[index].store(sections_.get_node_epoch());
      is_changed = true;
    }
    has_polled_ = true;
    return is_changed;
  }

  [[nodiscard]] std::uint64_t load_value(Signal signal) {
    return port_.load_word(layout_.get_signal_offset(signal));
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
  std::vector<WordOperation> operations_;
  bool has_polled_ = false;
  std::array<std::atomic<Epoch>, kCount> raised_epochs_{};
};

}  // namespace rackpool
