#include "core/node/expiry_search.h"

#include "core/base/placeholder.h"
#include "core/node/member.h"

namespace rackpool {
namespace {

// The next search begins once this fraction of the values that the last one found has expired, or
// after kIdleFactor times its duration. A tenant whose live values fill its quota thus spends at
// most a tenth of the time in searches.
constexpr std::size_t kQuantileDivisor = 32;
constexpr int kIdleFactor = 9;
// Between two calls of `try_admit`.
constexpr std::size_t kMaxEraseCount = 16;
constexpr std::size_t kMaxStepCount = 16;

ExpiryTime get_expiry(const ScanEntry& entry) { return remove_placeholder_bit(entry.info.expiry); }

}  // namespace

bool ExpirySearch::is_due(const TenantAccount& account, Duration wait_duration) const {
  return !sections_.is_open() && member_.signals.get_value(Signal::expiry) != 0 &&
         wait_duration < member_.layout.parameters.lease_duration &&
         member_.runtime.get_time() >= account.next_search_time.load();
}

bool ExpirySearch::run_search(const Request& request, Duration& wait_duration) {
  const TimePoint start_time = member_.runtime.get_time();
  options_.tenant = request.tenant;
  expiries_.clear();
  value_count_ = 0;
  const bool is_admitted =
      erase_until_admitted(request, start_time + member_.layout.parameters.renew_deadline);
  const TimePoint end_time = member_.runtime.get_time();
  wait_duration += end_time - start_time;
  if (!is_admitted || value_count_ >= kQuantileDivisor) {
    request.account.next_search_time.store(end_time +
                                           compute_pause(kIdleFactor * (end_time - start_time)));
  }
  return is_admitted;
}

std::span<const ScanEntry> ExpirySearch::read_entries(std::uint64_t& bucket_count) {
  if (!scanner_ || scanner_->is_finished()) {
    // Sessions that search at the same time should read different buckets.
    const std::uint64_t first_bucket =
        scanner_ ? 0
                 : member_.runtime.get_random() % member_.layout.levels->get_total_bucket_count();
    scanner_.emplace(member_.port, member_.layout, options_).skip_to_bucket(first_bucket);
  }
  const SectionGuard section(sections_);
  const std::span<const ScanEntry> entries = scanner_->read_entries();
  bucket_count += scanner_->get_last_range().size / kLineBytes;
  return entries;
}

bool ExpirySearch::erase_until_admitted(const Request& request, TimePoint deadline) {
  const auto has_time = [&] { return member_.runtime.get_time() < deadline; };
  std::uint64_t bucket_count = 0;
  std::size_t step_count = 0;
  while (bucket_count < member_.layout.levels->get_total_bucket_count() && has_time()) {
    const std::span<const ScanEntry> entries = read_entries(bucket_count);
    if (!member_.port.confirm_round_trips()) return false;
    const ExpiryTime time =
        member_.clock.confirm_expiries(entries, get_expiry).value_or(PoolClock::kPastTime);
    std::size_t erase_count = 0;
    for (const ScanEntry& entry : entries) {
      ++value_count_;
      if (get_expiry(entry) == ExpiryTime::never) continue;
      expiries_.push_back(get_expiry(entry));
      if (get_expiry(entry) > time || !has_time()) continue;
      if (!request.erase_key(entry.key)) return false;
      if (++erase_count % kMaxEraseCount == 0 && request.try_admit()) return true;
    }
    // Other threads may have erased values too.
    if ((erase_count != 0 || ++step_count % kMaxStepCount == 0) && request.try_admit()) return true;
  }
  return request.try_admit();
}

Duration ExpirySearch::compute_pause(Duration max_pause) {
  const std::size_t index = value_count_ / kQuantileDivisor;
  if (index >= expiries_.size()) return max_pause;
  std::ranges::nth_element(expiries_, expiries_.begin() + static_cast<std::ptrdiff_t>(index));
  return std::min(member_.clock.get_time_to_live(expiries_[index]), max_pause);
}

}  // namespace rackpool
