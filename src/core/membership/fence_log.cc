#include "core/membership/fence_log.h"

#include "core/membership/signal_board.h"

#include <bit>

namespace rackpool {
namespace {

struct EntryWord {
  std::uint64_t incarnation : kIncarnationBits;
  std::uint64_t fencer_id : kNodeIdBits;
  std::uint64_t cause : 2;
  std::uint64_t check : 15;
};

std::uint64_t encode_entry(const FenceLog::Entry& entry) {
  EntryWord word{to_integer(entry.incarnation), to_integer(entry.fencer_id),
                 to_integer(entry.cause), 0};
  word.check = mix_bits(std::bit_cast<std::uint64_t>(word)) >> 49 | 1;
  return std::bit_cast<std::uint64_t>(word);
}

}  // namespace

std::vector<std::uint64_t> FenceLog::load_words() {
  std::vector<std::uint64_t> words(kTokenStripeCount * kWordsPerLine);
  port_.load_words(layout_.lock_tokens, words);
  return words;
}

// A compare-exchange fails only if another fence has just taken the same entry.
void FenceLog::record_fences(std::span<const ExpiredLease> leases) {
  const std::vector<std::uint64_t> words = load_words();
  std::vector<WordOperation> operations;
  for (const ExpiredLease& lease : leases) {
    const std::uint64_t index = to_integer(get_node_id(lease.incarnation)) % kEntryCount;
    const std::uint64_t position = index + index / (kWordsPerLine - 1) + 1;
    operations.push_back(
        {WordOperation::Kind::compare_exchange, layout_.lock_tokens + position * kWordBytes,
         encode_entry({lease.incarnation, lease.cause, get_node_id(port_.get_incarnation())}),
         words[position]});
  }
  operations.push_back(make_event_increment(layout_, RareEvent::fence));
  port_.execute(operations);
}

std::vector<FenceLog::Entry> FenceLog::load_new_entries() {
  const std::vector<std::uint64_t> previous_words = std::exchange(seen_words_, load_words());
  std::vector<Entry> entries;
  for (std::size_t position = 0; position < previous_words.size(); ++position) {
    if (position % kWordsPerLine == 0 || seen_words_[position] == previous_words[position])
      continue;
    const auto word = std::bit_cast<EntryWord>(seen_words_[position]);
    const Entry entry{Incarnation{word.incarnation}, static_cast<ExpiryCause>(word.cause),
                      static_cast<NodeId>(word.fencer_id)};
    if (encode_entry(entry) == seen_words_[position]) entries.push_back(entry);
  }
  return entries;
}

}  // namespace rackpool
