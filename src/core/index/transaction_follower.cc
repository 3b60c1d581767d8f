#include "core/index/transaction_follower.h"

#include <utility>

#include "core/index/transaction_table.h"

namespace rackpool {

using namespace transaction_format;

TransactionFollower::TransactionFollower(Port& port, const Layout& layout)
    : port_(port), layout_(layout) {
  for (std::uint64_t index = 1; index < get_descriptor_count(layout); ++index)
    status_lines_.push_back(get_status_offset(layout, index));
  status_words_.resize(status_lines_.size() * kWordsPerLine);
  acknowledgements_.resize(status_lines_.size());
}

bool TransactionFollower::try_register(std::uint64_t serial) {
  registration_ = serial << kIncarnationBits | to_integer(port_.get_incarnation());
  for (word_index_ = kMaxFollowerCount; word_index_ != 0; --word_index_) {
    const PoolOffset offset = get_control_offset(layout_, word_index_);
    if (port_.compare_exchange(offset, 0, registration_) != 0) continue;
    load_published_objects();
    // No acknowledgement is stored yet.
    has_lost_descriptors_ = false;
    loaded_descriptors_.clear();
    if (!is_registered()) continue;
    acknowledge_commits();
    return true;
  }
  TransactionTable(port_, layout_).remove_revoked_followers();
  return false;
}

bool TransactionFollower::is_registered() const {
  std::vector<WordOperation> loads;
  // Each entry shares a page with the status line before it or after it.
  for (const PoolOffset line : loaded_descriptors_) {
    for (const PoolOffset offset : {line, std::min(line + kTransactionBytes, status_lines_.back())})
      loads.push_back({.offset = offset + word_index_ * kWordBytes});
  }
  loads.push_back({.offset = get_control_offset(layout_, word_index_)});
  port_.execute(loads);
  return !has_lost_descriptors_ && std::ranges::all_of(loads, &WordOperation::result) &&
         loads.back().result == registration_;
}

void TransactionFollower::unregister() {
  if (word_index_ == 0) return;
  const PoolOffset offset = get_control_offset(layout_, std::exchange(word_index_, 0));
  std::ignore = port_.compare_exchange(offset, registration_, 0);
}

std::span<const Slot> TransactionFollower::load_published_objects() {
  port_.load_word_lines(status_lines_, status_words_);
  loaded_descriptors_.clear();
  for (std::size_t index = 0; index < status_lines_.size(); ++index) {
    const StatusFields status = decode_status(status_words_[index * kWordsPerLine]);
    const std::uint64_t due =
        status.has_committed() ? status.get_acknowledgement() : kIdleAcknowledgement;
    has_lost_descriptors_ |= status_words_[index * kWordsPerLine + word_index_] == 0;
    if (std::exchange(acknowledgements_[index], due) != due && status.has_committed())
      loaded_descriptors_.push_back(status_lines_[index]);
  }
  const auto entries = TransactionTable(port_, layout_).load_entries(loaded_descriptors_);
  objects_.clear();
  for (std::size_t first = 0; first < entries.size(); first += kMaxAtomicWriteCount) {
    for (const EntryWords& entry : std::span(entries).subspan(first, kMaxAtomicWriteCount)) {
      if (entry.slot_offset == PoolOffset{}) break;
      objects_.emplace_back(entry.new_word);
    }
  }
  return objects_;
}

void TransactionFollower::acknowledge_commits() {
  std::vector<WordOperation> changes;
  for (std::size_t index = 0; index < status_lines_.size(); ++index) {
    const std::uint64_t stored = status_words_[index * kWordsPerLine + word_index_];
    if (stored == acknowledgements_[index]) continue;
    changes.push_back({WordOperation::Kind::compare_exchange,
                       status_lines_[index] + word_index_ * kWordBytes, acknowledgements_[index],
                       stored});
  }
  port_.execute(changes);
}

}  // namespace rackpool
