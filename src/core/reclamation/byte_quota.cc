#include "core/reclamation/byte_quota.h"

#include <algorithm>
#include <tuple>

#include "core/base/backoff.h"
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
// Overlapping loads of a shared sample start at least `renew_deadline` divided by this apart.
constexpr int kLoadIntervalDivisor = 16;
constexpr std::uint64_t kReservationsPerSegment = 64;

double get_pool_bytes(const Layout& layout) {
  return static_cast<double>(layout.data_end - layout.data_begin);
}

std::uint64_t get_tenant_bit(std::uint64_t tenant_hash) {
  return std::uint64_t{1} << (tenant_hash >> 58);
}

double get_total_bytes(const TenantBytes& usage) { return usage.block_bytes + usage.tail_bytes; }

// Returns what the tenant may add in blocks with `packing_ratio`. Tails count, so that a tenant
// whose values pack badly cannot take every segment. They do not count against smaller values,
// which can fill them.
double get_headroom_bytes(const TenantBytes& usage, double quota_bytes, double packing_ratio) {
  return quota_bytes - usage.block_bytes -
         std::min(usage.tail_bytes, quota_bytes * (1 - packing_ratio));
}

void debit_account(auto& account, double bytes, double packing_ratio) {
  account.usage.block_bytes += bytes;
  account.usage.tail_bytes += bytes / packing_ratio - bytes;
  account.budget_bytes -= bytes;
}

