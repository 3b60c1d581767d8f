// Keeps a snapshot from starving, by making the writers of the keys that keep changing wait.
#pragma once

#include <vector>

#include "core/index/key_reservation.h"
#include "core/node/member.h"

namespace rackpool {

// It serves one call, and ends the reservation with it.
class SnapshotReservation {
 public:
  explicit SnapshotReservation(Member& member)
      : member_(member),
        reservation_(member.port, member.layout, member.membership.get_sections(), member.signals) {
  }
  SnapshotReservation(const SnapshotReservation&) = delete;
  ~SnapshotReservation() { reservation_.release_keys(); }

  // Call it after each pass over `lookups` that differs from the previous one, or `is_unchanged`
  // but may have overlooked an erase. Each reservation follows a period without one, in which the
  // writers proceed.
  void record_failure(std::span<const Lookup> lookups, bool is_unchanged) {
    constexpr int kMinFailureCount = 4;
    constexpr int kReservedPassCount = 6;
    const PoolParameters& parameters = member_.layout.parameters;
    const TimePoint now = member_.runtime.get_time();
    if (reservation_.is_held()) failure_count_ = 0;
    if (failure_count_++ == 0) start_time_ = now;
    if (is_unchanged && ++unchanged_count_ >= kMinFailureCount)
      filter_ |= KeyReservation::kAllErasesBit;
    versions_.resize(lookups.size());
    for (std::size_t index = 0; index < lookups.size(); ++index) {
      const Lookup& lookup = lookups[index];
      const Version version = lookup.result ? lookup.result->version : kAbsent;
      if (std::exchange(versions_[index], version) != version && failure_count_ > 1)
        filter_ |= reservation_.make_key_filter({member_.layout, ObjectKind::value, lookup.key});
    }
    const Duration duration = now - start_time_;
    if (failure_count_ < kMinFailureCount || duration < parameters.tick_interval || filter_ == 0)
      return;
    const std::uint64_t tick_count =
        kReservedPassCount * duration / (failure_count_ - 1) / parameters.tick_interval +
        4 * member_.membership.get_timing().get_max_epoch_skew();
    std::ignore = reservation_.try_reserve(filter_, tick_count);
  }

 private:
  Member& member_;
  KeyReservation reservation_;
  int failure_count_ = 0;
  int unchanged_count_ = 0;
  TimePoint start_time_{};
  std::vector<Version> versions_;
  std::uint64_t filter_ = 0;
};

}  // namespace rackpool
