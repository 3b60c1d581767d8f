#include "core/node/member.h"

#include "core/base/errors.h"

namespace rackpool {
namespace {

// Membership's constructor is the first to use the port.
Port& register_thread(Port& port) {
  port.register_thread();
  return port;
}

}  // namespace

Member::Member(Attachment attachment, const Layout& pool_layout, Runtime& runtime,
               const MemberSettings& settings)
    : layout(pool_layout),
      tuning(settings.tuning),
      on_event(settings.options.on_event),
      counters(settings.counters),
      runtime(runtime),
      owned_port(create_port(std::move(attachment.link), layout.geometry, runtime,
                             settings.options.cache_mode.value_or(layout.get_options().cache_mode),
                             settings.options.cache_bytes)),
      damage(port,
             [this](PoolOffset offset, std::uint64_t size, std::string message) {
               counters->damage_count.fetch_add(1, std::memory_order_relaxed);
               if (!on_event) return;
               on_event({NodeEvent::Kind::damage_detected, get_id(), port.get_incarnation(),
                         std::move(message), to_integer(offset), size});
             }),
      membership(register_thread(port), layout, runtime, attachment.time),
      signals(port, layout, membership.get_sections()),
      segments(port, layout, runtime),
      heap(port, layout, segments, [this] { sealing.wake(); }),
      page_usage(port, layout, membership.get_sections()),
      stamps(settings.options.cache_bytes / (2 * kLineBytes), layout.parameters.incoherence_bound),
      locks(port, layout, layout.locks),
      load_locks(port, layout, layout.load_locks),
      lock_queue(runtime),
      allocator(*this),
      cleaning(*this),
      sealing(*this),
      audit(*this),
      recovery(*this) {}

void Member::start(std::function<void(const char* reason)> on_detached) {
  membership.start({
      .on_renewal =
          [this](std::span<WordOperation> renewal) {
            execute_renewal(renewal);
            stamps.expire(membership.get_sections().get_node_epoch());
          },
      .on_recovery_needed = [this] { recovery.request_recovery(); },
      .on_peer_fenced =
          [this](const ExpiredLease& lease) {
            report_event(NodeEvent::Kind::fenced_peer, lease.incarnation, lease.reason);
          },
      .on_detached = std::move(on_detached),
      .on_damage = [this](PoolOffset offset,
                          std::string_view subject) { damage.report(offset, kWordBytes, subject); },
  });
  cleaning.start();
  sealing.start();
  recovery.start();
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
  signals.poll(renewal_operations_);
  std::copy_n(renewal_operations_.begin(), renewal.size(), renewal.begin());
  if (segments.has_unscanned()) audit.wake();
}

void Member::leave() {
  port.register_thread();
  recovery.stop();
  audit.stop();
  sealing.stop();
  cleaning.stop();
  {
    const std::unique_lock claim_lock = allocator.block_claims();
    sealing.seal_heap(true);
    const PendingRecoveryWork pending_work =
        std::max(audit.get_pending_work(), cleaning.finish_cleaning());
    heap.run_exclusively([&](bool is_settled) {
      if (is_settled) RecoveryState(port, layout).record_departure(pending_work);
      membership.stop();
      const Incarnation incarnation = port.get_incarnation();
      port.store_word(membership.get_record_offset() + offsetof(NodeRecord, departed_incarnation),
                      to_integer(incarnation));
      port.revoke({&incarnation, 1});
    });
  }
  stop();
}

void Member::stop() {
  port.register_thread();
  port.detach();
  membership.stop();
  recovery.stop();
  audit.stop();
  sealing.stop();
  cleaning.stop();
}

tl::unexpected<Error> Member::make_fenced_error() const {
  RACKPOOL_EVENT(fence_reported);
  return make_error(ErrorCode::fenced,
                    concatenate("node ", to_integer(get_id()), " (incarnation ",
                                to_integer(port.get_incarnation()), ") is fenced"));
}

void Member::report_event(NodeEvent::Kind kind, Incarnation incarnation, std::string reason) const {
  if (on_event) on_event({kind, get_node_id(incarnation), incarnation, std::move(reason)});
}

}  // namespace rackpool
