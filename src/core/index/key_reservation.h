// Lets a writer that keeps losing races for its keys, as one on a slow link does, make the other
// writers of those keys wait for it. It affects only progress.
//
// The rack has one reservation word: Bloom filters of the keys and of their tenants, and the low
// bits of the last epoch at which it applies. Dozens of keys saturate the first filter, but not the
// second. Each node loads the word with its signals, so a commit reads only private memory, and the
// reservation of a dead writer expires.
#pragma once

#include <algorithm>
#include <bit>

#include "core/index/index_writer.h"
#include "core/index/slot.h"
#include "core/membership/signal_board.h"

namespace rackpool {

// One thread's access to the reservation word, for one commit after another.
class KeyReservation {
 public:
  // A filter with this bit also makes each erase of a value wait, whatever its key.
  static constexpr std::uint64_t kAllErasesBit = std::uint64_t{1} << 31;

  KeyReservation(Port& port, const Layout& layout, const SectionTable& sections,
                 const SignalBoard& signals)
      : port_(port),
        layout_(layout),
        offset_(layout.get_signal_offset(Signal::key_reservation)),
        sections_(sections),
        signals_(signals),
        max_tick_count_(layout.parameters.renew_deadline / layout.parameters.tick_interval) {}

  // Every tenant has the same number of bits, so one's bits contain another's only if they are
  // equal.
  [[nodiscard]] std::uint64_t make_key_filter(const Probe& probe) const {
    std::uint64_t filter = 0;
    for (std::uint64_t hash = hash_tenant(layout_, probe.key.tenant);
         std::popcount(filter) < kBitsPerTenant;) {
      hash = mix_bits(hash + 1);
      filter |= std::uint64_t{1} << (kKeyFilterBits + hash % kTenantFilterBits);
    }
    for (int shift = 16; shift < 36; shift += 5)
      filter |= std::uint64_t{1} << (probe.hash >> shift) % std::countr_zero(kAllErasesBit);
    return filter;
  }
  [[nodiscard]] bool contains_key(std::uint64_t filter, const Probe& probe) const {
    return filter != 0 && (make_key_filter(probe) & ~filter) == 0;
  }

  [[nodiscard]] bool contains_commit(std::uint64_t filter, const Commit& commit) const {
    return ((filter & kAllErasesBit) != 0 && commit.is_value_erase()) ||
           contains_key(filter, commit.probe);
  }

  // Returns the filter of the keys that another writer has reserved, or zero.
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
    std::ignore = port_.compare_exchange(offset_, own_word_, 0);
  }

 private:
  static constexpr int kKeyFilterBits = 32;
  static constexpr int kTenantFilterBits = 14;
  static constexpr int kBitsPerTenant = 5;
  static constexpr int kEpochBits = 64 - kKeyFilterBits - kTenantFilterBits;
  static constexpr std::uint64_t kEpochMask = (std::uint64_t{1} << kEpochBits) - 1;
  static_assert(kMaxLagEpochs < kEpochMask / 2);

  struct Fields {
    std::uint64_t filter : kKeyFilterBits + kTenantFilterBits;
    std::uint64_t last_epoch : kEpochBits;
  };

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
  // The last word that this thread has tried to clear.
  std::uint64_t cleared_word_ = 0;
  bool is_released_ = true;
};

}  // namespace rackpool
