#include "core/membership/membership.h"

#include <array>
#include <cmath>

#include "core/base/errors.h"
#include "core/membership/memory_loss.h"

namespace rackpool {
namespace {

// A joining node cannot yet repair a damaged replica.
Epoch choose_first_epoch(const ReplicaValues& epochs) {
  return Epoch{epochs.is_consistent() ? epochs.get_minimum() : epochs.get_median()};
}

// Stalls first use up the part of `max_lease_age` that exceeds `max_heartbeat_age`.
Duration get_min_lease_stall(const LeaseTiming& timing) {
  return timing.max_lease_age > timing.parameters.renew_deadline ? Duration::max()
                                                                 : timing.min_stall;
}

}  // namespace

Result<Attachment> attach_node(Fabric& fabric, const Layout& layout, Runtime& runtime,
                               NodeId node_id, Incarnation predecessor) {
  TimePoint time;
  std::unique_ptr<ScopedPriorityBoost> boost;
  const auto make_first_lease = [&]() -> Result<std::uint64_t> {
    if (!boost) boost = std::make_unique<ScopedPriorityBoost>();
    RACKPOOL_ASSIGN(inspection_link, fabric.open_inspection_link());
    const WordExecutor execute = make_executor(*inspection_link);
    if (is_port_word_lost(execute, layout, node_id)) {
      return make_error(ErrorCode::corrupt,
                        concatenate("the pool has lost the port word of node ", to_integer(node_id),
                                    "; 'rackpool restore' accepts its contents as a new pool"));
    }
    time = runtime.get_time();
    const auto epochs = ReplicatedCounter(layout, layout.epoch).load_stable(execute);
    if (!epochs) return make_error(ErrorCode::unavailable, "the pool is unreachable");
    if (!epochs->has_majority() ||
        (epochs == ReplicaValues{} && are_all_epoch_replicas_lost(execute, layout))) {
      return make_lost_epoch_error();
    }
    return encode_lease(node_id, choose_first_epoch(*epochs));
  };
  RACKPOOL_ASSIGN(link, fabric.attach({.node_id = node_id,
                                       .make_first_record_word = make_first_lease,
                                       .link_timeout = layout.parameters.lease_duration,
                                       .predecessor = predecessor,
                                       .node_count = layout.get_node_count()}));
  return Attachment{&fabric, std::move(link), time, std::move(boost)};
}

Status check_pool_history(Link& link, const Layout& layout, Epoch seen_epoch) {
  if (seen_epoch == Epoch{0}) return {};
  link.register_thread();
  const ReplicatedCounter counter(layout, layout.epoch);
  const std::optional<ReplicaValues> epochs = counter.load_stable(make_executor(link));
  if (!epochs || Epoch{epochs->get_median()} >= seen_epoch) return {};
  counter.invalidate(make_executor(link));
  return make_lost_epoch_error();
}

tl::unexpected<Error> make_fenced_error(const Port& port) {
  RACKPOOL_EVENT(fence_reported);
  const Incarnation incarnation = port.get_incarnation();
  const Error* const loss = port.get_shard_loss();
  return make_error(ErrorCode::fenced,
                    concatenate("node ", to_integer(get_node_id(incarnation)), " (incarnation ",
                                to_integer(incarnation), ") is fenced",
                                loss != nullptr ? ": " + loss->message : ""));
}

Membership::Membership(Port& port, const Layout& layout, Runtime& runtime, TimePoint attach_time)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      record_offset_(layout.geometry.get_record_offset(get_node_id(port.get_incarnation()))),
      timing_(get_timing()),
      epoch_counter_(layout, layout.epoch),
      safe_epoch_counter_(layout, layout.safe_epoch),
      sections_(load_first_epoch(), port),
      history_(timing_.max_heartbeat_age, timing_.max_counted_gap, layout.parameters.tick_interval,
               timing_.min_stall),
      lease_history_(timing_.max_lease_age, timing_.max_counted_gap,
                     layout.parameters.tick_interval, get_min_lease_stall(timing_)),
      boost_history_(timing_.boost_age, timing_.max_counted_gap, layout.parameters.tick_interval),
      extension_history_(timing_.lock_extension, timing_.lock_extension,
                         layout.parameters.tick_interval),
      scanner_(port, layout),
      backup_scan_timer_(port, layout, timing_, runtime),
      quiescent_epoch_(sections_.get_node_epoch()),
      renewal_time_(attach_time),
      takeover_jitter_(std::ldexp(static_cast<std::uint32_t>(runtime.get_random()), -32)),
      fencer_(runtime),
      agent_(runtime) {
  if (RACKPOOL_MUTANT(start_lease_after_attach)) renewal_time_ = runtime.get_time();
  std::array stores = make_lease_stores();
  port_.execute(stores);
}

// It is read after the attach. A scan that missed this port has therefore read an epoch that is no
// later, and cannot raise `safe_epoch` above it.
Epoch Membership::load_first_epoch() {
  if (RACKPOOL_MUTANT(load_first_epoch_before_attach))
    return Epoch{port_.load_word(record_offset_) & kEpochMask};
  const std::optional<ReplicaValues> epochs = epoch_counter_.load_stable(make_executor(port_));
  if (epochs && epochs->has_majority()) {
    return choose_first_epoch(*epochs);
  }
  port_.detach();
  return Epoch{0};
}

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

// A healthy record is two renewals old at most. The scan and the load of its result take a tick
// each, and two more allow for scheduling delays.
bool Membership::is_grace_period_stalled() const {
  const std::uint64_t healthy_lag =
      2 * get_timing().compute_renewal_interval(port_.get_renewal_cost()) /
          layout_.parameters.tick_interval +
      4;
  return count_lag(safe_epoch_.load(), sections_.get_node_epoch()) > healthy_lag;
}

// A section with epoch s trusts a stamp t while s <= t + K, and t is at most `epoch`. Every such
// section has ended, and none can start, once safe_epoch > epoch + K.
bool Membership::has_grace_period_ended(Epoch epoch) const {
  const std::uint64_t bound = layout_.parameters.incoherence_bound;
  if (RACKPOOL_MUTANT(skip_grace_period)) return true;
  if (RACKPOOL_MUTANT(ignore_incoherence_bound)) return safe_epoch_.load() > epoch;
  if (RACKPOOL_MUTANT(end_grace_period_early)) return safe_epoch_.load() >= epoch + bound;
  return count_lag(epoch, safe_epoch_.load()) > bound;
}

Epoch Membership::load_epoch() {
  const std::optional<ReplicaValues> epochs = load_epoch_replicas(sections_.get_node_epoch());
  return Epoch{epochs ? epochs->get_median() : kAllOnes};
}

std::optional<ReplicaValues> Membership::load_epoch_replicas(Epoch seen_epoch,
                                                             std::optional<ReplicaValues> loaded) {
  loaded = epoch_counter_.load_and_repair(
      make_executor(port_),
      [this](PoolOffset offset) { report_damage(ControlWord::epoch, offset); }, loaded);
  if (loaded && loaded->is_consistent() && Epoch{loaded->get_median()} >= seen_epoch) return loaded;
  // Unless the port is detached, the pool went back in time or lost several replicas.
  epoch_counter_.invalidate(make_executor(port_));
  port_.detach();
  return std::nullopt;
}

void Membership::report_damage(ControlWord word, PoolOffset offset) {
  record_control_damage(port_, layout_, word, sections_.get_node_epoch());
  if (callbacks_.on_damage) callbacks_.on_damage(offset, to_string(word));
}

std::array<WordOperation, 3> Membership::make_lease_stores() const {
  const auto make_store = [this](std::size_t position, Epoch epoch) {
    return WordOperation{WordOperation::Kind::store, record_offset_ + position,
                         encode_lease(get_node_id(port_.get_incarnation()), epoch)};
  };
  return {make_store(offsetof(NodeRecord, lease), quiescent_epoch_),
          make_store(offsetof(NodeRecord, lease_replica), quiescent_epoch_),
          make_store(offsetof(NodeRecord, heartbeat), sections_.get_node_epoch())};
}

Duration Membership::run_agent() {
  if (is_detached_) return Worker::kUntilWoken;
  port_.register_thread();
  update_timing();
  const TimePoint start = runtime_.get_time();
  const Observation observation = observe_pool();
  const TimePoint now = runtime_.get_time();
  if (const char* reason = find_detachment_reason(observation, now))
    return report_detachment(reason);
  // It belongs to `now`, so it precedes the round trips below.
  renewal_failover_wait_ = port_.get_failover_wait();

  const Epoch previous_epoch = sections_.get_node_epoch();
  const Epoch loaded_epoch = std::max(previous_epoch, observation.epoch);
  if (const Epoch safe_epoch{observation.safe_epochs.get_minimum()}; safe_epoch <= loaded_epoch) {
    safe_epoch_.store(std::max(safe_epoch_.load(), safe_epoch));
  }
  const Epoch epoch = advance_epoch(loaded_epoch, now);
  const TimePoint previous_renewal_time = std::exchange(renewal_time_, now);
  renew_lease(epoch, now);
  if (ticked_epoch_ ||
      backup_scan_timer_.try_claim_scan(safe_epoch_.load(), history_.get_deadline_epoch(),
                                        observation.backup_scan_count, now)) {
    scan_leases(epoch, observation.safe_epochs);
  }
  iteration_duration_ = runtime_.get_time() - now;
  return compute_agent_delay(start, previous_renewal_time, quiescent_epoch_ < previous_epoch);
}

// The ticker learns the count in each scan, long before a deferred record exceeds the old limits.
void Membership::update_timing() {
  if (timing_.parameters.node_count == layout_.get_node_count()) return;
  timing_ = get_timing();
  history_.set_limits(timing_.max_heartbeat_age, timing_.min_stall);
  lease_history_.set_limits(timing_.max_lease_age, get_min_lease_stall(timing_));
}

void Membership::record_old_section(TimePoint now) {
  const SectionTable::OpenSection section = sections_.find_oldest_section();
  if (section.epoch >= boost_history_.get_deadline_epoch()) return;
  const bool is_known = old_section_ && old_section_->section.epoch == section.epoch;
  old_section_ = {section, is_known ? old_section_->start_time : now - timing_.boost_age, now};
}

std::string Membership::describe_old_section() const {
  if (!is_detached_ || !old_section_) return {};
  const std::source_location& site = old_section_->section.call_site;
  const std::string_view path = site.file_name();
  return concatenate(
      "its oldest read section, from ", path.substr(path.rfind('/') + 1), ":", site.line(),
      ", was open for at least ",
      (old_section_->observation_time - old_section_->start_time) / std::chrono::milliseconds(1),
      " ms");
}

Membership::Observation Membership::observe_pool() {
  // Sections that have ended since the last renewal no longer hold the lease back.
  if (timing_.defers_renewal) quiescent_epoch_ = sections_.advance(sections_.get_node_epoch());
  const auto stores = make_lease_stores();
  const auto safe_loads = safe_epoch_counter_.make_loads();
  const auto epoch_loads = epoch_counter_.make_loads();
  const Incarnation incarnation = port_.get_incarnation();
  // The safe epoch is loaded before the epoch, which therefore bounds it.
  std::array operations{
      stores[0],
      stores[1],
      stores[2],
      safe_loads[0],
      safe_loads[1],
      safe_loads[2],
      epoch_loads[0],
      epoch_loads[1],
      epoch_loads[2],
      WordOperation{.offset = Geometry::get_port_offset(get_node_id(incarnation))},
      WordOperation{.offset = layout_.backup_scan_count}};
  const std::span loads = std::span(operations).subspan(stores.size());
  timing_.defers_renewal ? callbacks_.on_renewal(operations) : port_.execute(loads);

  const std::span words = loads.subspan(2 * kReplicaCount);
  if (words[0].result != PortWord{incarnation, PortState::attached}.encode()) return {};
  const std::optional<ReplicaValues> epochs =
      load_epoch_replicas(sections_.get_node_epoch(),
                          ReplicatedCounter::decode(loads.subspan<kReplicaCount, kReplicaCount>()));
  if (!epochs) return {};
  return {.is_attached = true,
          .safe_epochs = ReplicatedCounter::decode(loads.first<kReplicaCount>()),
          .epoch = Epoch{epochs->get_minimum()},
          .backup_scan_count = words[1].result};
}

const char* Membership::find_detachment_reason(const Observation& observation,
                                               TimePoint now) const {
  if (!observation.is_attached) return "its port was revoked or its link was lost";
  now -= port_.get_failover_wait() - renewal_failover_wait_;
  if (RACKPOOL_MUTANT(skip_self_detachment)) now = renewal_time_;
  // A peer that ran meanwhile has revoked this port, and a failover or a stall of all nodes counts
  // against no lease. Only a node without peers must therefore enforce its own.
  if ((now - renewal_time_ >= layout_.parameters.lease_duration && !has_attached_peer(port_)) ||
      count_lag(quiescent_epoch_, observation.epoch) + 1 >= kMaxLagEpochs) {
    RACKPOOL_EVENT(self_detached);
    return "it did not renew its lease for lease_duration";
  }
  return nullptr;
}

Duration Membership::report_detachment(const char* reason) {
  port_.detach();
  sections_.boost_sections_before(Epoch{0});
  if (old_section_ &&
      renewal_time_ - old_section_->observation_time > layout_.parameters.lease_duration)
    old_section_.reset();
  is_detached_ = true;
  is_ticker_.store(false);
  callbacks_.on_detached(reason);
  return Worker::kUntilWoken;
}

Epoch Membership::advance_epoch(Epoch epoch, TimePoint now) {
  history_.record(epoch, now);
  extension_history_.record(epoch, now);
  extension_deadline_epoch_.store(extension_history_.get_deadline_epoch());
  const bool was_ticker = std::exchange(ticked_epoch_, std::nullopt) == epoch;
  // A ticker that fences itself delays its own rollback, so it yields once to any other node.
  const bool is_overdue = quiescent_epoch_ < history_.get_deadline_epoch();
  const bool should_tick =
      (was_ticker && (!is_overdue || has_yielded_)) ||
      now - history_.get_last_change_time() >=
          (is_overdue ? timing_.compute_yield_duration(iteration_duration_)
                      : timing_.compute_takeover_delay(iteration_duration_, takeover_jitter_));
  has_yielded_ = is_overdue && should_tick;
  // Read sections wait for a failover. The epoch waits too, so that it counts against no lease.
  if (should_tick && !RACKPOOL_MUTANT(tick_during_failover)) port_.wait_for_shards();
  is_ticker_.store(should_tick && epoch_counter_.increment_from(
                                      make_executor(port_), to_integer(epoch), to_integer(epoch)));
  if (!is_ticker_.load()) {
    recovered_revoked_count_.reset();
    return epoch;
  }
  ticked_epoch_ = epoch + 1;
  if (!was_ticker) {
    RACKPOOL_EVENT(ticker_taken_over);
    port_.store_word(record_offset_ + offsetof(NodeRecord, takeover_epoch), to_integer(epoch + 1));
  }
  history_.record(epoch + 1, runtime_.get_time());
  return epoch + 1;
}

void Membership::renew_lease(Epoch epoch, TimePoint now) {
  quiescent_epoch_ = sections_.advance(epoch);
  if (!timing_.defers_renewal) {
    std::array stores = make_lease_stores();
    callbacks_.on_renewal(stores);
  }
  lease_history_.record(epoch, runtime_.get_time());
  boost_history_.record(epoch, now);
  has_old_section_.store(quiescent_epoch_ < boost_history_.get_deadline_epoch());
  if (has_old_section_.load()) record_old_section(now);
  sections_.boost_sections_before(boost_history_.get_deadline_epoch());
}

Duration Membership::compute_agent_delay(TimePoint start, TimePoint previous_renewal_time,
                                         bool is_held_back) const {
  // Round trips count towards the tick, so that a slow link does not also slow the ticks. The
  // minimum leaves the lease channel to the fencer.
  const Duration tick = layout_.parameters.tick_interval;
  const Duration tick_delay = std::max(tick - iteration_duration_, tick / 4);
  // Each step of a fence waits for the ticker. A record that a section holds back should advance as
  // soon as that section ends.
  if (ticked_epoch_ || is_held_back || timing_.renews_on_each_tick(takeover_jitter_))
    return tick_delay;
  // The record holds the epoch of the previous renewal, so a late one shortens this interval.
  const Duration interval = timing_.compute_renewal_interval(port_.get_renewal_cost());
  const TimePoint next_time = std::min(start, previous_renewal_time + interval) + interval;
  return std::max(tick_delay, next_time - renewal_time_ - iteration_duration_);
}

// A lost race leaves a valid older value, which the next scan raises.
void Membership::update_safe_epoch(const ReplicaValues& replicas, const LeaseScan& scan) {
  const Epoch known_epoch = safe_epoch_.load();
  const Epoch safe_epoch = std::max(known_epoch, scan.safe_epoch);
  ReplicatedCounter::Operations updates;
  std::size_t update_count = 0;
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    const Epoch value{replicas.values[replica]};
    const bool is_damaged =
        value < known_epoch || value > std::max(safe_epoch, scan.safe_epoch_limit);
    if (is_damaged) report_damage(ControlWord::safe_epoch, safe_epoch_counter_.get_offset(replica));
    if (is_damaged || value < safe_epoch) {
      updates[update_count++] =
          safe_epoch_counter_.make_update(replica, to_integer(value), to_integer(safe_epoch));
    }
  }
  const std::span batch = std::span(updates).first(update_count);
  port_.execute(batch);
  if (std::ranges::all_of(
          batch, [](const WordOperation& update) { return update.result == update.expected; })) {
    safe_epoch_.store(safe_epoch);
  }
}

void Membership::scan_leases(Epoch epoch, const ReplicaValues& safe_epochs) {
  // The histories start at the join, so a node that has just joined can only count epochs.
  const DeadlineEpochs deadlines{
      std::max(history_.get_deadline_epoch(),
               timing_.compute_deadline_epoch(epoch, timing_.max_heartbeat_age)),
      std::max(std::min(lease_history_.get_deadline_epoch(), history_.get_deadline_epoch()),
               timing_.compute_deadline_epoch(epoch, timing_.max_lease_age))};
  std::optional<LeaseScan> scan = scanner_.scan(epoch, deadlines);
  if (!scan) return;
  update_safe_epoch(safe_epochs, *scan);
  // No block is reused until that node renews or is fenced, so a dead one gets no more time.
  if (scan->most_delayed != Incarnation::none) port_.detach_if_exited(scan->most_delayed);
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
  std::erase_if(expired,
                [](const ExpiredLease& lease) { return lease.incarnation == Incarnation::none; });
  callbacks_.on_peers_fenced(expired);
  return Worker::kUntilWoken;
}

}  // namespace rackpool
