#include "core/membership/signal_board.h"

#include <algorithm>

namespace rackpool {

void SignalBoard::poll(std::vector<WordOperation>& operations) {
  const std::size_t first_index = operations.size();
  const std::size_t slot_count = polls_reservations_ ? kReservationSlotCount : 1;
  for (std::size_t index = 1; index < slot_count; ++index)
    operations.push_back({.offset = get_reservation_offset(layout_, index)});
  for (std::size_t index = 0; index < kCount; ++index) {
    const bool is_pending = is_pending_[index].load() && is_pending_[index].exchange(false);
    const std::uint64_t addend = std::max<std::uint64_t>(hold_counts_[index].load(), is_pending);
    operations.push_back({addend == 0 ? WordOperation::Kind::load : WordOperation::Kind::fetch_add,
                          layout_.get_signal_offset(Signal{index}), addend});
  }
  port_.execute(operations);

  const std::span words = std::span(operations).last(kCount);
  bool has_further_word = false;
  for (std::size_t index = 1; index < slot_count; ++index) {
    const std::uint64_t word = operations[first_index + index - 1].result;
    if (reservation_words_[index].load() != word) reservation_words_[index].store(word);
    has_further_word |= word != 0;
  }
  polls_reservations_ =
      has_further_word ||
      get_event_count(words[to_integer(Signal::fence)].result, RareEvent::further_reservation) !=
          get_event_count(get_value(Signal::fence), RareEvent::further_reservation);
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::uint64_t value = words[index].result + words[index].operand;
    const std::uint64_t increase = value - values_[index].load();
    // These lines are read on every unlink, so a quiet poll does not write them.
    if (increase == 0 && increases_[index].load() == 0) continue;
    values_[index].store(value);
    if (!has_polled_) continue;
    increases_[index].store(increase);
    peer_increases_[index].store(increase - words[index].operand);
    if (increase == 0) continue;
    change_epochs_[index].store(sections_.get_node_epoch());
  }
  const bool has_reservations = has_further_word || get_value(Signal::key_reservation) != 0;
  if (has_reservations_.load() != has_reservations) has_reservations_.store(has_reservations);
  has_polled_ = true;
}

}  // namespace rackpool
