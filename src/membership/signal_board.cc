#include "membership/signal_board.h"

#include <algorithm>

namespace rackpool {

bool SignalBoard::poll(std::vector<WordOperation>& operations, PoolOffset other_word) {
  for (std::size_t index = 0; index < kCount; ++index) {
    const bool is_pending = is_pending_[index].load() && is_pending_[index].exchange(false);
    const std::uint64_t addend = std::max<std::uint64_t>(hold_counts_[index].load(), is_pending);
    operations.push_back({addend == 0 ? WordOperation::Kind::load : WordOperation::Kind::fetch_add,
                          layout_.get_signal_offset(Signal{index}), addend});
  }
  operations.push_back({.offset = other_word});
  port_.execute(operations);

  bool is_changed = false;
  const std::span words = std::span(operations).last(kCount + 1);
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::uint64_t value = words[index].result + words[index].operand;
    const std::uint64_t increase = value - values_[index].load();
    // These lines are read on every unlink, so a quiet poll does not write them.
    if (increase == 0 && increases_[index].load() == 0) continue;
    values_[index].store(value);
    if (!has_polled_) {
      is_changed = true;
      continue;
    }
    increases_[index].store(increase);
    if (increase == 0) continue;
    change_epochs_[index].store(sections_.get_node_epoch());
    is_changed = true;
  }
  has_polled_ = true;
  return is_changed;
}

}  // namespace rackpool
