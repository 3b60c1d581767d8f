// The words of the rack's key reservations; see core/index/key_reservation.h.
//
// Slot 0, the only one that release 0.3.0 knows, has its word among the signals. The words of the
// other slots, and then the filters of all, follow the first four lines of the root extension.
#pragma once

#include "core/layout/layout.h"

namespace rackpool {

inline constexpr std::size_t kReservationSlotCount = 12;
inline constexpr std::size_t kKeyFilterWordCount = 4 * kWordsPerLine;

// These three are relative to Layout::root_extension.
inline constexpr std::uint64_t kReservationWordsPosition = 4 * kLineBytes;
inline constexpr std::uint64_t kKeyFiltersPosition =
    kReservationWordsPosition + round_up(kReservationSlotCount * kWordBytes, kLineBytes);
inline constexpr std::uint64_t kReservationWordsEnd =
    kKeyFiltersPosition + kReservationSlotCount * kKeyFilterWordCount * kWordBytes;

[[nodiscard]] inline PoolOffset get_reservation_offset(const Layout& layout,
                                                       std::size_t slot_index) {
  return slot_index == 0
             ? layout.get_signal_offset(Signal::key_reservation)
             : layout.root_extension + kReservationWordsPosition + slot_index * kWordBytes;
}
[[nodiscard]] inline PoolOffset get_key_filter_offset(const Layout& layout,
                                                      std::size_t slot_index) {
  return layout.root_extension + kKeyFiltersPosition +
         slot_index * kKeyFilterWordCount * kWordBytes;
}

}  // namespace rackpool
