// Lets a writer that keeps losing races for its keys, as one on a slow link does, make the other
// writers of those keys wait for it. It affects only progress.
//
// A reservation takes one of the slots of core/layout/reservation_words.h, and a tenant has at most
// one at a time. The slot's word has the summary of a KeyFilter, and the low bits of the last epoch
// at which it applies. Each node loads the words with its signals, so the reservation of a dead
// writer expires, and a commit outside the summaries reads only private memory. The other commits
// load the filter's words, once for each reservation.
#pragma once

#include <boost/container/static_vector.hpp>

#include "core/index/index_writer.h"
#include "core/index/key_filter.h"
#include "core/index/overwrite_stripes.h"
#include "core/membership/signal_board.h"

namespace rackpool {

// One thread's access to the reservations, for one commit after another.
class KeyReservation {
 public:
  KeyReservation(Port& port, const Layout& layout, const SectionTable& sections,
                 const SignalBoard& signals)
      : port_(port),
        layout_(layout),
        sections_(sections),
        signals_(signals),
        max_tick_count_(layout.parameters.renew_deadline / layout.parameters.tick_interval) {}

  // Finds the reservations of other writers for the next two functions, and returns whether their
  // results may have changed or be nonzero. Without a reservation, it loads one private word.
  [[nodiscard]] bool update_foreign_filters() {
    if (!signals_.has_reservations() && foreign_filters_.empty()) [[likely]] {
      return false;
    }
    list_foreign_filters();
    return true;
  }
  // Returns the summary of the one that contains `commit`, or zero. It may take a round trip.
  [[nodiscard]] std::uint64_t find_foreign_filter(const Commit& commit) {
    for (const std::uint64_t filter : foreign_filters_) {
      if (contains_commit(filter, commit)) return filter;
    }
    return 0;
  }
  [[nodiscard]] AvoidedTenants list_reserved_tenants() const;

  // `filter` is the summary of a reservation. It may take a round trip.
  [[nodiscard]] bool contains_commit(std::uint64_t filter, const Commit& commit);
  // Whether an active reservation has exactly `filter`. It reads only private memory.
  [[nodiscard]] bool has_active_filter(std::uint64_t filter) const;
  [[nodiscard]] bool is_held() const { return !is_released_ && is_active(own_word_); }

  // Fails if no slot is free, or another reservation has the same tenants or needs the same erase
  // stripes. It lasts for at most `renew_deadline`.
  [[nodiscard]] bool try_reserve(const KeyFilter& filter, std::uint64_t tick_count);
  // The same for a summary alone. Without its words, it reserves each key that the summary
  // contains.
  [[nodiscard]] bool try_reserve(std::uint64_t filter, std::uint64_t tick_count);
  void release_keys() {
    if (!is_released_) release_slot();
  }

 private:
  struct FreeSlot {
    std::size_t index;
    std::uint64_t word;
  };
  struct LoadedFilter {
    std::uint64_t reservation_word = 0;
    KeyFilter::Words words{};
    // Release 0.3.0 stores none, and a load may overlap their store.
    bool matches_summary = false;
  };

  void list_foreign_filters();
  // Returns the slot in which the last poll has seen `filter`, or else 0.
  [[nodiscard]] std::size_t find_slot(std::uint64_t filter) const;
  // Loads the words once for each reservation.
  [[nodiscard]] const LoadedFilter& load_filter(std::uint64_t filter);
  [[nodiscard]] std::optional<FreeSlot> find_free_slot(std::uint64_t filter);
  [[nodiscard]] bool try_claim_slot(const FreeSlot& slot, std::uint64_t filter,
                                    std::uint64_t tick_count,
                                    std::span<const std::uint64_t> filter_words);
  void release_slot();
  // Modulo the range of the word's epoch, so an expired word has a large count.
  [[nodiscard]] std::uint64_t count_remaining_ticks(std::uint64_t word) const;
  // A word that is further ahead than any reservation, even if this node's epoch lags, is damage.
  [[nodiscard]] bool is_active(std::uint64_t word) const {
    return word != 0 && count_remaining_ticks(word) <= max_tick_count_ * 5 / 4;
  }
  void clear_expired_word(std::size_t slot_index, std::uint64_t word);

  Port& port_;
  const Layout& layout_;
  const SectionTable& sections_;
  const SignalBoard& signals_;
  const std::uint64_t max_tick_count_;
  boost::container::static_vector<std::uint64_t, kReservationSlotCount> foreign_filters_;
  // The last word that this thread has stored, and its slot.
  std::uint64_t own_word_ = 0;
  std::size_t own_slot_index_ = 0;
  // The last of its filter's words, if that contains all erases, or zero.
  std::uint64_t own_check_ = 0;
  bool is_released_ = true;
  // For each slot, the last word that this thread has tried to clear.
  std::array<std::uint64_t, kReservationSlotCount> cleared_words_{};
  // Of slot 0, and of any other.
  std::array<LoadedFilter, 2> loaded_filters_{};
};

}  // namespace rackpool
