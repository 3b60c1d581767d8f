#include "recovery/hint_inbox.h"

#include <algorithm>
#include <array>

namespace rackpool {
namespace {

using Kind = WordOperation::Kind;

constexpr std::uint64_t kLostCountPosition = kLineBytes;
constexpr std::uint64_t kCellsPosition = 2 * kLineBytes;

WordOperation make_reset(PoolOffset cell, std::uint64_t hint) {
  return {.kind = Kind::compare_exchange, .offset = cell, .operand = 0, .expected = hint};
}

}  // namespace

void HintSender::send(std::span<const PoolOffset> blocks) {
  operations_.clear();
  for (const PoolOffset block : blocks) {
    if (!layout_.is_in_one_segment(block, 1)) continue;
    operations_.push_back(
        {.offset = layout_.geometry.get_permission_offset(layout_.get_segment_id(block)),
         .operand = to_integer(block)});
  }
  if (operations_.empty()) return;
  port_.execute(operations_);

  // A segment without an owner is about to be adopted, and the adopter's scan finds the block.
  const auto get_owner_id = [](const WordOperation& load) {
    return to_integer(get_node_id(Permission::decode(load.result).owner));
  };
  std::erase_if(operations_, [&](const WordOperation& load) {
    return Permission::decode(load.result).owner == Incarnation::none ||
           get_owner_id(load) >= layout_.geometry.port_count;
  });
  reservation_numbers_.assign(layout_.geometry.port_count, 0);
  reservations_.clear();
  for (const WordOperation& load : operations_) {
    std::uint16_t& number = reservation_numbers_[get_owner_id(load)];
    if (number == 0) {
      const PoolOffset inbox = layout_.get_inbox_offset(NodeId{get_owner_id(load)});
      reservations_.push_back({.kind = Kind::fetch_add, .offset = inbox});
      number = static_cast<std::uint16_t>(reservations_.size());
    }
    ++reservations_[number - 1].operand;
  }
  port_.execute(reservations_);

  for (WordOperation& operation : operations_) {
    WordOperation& reservation = reservations_[reservation_numbers_[get_owner_id(operation)] - 1];
    const std::uint64_t cell = reservation.result++ % layout_.parameters.inbox_word_count;
    operation.kind = Kind::compare_exchange;
    operation.offset = reservation.offset + kCellsPosition + cell * kWordBytes;
    port_.prefetch_line(operation.offset);
  }
  port_.execute(operations_);

  const std::uint64_t inbox_bytes = layout_.get_inbox_offset(NodeId{1}) - layout_.inboxes;
  for (const WordOperation& operation : operations_) {
    if (operation.result == 0) continue;
    const auto owner_id =
        static_cast<std::uint32_t>((operation.offset - layout_.inboxes) / inbox_bytes);
    if (std::exchange(reservation_numbers_[owner_id], 0) == 0) continue;
    RACKPOOL_EVENT(hint_lost);
    port_.fetch_add(layout_.get_inbox_offset(NodeId{owner_id}) + kLostCountPosition, 1);
  }
}

HintInbox::HintInbox(Port& port, const Layout& layout, Runtime& runtime)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      inbox_(layout.get_inbox_offset(get_node_id(port.get_incarnation()))) {}

bool HintInbox::receive(std::vector<PoolOffset>& blocks) {
  std::array<WordOperation, 2> loads{{{.offset = inbox_ + kLostCountPosition}, {.offset = inbox_}}};
  port_.execute(loads);
  bool is_any_lost = std::exchange(lost_count_, loads[0].result) != loads[0].result;
  const std::uint64_t tail = loads[1].result;
  if (tail == kAllOnes) return false;

  resets_.clear();
  is_any_lost |= read_unfilled_cells();
  // The first call empties the cells that earlier incarnations left. Those that they emptied look
  // unfilled, so it counts as an overrun.
  const std::uint64_t capacity = layout_.parameters.inbox_word_count;
  const std::uint64_t count = std::min(tail - head_, capacity);
  const bool is_overrun = tail - head_ > capacity || unfilled_cells_.size() > capacity ||
                          (std::exchange(is_first_call_, false) && tail != 0);
  const std::uint64_t first = (tail - count) % capacity;
  const std::uint64_t count_before_wrap = std::min(count, capacity - first);
  read_cells(first, count_before_wrap, !is_overrun);
  read_cells(0, count - count_before_wrap, !is_overrun);
  head_ = tail;

  if (!resets_.empty()) port_.execute(resets_);
  for (const WordOperation& reset : resets_) blocks.push_back(PoolOffset{reset.expected});
  return is_any_lost || is_overrun;
}

void HintInbox::read_cells(std::uint64_t first, std::uint64_t count, bool tracks_unfilled_cells) {
  if (count == 0) return;
  const PoolOffset offset = inbox_ + kCellsPosition + first * kWordBytes;
  words_.resize(count);
  port_.load_words(offset, words_);
  const TimePoint deadline = runtime_.get_time() + layout_.parameters.lease_duration;
  for (std::size_t index = 0; index < count; ++index) {
    const PoolOffset cell = offset + index * kWordBytes;
    if (words_[index] != 0) {
      resets_.push_back(make_reset(cell, words_[index]));
    } else if (tracks_unfilled_cells) {
      unfilled_cells_.push_back({cell, deadline});
    }
  }
}

// Returns whether a cell timed out.
bool HintInbox::read_unfilled_cells() {
  if (unfilled_cells_.empty()) return false;
  std::vector<WordOperation> loads;
  loads.reserve(unfilled_cells_.size());
  for (const UnfilledCell& cell : unfilled_cells_) loads.push_back({.offset = cell.offset});
  port_.execute(loads);

  const TimePoint now = runtime_.get_time();
  bool is_any_lost = false;
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < loads.size(); ++index) {
    if (loads[index].result != 0) {
      resets_.push_back(make_reset(loads[index].offset, loads[index].result));
    } else if (now < unfilled_cells_[index].deadline) {
      unfilled_cells_[kept_count++] = unfilled_cells_[index];
    } else {
      is_any_lost = true;
    }
  }
  unfilled_cells_.resize(kept_count);
  return is_any_lost;
}

}  // namespace rackpool
