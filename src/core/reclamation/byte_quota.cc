#include "core/reclamation/byte_quota.h"

#include <algorithm>

#include "core/index/tenant_hashes.h"
#include "core/reclamation/space_estimate.h"

namespace rackpool {
namespace {

// Beyond a segment each, all nodes together write 1 / kOvershootDivisor of the pool between
// samples.
constexpr double kOvershootDivisor = 200;
// A sample of the index is repeated with half the standard error, down to the pool's size divided
// by kMaxErrorDivisor, while a tenant is within kErrorFactor standard errors of its quota.
constexpr std::uint64_t kMinErrorDivisor = 32;
constexpr std::uint64_t kMaxErrorDivisor = 128;
constexpr double kErrorFactor = 4;
// With the headers, a sample inside a read section takes at most 17 round trips.
constexpr std::uint64_t kMaxSectionBucketCount = 131072;
constexpr std::uint64_t kReservationsPerSegment = 64;

double get_pool_bytes(const Layout& layout) {
  return static_cast<double>(layout.data_end - layout.data_begin);
}

std::uint64_t get_tenant_bit(std::uint64_t tenant_hash) {
  return std::uint64_t{1} << (tenant_hash >> 58);
}

double get_total_bytes(const TenantBytes& usage) { return usage.block_bytes + usage.tail_bytes; }

std::unordered_map<std::uint64_t, TenantBytes> estimate_usage(Port& port, const Layout& layout,
                                                              double quota_bytes,
                                                              bool is_in_section) {
  if (is_in_section)
    return estimate_tenant_bytes(port, layout, kMaxErrorDivisor, kMaxSectionBucketCount);
  for (std::uint64_t divisor = kMinErrorDivisor;; divisor *= 2) {
    auto usage = estimate_tenant_bytes(port, layout, divisor, layout.index.bucket_count);
    const double safe_bytes = quota_bytes - kErrorFactor * get_pool_bytes(layout) / divisor;
    const auto is_safe = [&](const auto& entry) {
      return get_total_bytes(entry.second) < safe_bytes;
    };
    if (divisor == kMaxErrorDivisor || (safe_bytes > 0 && std::ranges::all_of(usage, is_safe)))
      return usage;
  }
}

// Smaller values fill some of the tails that `usages` predicts.
void limit_tail_bytes(std::unordered_map<std::uint64_t, TenantBytes>& usages, double max_bytes) {
  double sum = 0;
  for (const auto& [hash, usage] : usages) sum += usage.tail_bytes;
  if (sum <= max_bytes) return;
  for (auto& [hash, usage] : usages) usage.tail_bytes *= max_bytes / sum;
}

}  // namespace

ByteQuota::ByteQuota(Port& port, const Layout& layout, Runtime& runtime, SegmentTable& table)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      table_(table),
      min_budget_bytes_(static_cast<double>(layout.geometry.get_segment_bytes()) / 8),
      max_budget_bytes_(layout.geometry.get_segment_bytes() +
                        get_pool_bytes(layout) / (kOvershootDivisor * layout.geometry.port_count)),
      is_enabled_(layout.parameters.tenant_quota_percent != 100),
      quota_bytes_(get_pool_bytes(layout)) {}

std::uint64_t ByteQuota::reserve_bytes(std::uint64_t min_bytes) {
  const auto bytes = static_cast<std::int64_t>(
      std::max(min_bytes, layout_.geometry.get_segment_bytes() / kReservationsPerSegment));
  if (unreserved_bytes_.fetch_sub(bytes) < bytes) needs_sample_.store(true);
  return bytes;
}

bool ByteQuota::admit_tracked_write(const Charge& charge, PendingWrites& pending) {
  const std::uint64_t sample_count = sample_count_.load();
  if (!needs_sample() &&
      (tracked_mask_.load() & get_tenant_bit(hash_tenant(layout_, charge.tenant))) == 0) {
    return true;
  }
  if (!needs_sample() && add_charge(charge, pending)) return true;
  std::unique_lock lock(sample_mutex_, std::defer_lock);
  if (!charge.is_in_section) {
    lock.lock();
  } else if (!lock.try_lock()) {
    return add_charge(charge, pending);
  }
  if (needs_sample()) update_sample(charge.is_in_section, false);
  if (add_charge(charge, pending)) return true;
  if (has_tenants_ && (!charge.confirms_refusal || sample_count_.load() != sample_count))
    return false;
  update_sample(charge.is_in_section, true);
  return add_charge(charge, pending);
}

bool ByteQuota::add_charge(const Charge& charge, PendingWrites& pending) {
  const std::uint64_t tenant_hash = hash_tenant(layout_, charge.tenant);
  const auto bytes = static_cast<double>(charge.bytes);
  const double packing_ratio = get_packing_ratio(layout_, charge.max_block_bytes);
  const std::lock_guard lock(mutex_);
  Account& account = accounts_.try_emplace(tenant_hash, default_account_).first->second;
  // Tails count, so that a tenant whose values pack badly cannot take every segment. They do not
  // count against smaller values, which can fill them.
  const double tail_bytes = std::min(account.usage.tail_bytes, quota_bytes_ * (1 - packing_ratio));
  if (account.usage.block_bytes + tail_bytes + bytes > quota_bytes_) return false;
  account.usage.block_bytes += bytes;
  account.usage.tail_bytes += bytes / packing_ratio - bytes;
  account.budget_bytes -= bytes;
  pending.emplace_back(tenant_hash, charge.bytes);
  pending_bytes_[tenant_hash] += charge.bytes;
  unsampled_bytes_[tenant_hash] += charge.bytes;
  if (account.budget_bytes < 0) needs_sample_.store(true);
  return true;
}

void ByteQuota::release_pending(PendingWrites& pending) {
  const std::lock_guard lock(mutex_);
  for (const auto& [hash, bytes] : pending) {
    pending_bytes_[hash] -= bytes;
    if (pending_bytes_[hash] == 0) pending_bytes_.erase(hash);
  }
  pending.clear();
}

// Every other node may spend as much at the same time.
double ByteQuota::get_budget_bytes(const TenantBytes& usage) const {
  const double headroom_bytes = quota_bytes_ - get_total_bytes(usage);
  return std::clamp(headroom_bytes / layout_.parameters.node_count, min_budget_bytes_,
                    max_budget_bytes_);
}

void ByteQuota::update_sample(bool is_in_section, bool needs_tenants) {
  ++sample_count_;
  std::unique_lock lock(mutex_);
  unsampled_bytes_ = pending_bytes_;
  lock.unlock();

  const SpaceEstimate estimate(layout_, table_, runtime_.get_random());
  const double quota_bytes = estimate.estimate_quota_bytes();
  const double max_value_bytes = estimate.estimate_max_value_bytes();
  has_tenants_ = needs_tenants || max_value_bytes + max_budget_bytes_ > quota_bytes;
  const TenantBytes default_usage{has_tenants_ ? 0 : max_value_bytes};
  std::unordered_map<std::uint64_t, TenantBytes> usages;
  if (has_tenants_) usages = estimate_usage(port_, layout_, quota_bytes, is_in_section);
  // Each sealing changes the measured tails. Without the margin, two nodes could disagree about a
  // tenant's last value.
  limit_tail_bytes(usages, estimate.estimate_tail_bytes() + layout_.geometry.get_segment_bytes());

  lock.lock();
  for (const auto& [hash, bytes] : unsampled_bytes_)
    usages.try_emplace(hash, default_usage).first->second.block_bytes += bytes;
  quota_bytes_ = quota_bytes;
  default_account_ = {default_usage, get_budget_bytes(default_usage)};
  accounts_.clear();
  std::uint64_t tracked_mask = 0;
  for (const auto& [hash, usage] : usages) {
    const Account account{usage, get_budget_bytes(usage)};
    accounts_.emplace(hash, account);
    if (quota_bytes - get_total_bytes(usage) <
        default_account_.budget_bytes * layout_.parameters.node_count) {
      tracked_mask |= get_tenant_bit(hash);
    }
  }
  tracked_mask_.store(tracked_mask);
  unreserved_bytes_.store(static_cast<std::int64_t>(default_account_.budget_bytes));
  needs_sample_.store(false);
}

}  // namespace rackpool
