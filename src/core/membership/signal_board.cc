#include "core/membership/signal_board.h"

#include <algorithm>

namespace rackpool {

void SignalBoard::poll(std::vector<WordOperation>& operations) {
  for (std::size_t index = 0; index < kCount; ++index) {
    const bool is_pending = is_pending_[index].load() && is_pending_[index].exchange(false);
    const std::uint64_t addend = std::max<std::uint64_t>(hold_counts_[index].load(), is_pending);
    operations.push_back({addend == 0 ? WordOperation::Kind::load : WordOperation::Kind::fetch_add,
                          layout_.get_signal_offset(Signal{index}), addend});
  }
  port_.execute(operations);

  const std::span words = std::span(operations).last(kCount);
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
  has_polled_ = true;
}

}  // namespace rackpool
