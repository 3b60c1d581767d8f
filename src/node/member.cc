#include "node/member.h"

#include "base/errors.h"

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
      heap(port, layout, segments),
      caches(port, heap, layout),
      stamps(settings.options.cache_bytes / (2 * kLineBytes), layout.parameters.incoherence_bound),
      locks(port, layout, layout.locks),
      load_locks(port, layout, layout.load_locks),
      lock_queue(runtime),
      quota(port, layout, runtime, segments, heap),
      allocator(*this),
      maintenance(*this),
      pages(make_page_service(*this)) {}

void Member::start(std::function<void(const char* reason)> on_detached) {
  membership.start({
      .on_renewal =
          [this](std::span<WordOperation> renewal) {
            maintenance.poll(renewal);
            stamps.expire(membership.get_sections().get_node_epoch());
          },
      .on_recovery_needed = [this] { maintenance.request_recovery(); },
      .on_peer_fenced =
          [this](const ExpiredLease& lease) {
            report_event(NodeEvent::Kind::fenced_peer, lease.incarnation, lease.reason);
          },
      .on_detached = std::move(on_detached),
  });
  maintenance.start();
}

void Member::leave() {
  port.register_thread();
  membership.stop();
  const Incarnation incarnation = port.get_incarnation();
  port.store_word(membership.get_record_offset() + offsetof(NodeRecord, departed_incarnation),
                  to_integer(incarnation));
  port.revoke({&incarnation, 1});
  stop();
}

void Member::stop() {
  port.register_thread();
  port.detach();
  membership.stop();
  maintenance.stop();
  pages->stop();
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
