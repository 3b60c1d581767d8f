#include "node/maintenance.h"

#include "base/errors.h"
#include "node/member.h"

namespace rackpool {
namespace {

// An idle node runs its periodic maintenance this many times less often.
constexpr int kIdleSlowdown = 5;
// A sweep also runs at this multiple of `renew_deadline`, for hints that were lost unnoticed.
constexpr int kSweepPeriodFactor = 15;
// A report of the tenants' shares takes two round trips, so a large rack makes it less often.
constexpr int kShareReportTickCount = 16;
// After a scan, abandoned segments wait for this multiple of its duration.
constexpr int kAdoptionIdleFactor = 4;

}  // namespace

Duration get_maintenance_interval(const Layout& layout) {
  return std::max(
      std::min<Duration>(layout.parameters.renew_deadline / 10, std::chrono::milliseconds(100)),
      2 * layout.parameters.tick_interval);
}

Maintenance::Maintenance(Member& member)
    : member_(member),
      maintenance_interval_(get_maintenance_interval(member.layout)),
      lease_tick_count_(member.layout.parameters.lease_duration /
                        member.layout.parameters.tick_interval),
      sender_(member.port, member.layout),
      inbox_(member.port, member.layout, member.runtime),
      reclaimer_(member.port, member.heap, member.membership),
      evacuator_(member.port, member.layout, member.segments, member.heap, reclaimer_),
      sweep_time_(member.runtime.get_time()),
      reclaimer_worker_(member.runtime),
      recovery_worker_(member.runtime) {}

void Maintenance::start() {
  reclaimer_worker_.start("pool-reclaimer", ThreadPriority::normal,
                          [this] { return run_reclaimer(); });
  recovery_worker_.start("pool-recovery", ThreadPriority::recovery,
                         [this] { return run_recovery(); });
}

void Maintenance::stop() {
  recovery_worker_.stop();
  reclaimer_worker_.stop();
}

void Maintenance::poll(std::span<WordOperation> renewal) {
  poll_operations_.assign(renewal.begin(), renewal.end());
  if (has_new_statistics_.exchange(false)) {
    const PoolOffset offset =
        member_.membership.get_record_offset() + offsetof(NodeRecord, statistics);
    for (std::size_t index = 0; index < statistics_.size(); ++index) {
      poll_operations_.push_back(
          {WordOperation::Kind::store, offset + index * kWordBytes, statistics_[index].load()});
    }
  }
  const PoolOffset inbox_tail = member_.layout.get_inbox_offset(member_.get_id());
  if (member_.signals.poll(poll_operations_, inbox_tail) || member_.caches.has_activity())
    reclaimer_worker_.wake();
  std::copy_n(poll_operations_.begin(), renewal.size(), renewal.begin());
  if (member_.signals.consume(Signal::abandonment, seen_abandonment_) &&
      member_.membership.is_ticker()) {
    is_adoption_requested_.store(true);
    recovery_worker_.wake();
  }
  // A waiting allocation must not be refused just because this node's reclaimer has had no
  // processor, or is in the middle of a long evacuation.
  constexpr std::uint64_t kMaxPassLagEpochs = 4;
  const Epoch epoch = member_.membership.get_sections().get_node_epoch();
  if (!member_.signals.is_active(Signal::pressure)) {
    pressure_free_epoch_ = epoch;
  } else if (count_lag(std::max(pressure_free_epoch_, pressure_pass_epoch_.load()), epoch) >
             kMaxPassLagEpochs) {
    member_.signals.raise_with_next_poll(Signal::relief);
  }
}

void Maintenance::request_recovery() {
  is_recovery_requested_.store(true);
  recovery_worker_.wake();
}

void Maintenance::request_mark_check() {
  is_mark_check_requested_.store(true);
  reclaimer_worker_.wake();
}

Duration Maintenance::run_reclaimer() {
  member_.port.register_thread();
  // The ticker frees what fenced nodes owned, which is what the others wait for.
  if (!member_.membership.is_ticker()) member_.membership.get_pacer().yield_to_leases();
  const PoolParameters& parameters = member_.layout.parameters;
  const TimePoint now = member_.runtime.get_time();
  exchange_hints();
  install_adopted_segments();

  // A fenced node may have unlinked blocks or marked segments without sending the hints.
  if (member_.signals.consume(Signal::recovered, seen_recovered_) ||
      now - sweep_time_ >= kSweepPeriodFactor * parameters.renew_deadline) {
    sweep_time_ = now;
    request_sweep();
  }
  bool has_more_work = reclaimer_.continue_sweep();
  const bool is_eviction_pending =
      is_mark_check_requested_.exchange(false) && member_.pages->evict_marked_segments(reclaimer_);
  if (is_eviction_pending) is_mark_check_requested_.store(true);
  if (reclaimer_.has_retired_blocks()) {
    has_heap_changed_ = true;
    member_.counters->freed_block_count.fetch_add(reclaimer_.release_expired(),
                                                  std::memory_order_relaxed);
    member_.heap.release_empty_segments(false);
  }
  has_more_work |= reclaim_under_pressure();
  if (now - maintenance_time_ >= maintenance_interval_) {
    maintenance_time_ = now;
    run_periodic_maintenance();
  }

  if (has_more_work) return Duration::zero();
  if (reclaimer_.has_retired_blocks() || inbox_.has_unfilled_cells() || is_eviction_pending) {
    return parameters.tick_interval;
  }
  const bool is_idle = !has_heap_changed_ && !has_exposed_segments_;
  return maintenance_interval_ * (is_idle ? kIdleSlowdown : 1);
}

void Maintenance::exchange_hints() {
  hints_.clear();
  if (member_.caches.consume_activity()) {
    has_heap_changed_ = true;
    member_.caches.collect_hints(hints_);
    sender_.send(hints_);
    hints_.clear();
  }
  // Over a network, an empty inbox is not worth a round trip: the agent polls its tail.
  if (member_.port.is_remote() && inbox_.is_drained(member_.signals.get_other_word())) return;
  if (inbox_.receive(hints_)) request_sweep();
  reclaimer_.process_hints(hints_);
  // A node that marks a segment for eviction sends a hint for its first block.
  const auto is_first_block = [this](PoolOffset block) {
    return to_integer(block) % member_.layout.geometry.get_segment_bytes() == 0;
  };
  if (std::ranges::any_of(hints_, is_first_block)) is_mark_check_requested_.store(true);
}

void Maintenance::request_sweep() {
  reclaimer_.request_sweep();
  is_mark_check_requested_.store(true);
}

void Maintenance::install_adopted_segments() {
  std::vector<AdoptedSegment> segments;
  {
    const std::lock_guard lock(adopted_mutex_);
    segments.swap(adopted_);
  }
  if (segments.empty()) return;
  std::vector<SegmentId> ids;
  ids.reserve(segments.size());
  for (AdoptedSegment& segment : segments) {
    member_.heap.add_adopted_segment(segment.id, segment.kind, std::move(segment.blocks));
    ids.push_back(segment.id);
  }
  reclaimer_.begin_adoption_grace_period(std::move(ids));
  // Hints that arrived between the scan and now named segments that the heap did not have.
  request_sweep();
  maintenance_time_ = {};
}

bool Maintenance::has_recent_pressure() const {
  return member_.signals.was_raised_within(Signal::pressure, lease_tick_count_);
}

bool Maintenance::reclaim_under_pressure() {
  using Outcome = Evacuator::Outcome;
  if (!member_.signals.is_active(Signal::pressure)) return false;
  member_.caches.release_blocks();
  member_.heap.release_empty_segments(true);
  const std::uint64_t previous_bytes = evacuator_.get_evacuated_bytes();
  const Outcome outcome = evacuator_.evacuate_segment();
  member_.counters->evacuated_bytes.fetch_add(evacuator_.get_evacuated_bytes() - previous_bytes,
                                              std::memory_order_relaxed);
  if (outcome == Outcome::needs_segment) {
    member_.signals.raise_with_next_poll(Signal::value_priority);
    member_.pages->request_eviction(true);
  }

  // The ticker adopts, so it is where the other nodes' sparse segments are merged.
  const Epoch epoch = member_.membership.get_sections().get_node_epoch();
  const Outcome abandonment = outcome == Outcome::nothing_to_do && !member_.membership.is_ticker()
                                  ? evacuator_.abandon_sparse_segment(epoch)
                                  : Outcome::nothing_to_do;
  if (abandonment == Outcome::evacuated) member_.signals.raise(Signal::abandonment);
  if (abandonment == Outcome::evacuated || outcome == Outcome::evacuated) has_heap_changed_ = true;
  if (abandonment != Outcome::nothing_to_do || outcome == Outcome::evacuated) {
    member_.signals.raise_with_next_poll(Signal::relief);
  }
  if (outcome == Outcome::evacuated) return true;
  if (pressure_pass_epoch_.exchange(epoch) != epoch) pressure_pass_count_.fetch_add(1);
  return false;
}

void Maintenance::run_periodic_maintenance() {
  member_.caches.release_blocks();
  member_.heap.release_empty_segments(false);
  member_.heap.seal_idle_segments(member_.membership.get_sections().get_node_epoch());
  are_shares_outdated_ |= std::exchange(has_heap_changed_, false);
  if (are_shares_outdated_ && maintenance_time_ - share_report_time_ >=
                                  kShareReportTickCount * member_.layout.parameters.tick_interval) {
    are_shares_outdated_ = false;
    share_report_time_ = maintenance_time_;
    member_.quota.report_shares();
  }

  NodeStatistics statistics = member_.heap.get_statistics();
  statistics.page_hit_count = member_.counters->page_hit_count.load(std::memory_order_relaxed);
  statistics.page_miss_count = member_.counters->page_miss_count.load(std::memory_order_relaxed);
  has_exposed_segments_ = statistics.exposed_bytes != 0;
  // Stored even if nothing changed, which repairs any damage to the record.
  const auto words = std::bit_cast<std::array<std::uint64_t, kWordsPerLine>>(statistics);
  std::ranges::copy(words, statistics_.begin());
  has_new_statistics_.store(true);
}

// Each run scans the whole index. Under lasting pressure some node abandons a segment on every
// tick, so those scans are spaced out, which leaves the link and this thread free for a rollback.
Duration Maintenance::run_recovery() {
  const TimePoint start = member_.runtime.get_time();
  if (!is_recovery_requested_.exchange(false)) {
    if (!is_adoption_requested_.load()) return Worker::kUntilWoken;
    if (start < next_adoption_time_) {
      member_.signals.raise_with_next_poll(Signal::relief);
      return std::min(next_adoption_time_ - start, member_.layout.parameters.tick_interval);
    }
  }
  is_adoption_requested_.store(false);
  recover_segments();
  const TimePoint end = member_.runtime.get_time();
  next_adoption_time_ =
      end + std::min(kAdoptionIdleFactor * (end - start), member_.layout.parameters.renew_deadline);
  return Worker::kUntilWoken;
}

void Maintenance::recover_segments() {
  member_.port.register_thread();
  const std::vector<PortWord> ports = member_.segments.load_ports();
  const std::uint64_t revoked_count = count_revoked_incarnations(ports);
  const bool is_rollback_pending = member_.signals.load_value(Signal::recovered) < revoked_count;
  std::vector<AdoptedSegment> segments = adopt_orphaned_segments(
      member_.port, member_.layout, member_.segments, ports, is_rollback_pending, [this] {
        if (has_recent_pressure()) member_.signals.raise_with_next_poll(Signal::relief);
        return recovery_worker_.is_stopping();
      });
  if (!segments.empty()) {
    member_.report_event(NodeEvent::Kind::recovered, member_.port.get_incarnation(),
                         concatenate("adopted ", segments.size(), " segments"));
    const std::lock_guard lock(adopted_mutex_);
    std::ranges::move(segments, std::back_inserter(adopted_));
  }
  reclaimer_worker_.wake();

  if (is_rollback_pending) {
    member_.locks.erase_revoked(ports);
    member_.load_locks.erase_revoked(ports);
    member_.signals.raise_to(Signal::recovered, revoked_count);
  }
}

}  // namespace rackpool
