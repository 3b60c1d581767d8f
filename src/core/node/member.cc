#include "core/node/member.h"

#include "core/base/errors.h"
#include "core/membership/node_count.h"

namespace rackpool {
namespace {

constexpr std::array kPolledSizeWords{SizeWord::segment_count, SizeWord::node_count};

// It is the first to use the port.
Layout load_member_layout(Port& port, const Layout& pool_layout) {
  port.register_thread();
  Layout layout = pool_layout.clone().bind_port(port);
  const std::uint64_t id = to_integer(get_node_id(port.get_incarnation()));
  if (id >= layout.parameters.node_count && id < layout.parameters.node_capacity)
    raise_node_count(port, layout, id + 1);
  return layout;
}

}  // namespace

MemberResources::MemberResources(const Fabric& fabric, const Layout& layout, Runtime& runtime,
                                 const JoinOptions& options)
    : create_port(fabric.prepare_port(runtime,
                                      options.cache_mode.value_or(layout.get_options().cache_mode),
                                      options.cache_bytes)),
      stamps(options.cache_bytes / (2 * kLineBytes), layout.parameters.incoherence_bound) {}

Member::Member(Attachment attachment, MemberResources resources, const Layout& pool_layout,
               Runtime& runtime, const MemberSettings& settings)
    : tuning(settings.tuning),
      on_event(settings.options.on_event),
      counters(settings.counters),
      runtime(runtime),
      owned_port(resources.create_port(*attachment.fabric, std::move(attachment.link))),
      layout(load_member_layout(port, pool_layout)),
      damage(port,
             [this](PoolOffset offset, std::uint64_t size, std::string message) {
               counters->damage_count.fetch_add(1, std::memory_order_relaxed);
               tenant_accounts.record_damage();
               if (!on_event) return;
               on_event({NodeEvent::Kind::damage_detected, get_id(), port.get_incarnation(),
                         std::move(message), to_integer(offset), size});
             }),
      membership(port, layout, runtime, attachment.time),
      signals(port, layout, membership.get_sections()),
      segments(port, layout, runtime),
      heap(port, layout, segments, membership.get_sections(), [this] { sealing.wake(); }),
      page_usage(port, layout, runtime, membership.get_sections(), [this] { sealing.wake(); }),
      tenant_accounts(layout, runtime, tenants, segments, membership.get_sections(),
                      [this] { sealing.wake(); }),
      tenant_recount(port, layout, runtime, tenants, membership.get_sections(), damage,
                     get_sealing_interval(layout)),
      stamps(std::move(resources.stamps)),
      locks(port, layout, layout.locks),
      load_locks(port, layout, layout.load_locks),
      lock_queue(runtime),
      allocator(port, layout, runtime, membership, signals, segments, heap, page_usage, *counters),
      cleaning(port, layout, runtime, membership, signals, segments, page_usage, damage, *counters),
      sealing(port, layout, runtime, signals, allocator, heap, tenant_accounts, page_usage,
              *counters),
      audit(port, layout, runtime, segments, membership.get_sections(), signals, damage),
      recovery(port, layout, runtime, segments, tenants, membership.get_sections()),
      logs_fences_(settings.options.logs_fences),
      fence_log_(port, layout) {
  constexpr std::size_t kMaxRenewalOperationCount = 32 + kReservationSlotCount;
  renewal_operations_.reserve(kMaxRenewalOperationCount);
  if (logs_fences_) fence_log_.load_new_entries();
}

void Member::start(std::function<void(const char* reason)> on_detached,
                   std::function<void()> on_fence_logged) {
  const auto enqueue_segments = std::bind_front(&CleaningJob::enqueue_segments, &cleaning);
  allocator.connect({
      .request_sealing = [this] { sealing.request_sealing(); },
      .request_space = [this](SpaceDemand demand) { cleaning.request_space(demand); },
      .help_cleaning = std::bind_front(&CleaningJob::help_cleaning, &cleaning),
  });
  audit.connect({
      .on_rollback_needed = [this] { recovery.request_recovery(); },
      .on_segments_due = enqueue_segments,
      .on_segment_retired = [this](const Segment& segment) { cleaning.add_retired(segment); },
      .on_cleaning_interrupted = std::bind_front(&CleaningJob::add_bound_destination, &cleaning),
      .continue_recount = [this] { return tenant_recount.run_step(membership.is_ticker()); },
  });
  // These jobs change the heap and the index.
  const bool is_read_only = port.get_shard_loss() != nullptr;
  if (is_read_only) audit.stop();
  membership.start({
      .on_renewal =
          [this, on_fence_logged = std::move(on_fence_logged)](std::span<WordOperation> renewal) {
            execute_renewal(renewal);
            lock_recovery.restore_locks(signals.get_value(Signal::lock_loss));
            if (logs_fences_ &&
                get_event_count(signals.get_increase(Signal::fence), RareEvent::fence) != 0)
              on_fence_logged();
            stamps.expire(membership.get_sections().get_node_epoch());
          },
      .on_recovery_needed = [this] { recovery.request_recovery(); },
      .on_peers_fenced = std::bind_front(&Member::handle_fences, this),
      .on_detached = std::move(on_detached),
      .on_damage = [this](PoolOffset offset,
                          std::string_view subject) { damage.report(offset, kWordBytes, subject); },
  });
  if (is_read_only) return;
  cleaning.start([this] { audit.request_work(PendingRecoveryWork::segments); });
  sealing.start(enqueue_segments);
  recovery.start({
      .on_work_pending = [this](PendingRecoveryWork work) { audit.request_work(work); },
      .on_rolled_back =
          [this](std::size_t segment_count) {
            report_event(NodeEvent::Kind::recovered, port.get_incarnation(),
                         concatenate("rolled back ", segment_count, " open segments"));
          },
  });
}

void Member::execute_renewal(std::span<WordOperation> renewal) {
  constexpr Duration kStatisticsInterval = std::chrono::milliseconds(250);
  renewal_operations_.assign(renewal.begin(), renewal.end());
  if (const TimePoint now = runtime.get_time(); now - statistics_time_ >= kStatisticsInterval) {
    statistics_time_ = now;
    const PoolOffset offset = membership.get_record_offset() + offsetof(NodeRecord, page_hit_count);
    constexpr auto kStore = WordOperation::Kind::store;
    renewal_operations_.push_back({kStore, offset, counters->page_hit_count.load()});
    renewal_operations_.push_back({kStore, offset + kWordBytes, counters->page_miss_count.load()});
  }
  level_agent_.append_loads(renewal_operations_);
  const std::size_t size_index = renewal_operations_.size();
  const auto size_words = std::span(kPolledSizeWords).first(layout.can_grow() ? 2 : 0);
  for (const SizeWord kind : size_words)
    renewal_operations_.push_back({.offset = get_size_word_offset(layout.geometry, kind)});
  signals.poll(renewal_operations_);
  for (std::size_t index = 0; index < size_words.size(); ++index)
    layout.adopt_size_word(size_words[index], renewal_operations_[size_index + index].result);
  level_agent_.handle_renewal(renewal_operations_);
  std::copy_n(renewal_operations_.begin(), renewal.size(), renewal.begin());
  if (segments.has_unscanned() || audit.lacks_thread()) audit.wake();
  if (signals.get_value(Signal::expiry) != 0) expiry.ensure_started();
  if (signals.get_increase(Signal::pressure) != 0) {
    sealing.handle_pressure();
    allocator.record_waiters();
  }
  handle_recount_word(RecountWord::decode(signals.get_value(Signal::tenant_recount)));
  tenant_accounts.observe_quota_serial(
      get_event_count(signals.get_value(Signal::fence), RareEvent::quota_change));
}

// A node acknowledges an epoch before it polls, so only its next epoch proves that poll.
Status Member::wait_for_polls() {
  const Epoch epoch = membership.load_epoch();
  RACKPOOL_TRY(check_attached());
  while (!membership.has_grace_period_ended(epoch + 2)) {
    runtime.sleep_for(layout.parameters.tick_interval);
    RACKPOOL_TRY(check_attached());
  }
  return {};
}

// Only the node that advances the epoch begins a recount.
void Member::handle_recount_word(RecountWord word) {
  tenant_accounts.observe_recount_word(word);
  const bool is_settled = word.counter == Incarnation::none && word.need == RecountNeed::none;
  if (is_settled || !membership.is_ticker()) return handled_recount_word_.reset();
  if (std::exchange(handled_recount_word_, word.encode()) != word.encode()) audit.wake();
}

void Member::handle_fences(std::span<const ExpiredLease> leases) {
  for (const ExpiredLease& lease : leases)
    report_event(NodeEvent::Kind::fenced_peer, lease.incarnation, lease.reason);
  recovery.request_recovery();
  if (!logs_fences_) fence_log_.record_fences(leases);
}

void Member::report_logged_fences() {
  if (!logs_fences_) return;
  port.register_thread();
  for (const FenceLog::Entry& entry : fence_log_.load_new_entries()) {
    report_event(
        NodeEvent::Kind::fenced_peer, entry.incarnation,
        concatenate(to_string(entry.cause), ", as node ", to_integer(entry.fencer_id), " found"));
  }
}

void Member::leave() {
  port.register_thread();
  // First, because it can take a whole pause, in which this node may still fence others.
  cleaning.stop();
  expiry.stop();
  recovery.stop();
  audit.stop();
  sealing.stop();
  const auto revoke_port = [this] {
    membership.stop();
    const Incarnation incarnation = port.get_incarnation();
    port.store_word(membership.get_record_offset() + offsetof(NodeRecord, departed_incarnation),
                    to_integer(incarnation));
    port.revoke({&incarnation, 1});
  };
  if (port.get_shard_loss() != nullptr) {
    revoke_port();
  } else {
    const auto claim_locks = allocator.block_claims();
    sealing.seal_heap(true);
    const PendingRecoveryWork pending_work =
        std::max(audit.get_pending_work(), cleaning.finish_cleaning());
    heap.run_exclusively([&](bool is_settled) {
      if (is_settled && grower_count.load() == 0 && tenant_accounts.close_accounts())
        RecoveryState(port, layout).record_departure(pending_work);
      revoke_port();
    });
  }
  stop();
}

void Member::stop() {
  port.register_thread();
  port.detach();
  membership.stop();
  expiry.stop();
  recovery.stop();
  audit.stop();
  sealing.stop();
  cleaning.stop();
  load_monitor.stop();
}

void Member::report_event(NodeEvent::Kind kind, Incarnation incarnation, std::string reason) const {
  if (on_event) on_event({kind, get_node_id(incarnation), incarnation, std::move(reason)});
}

}  // namespace rackpool
