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
constexpr std::uint64_t kReservationsPerSegment = 64;

double get_pool_bytes(const Layout& layout) {
  return static_cast<double>(layout.data_end - layout.data_begin);
}

std::uint64_t get_tenant_bit(std::uint64_t tenant_hash) {
  return std::uint64_t{1} << (tenant_hash >> 58);
}

double get_total_bytes(const TenantBytes& usage) { return usage.block_bytes + usage.tail_bytes; }

std::unordered_map<std::uint64_t, TenantBytes> estimate_usage(Port& port, const Layout& layout,
                                                              double quota_bytes) {
  for (std::uint64_t divisor = kMinErrorDivisor;; divisor *= 2) {
    auto usage = estimate_tenant_bytes(port, layout, divisor);
    const double safe_bytes = quota_bytes - kErrorFactor * get_pool_bytes(layout) / divisor;
    const auto is_safe = [&](const auto& entry) {
      return get_total_bytes(entry.second) < safe_bytes;
    };
    if (divisor == kMaxErrorDivisor || (safe_bytes > 0 && std::ranges::all_of(usage, is_safe)))
      return usage;
  }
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

bool ByteQuota::admit_tracked_write(const Charge& charge) {
  const std::uint64_t sample_count = sample_count_.load();
  if (!needs_sample() &&
      (tracked_mask_.load() & get_tenant_bit(hash_tenant(layout_, charge.tenant))) == 0) {
    return true;
  }
  if (!charge.may_sample) {
    if (add_charge(charge)) return true;
    needs_tenants_.store(true);
    needs_sample_.store(true);
    return false;
  }
  if (!needs_sample() && add_charge(charge)) return true;
  const std::lock_guard lock(sample_mutex_);
  if (needs_sample()) update_sample();
  if (add_charge(charge)) return true;
  if (has_tenants_ && sample_count_.load() != sample_count) return false;
  needs_tenants_.store(true);
  update_sample();
  return add_charge(charge);
}

bool ByteQuota::add_charge(const Charge& charge) {
  const auto bytes = static_cast<double>(charge.bytes);
  const double packing_ratio = get_packing_ratio(layout_, charge.max_block_bytes);
  const std::lock_guard lock(mutex_);
  Account& account =
      accounts_.try_emplace(hash_tenant(layout_, charge.tenant), default_account_).first->second;
  // Tails count, so that a tenant whose values pack badly cannot take every segment. They do not
  // count against smaller values, which can fill them.
  const double tail_bytes = std::min(account.usage.tail_bytes, quota_bytes_ * (1 - packing_ratio));
  if (account.usage.block_bytes + tail_bytes + bytes > quota_bytes_) return false;
  account.usage.block_bytes += bytes;
  account.usage.tail_bytes += bytes / packing_ratio - bytes;
  account.budget_bytes -= bytes;
  account.recent_bytes += bytes;
  if (account.budget_bytes < 0) needs_sample_.store(true);
  return true;
}

void ByteQuota::try_update_sample() {
  if (!needs_sample()) return;
  const std::unique_lock lock(sample_mutex_, std::try_to_lock);
  if (lock && needs_sample()) update_sample();
}

// Every other node may spend as much at the same time.
double ByteQuota::get_budget_bytes(const TenantBytes& usage) const {
  const double headroom_bytes = quota_bytes_ - get_total_bytes(usage);
  return std::clamp(headroom_bytes / layout_.parameters.node_count, min_budget_bytes_,
                    max_budget_bytes_);
}

void ByteQuota::update_sample() {
  ++sample_count_;
  std::unique_lock lock(mutex_);
  for (auto& [hash, account] : accounts_) account.recent_bytes = 0;
  lock.unlock();

  const SpaceEstimate estimate(layout_, table_, runtime_.get_random());
  const double quota_bytes = estimate.estimate_quota_bytes();
  const double max_value_bytes = estimate.estimate_max_value_bytes();
  has_tenants_ =
      needs_tenants_.exchange(false) || max_value_bytes + max_budget_bytes_ > quota_bytes;
  const TenantBytes default_usage{has_tenants_ ? 0 : max_value_bytes};
  std::unordered_map<std::uint64_t, TenantBytes> usages;
  if (has_tenants_) usages = estimate_usage(port_, layout_, quota_bytes);

  lock.lock();
  // Writes that could not wait for this sample may be missing from it.
  for (const auto& [hash, account] : accounts_) {
    if (account.recent_bytes != 0)
      usages.try_emplace(hash, default_usage).first->second.block_bytes += account.recent_bytes;
  }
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
