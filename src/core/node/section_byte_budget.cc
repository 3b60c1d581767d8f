#include "core/node/section_byte_budget.h"

#include <algorithm>

namespace rackpool {

std::size_t SectionByteBudget::get_bytes(TimePoint now) const {
  return std::min(bytes_.load(), now < expiry_time_.load() ? kMaxBytes : kInitialBytes);
}

void SectionByteBudget::record_section(std::size_t byte_count, TimePoint start_time,
                                       TimePoint end_time) {
  const Duration duration = end_time - start_time;
  const std::size_t bytes = get_bytes(start_time);
  const bool is_slow = duration > renew_deadline_ / 8;
  const std::size_t confirmed_bytes =
      end_time < confirmation_expiry_time_.load() ? confirmed_bytes_.load() : 0;
  if (!is_slow && byte_count >= confirmed_bytes * 3 / 4) {
    confirmed_bytes_.store(byte_count);
    confirmation_expiry_time_.store(end_time + renew_deadline_);
  }
  // A reduced budget also recovers by small sections, since it makes their callers wait.
  if (!is_slow && byte_count < bytes / 2 && bytes >= kInitialBytes) return;
  std::size_t new_bytes = bytes;
  // Sections that overlap have met the same delay, and so cause only one change.
  if (start_time >= change_time_.load()) {
    if (is_slow) new_bytes = std::min(bytes, std::max({bytes / 2, confirmed_bytes, kMinBytes}));
    // Round trips alone can exceed the lower bound, and single delays would then only lower it.
    const std::size_t increase = duration < renew_deadline_ / 16 ? bytes : bytes / 4;
    if (!is_slow) new_bytes = std::min(bytes + increase, kMaxBytes);
  }
  // No increase during such a section outweighs it.
  if (duration > renew_deadline_ / 4 && start_time >= decrease_time_.load())
    new_bytes = std::max(bytes / 2, kMinBytes);
  if (new_bytes < bytes) decrease_time_.store(end_time);
  if (new_bytes != bytes) change_time_.store(end_time);
  bytes_.store(new_bytes);
  expiry_time_.store(end_time + renew_deadline_);
}

}  // namespace rackpool
