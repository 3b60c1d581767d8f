#include "node/allocator.h"

#include "base/errors.h"
#include "node/member.h"

namespace rackpool {

// For how many leases a value waits at most.
constexpr int kMaxLeaseCount = 5;

Allocator::Allocator(Member& member)
    : member_(member),
      prefaulter_(member.port),
      quiet_timeout_(2 * get_maintenance_interval(member.layout) +
                     (member.layout.parameters.incoherence_bound + 12) *
                         member.layout.parameters.tick_interval) {}

Result<Block> Allocator::allocate(ThreadCache& cache, const AllocationRequest& request) {
  if (request.kind == ObjectKind::page) prefaulter_.touch_next_page();
  if (const std::optional<Block> block = take_block(cache, request)) [[likely]] {
    return *block;
  }
  return allocate_with_claim(cache, request);
}

void Allocator::release(const Block& block) {
  member_.heap.release({&block, 1});
  member_.caches.record_activity();
}

std::optional<Block> Allocator::take_block(ThreadCache& cache, const AllocationRequest& request) {
  if (request.kind == ObjectKind::value) return cache.allocate(request.size_class);
  member_.caches.record_activity();
  return member_.heap.allocate_page(request.size_class);
}

Result<Block> Allocator::allocate_with_claim(ThreadCache& cache, const AllocationRequest& request) {
  const PoolParameters& parameters = member_.layout.parameters;
  SignalBoard& signals = member_.signals;
  // A value waits through several failures in a row, each of which stalls the grace period until
  // its fence. A page does not: its reader is better served uncached. Ticks are counted as well as
  // time, so a stopped clock ends the wait too.
  const bool is_value = request.kind == ObjectKind::value;
  const Duration total_timeout =
      quiet_timeout_ + (is_value ? kMaxLeaseCount : 0) * parameters.lease_duration;
  Duration wait_duration{};
  // The absence of progress is measured in passes of this node's reclaimer, about one per tick, so
  // that a thread which gets no processor does not turn into a refusal.
  const std::uint64_t quiet_pass_count = quiet_timeout_ / parameters.tick_interval;
  std::uint64_t progress_pass = member_.maintenance.get_pressure_pass_count();
  std::optional<SignalBoard::Hold> pressure;
  std::optional<SignalBoard::Hold> priority;
  while (true) {
    const TimePoint attempt_time = member_.runtime.get_time();
    std::unique_lock lock(claim_mutex_);
    const TimePoint locked_time = member_.runtime.get_time();
    if (const std::optional<Block> block = take_block(cache, request)) return *block;
    const Shortage shortage = claim_segment(request);
    // At once, because an empty segment may be evicted, or released under pressure.
    const std::optional<Block> block =
        shortage == Shortage::none ? take_block(cache, request) : std::nullopt;
    if (shortage == Shortage::none) {
      // A hint that marked it since its claim has found no segment.
      if (!is_value) member_.maintenance.request_mark_check();
      member_.pages->request_eviction(false);
    }
    if (block) return *block;
    if (!member_.port.confirm_round_trips()) return member_.make_fenced_error();
    if (shortage == Shortage::none) continue;

    RACKPOOL_EVENT(allocation_under_pressure);
    // Values are within their limits, so the pool is not full: it holds pages that can be evicted.
    const bool awaits_eviction = is_value && shortage == Shortage::no_free_segment;
    signals.raise_with_next_poll(Signal::pressure);
    if (awaits_eviction) signals.raise_with_next_poll(Signal::value_priority);
    if (!request.may_wait && !RACKPOOL_MUTANT(wait_inside_section))
      return refuse_allocation(request, shortage);
    if (!pressure && !awaits_eviction && repeats_refusal(request.kind, shortage))
      return refuse_allocation(request, shortage);
    if (!pressure) pressure.emplace(signals, Signal::pressure);
    priority.reset();
    if (awaits_eviction) priority.emplace(signals, Signal::value_priority);
    const std::uint64_t pass = member_.maintenance.get_pressure_pass_count();
    if (awaits_eviction || signals.is_active(Signal::relief) ||
        member_.membership.is_grace_period_stalled()) {
      progress_pass = pass;
    }
    if (wait_duration >= total_timeout || pass - progress_pass >= quiet_pass_count) {
      last_refusal_ = {request.kind, shortage, member_.runtime.get_time(), load_signal_sum()};
      return refuse_allocation(request, shortage);
    }
    lock.unlock();
    const Duration sleep_duration = back_off(member_.runtime.get_time() - locked_time);
    wait_duration += std::max(sleep_duration, member_.runtime.get_time() - attempt_time);
  }
}

// An attempt takes up to ten round trips, and a rack of waiting threads would starve the eviction
// that they wait for. However many wait, they together keep only a few attempts in flight.
Duration Allocator::back_off(Duration attempt_duration) {
  constexpr std::uint64_t kConcurrentAttemptCount = 2;
  const PoolParameters& parameters = member_.layout.parameters;
  const std::uint64_t waiter_count = std::min<std::uint64_t>(
      member_.signals.get_increase(Signal::pressure), kMaxNodeCount * kConcurrentAttemptCount);
  const Duration limit = std::clamp<Duration>(
      attempt_duration * static_cast<std::int64_t>(waiter_count / kConcurrentAttemptCount),
      parameters.tick_interval / 2, parameters.renew_deadline * 2 / 3);
  const Duration delay = limit / 2 + member_.runtime.get_random_duration(limit);
  member_.runtime.sleep_for(delay);
  member_.membership.get_pacer().yield_to_leases();
  return delay;
}

Allocator::Shortage Allocator::claim_segment(const AllocationRequest& request) {
  const bool is_value = request.kind == ObjectKind::value;
  if (is_value) {
    // Periodic maintenance also reports, but a node can fill a small pool between two of its runs.
    if (value_claim_count_ >= next_report_claim_count_) {
      next_report_claim_count_ += 1 + value_claim_count_ / 8;
      member_.quota.report_shares();
    }
    const Shortage shortage = check_value_limits(request.tenant, false);
    if (shortage != Shortage::none) return shortage;
  } else if (member_.signals.is_active(Signal::value_priority)) {
    // Pages leave a free segment for each value that waits.
    const std::uint64_t waiter_count =
        std::max<std::uint64_t>(member_.signals.get_increase(Signal::value_priority), 1);
    if (!member_.segments.has_segments_without(kValueLabel | kPageLabel, waiter_count + 1))
      return Shortage::no_free_segment;
  }
  const std::optional<SegmentId> segment = member_.segments.claim(request.kind);
  if (!segment) {
    member_.pages->request_eviction(true);
    return Shortage::no_free_segment;
  }
  if (is_value) {
    // Other nodes may have passed the first check at the same time.
    const Shortage shortage = check_value_limits(request.tenant, true);
    if (shortage != Shortage::none) {
      member_.segments.execute_change(member_.segments.make_change(
          *segment, {member_.port.get_incarnation(), true, kValueLabel}, {}));
      return shortage;
    }
    ++value_claim_count_;
  } else {
    member_.pages->initialize_segment(*segment);
    prefaulter_.begin_segment(*segment);
    last_refusal_.reset();
  }
  member_.heap.add_empty_segment(*segment, request.kind);
  return Shortage::none;
}

Allocator::Shortage Allocator::check_value_limits(std::string_view tenant, bool is_claimed) {
  const std::uint64_t needed_count = member_.segments.get_reserved_count() + (is_claimed ? 0 : 1);
  if (!member_.segments.has_segments_without(kValueLabel, needed_count))
    return Shortage::value_limit;
  return member_.quota.permits_segment(tenant, is_claimed) ? Shortage::none
                                                           : Shortage::tenant_quota;
}

// On a pool that stays full, only the first refusal takes a wait. The others are immediate until
// some node reports that it has unlinked or freed something. Pages, which can be served uncached,
// wait again only after a claim has succeeded.
bool Allocator::repeats_refusal(ObjectKind kind, Shortage shortage) {
  return last_refusal_ && last_refusal_->kind == kind && last_refusal_->shortage == shortage &&
         member_.runtime.get_time() - last_refusal_->time <
             member_.layout.parameters.renew_deadline &&
         (kind == ObjectKind::page || last_refusal_->signal_sum == load_signal_sum());
}

std::uint64_t Allocator::load_signal_sum() {
  return member_.signals.load_value(Signal::relief) +
         member_.signals.load_value(Signal::reclamation);
}

tl::unexpected<Error> Allocator::refuse_allocation(const AllocationRequest& request,
                                                   Shortage shortage) {
  RACKPOOL_EVENT(allocation_refused);
  member_.counters->refused_count.fetch_add(1, std::memory_order_relaxed);
  const Layout& layout = member_.layout;
  const std::string detail =
      concatenate("no free space for a block of ", get_block_bytes(request.size_class),
                  " bytes in a pool of ", layout.data_end - layout.data_begin, " bytes");
  if (shortage != Shortage::tenant_quota) {
    return make_error(ErrorCode::full, "the pool is full: " + detail);
  }
  return make_error(
      ErrorCode::full,
      concatenate("the pool is full for tenant '", request.tenant, "', whose quota is ",
                  layout.parameters.tenant_quota_percent, "%: ", detail));
}

}  // namespace rackpool
