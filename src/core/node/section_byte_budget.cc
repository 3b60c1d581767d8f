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
  // A reduced budget also recovers by small sections, since it makes their callers wait.
  if (!is_slow && byte_count < bytes / 2 && bytes >= kInitialBytes) return;
  std::size_t new_bytes = bytes;
  // Sections that overlap have met the same delay, and so cause only one change.
  if (start_time >= change_time_.load()) {
    if (is_slow) new_bytes = std::max(bytes / 2, kMinBytes);
    if (duration < renew_deadline_ / 16) new_bytes = std::min(2 * bytes, kMaxBytes);
  }
  if (new_bytes != bytes) change_time_.store(end_time);
  bytes_.store(new_bytes);
  expiry_time_.store(end_time + renew_deadline_);
}

}  // namespace rackpool
