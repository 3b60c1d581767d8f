// Lets a writer that keeps losing races for its keys, as one on a slow link does, make the other
// writers of those keys wait for it. It affects only progress.
//
// The rack has one reservation word: a Bloom filter of key hashes, and the low bits of the last
// epoch at which it applies. Each node loads it with its signals, so a commit reads only private
// memory, and the reservation of a dead writer expires.
#pragma once

#include <algorithm>
#include <bit>

#include "core/membership/signal_board.h"

namespace rackpool {

// One thread's access to the reservation word, for one commit after another.
class KeyReservation {
 public:
  KeyReservation(Port& port, const Layout& layout, const SectionTable& sections,
                 const SignalBoard& signals)
      : port_(port),
        offset_(layout.get_signal_offset(Signal::key_reservation)),
        sections_(sections),
        signals_(signals),
        max_tick_count_(layout.parameters.renew_deadline / layout.parameters.tick_interval) {}

  [[nodiscard]] static std::uint32_t make_key_filter(std::uint64_t key_hash) {
    std::uint32_t filter = 0;
    for (int shift = 16; shift < 36; shift += 5) filter |= 1U << (key_hash >> shift & 31);
    return filter;
  }
  [[nodiscard]] static bool contains_key(std::uint32_t filter, std::uint64_t key_hash) {
    return filter != 0 && (make_key_filter(key_hash) & ~filter) == 0;
  }

  // Returns the filter of the keys that another writer has reserved, or zero.
  [[nodiscard]] std::uint32_t get_foreign_filter() const {
    const std::uint64_t word = signals_.get_value(Signal::key_reservation);
    return is_active(word) && word != own_word_ && !is_held() ? decode_word(word).filter : 0;
  }
  [[nodiscard]] bool is_held() const { return !is_released_ && is_active(own_word_); }

  // Fails if another reservation is active. It lasts for at most `renew_deadline`.
  [[nodiscard]] bool try_reserve(std::uint32_t filter, std::uint64_t tick_count) {
    const std::uint64_t previous = port_.load_word(offset_);
    if (is_active(previous)) return false;
    const Epoch last_epoch = sections_.get_node_epoch() + std::min(tick_count, max_tick_count_);
    const auto word = std::bit_cast<std::uint64_t>(
        Fields{filter, static_cast<std::uint32_t>(to_integer(last_epoch))});
    if (port_.compare_exchange(offset_, previous, word) != previous) return false;
    own_word_ = word;
    is_released_ = false;
    return true;
  }
  void release_keys() {
    if (is_released_) return;
    is_released_ = true;
    std::ignore = port_.compare_exchange(offset_, own_word_, 0);
  }

 private:
  struct Fields {
    std::uint32_t filter;
    std::uint32_t last_epoch;
  };

  [[nodiscard]] static Fields decode_word(std::uint64_t word) {
    return std::bit_cast<Fields>(word);
  }
  // A word that is further ahead than any reservation, even if this node's epoch lags, is damage.
  [[nodiscard]] bool is_active(std::uint64_t word) const {
    if (word == 0) return false;
    const auto epoch = static_cast<std::uint32_t>(to_integer(sections_.get_node_epoch()));
    return decode_word(word).last_epoch - epoch <= max_tick_count_ * 5 / 4;
  }

  Port& port_;
  const PoolOffset offset_;
  const SectionTable& sections_;
  const SignalBoard& signals_;
  const std::uint64_t max_tick_count_;
  // The last word that this thread has stored.
  std::uint64_t own_word_ = 0;
  bool is_released_ = true;
};

}  // namespace rackpool
