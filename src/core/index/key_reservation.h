// Lets a writer that keeps losing races for its keys, as one on a slow link does, make the other
// writers of those keys wait for it. It affects only progress.
//
// The rack has one reservation word: the summary of a KeyFilter, and the low bits of the last epoch
// at which it applies. Each node loads the word with its signals, so the reservation of a dead
// writer expires, and a commit outside the summary reads only private memory. The other commits
// load the filter's words, once for each reservation.
#pragma once

#include <algorithm>
#include <bit>

#include "core/index/index_writer.h"
#include "core/index/key_filter.h"
#include "core/index/overwrite_stripes.h"
#include "core/membership/signal_board.h"

namespace rackpool {

// One thread's access to the reservation word, for one commit after another.
class KeyReservation {
 public:
  KeyReservation(Port& port, const Layout& layout, const SectionTable& sections,
                 const SignalBoard& signals)
      : port_(port),
        layout_(layout),
        offset_(layout.get_signal_offset(Signal::key_reservation)),
        sections_(sections),
        signals_(signals),
        max_tick_count_(layout.parameters.renew_deadline / layout.parameters.tick_interval) {}

  // `filter` is a summary, or zero. It may take a round trip.
  [[nodiscard]] bool contains_commit(std::uint64_t filter, const Commit& commit) {
    if (filter == 0) return false;
    const bool has_tenant = TenantSignature(layout_, commit.probe.key.tenant)
                                .is_in_filter(KeyFilter::get_tenants(filter));
    // A reader of release 0.3.0 stores no words, and needs the erases of all tenants to wait.
    if ((filter & KeyFilter::kAllErasesBit) != 0 && commit.is_value_erase())
      return has_tenant || !load_filter_words(filter);
    return has_tenant && KeyFilter::contains_key(filter, commit.probe) &&
           (!load_filter_words(filter) || KeyFilter::contains_key(words_, commit.probe));
  }

  // Returns the summary of the filter that another writer has reserved, or zero.
  [[nodiscard]] std::uint64_t get_foreign_filter() {
    const std::uint64_t word = signals_.get_value(Signal::key_reservation);
    if (word == 0 || word == own_word_ || is_held()) return 0;
    if (is_active(word)) return decode_word(word).filter;
    clear_expired_word(word);
    return 0;
  }
  // Whether an active reservation has exactly `filter`. It reads only private memory.
  [[nodiscard]] bool has_active_filter(std::uint64_t filter) const {
    const std::uint64_t word = signals_.get_value(Signal::key_reservation);
    return is_active(word) && decode_word(word).filter == filter;
  }
  [[nodiscard]] bool is_held() const { return !is_released_ && is_active(own_word_); }

  // Fails if another reservation is active. It lasts for at most `renew_deadline`.
  [[nodiscard]] bool try_reserve(const KeyFilter& filter, std::uint64_t tick_count) {
    if (is_active(port_.load_word(offset_))) return false;
    // Control words accept only atomics, so each is set by adding a difference.
    KeyFilter::Words previous_words;
    port_.load_words(get_key_filter_offset(layout_), previous_words);
    const KeyFilter::Words words = filter.make_words();
    std::array<WordOperation, std::tuple_size_v<KeyFilter::Words>> additions;
    for (std::size_t index = 0; index < additions.size(); ++index) {
      additions[index] = {WordOperation::Kind::fetch_add,
                          get_key_filter_offset(layout_) + index * kWordBytes,
                          words[index] - previous_words[index]};
    }
    port_.execute(additions);
    if (!try_reserve(filter.get_summary(), tick_count)) return false;
    if ((filter.get_summary() & KeyFilter::kAllErasesBit) != 0) own_check_ = words.back();
    return true;
  }
  // The same for a summary alone. Without its words, it reserves each key that the summary
  // contains.
  [[nodiscard]] bool try_reserve(std::uint64_t filter, std::uint64_t tick_count) {
    const std::uint64_t previous = port_.load_word(offset_);
    if (is_active(previous)) return false;
    const Epoch last_epoch = sections_.get_node_epoch() + std::min(tick_count, max_tick_count_);
    const auto word =
        std::bit_cast<std::uint64_t>(Fields{filter, to_integer(last_epoch) & kEpochMask});
    if (port_.compare_exchange(offset_, previous, word) != previous) return false;
    own_word_ = word;
    is_released_ = false;
    return true;
  }
  void release_keys() {
    if (is_released_) return;
    is_released_ = true;
    // The words must not match a later reservation of release 0.3.0 that has the same summary.
    if (const std::uint64_t check = std::exchange(own_check_, 0); check != 0) {
      std::ignore = port_.compare_exchange(
          get_key_filter_offset(layout_) + (words_.size() - 1) * kWordBytes, check, 0);
    }
    std::ignore = port_.compare_exchange(offset_, own_word_, 0);
  }

 private:
  static constexpr int kEpochBits = 64 - KeyFilter::kSummaryBits;
  static constexpr std::uint64_t kEpochMask = (std::uint64_t{1} << kEpochBits) - 1;
  static_assert(kMaxLagEpochs < kEpochMask / 2);

  struct Fields {
    std::uint64_t filter : KeyFilter::kSummaryBits;
    std::uint64_t last_epoch : kEpochBits;
  };

  // Loads `words_` once for each reservation, and returns whether they belong to `filter`. A writer
  // that has lost the race for the reservation word may have changed them.
  [[nodiscard]] bool load_filter_words(std::uint64_t filter) {
    if (const std::uint64_t word = signals_.get_value(Signal::key_reservation);
        std::exchange(loaded_word_, word) != word) {
      port_.load_words(get_key_filter_offset(layout_), words_);
      has_matching_words_ = KeyFilter::matches_summary(words_, filter);
    }
    return has_matching_words_;
  }
  [[nodiscard]] static Fields decode_word(std::uint64_t word) {
    return std::bit_cast<Fields>(word);
  }
  // Modulo 2^kEpochBits, so an expired word has a large count.
  [[nodiscard]] std::uint64_t count_remaining_ticks(std::uint64_t word) const {
    return (decode_word(word).last_epoch - to_integer(sections_.get_node_epoch())) & kEpochMask;
  }
  // A word that is further ahead than any reservation, even if this node's epoch lags, is damage.
  [[nodiscard]] bool is_active(std::uint64_t word) const {
    return word != 0 && count_remaining_ticks(word) <= max_tick_count_ * 5 / 4;
  }
  // The word of a dead writer would otherwise apply again each time the epoch's low bits wrap. One
  // that is only ahead of a lagging node stays.
  void clear_expired_word(std::uint64_t word) {
    if (count_remaining_ticks(word) > kMaxLagEpochs && std::exchange(cleared_word_, word) != word)
      std::ignore = port_.compare_exchange(offset_, word, 0);
  }

  Port& port_;
  const Layout& layout_;
  const PoolOffset offset_;
  const SectionTable& sections_;
  const SignalBoard& signals_;
  const std::uint64_t max_tick_count_;
  // The last word that this thread has stored.
  std::uint64_t own_word_ = 0;
  // The last of its filter's words, if that contains all erases, or zero.
  std::uint64_t own_check_ = 0;
  // The last word that this thread has tried to clear.
  std::uint64_t cleared_word_ = 0;
  bool is_released_ = true;
  // A reservation word, and the words of its filter.
  std::uint64_t loaded_word_ = 0;
  KeyFilter::Words words_{};
  bool has_matching_words_ = false;
};

}  // namespace rackpool
