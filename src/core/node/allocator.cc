#include "core/node/allocator.h"

namespace rackpool {

// For how many leases a value waits at most.
constexpr int kMaxLeaseCount = 5;
// All nodes together claim at most 1 / kEstimateErrorDivisor of the pool on outdated estimates.
constexpr std::uint64_t kEstimateErrorDivisor = 256;
constexpr std::uint64_t kMaxEstimateReuseCount = 15;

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
  const Duration total_timeout =
      no_progress_timeout_ + (is_value ? kMaxLeaseCount : 0) * layout_.parameters.lease_duration;
  // Only of the sleeps, so that a thread which gets no processor does not turn into a refusal.
  Duration no_progress_duration{};
  std::optional<SignalBoard::Hold> pressure;
  std::optional<SignalBoard::Hold> priority;
  while (true) {
    const TimePoint attempt_time = runtime_.get_time();
    std::unique_lock lock(claim_mutex_);
    const TimePoint locked_time = runtime_.get_time();
    if (request.claimed_segment == nullptr &&
        heap_.has_capacity(request.get_placement(), request.bytes))
      return {};
    const Shortage shortage = open_segment(request);
    if (shortage == Shortage::none) return {};
    if (!port_.confirm_round_trips()) return make_fenced_error(port_);

    RACKPOOL_EVENT(allocation_under_pressure);
    const bool awaits_cleaning = is_value && shortage <= Shortage::needs_compaction;
    signals_.raise_with_next_poll(Signal::pressure);
    if (awaits_cleaning) signals_.raise_with_next_poll(Signal::value_priority);
    if (!request.may_wait) return refuse_allocation(request.bytes);
    if (!is_value && !stall_budget_.charge_wait(locked_time, wait_duration,
                                                membership_.is_grace_period_stalled())) {
      return refuse_allocation(request.bytes);
    }
    if (!pressure) {
      if (!awaits_cleaning && repeats_refusal(request.kind, shortage))
        return refuse_allocation(request.bytes);
      pressure.emplace(signals_, Signal::pressure);
      callbacks_.request_sealing();
    }
    priority.reset();
    if (awaits_cleaning) priority.emplace(signals_, Signal::value_priority);
    if (awaits_cleaning || membership_.is_grace_period_stalled()) no_progress_duration = {};
    if (wait_duration >= total_timeout || no_progress_duration >= no_progress_timeout_) {
      last_refusal_ = {request.kind, shortage, membership_.get_sections().get_node_epoch(),
                       signals_.load_value(Signal::reclamation)};
      return refuse_allocation(request.bytes);
    }
    lock.unlock();
    // The first waiter leaves its processor to the cleaning job.
    const Duration attempt_duration = runtime_.get_time() - locked_time;
    const bool has_cleaned = awaits_cleaning &&
                             signals_.get_hold_count(Signal::value_priority) > 1 &&
                             callbacks_.help_cleaning();
    const Duration sleep_duration = has_cleaned ? Duration(1) : back_off(attempt_duration);
    no_progress_duration += sleep_duration;
    wait_duration += std::max(sleep_duration, runtime_.get_time() - attempt_time);
  }
}

// An attempt takes up to ten round trips, and a rack of waiting threads would starve the cleaning
// that they wait for. However many wait, they together keep only a few attempts in flight.
Duration Allocator::back_off(Duration attempt_duration) {
  constexpr std::uint64_t kConcurrentAttemptCount = 2;
  const PoolParameters& parameters = layout_.parameters;
  const std::uint64_t waiter_count = std::min<std::uint64_t>(
      signals_.get_increase(Signal::pressure), kMaxNodeCount * kConcurrentAttemptCount);
  const Duration limit = std::clamp<Duration>(
      attempt_duration * static_cast<std::int64_t>(waiter_count / kConcurrentAttemptCount),
      parameters.tick_interval / 2, parameters.renew_deadline * 2 / 3);
  const Duration delay = limit / 2 + runtime_.get_random_duration(limit);
  runtime_.sleep_for(delay);
  const TimePoint pause_time = runtime_.get_time();
  port_.wait_for_admission();
  return delay + (runtime_.get_time() - pause_time);
}

