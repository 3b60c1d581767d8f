#include "core/node/allocator.h"

namespace rackpool {

// For how many leases a value waits at most.
constexpr int kMaxLeaseCount = 5;
// All nodes together claim at most 1 / kEstimateErrorDivisor of the pool on outdated estimates.
constexpr std::uint64_t kEstimateErrorDivisor = 256;
constexpr std::uint64_t kMaxEstimateReuseCount = 15;
// A node keeps a segment this many times as long as it took to find it, and at most for a lease. On
// slow links, segments would otherwise spend most of the time between two owners.
constexpr int kTimeSliceFactor = 8;

// The timeout covers the closing of other nodes' idle segments, their cleaning and a grace period.
Allocator::Allocator(Port& port, const Layout& layout, Runtime& runtime, Membership& membership,
                     SignalBoard& signals, SegmentTable& table, Heap& heap, PageUsage& page_usage,
                     SharedCounters& counters)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      membership_(membership),
      signals_(signals),
      table_(table),
      heap_(heap),
      page_usage_(page_usage),
      counters_(counters),
      no_progress_timeout_(6 * get_sealing_interval(layout) +
                           (layout.parameters.incoherence_bound + 16) *
                               layout.parameters.tick_interval),
      max_estimate_reuse_count_(std::min(
          layout.get_segment_count() /
              (kEstimateErrorDivisor * layout.get_node_count() + SegmentTable::kSampleSize + 1),
          kMaxEstimateReuseCount)) {}

Status Allocator::add_draft(const AllocationRequest& request) {
  Duration wait_duration{};
  RACKPOOL_TRY(ensure_capacity(request, wait_duration));
  const std::uint64_t other_bytes = draft_bytes_.fetch_add(request.bytes);
  if (other_bytes + request.bytes <= layout_.geometry.get_segment_bytes() ||
      other_bytes <= estimate_space(runtime_.get_random()).estimate_bytes_for_values()) {
    return {};
  }
  remove_draft(request.bytes);
  if (!port_.is_attached()) return make_fenced_error(port_);
  return refuse_allocation(request.bytes);
}

Result<std::uint64_t> Allocator::provide_tail(const AllocationRequest& request,
                                              Duration& wait_duration) {
  while (true) {
    const std::uint64_t tail_bytes = heap_.get_tail_bytes(request.get_placement());
    if (tail_bytes >= request.bytes) return tail_bytes;
    if (!try_open_shard_segment(request)) RACKPOOL_TRY(ensure_capacity(request, wait_duration));
  }
}

// A claim takes eight round trips, and a layer load needs one for each span. Under pressure, the
// attempts of a node stay serial.
bool Allocator::try_open_shard_segment(const AllocationRequest& request) {
  const Placement placement = request.get_placement();
  if (request.shard == kRootShard || port_.get_shard_loss() != nullptr) return false;
  const std::lock_guard shard_lock(
      shard_claim_mutexes_[to_integer(request.shard) % shard_claim_mutexes_.size()]);
  if (heap_.has_capacity(placement, request.bytes)) return true;
  if (signals_.is_active(Signal::pressure)) return false;
  std::unique_lock lock(claim_mutex_);
  const std::optional<SegmentId> id = std::exchange(last_segments_[placement], std::nullopt);
  lock.unlock();
  std::optional<Segment> segment;
  if (id)
    segment = table_.reopen_segment(*id, kPageLabel, request.bytes, placement.is_single_copy());
  if (!segment) {
    Attempt attempt{request, 0, runtime_.get_time() + layout_.parameters.renew_deadline};
    attempt.request.claimed_segment = &segment.emplace();
    SpaceEstimate estimate = estimate_space(runtime_.get_random());
    if (open_sampled_segment(attempt, estimate) != Shortage::none) return false;
  }
  lock.lock();
  return add_segment(request, *segment) == Shortage::none;
}

std::vector<std::unique_lock<Mutex>> Allocator::block_claims() {
  std::vector<std::unique_lock<Mutex>> locks;
  if (port_.has_shards()) {
    for (Mutex& mutex : shard_claim_mutexes_) locks.emplace_back(mutex);
  }
  locks.emplace_back(claim_mutex_);
  return locks;
}

Result<Segment> Allocator::claim_free_segment() {
  Segment segment{};
  Duration wait_duration{};
  RACKPOOL_TRY(ensure_capacity({.kind = ObjectKind::value,
                                .bytes = layout_.geometry.get_segment_bytes(),
                                .may_wait = true,
                                .claimed_segment = &segment},
                               wait_duration));
  return segment;
}

Status Allocator::ensure_capacity(AllocationRequest request, Duration& wait_duration) {
  // The reader of a page that does not fit is served uncached.
  if (const Error* const loss = port_.get_shard_loss())
    return make_error(request.kind == ObjectKind::page ? ErrorCode::full : loss->code,
                      loss->message);
  if (RACKPOOL_MUTANT(wait_inside_section)) request.may_wait = true;
  // A value waits through several failures in a row, each of which stalls the grace period until
  // its fence. A page does not: its reader is better served uncached. Sleeps are counted as well as
  // time, so a stopped clock ends the wait too.
  const bool is_value = request.kind == ObjectKind::value;
  const Duration max_wait_duration =
      std::max<Duration>(no_progress_timeout_, kMaxLeaseCount * layout_.parameters.lease_duration);
  // Only of the sleeps, so that a thread which gets no processor does not turn into a refusal.
  Duration no_progress_duration{};
  std::optional<SignalBoard::Hold> pressure;
  std::optional<SignalBoard::Hold> priority;
  // After a refusal, each further run of a batch would otherwise add the round trips of an attempt.
  if (!request.may_wait && wait_duration >= max_wait_duration)
    return refuse_allocation(request.bytes);
  while (true) {
    const TimePoint attempt_time = runtime_.get_time();
    const Attempt attempt{request, is_value ? compute_waiter_rank(layout_, wait_duration) : 0,
                          attempt_time + max_wait_duration - wait_duration};
    const std::uint64_t attempt_count = attempt_count_.load();
    std::unique_lock lock(claim_mutex_);
    const TimePoint locked_time = runtime_.get_time();
    if (request.claimed_segment == nullptr &&
        heap_.has_capacity(request.get_placement(), request.bytes))
      return {};
    const std::optional<FailedAttempt> failure = run_attempt(attempt, attempt_count);
    if (!failure) return {};
    const Shortage shortage = failure->shortage;
    request_space(request, /*is_waiting=*/true);
    const std::optional<Refusal> last_refusal = last_refusal_;
    const bool exceeds_stall_budget =
        !is_value && request.may_wait &&
        !stall_budget_.charge_wait(locked_time, wait_duration,
                                   membership_.is_grace_period_stalled());
    // The round trips of a refusal must not delay the node's other threads.
    lock.unlock();
    if (!port_.confirm_round_trips()) return make_fenced_error(port_);

    RACKPOOL_EVENT(allocation_under_pressure);
    const bool awaits_cleaning = is_value && shortage <= Shortage::needs_compaction;
    signals_.raise_with_next_poll(Signal::pressure);
    if (awaits_cleaning) signals_.raise_with_next_poll(Signal::value_priority);
    if (request.will_be_repeated) return make_error(ErrorCode::full);
    if (!request.may_wait || exceeds_stall_budget) {
      wait_duration += runtime_.get_time() - attempt_time;
      return refuse_allocation(request.bytes);
    }
    if (!pressure) {
      if (!awaits_cleaning && repeats_refusal(last_refusal, request.kind, shortage))
        return refuse_allocation(request.bytes);
      pressure.emplace(signals_, Signal::pressure);
      callbacks_.request_sealing();
    }
    pressure->set_addend(get_waiter_addend(attempt.rank));
    priority.reset();
    if (awaits_cleaning) priority.emplace(signals_, Signal::value_priority);
    if (awaits_cleaning || membership_.is_grace_period_stalled()) no_progress_duration = {};
    // A further attempt can follow that of another thread, and a refusal takes two round trips.
    const TimePoint last_attempt_time =
        attempt.deadline - std::min(4 * failure->duration, layout_.parameters.renew_deadline);
    const bool has_timed_out = runtime_.get_time() >= last_attempt_time;
    if (has_timed_out) wait_duration = max_wait_duration;
    if (has_timed_out || (!is_value && wait_duration >= no_progress_timeout_) ||
        no_progress_duration >= no_progress_timeout_) {
      const Refusal refusal{request.kind, shortage, membership_.get_sections().get_node_epoch(),
                            signals_.load_value(Signal::reclamation)};
      lock.lock();
      last_refusal_ = refusal;
      return refuse_allocation(request.bytes);
    }
    // The first waiter leaves its processor to the cleaning job.
    const bool has_cleaned = awaits_cleaning &&
                             signals_.get_hold_count(Signal::value_priority) > 1 &&
                             callbacks_.help_cleaning(last_attempt_time);
    const Duration sleep_duration = has_cleaned ? Duration(1)
                                                : back_off(failure->duration, attempt.rank,
                                                           last_attempt_time - runtime_.get_time());
    no_progress_duration += sleep_duration;
    wait_duration += std::max(sleep_duration, runtime_.get_time() - attempt_time);
  }
}

// An attempt takes up to ten round trips, and a rack of waiting threads would starve the cleaning
// that they wait for. However many wait, those of each rank together keep only a few attempts in
// flight.
Duration Allocator::back_off(Duration attempt_duration, int rank, Duration timeout) {
  constexpr std::uint64_t kConcurrentAttemptCount = 2;
  const PoolParameters& parameters = layout_.parameters;
  const std::uint64_t waiter_count =
      std::min<std::uint64_t>(count_waiters(signals_.get_increase(Signal::pressure), rank),
                              kMaxNodeCount * kConcurrentAttemptCount);
  const Duration limit = std::clamp<Duration>(
      attempt_duration * static_cast<std::int64_t>(waiter_count / kConcurrentAttemptCount),
      parameters.tick_interval / 2, parameters.renew_deadline * 2 / 3);
  const Duration delay =
      std::max(std::min(limit / 2 + runtime_.get_random_duration(limit), timeout), Duration(1));
  runtime_.sleep_for(delay);
  const TimePoint pause_time = runtime_.get_time();
  port_.wait_for_admission(std::max(timeout - delay, Duration{}));
  return delay + (runtime_.get_time() - pause_time);
}

// The threads that have waited for one attempt share its failure, so that no thread's wait for
// `claim_mutex_` grows with their number.
std::optional<Allocator::FailedAttempt> Allocator::run_attempt(const Attempt& attempt,
                                                               std::uint64_t attempt_count) {
  if (failed_attempt_ && failed_attempt_->number > attempt_count) {
    const Attempt& failed = failed_attempt_->attempt;
    if (failed.request.get_placement() == attempt.request.get_placement() &&
        failed.request.may_wait == attempt.request.may_wait &&
        failed.request.bytes <= attempt.request.bytes && failed.rank >= attempt.rank) {
      return failed_attempt_;
    }
  }
  failed_attempt_.reset();
  const std::uint64_t number = ++attempt_count_;
  const TimePoint start_time = runtime_.get_time();
  if (const Shortage shortage = open_segment(attempt); shortage != Shortage::none)
    failed_attempt_ = {attempt, number, shortage, runtime_.get_time() - start_time};
  return failed_attempt_;
}

void Allocator::request_space(const AllocationRequest& request, bool is_waiting) {
  const bool is_value = request.kind == ObjectKind::value;
  const bool has_overdue_waiters =
      count_waiters(signals_.get_increase(Signal::pressure), kOverdueWaiterRank) != 0;
  callbacks_.request_space(
      {.is_for_values = is_value,
       .is_waiting = is_waiting,
       .lacks_memory = is_waiting && lacks_memory_,
       .sufficient_tail_bytes = is_value && has_overdue_waiters
                                    ? std::max(request.bytes, get_long_tail_bytes(layout_.geometry))
                                    : 0});
}

void Allocator::record_waiters() {
  const std::uint64_t increase = signals_.get_increase(Signal::pressure);
  for (int rank = 0; rank < kWaiterRankCount && count_waiters(increase, rank) != 0; ++rank)
    waiter_epochs_[rank].store(membership_.get_sections().get_node_epoch());
}

bool Allocator::should_yield_segments() const {
  return count_waiters(signals_.get_peer_increase(Signal::pressure), kOverdueWaiterRank) != 0 &&
         runtime_.get_time() >= time_slice_end_.load();
}

// A waiter whose node renews less often than this one is missing from most polls.
std::uint64_t Allocator::count_older_waiters(const Attempt& attempt) const {
  const int rank = attempt.rank + 1;
  if (!attempt.request.may_wait || attempt.request.kind != ObjectKind::value ||
      rank == kWaiterRankCount)
    return 0;
  const Epoch epoch = waiter_epochs_[rank].load();
  const bool is_recent =
      epoch != Epoch{} &&
      std::cmp_less(count_lag(epoch, membership_.get_sections().get_node_epoch()),
                    layout_.parameters.renew_deadline / 2 / layout_.parameters.tick_interval);
  return std::max<std::uint64_t>(count_waiters(signals_.get_increase(Signal::pressure), rank),
                                 is_recent ? 1 : 0);
}

bool Allocator::detect_peer_writes(std::span<const SegmentState> sample, std::uint64_t bytes) {
  const std::uint64_t segment_bytes = layout_.geometry.get_segment_bytes();
  const std::vector<Segment> previous_segments = std::exchange(partial_segments_, {});
  bool has_peer_write = false;
  for (const Segment& segment : sample) {
    const Permission& permission = segment.permission;
    if (permission.label != kValueLabel || permission.sealed_bytes >= segment_bytes) continue;
    partial_segments_.push_back(segment);
    const auto previous = std::ranges::lower_bound(previous_segments, segment.id, {}, &Segment::id);
    has_peer_write |= previous != previous_segments.end() && previous->id == segment.id &&
                      previous->permission != permission &&
                      permission.sealed_bytes + bytes <= segment_bytes &&
                      permission.owner != port_.get_incarnation();
  }
  return has_peer_write;
}

Allocator::Shortage Allocator::open_segment(const Attempt& attempt) {
  const AllocationRequest& request = attempt.request;
  const auto id = std::exchange(last_segments_[request.get_placement()], std::nullopt);
  if (id && (count_older_waiters(attempt) == 0 || runtime_.get_time() < time_slice_end_.load())) {
    if (const auto segment = table_.reopen_segment(*id, get_label(request.kind), request.bytes,
                                                   request.get_placement().is_single_copy()))
      return add_segment(request, *segment);
  }
  const TimePoint now = runtime_.get_time();
  if (estimate_ && estimate_reuse_count_++ < max_estimate_reuse_count_ &&
      now - estimate_time_ < layout_.parameters.renew_deadline &&
      open_sampled_segment(attempt, *estimate_) == Shortage::none) {
    return Shortage::none;
  }
  estimate_.emplace(estimate_space(runtime_.get_random()));
  estimate_time_ = now;
  estimate_reuse_count_ = 0;
  Shortage shortage = open_sampled_segment(attempt, *estimate_);
  if (shortage == Shortage::none) {
    const TimePoint end_time = runtime_.get_time();
    if (request.kind == ObjectKind::value) {
      time_slice_end_.store(end_time + std::min(kTimeSliceFactor * (end_time - now),
                                                layout_.parameters.lease_duration));
    }
    return shortage;
  }
  if (request.kind == ObjectKind::value && request.may_wait &&
      detect_peer_writes(estimate_->get_sample(), request.bytes) &&
      shortage >= Shortage::value_limit) {
    shortage =
        shortage == Shortage::value_limit ? Shortage::no_free_segment : Shortage::no_free_memory;
  }
  is_fragmented_ = request.kind == ObjectKind::value && estimate_->is_fragmented(request.bytes);
  lacks_memory_ = shortage == Shortage::no_free_memory || shortage == Shortage::memory_limit;
  estimate_.reset();
  return shortage;
}

Allocator::Shortage Allocator::add_segment(const AllocationRequest& request,
                                           const Segment& segment) {
  if (request.claimed_segment != nullptr) {
    *request.claimed_segment = segment;
    return Shortage::none;
  }
  if (request.kind == ObjectKind::page && segment.permission.sealed_bytes == 0)
    last_refusal_.reset();
  last_segments_[request.get_placement()] = segment.id;
  heap_.add_segment(segment, request.get_placement());
  return Shortage::none;
}

Allocator::Shortage Allocator::open_sampled_segment(const Attempt& attempt,
                                                    SpaceEstimate& estimate) {
  const AllocationRequest& request = attempt.request;
  const bool has_withheld = estimate.withhold_segments(count_older_waiters(attempt));
  const std::uint8_t label = get_label(request.kind);
  const bool is_value = request.kind == ObjectKind::value;
  Shortage shortage = check_limits(request, estimate, 1);
  const bool is_single_copy = request.get_placement().is_single_copy();
  const auto open_any = [&](std::span<SegmentState> sample) {
    if (sample.empty()) return std::optional<Segment>();
    return table_.open_segment(sample, label, request.bytes, shortage == Shortage::none,
                               is_single_copy, attempt.deadline);
  };
  std::optional<Segment> segment;
  if (request.shard != kRootShard) {
    const std::shared_ptr<const ShardMap> map = port_.get_shard_map();
    segment =
        open_any(std::ranges::partition(estimate.get_sample(), [&](const SegmentState& state) {
          return find_shard(*map, layout_.get_segment_offset(state.id)) != request.shard;
        }));
  }
  if (!segment) segment = open_any(estimate.get_sample());
  if (!segment && has_withheld) return Shortage::no_free_segment;
  if (!segment && shortage == Shortage::none && port_.has_shards() &&
      std::ranges::any_of(estimate.get_sample(), &SegmentState::is_free)) {
    return estimate.can_release_memory() ? Shortage::no_free_memory : Shortage::memory_limit;
  }
  const bool is_new = segment && segment->permission.sealed_bytes == 0;
  if (is_new && is_value && estimate.can_race_into_reserve()) {
    // Other nodes may have passed the first check at the same time.
    if (!RACKPOOL_MUTANT(skip_reserve_recheck))
      shortage = check_limits(request, estimate_space(estimate.get_seed()), 0);
    if (shortage != Shortage::none) {
      table_.free_segment(*segment);
      // They may all return their segments, so only the next attempt can show that the pool is
      // full.
      return Shortage::no_free_segment;
    }
  } else if (is_new && !is_value) {
    page_usage_.initialize_segment(segment->id, estimate.estimate_page_segment_count());
  }
  if (!segment) return shortage == Shortage::none ? Shortage::no_free_segment : shortage;
  if (estimate.is_low()) request_space(request, /*is_waiting=*/false);
  return add_segment(request, *segment);
}

Allocator::Shortage Allocator::check_limits(const AllocationRequest& request,
                                            const SpaceEstimate& estimate, int needed_count) {
  if (request.kind == ObjectKind::page) {
    // Pages leave a free segment for each value that waits.
    const bool yields_to_values =
        signals_.is_active(Signal::value_priority) &&
        estimate.estimate_free_segment_count() <=
            std::max<std::uint64_t>(signals_.get_increase(Signal::value_priority), 1);
    return yields_to_values ? Shortage::no_free_segment : Shortage::none;
  }
  if (is_importing_ ? !estimate.permits_imported_segments(needed_count)
                    : !estimate.permits_value_segments(needed_count)) {
    return estimate.can_compact() ? Shortage::needs_compaction : Shortage::value_limit;
  }
  const bool yields_to_cleaners =
      needed_count != 0 && request.may_wait && estimate.are_cleaners_starved();
  return yields_to_cleaners ? Shortage::no_free_segment : Shortage::none;
}

// On a pool that stays full, only the first refusal takes a wait. The others are immediate until
// some node reports that it has unlinked something. Pages, which can be served uncached,
// wait again only after a claim has succeeded.
bool Allocator::repeats_refusal(const std::optional<Refusal>& refusal, ObjectKind kind,
                                Shortage shortage) {
  return refusal && refusal->kind == kind && refusal->shortage == shortage &&
         std::cmp_less(count_lag(refusal->epoch, membership_.get_sections().get_node_epoch()),
                       layout_.parameters.renew_deadline / layout_.parameters.tick_interval) &&
         (kind == ObjectKind::page ||
          refusal->reclamation_count == signals_.load_value(Signal::reclamation));
}

tl::unexpected<Error> Allocator::refuse_over_quota(std::string_view tenant,
                                                   std::int64_t own_max_bytes,
                                                   std::uint64_t block_bytes) {
  // In a read section, malloc could wait for a lock that a starved thread holds.
  is_fragmented_ = SpaceEstimate(layout_, table_, runtime_.get_random(), get_thread_arena())
                       .is_fragmented(block_bytes);
  lacks_memory_ = false;
  if (!port_.is_attached()) return make_fenced_error(port_);
  return refuse_allocation(
      block_bytes,
      concatenate("the pool is full for tenant '", tenant, "', whose quota is ",
                  own_max_bytes != 0 ? own_max_bytes : layout_.parameters.tenant_quota_percent,
                  own_max_bytes != 0 ? " bytes" : "%",
                  ", including the unused tails of its segments"));
}

tl::unexpected<Error> Allocator::refuse_allocation(std::uint64_t block_bytes,
                                                   std::string_view reason) {
  RACKPOOL_EVENT(allocation_refused);
  counters_.refused_count.fetch_add(1, std::memory_order_relaxed);
  const std::string detail =
      concatenate("no free space for a block of ", block_bytes, " bytes in a pool of ",
                  layout_.get_data_bytes(), " bytes");
  if (lacks_memory_) {
    return make_error(ErrorCode::full,
                      concatenate(reason, ": its devices have too little free memory for the ",
                                  "second copy of a block of ", block_bytes, " bytes"));
  }
  if (is_fragmented_) {
    const std::uint64_t segment_bytes = layout_.geometry.get_segment_bytes();
    return make_error(
        ErrorCode::full,
        concatenate("the pool is full for values of this size: ", detail, ", because a segment of ",
                    segment_bytes, " bytes holds only ", segment_bytes / block_bytes,
                    " of them; use smaller values or a larger segment size"));
  }
  return make_error(ErrorCode::full, concatenate(reason, ": ", detail));
}

}  // namespace rackpool
