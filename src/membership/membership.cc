#include "membership/membership.h"

#include <array>
#include <bit>

#include "base/errors.h"

namespace rackpool {
namespace {

constexpr std::uint64_t kMaxPromptNodeCount = 128;

}  // namespace

Result<Attachment> attach_node(Fabric& fabric, const Layout& layout, Runtime& runtime,
                               NodeId node_id, Incarnation predecessor) {
  TimePoint time;
  const auto make_first_lease = [&]() -> Result<std::uint64_t> {
    RACKPOOL_ASSIGN(inspection_link, fabric.open_inspection_link());
    time = runtime.get_time();
    WordOperation load{.offset = layout.epoch};
    inspection_link->execute({&load, 1});
    if (load.result == kAllOnes)
      return make_error(ErrorCode::unavailable, "the pool is unreachable");
    return encode_lease(node_id, Epoch{load.result});
  };
  RACKPOOL_ASSIGN(link, fabric.attach({.node_id = node_id,
                                       .make_first_record_word = make_first_lease,
                                       .link_timeout = layout.parameters.lease_duration,
                                       .predecessor = predecessor}));
  return Attachment{std::move(link), time};
}

// The first node epoch is read after the attach. A scan that missed this port has therefore read
// an epoch that is no later, and cannot raise `safe_epoch` above it.
Membership::Membership(Port& port, const Layout& layout, Runtime& runtime, TimePoint attach_time)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      record_offset_(layout.geometry.get_record_offset(get_node_id(port.get_incarnation()))),
      pacer_(port, layout.parameters, runtime),
      sections_(RACKPOOL_MUTANT(load_first_epoch_before_attach)
                    ? Epoch{port.load_word(record_offset_) & kEpochMask}
                    : load_epoch(),
                pacer_),
      history_(layout.parameters.renew_deadline, layout.parameters.renew_deadline),
      boost_history_(layout.parameters.renew_deadline / 5, layout.parameters.renew_deadline),
      scanner_(port, layout),
      quiescent_epoch_(sections_.get_node_epoch()),
      renewal_time_(RACKPOOL_MUTANT(start_lease_after_attach) ? runtime.get_time() : attach_time),
      takeover_percent_(300 + runtime.get_random() % 300),
      fencer_(runtime),
      agent_(runtime) {}

void Membership::start(Callbacks callbacks) {
  callbacks_ = std::move(callbacks);
  port_.reserve_lease_channel();
  agent_.start("pool-agent", ThreadPriority::lease, [this] { return run_agent(); });
  fencer_.start("pool-fencer", ThreadPriority::lease, [this] { return run_fencer(); });
}

void Membership::stop() {
  agent_.stop();
  sections_.boost_sections_before(Epoch{0});
  fencer_.stop();
}

bool Membership::is_grace_period_stalled() const {
  constexpr std::uint64_t kHealthyLagEpochs = 6;
  return count_lag(safe_epoch_.load(), sections_.get_node_epoch()) > kHealthyLagEpochs;
}

// A section with epoch s trusts a stamp t while s <= t + K, and t is at most `epoch`. Every such
// section has ended, and none can start, once safe_epoch > epoch + K.
bool Membership::has_grace_period_ended(Epoch epoch) const {
  if (RACKPOOL_MUTANT(skip_grace_period)) return true;
  const std::uint64_t bound =
      RACKPOOL_MUTANT(ignore_incoherence_bound) ? 0 : layout_.parameters.incoherence_bound;
  if (RACKPOOL_MUTANT(end_grace_period_early)) return safe_epoch_.load() >= epoch + bound;
  return count_lag(epoch, safe_epoch_.load()) > bound;
}

WordOperation Membership::make_lease_store() const {
  return {WordOperation::Kind::store, record_offset_,
          encode_lease(get_node_id(port_.get_incarnation()), quiescent_epoch_)};
}

Duration Membership::run_agent() {
  if (is_detached_) return Worker::kUntilWoken;
  port_.register_thread();
  const NodeId node_id = get_node_id(port_.get_incarnation());
  // A large remote rack stores each lease with the next tick's loads. That halves its round trips,
  // and lengthens the grace period by one tick.
  const bool defers_renewal =
      port_.is_remote() && layout_.parameters.node_count > kMaxPromptNodeCount;
  // Sections that have ended since the last tick no longer hold the lease back.
  if (defers_renewal) quiescent_epoch_ = sections_.advance(sections_.get_node_epoch());
  std::array<WordOperation, 5> operations{{make_lease_store(),
                                           {.offset = layout_.safe_epoch},
                                           {.offset = layout_.epoch},
                                           {.offset = Geometry::get_port_offset(node_id)},
                                           {.offset = layout_.backup_scan_count}}};
  const std::span loads = std::span(operations).subspan(1);
  const TimePoint start = runtime_.get_time();
  defers_renewal ? callbacks_.on_renewal(operations) : port_.execute(loads);
  const TimePoint now = runtime_.get_time();
  if (loads[2].result != PortWord{port_.get_incarnation(), PortState::attached}.encode()) {
    return report_detachment("its port was revoked or its link was lost");
  }
  Epoch epoch{loads[1].result};
  if ((now - renewal_time_ >= layout_.parameters.lease_duration &&
       !RACKPOOL_MUTANT(skip_self_detachment)) ||
      count_lag(quiescent_epoch_, epoch) + 1 >= kMaxLagEpochs) {
    RACKPOOL_EVENT(self_detached);
    return report_detachment("it did not renew its lease for lease_duration");
  }
  safe_epoch_.store(Epoch{loads[0].result});
  history_.record(epoch, now);

  ticked_epoch_ = try_tick(epoch, now);
  is_ticker_.store(ticked_epoch_.has_value());
  if (ticked_epoch_) {
    epoch = *ticked_epoch_;
    history_.record(epoch, runtime_.get_time());
  } else {
    recovered_revoked_count_.reset();
  }

  const Epoch previous_epoch = sections_.get_node_epoch();
  quiescent_epoch_ = sections_.advance(epoch);
  operations[0] = make_lease_store();
  if (!defers_renewal) callbacks_.on_renewal(std::span(operations).first(1));
  const TimePoint previous_renewal_time = std::exchange(renewal_time_, now);
  boost_history_.record(epoch, now);
  sections_.boost_sections_before(boost_history_.get_deadline_epoch());

  if (ticked_epoch_ ||
      (!RACKPOOL_MUTANT(skip_backup_scan) && try_claim_backup_scan(loads[3].result, now))) {
    scan_leases(epoch);
  }
  // Round trips count towards the interval, so that a slow link does not also slow the ticks.
  const Duration interval = layout_.parameters.tick_interval;
  iteration_duration_ = runtime_.get_time() - now;
  const Duration delay = std::max(interval - iteration_duration_, interval / 4);
  // The ticker keeps its rate, so that fences are prompt. So does a node whose open section holds
  // its lease back, so that the record advances as soon as that ends.
  if (!defers_renewal || ticked_epoch_ || quiescent_epoch_ < previous_epoch) return delay;
  // The record holds the epoch of the previous renewal, so a late one shortens this interval.
  const Duration paced_interval = pacer_.get_renewal_interval();
  const TimePoint next_time =
      std::min(start, previous_renewal_time + paced_interval) + paced_interval;
  return std::max(delay, next_time - now - iteration_duration_);
}

Duration Membership::report_detachment(const char* reason) {
  port_.detach();
  sections_.boost_sections_before(Epoch{0});
  is_detached_ = true;
  is_ticker_.store(false);
  callbacks_.on_detached(reason);
  return Worker::kUntilWoken;
}

std::optional<Epoch> Membership::try_tick(Epoch epoch, TimePoint now) {
  // Where round trips are slow, the ticker's iteration takes about twice as long as this node's.
  // Taking over sooner would change the ticker constantly, and each new one starts a recovery.
  const PoolParameters& parameters = layout_.parameters;
  const Duration slow_link_delay =
      std::min(iteration_duration_, parameters.renew_deadline / 24) * takeover_percent_ / 100;
  // Each takeover adds to the time of a recovery, so long ticks wait 2 to 3 intervals, not 3 to 6.
  const Duration tick = parameters.tick_interval;
  const Duration tick_delay =
      std::min(tick * takeover_percent_ / 100, std::max(2 * tick, parameters.renew_deadline / 16) +
                                                   tick * (takeover_percent_ - 300) / 300);
  if (ticked_epoch_ != epoch &&
      now - history_.get_last_change_time() < std::max(tick_delay, slow_link_delay)) {
    return std::nullopt;
  }
  const std::uint64_t current = to_integer(epoch);
  if (port_.compare_exchange(layout_.epoch, current, current + 1) != current) return std::nullopt;
  if (ticked_epoch_ != epoch) {
    RACKPOOL_EVENT(ticker_taken_over);
    port_.store_word(record_offset_ + offsetof(NodeRecord, takeover_epoch), current + 1);
  }
  return epoch + 1;
}

// The ticker fences no node if it joined recently or its clock has stopped. Every other node
// therefore scans too once a record is overdue, after a random delay. Of those whose delays end
// together, only the one that increments `scan_count` does: on a slow link all of them do end.
bool Membership::try_claim_backup_scan(std::uint64_t scan_count, TimePoint now) {
  const bool has_other_scan = std::exchange(backup_scan_count_, scan_count) != scan_count;
  if (safe_epoch_.load() >= history_.get_deadline_epoch()) {
    backup_scan_time_.reset();
    return false;
  }
  // A safe epoch that rises also shows that some other node scans.
  const bool has_progress =
      std::exchange(backup_safe_epoch_, safe_epoch_.load()) != safe_epoch_.load() || has_other_scan;
  if (has_progress) backup_scan_time_.reset();
  const bool is_overdue = backup_scan_time_ && now >= *backup_scan_time_;
  if (is_overdue || !backup_scan_time_) {
    // Each step is half as likely as the next later one, so about one node of the rack takes the
    // first. A uniform delay let hundreds of 1,000 nodes scan, revoke and recover at once.
    const int step_count = std::bit_width(layout_.parameters.node_count);
    const int early_step_count = std::min(std::countr_zero(runtime_.get_random()), step_count);
    const Duration delay = layout_.parameters.renew_deadline / 8;
    const Duration full_delay = 4 * delay - 3 * delay * early_step_count / step_count;
    // The safe epoch also rises when one of several overdue nodes rejoins, and a node that claimed
    // a scan may fail. The time for which the record has been overdue then counts towards the
    // delay.
    const auto overdue_tick_count = static_cast<std::int64_t>(
        has_progress ? count_lag(safe_epoch_.load() + 1, history_.get_deadline_epoch()) : 0);
    const Duration overdue_duration = layout_.parameters.tick_interval * overdue_tick_count;
    backup_scan_time_ = now + std::max(full_delay - overdue_duration, full_delay / 4);
  }
  if (!is_overdue ||
      port_.compare_exchange(layout_.backup_scan_count, scan_count, scan_count + 1) != scan_count) {
    return false;
  }
  ++backup_scan_count_;
  return true;
}

void Membership::scan_leases(Epoch epoch) {
  std::optional<LeaseScan> scan = scanner_.scan(epoch, history_);
  if (!scan) return;
  // A lost race leaves a valid older value, which the next scan raises.
  const std::uint64_t previous = to_integer(safe_epoch_.load());
  if (scan->safe_epoch && to_integer(*scan->safe_epoch) > previous &&
      port_.compare_exchange(layout_.safe_epoch, previous, to_integer(*scan->safe_epoch)) ==
          previous) {
    safe_epoch_.store(*scan->safe_epoch);
  }
  if (!scan->expired.empty()) {
    {
      const std::lock_guard lock(expired_mutex_);
      expired_ = std::move(scan->expired);
    }
    fencer_.wake();
  }
  if (ticked_epoch_ && recovered_revoked_count_ != scan->revoked_count) {
    recovered_revoked_count_ = scan->revoked_count;
    callbacks_.on_recovery_needed();
  }
}

Duration Membership::run_fencer() {
  std::vector<ExpiredLease> expired;
  {
    const std::lock_guard lock(expired_mutex_);
    expired.swap(expired_);
  }
  if (expired.empty()) return Worker::kUntilWoken;
  port_.register_thread();
  // The agent lists an incarnation again on each tick until its revocation is complete.
  std::vector<WordOperation> loads;
  loads.reserve(expired.size());
  for (const ExpiredLease& lease : expired) {
    loads.push_back({.offset = Geometry::get_port_offset(get_node_id(lease.incarnation))});
  }
  port_.execute(loads);
  std::vector<Incarnation> incarnations;
  for (std::size_t index = 0; index < expired.size(); ++index) {
    Incarnation& incarnation = expired[index].incarnation;
    if (PortWord::decode(loads[index].result).has_revoked(incarnation)) {
      incarnation = Incarnation::none;
    } else {
      incarnations.push_back(incarnation);
    }
  }
  if (incarnations.empty() || !port_.confirm_round_trips()) return Worker::kUntilWoken;
  port_.revoke(incarnations);
  // A detached port revokes nothing.
  if (!port_.confirm_round_trips()) return Worker::kUntilWoken;
  for (const ExpiredLease& lease : expired) {
    if (lease.incarnation != Incarnation::none) callbacks_.on_peer_fenced(lease);
  }
  callbacks_.on_recovery_needed();
  return Worker::kUntilWoken;
}

}  // namespace rackpool
