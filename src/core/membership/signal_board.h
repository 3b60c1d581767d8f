#pragma once

#include <array>
#include <atomic>
#include <utility>
#include <vector>

#include "core/fabric/port.h"
#include "core/layout/reservation_words.h"
#include "core/membership/section_table.h"

namespace rackpool {

// The line of signals is full, so rare events share Signal::fence. Each adds 1 to its field.
enum class RareEvent { fence = 0, quota_change = 32, further_reservation = 48 };

[[nodiscard]] inline WordOperation make_event_increment(const Layout& layout, RareEvent event) {
  return {WordOperation::Kind::fetch_add, layout.get_signal_offset(Signal::fence),
          std::uint64_t{1} << to_integer(event)};
}
// `word` is a value or an increase of Signal::fence.
[[nodiscard]] inline std::uint16_t get_event_count(std::uint64_t word, RareEvent event) {
  return static_cast<std::uint16_t>(word >> to_integer(event));
}

// This node's view of the rack-wide signals. Thread-safe.
class SignalBoard {
 public:
  SignalBoard(Port& port, const Layout& layout, const SectionTable& sections)
      : port_(port), layout_(layout), sections_(sections) {}

  // It costs the rack at most one atomic per node and tick.
  void raise_once_per_tick(Signal signal) {
    const Epoch epoch = sections_.get_node_epoch() + 1;
    std::atomic<Epoch>& raised_epoch = raised_epochs_[to_integer(signal)];
    if (raised_epoch.load(std::memory_order_relaxed) != epoch &&
        raised_epoch.exchange(epoch) != epoch)
      port_.fetch_add(layout_.get_signal_offset(signal), 1);
  }
  // The same without a round trip, and up to a tick later.
  void raise_with_next_poll(Signal signal) { is_pending_[to_integer(signal)].store(true); }

  // While it exists, each poll adds `addend` to the signal, however slowly its thread runs.
  class Hold {
   public:
    Hold(SignalBoard& board, Signal signal, std::uint64_t addend = 1)
        : count_(board.hold_counts_[to_integer(signal)]), addend_(addend) {
      count_ += addend_;
    }
    Hold(const Hold&) = delete;
    ~Hold() { count_ -= addend_; }

    void set_addend(std::uint64_t addend) { count_ += addend - std::exchange(addend_, addend); }

   private:
    std::atomic<std::uint64_t>& count_;
    std::uint64_t addend_;
  };

  [[nodiscard]] std::uint64_t get_hold_count(Signal signal) const {
    return hold_counts_[to_integer(signal)].load();
  }

  // Executes `operations`, raises the signals that are pending or held, and loads all signals, in
  // one round trip. Agent thread only.
  void poll(std::vector<WordOperation>& operations);

  [[nodiscard]] std::uint64_t load_value(Signal signal) {
    return port_.load_word(layout_.get_signal_offset(signal));
  }
  // As of the last poll.
  [[nodiscard]] std::uint64_t get_value(Signal signal) const {
    return values_[to_integer(signal)].load();
  }
  // The word of a reservation slot, as of the last poll. Those from slot 1 on are polled only from
  // RareEvent::further_reservation until all are zero.
  [[nodiscard]] std::uint64_t get_reservation_word(std::size_t slot_index) const {
    return slot_index == 0 ? get_value(Signal::key_reservation)
                           : reservation_words_[slot_index].load();
  }
  // Whether one of those may be nonzero.
  [[nodiscard]] bool has_reservations() const { return has_reservations_.load(); }
  // By how much the signal rose between the last two polls.
  [[nodiscard]] std::uint64_t get_increase(Signal signal) const {
    return increases_[to_integer(signal)].load();
  }
  // The same without what this node's poll has added.
  [[nodiscard]] std::uint64_t get_peer_increase(Signal signal) const {
    return peer_increases_[to_integer(signal)].load();
  }
  // Whether this node saw the signal change within the last `tick_count` ticks.
  [[nodiscard]] bool was_raised_within(Signal signal, std::uint64_t tick_count) const {
    const Epoch epoch = change_epochs_[to_integer(signal)].load(std::memory_order_relaxed);
    return epoch != Epoch{} && count_lag(epoch, sections_.get_node_epoch()) <= tick_count;
  }
  // Whether a state that is signalled once per tick still lasts.
  [[nodiscard]] bool is_active(Signal signal) const { return was_raised_within(signal, 3); }

 private:
  static constexpr std::size_t kCount = to_integer(Signal::count);

  Port& port_;
  const Layout& layout_;
  const SectionTable& sections_;
  std::array<std::atomic<std::uint64_t>, kCount> values_{};
  std::array<std::atomic<Epoch>, kCount> change_epochs_{};
  std::array<std::atomic<std::uint64_t>, kCount> increases_{};
  std::array<std::atomic<std::uint64_t>, kCount> peer_increases_{};
  std::atomic<bool> has_reservations_{false};
  std::array<std::atomic<std::uint64_t>, kReservationSlotCount> reservation_words_{};
  bool polls_reservations_ = true;
  bool has_polled_ = false;
  std::array<std::atomic<Epoch>, kCount> raised_epochs_{};
  std::array<std::atomic<bool>, kCount> is_pending_{};
  std::array<std::atomic<std::uint64_t>, kCount> hold_counts_{};
};

}  // namespace rackpool