Allocator::Shortage Allocator::open_segment(const AllocationRequest& request) {
  if (const auto id = std::exchange(last_segments_[request.get_placement()], std::nullopt)) {
    if (const auto segment = table_.reopen_segment(*id, get_label(request.kind), request.bytes,
                                                   request.get_placement().is_single_copy()))
      return add_segment(request, *segment);
  }
  const TimePoint now = runtime_.get_time();
  if (estimate_ && estimate_reuse_count_++ < max_estimate_reuse_count_ &&
      now - estimate_time_ < layout_.parameters.renew_deadline &&
      open_sampled_segment(request, *estimate_) == Shortage::none) {
    return Shortage::none;
  }
  estimate_.emplace(estimate_space(runtime_.get_random()));
  estimate_time_ = now;
  estimate_reuse_count_ = 0;
  const Shortage shortage = open_sampled_segment(request, *estimate_);
  if (shortage == Shortage::none) return shortage;
  is_fragmented_ = request.kind == ObjectKind::value && estimate_->is_fragmented(request.bytes);
  lacks_memory_ = shortage == Shortage::no_free_memory || shortage == Shortage::memory_limit;
  estimate_.reset();
  callbacks_.request_space({.is_for_values = request.kind == ObjectKind::value,
                            .is_waiting = true,
                            .lacks_memory = lacks_memory_});
  return shortage;
}

Allocator::Shortage Allocator::add_segment(const AllocationRequest& request,
                                           const Segment& segment) {
  if (request.claimed_segment != nullptr) {
    *request.claimed_segment = segment;
    return Shortage::none;
  }
  last_segments_[request.get_placement()] = segment.id;
  heap_.add_segment(segment, request.shard);
  return Shortage::none;
}

Allocator::Shortage Allocator::open_sampled_segment(const AllocationRequest& request,
                                                    SpaceEstimate& estimate) {
  const std::uint8_t label = get_label(request.kind);
  const bool is_value = request.kind == ObjectKind::value;
  Shortage shortage = check_limits(request, estimate, 1);
  const bool is_single_copy = request.get_placement().is_single_copy();
  const auto open_any = [&](std::span<SegmentState> sample) {
    if (sample.empty()) return std::optional<Segment>();
    return table_.open_segment(sample, label, request.bytes, shortage == Shortage::none,
                               is_single_copy);
  };
  std::optional<Segment> segment;
  if (is_single_copy) {
    const std::shared_ptr<const ShardMap> map = port_.get_shard_map();
    segment =
        open_any(std::ranges::partition(estimate.get_sample(), [&](const SegmentState& state) {
          return find_shard(*map, layout_.get_segment_offset(state.id)) != request.shard;
        }));
  }
  if (!segment) segment = open_any(estimate.get_sample());
  if (!segment && shortage == Shortage::none && port_.has_shards() &&
      std::ranges::any_of(estimate.get_sample(), &SegmentState::is_free)) {
    return estimate.can_release_memory() ? Shortage::no_free_memory : Shortage::memory_limit;
  }
  const bool is_new = segment && segment->permission.sealed_bytes == 0;
  if (is_new && is_value && estimate.can_race_into_reserve()) {
    // Other nodes may have passed the first check at the same time.
    if (!RACKPOOL_MUTANT(skip_reserve_recheck))
      shortage = check_limits(request, estimate_space(estimate.get_seed()), 0);
    if (shortage != Shortage::none) table_.free_segment(*std::exchange(segment, std::nullopt));
  } else if (is_new && !is_value) {
    page_usage_.initialize_segment(segment->id, estimate.estimate_page_segment_count());
    last_refusal_.reset();
  }
  if (!segment) return shortage == Shortage::none ? Shortage::no_free_segment : shortage;
  if (estimate.is_low()) callbacks_.request_space({.is_for_values = is_value});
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
bool Allocator::repeats_refusal(ObjectKind kind, Shortage shortage) {
  return last_refusal_ && last_refusal_->kind == kind && last_refusal_->shortage == shortage &&
         std::cmp_less(count_lag(last_refusal_->epoch, membership_.get_sections().get_node_epoch()),
                       layout_.parameters.renew_deadline / layout_.parameters.tick_interval) &&
         (kind == ObjectKind::page ||
          last_refusal_->reclamation_count == signals_.load_value(Signal::reclamation));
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