// Returns `Sample::usages` and `Sample::margin_bytes`.
std::pair<std::unordered_map<std::uint64_t, TenantBytes>, double> estimate_usage(
    Port& port, const Layout& layout, double quota_bytes, bool is_in_section,
    bool needs_precision) {
  for (std::uint64_t divisor = is_in_section || needs_precision ? kMaxErrorDivisor
                                                                : kMinErrorDivisor;
       divisor < kMaxErrorDivisor; divisor *= 2) {
    auto usage = estimate_tenant_bytes(port, layout, divisor, layout.index.bucket_count);
    const double margin_bytes = kErrorFactor * get_pool_bytes(layout) / divisor;
    const double safe_bytes = quota_bytes - margin_bytes;
    const auto is_safe = [&](const auto& entry) {
      return get_total_bytes(entry.second) < safe_bytes;
    };
    if (safe_bytes > 0 && std::ranges::all_of(usage, is_safe))
      return {std::move(usage), margin_bytes};
  }
  const std::uint64_t max_bucket_count =
      is_in_section ? kMaxSectionBucketCount : layout.index.bucket_count;
  return {estimate_tenant_bytes(port, layout, kMaxErrorDivisor, max_bucket_count), 0};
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
      reservation_bytes_(layout.geometry.get_segment_bytes() / kReservationsPerSegment),
      min_budget_bytes_(static_cast<double>(layout.geometry.get_segment_bytes()) / 8),
      max_budget_bytes_(layout.geometry.get_segment_bytes() +
                        get_pool_bytes(layout) / (kOvershootDivisor * layout.geometry.port_count)),
      is_enabled_(layout.parameters.tenant_quota_percent != 100),
      quota_bytes_(get_pool_bytes(layout)) {}

// A session's reservations double, so that many idle sessions hold no more of the budget than they
// have written.
void ByteQuota::Writer::renew_reservation(std::uint64_t min_bytes) {
  if (const std::uint64_t generation = quota_.generation_.load(); generation != generation_) {
    generation_ = generation;
    reserved_bytes_ = 0;
    total_reserved_bytes_ = 0;
  }
  const std::uint64_t bytes =
      std::max(min_bytes, std::min(total_reserved_bytes_, quota_.reservation_bytes_));
  quota_.reserve_bytes(bytes);
  reserved_bytes_ += bytes;
  total_reserved_bytes_ += bytes;
}

void ByteQuota::reserve_bytes(std::uint64_t bytes) {
  const auto signed_bytes = static_cast<std::int64_t>(bytes);
  if (unreserved_bytes_.fetch_sub(signed_bytes) < signed_bytes) needs_sample_.store(true);
}

// The bytes may have been reserved before the latest sample, hence the limit.
void ByteQuota::return_bytes(std::uint64_t bytes) {
  std::int64_t current = unreserved_bytes_.load();
  while (!unreserved_bytes_.compare_exchange_weak(
      current,
      std::min(current + static_cast<std::int64_t>(bytes), max_unreserved_bytes_.load()))) {
  }
}

bool ByteQuota::admit_tracked_write(const Charge& charge, PendingWrites& pending) {
  if (!needs_sample() && !is_large(charge) &&
      (tracked_mask_.load() & get_tenant_bit(hash_tenant(layout_, charge.tenant))) == 0) {
    return true;
  }
  const PoolParameters& parameters = layout_.parameters;
  Backoff backoff(runtime_, parameters.tick_interval / 2, parameters.lease_duration / 8);
  for (Duration wait_duration{};;) {
    const Decision decision = decide_charge(charge, pending);
    if (decision == Decision::admitted && (!is_large(charge) || confirm_charge(charge, pending)))
      return true;
    if (decision == Decision::refused || charge.is_in_section || !charge.confirms_refusal ||
        wait_duration >= parameters.lease_duration) {
      return false;
    }
    const Duration delay = backoff.get_next_delay();
    const TimePoint sleep_time = runtime_.get_time();
    runtime_.sleep_for(delay);
    wait_duration += std::max(delay, runtime_.get_time() - sleep_time);
  }
}

ByteQuota::Decision ByteQuota::decide_charge(const Charge& charge, PendingWrites& pending) {
  const std::uint64_t sample_count = sample_count_.load();
  if (!needs_sample() && add_charge(charge, pending) == Decision::admitted)
    return Decision::admitted;
  std::unique_lock lock(sample_mutex_, std::defer_lock);
  if (!charge.is_in_section) {
    lock.lock();
  } else if (!lock.try_lock()) {
    // The accounts are outdated or absent until the other thread's sample ends, so this call
    // is decided by `confirm_charge`. The caller does that for a large charge.
    std::unique_lock account_lock(mutex_);
    const std::uint64_t tenant_hash = hash_tenant(layout_, charge.tenant);
    debit_account(accounts_.try_emplace(tenant_hash, default_account_).first->second,
                  static_cast<double>(charge.bytes),
                  get_packing_ratio(layout_, charge.max_block_bytes));
    pending.push_back({tenant_hash, charge.bytes});
    pending_bytes_[tenant_hash] += charge.bytes;
    unsampled_bytes_[tenant_hash] += charge.bytes;
    account_lock.unlock();
    return is_large(charge) || confirm_charge(charge, pending) ? Decision::admitted
                                                               : Decision::refused;
  }
  if (needs_sample()) update_sample(charge.is_in_section, false);
  const Decision decision = add_charge(charge, pending);
  if (decision == Decision::admitted ||
      (has_precise_sample_ && (!charge.confirms_refusal || sample_count_.load() != sample_count))) {
    return decision;
  }
  update_sample(charge.is_in_section, true);
  return add_charge(charge, pending);
}

ByteQuota::Decision ByteQuota::add_charge(const Charge& charge, PendingWrites& pending) {
  const std::uint64_t tenant_hash = hash_tenant(layout_, charge.tenant);
  const auto bytes = static_cast<double>(charge.bytes);
  const double packing_ratio = get_packing_ratio(layout_, charge.max_block_bytes);
  const std::lock_guard lock(mutex_);
  Account& account = accounts_.try_emplace(tenant_hash, default_account_).first->second;
  const double headroom_bytes =
      get_headroom_bytes(account.usage, quota_bytes_, packing_ratio) - margin_bytes_;
  if (bytes > headroom_bytes) return Decision::refused;
  if (bytes + account.unsampled_bytes + peer_declarations_.sum_bytes(tenant_hash) > headroom_bytes)
    return Decision::contended;
  debit_account(account, bytes, packing_ratio);
  pending.push_back({tenant_hash, charge.bytes});
  pending_bytes_[tenant_hash] += charge.bytes;
  unsampled_bytes_[tenant_hash] += charge.bytes;
  return Decision::admitted;
}

// It needs a new sample, because one that another thread has begun may precede the declaration.
bool ByteQuota::confirm_charge(const Charge& charge, PendingWrites& pending) {
  const std::uint64_t tenant_hash = pending.back().tenant_hash;
  std::unique_lock lock(mutex_);
  own_declaration_.declare_writes(pending_bytes_);
  const std::uint64_t own_bytes = pending_bytes_[tenant_hash];
  lock.unlock();
  for (const bool needs_tenants : {false, true}) {
    const std::shared_ptr<const Sample> sample =
        charge.is_in_section ? load_shared_sample(needs_tenants)
                             : std::make_shared<const Sample>(load_sample(false, needs_tenants));
    const auto usage = sample->usages.find(tenant_hash);
    const double headroom_bytes =
        get_headroom_bytes(usage == sample->usages.end() ? sample->default_usage : usage->second,
                           sample->quota_bytes, get_packing_ratio(layout_, charge.max_block_bytes));
    const std::uint64_t bytes = own_bytes + sample->declarations.sum_bytes(tenant_hash);
    if (static_cast<double>(bytes) + sample->margin_bytes <= headroom_bytes) return true;
    if (sample->is_precise()) break;
  }
  PendingWrites withdrawn{pending.back()};
  pending.pop_back();
  release_pending(withdrawn);
  needs_sample_.store(true);
  return false;
}

void ByteQuota::credit_pending(std::string_view tenant, std::uint64_t bytes,
                               PendingWrites& pending) const {
  const std::uint64_t tenant_hash = hash_tenant(layout_, tenant);
  const auto block_bytes = static_cast<double>(bytes);
  const auto write = std::ranges::find_if(pending, [&](const PendingWrite& other) {
    return other.tenant_hash == tenant_hash &&
           other.credit.block_bytes + block_bytes <= static_cast<double>(other.bytes);
  });
  if (write == pending.end()) return;
  write->credit.block_bytes += block_bytes;
  write->credit.tail_bytes += block_bytes / get_packing_ratio(layout_, bytes) - block_bytes;
}

void ByteQuota::release_pending(PendingWrites& pending) {
  const std::lock_guard lock(mutex_);
  for (const auto& [hash, bytes, credit] : pending) {
    Account& account = accounts_.try_emplace(hash, default_account_).first->second;
    account.usage.block_bytes -= credit.block_bytes;
    account.usage.tail_bytes = std::max(account.usage.tail_bytes - credit.tail_bytes, 0.0);
    account.budget_bytes += credit.block_bytes;
    if (account.budget_bytes < 0) needs_sample_.store(true);
    unsampled_bytes_[hash] -= static_cast<std::uint64_t>(credit.block_bytes);
    pending_bytes_[hash] -= bytes;
    if (pending_bytes_[hash] == 0) pending_bytes_.erase(hash);
  }
  pending.clear();
  own_declaration_.withdraw_writes(pending_bytes_);
}

// Every other node may spend as much at the same time.
double ByteQuota::get_budget_bytes(const TenantBytes& usage) const {
  const double headroom_bytes = quota_bytes_ - get_total_bytes(usage);
  return std::clamp(headroom_bytes / layout_.parameters.node_count, min_budget_bytes_,
                    max_budget_bytes_);
}

ByteQuota::Sample ByteQuota::load_sample(bool is_in_section, bool needs_tenants) {
  Sample sample{.declarations = PeerDeclarations(port_, layout_, idle_declaration_count_)};
  const SpaceEstimate estimate(layout_, table_, runtime_.get_random());
  sample.quota_bytes = estimate.estimate_quota_bytes();
  const double max_value_bytes = estimate.estimate_max_value_bytes();
  sample.has_tenants = needs_tenants || max_value_bytes + max_budget_bytes_ > sample.quota_bytes;
  if (!sample.has_tenants) {
    sample.default_usage = {max_value_bytes};
    return sample;
  }
  std::tie(sample.usages, sample.margin_bytes) =
      estimate_usage(port_, layout_, sample.quota_bytes, is_in_section, needs_tenants);
  // Each sealing changes the measured tails. Without the margin, two nodes could disagree about a
  // tenant's last value.
  limit_tail_bytes(sample.usages,
                   estimate.estimate_tail_bytes() + layout_.geometry.get_segment_bytes());
  return sample;
}

std::shared_ptr<const ByteQuota::Sample> ByteQuota::load_shared_sample(bool needs_tenants) {
  SharedSample& shared = shared_samples_.at(needs_tenants ? 1 : 0);
  const Duration load_interval = layout_.parameters.renew_deadline / kLoadIntervalDivisor;
  std::unique_lock lock(mutex_);
  const std::uint64_t min_number = shared.started_count + 1;
  while (shared.number < shared.started_count && !shared.latest_output.expired()) {
    // A load that began before this call delays the next one by at most `load_interval`. For a
    // later load, the timeout matters only if it throws.
    const Duration timeout = shared.started_count < min_number
                                 ? shared.start_time + load_interval - runtime_.get_time()
                                 : load_interval;
    if (timeout <= Duration::zero()) break;
    const std::uint32_t ticket = shared_sample_event_.get_ticket();
    lock.unlock();
    shared_sample_event_.wait(ticket, timeout);
    lock.lock();
    if (shared.number >= min_number) return shared.sample;
  }
  const auto sample = std::make_shared<Sample>();
  const std::uint64_t number = ++shared.started_count;
  shared.start_time = runtime_.get_time();
  shared.latest_output = sample;
  lock.unlock();
  *sample = load_sample(true, needs_tenants);
  lock.lock();
  if (number > shared.number) {
    shared.number = number;
    shared.sample = sample;
  }
  lock.unlock();
  shared_sample_event_.notify_all();
  return sample;
}

void ByteQuota::update_sample(bool is_in_section, bool needs_tenants) {
  ++sample_count_;
  std::unique_lock lock(mutex_);
  unsampled_bytes_ = pending_bytes_;
  own_declaration_.declare_writes(pending_bytes_);
  lock.unlock();
  Sample sample = load_sample(is_in_section, needs_tenants);
  has_precise_sample_ = sample.is_precise();

  lock.lock();
  quota_bytes_ = sample.quota_bytes;
  margin_bytes_ = sample.margin_bytes;
  peer_declarations_ = std::move(sample.declarations);
  default_account_ = {sample.default_usage, get_budget_bytes(sample.default_usage)};
  accounts_.clear();
  for (const auto& [hash, usage] : sample.usages) accounts_.emplace(hash, Account{usage});
  for (const auto& [hash, bytes] : unsampled_bytes_) {
    accounts_.try_emplace(hash, default_account_).first->second.unsampled_bytes =
        static_cast<double>(bytes);
  }
  std::uint64_t tracked_mask = peer_declarations_.is_empty() ? 0 : kAllOnes;
  for (auto& [hash, account] : accounts_) {
    const TenantBytes usage{account.usage.block_bytes + account.unsampled_bytes,
                            account.usage.tail_bytes};
    account.budget_bytes = get_budget_bytes(usage);
    if (quota_bytes_ - get_total_bytes(usage) <
        std::max(margin_bytes_, default_account_.budget_bytes * layout_.parameters.node_count)) {
      tracked_mask |= get_tenant_bit(hash);
    }
  }
  tracked_mask_.store(tracked_mask);
  max_unreserved_bytes_.store(static_cast<std::int64_t>(default_account_.budget_bytes));
  unreserved_bytes_.store(max_unreserved_bytes_.load());
  ++generation_;
  needs_sample_.store(false);
}

}  // namespace rackpool
