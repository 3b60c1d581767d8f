// Keeps a snapshot from starving, by making the writers of the keys that keep changing wait.
#pragma once

#include <vector>

#include "core/index/key_reservation.h"
#include "core/node/member.h"

namespace rackpool {

// It serves one call, and ends the reservation with it.
class SnapshotReservation {
 public:
  SnapshotReservation(Member& member, KeyReservation& reservation)
      : member_(member), reservation_(reservation) {}
  SnapshotReservation(const SnapshotReservation&) = delete;
  ~SnapshotReservation() { reservation_.release_keys(); }

  // Call it after each pass over `lookups` that differs from the previous one, or `is_unchanged`
  // but may have overlooked an erase. Each reservation follows a period without one, in which the
  // writers proceed.
  void record_failure(std::span<const Lookup> lookups, bool is_unchanged) {
    constexpr int kMinFailureCount = 4;
    constexpr int kMinEraseFailureCount = 3;
    constexpr int kReservedPassCount = 6;
    const PoolParameters& parameters = member_.layout.parameters;
    const TimePoint now = member_.runtime.get_time();
    if (reservation_.is_held()) failure_count_ = 0;
    if (failure_count_++ == 0) start_time_ = now;
    const bool has_erases = add_changed_keys(lookups) || is_unchanged;
    // The next keys to be erased, such as those that expire next, are unknown.
    if (has_erases && ++erase_failure_count_ >= kMinEraseFailureCount) {
      visit_tenants(
          member_.layout, lookups, [](const Lookup& lookup) { return lookup.key.tenant; },
          [this](const TenantSignature& tenant) { filter_.add_erases(tenant); });
    }
    const Duration duration = now - start_time_;
    if (failure_count_ < kMinFailureCount || duration < parameters.tick_interval ||
        filter_.is_empty())
      return;
    const std::uint64_t tick_count =
        kReservedPassCount * duration / (failure_count_ - 1) / parameters.tick_interval +
        4 * member_.membership.get_timing().get_max_epoch_skew();
    std::ignore = reservation_.try_reserve(filter_, tick_count);
  }

 private:
  // Returns whether one of them has lost its value.
  bool add_changed_keys(std::span<const Lookup> lookups) {
    const bool has_previous_pass = failure_count_ > 1;
    bool has_erased_key = false;
    versions_.resize(lookups.size());
    for (std::size_t index = 0; index < lookups.size(); ++index) {
      const Lookup& lookup = lookups[index];
      const Version version = lookup.result ? lookup.result->version : kAbsent;
      if (std::exchange(versions_[index], version) == version || !has_previous_pass) continue;
      filter_.add_key(member_.layout, {member_.layout, ObjectKind::value, lookup.key});
      has_erased_key |= !lookup.result;
    }
    return has_erased_key;
  }

  Member& member_;
  KeyReservation& reservation_;
  int failure_count_ = 0;
  int erase_failure_count_ = 0;
  TimePoint start_time_{};
  std::vector<Version> versions_;
  KeyFilter filter_;
};

}  // namespace rackpool
