#include "core/page_cache/pool_properties.h"

#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/session_state.h"

namespace rackpool::page_cache {

std::uint64_t get_capacity_bytes(Session& session) {
  const Layout& layout = detail::Access::get_state(session).get_member().layout;
  return layout.get_data_bytes();
}

PoolProperties get_pool_properties(Session& session) {
  const Member& member = detail::Access::get_state(session).get_member();
  const std::uint64_t capacity_bytes = get_capacity_bytes(session);
  return {capacity_bytes, capacity_bytes / 100 * member.layout.get_options().tenant_quota_percent,
          member.port.has_network_latency()};
}

Status check_no_shard_lost(Session& session) {
  const Error* const loss = detail::Access::get_state(session).get_member().port.get_shard_loss();
  if (loss == nullptr) return {};
  return make_error(ErrorCode::unavailable, loss->message);
}

bool is_link_congested(Session& session, Duration min_round_trip) {
  // A preemption or a retransmission lengthens only one sample.
  constexpr int kSampleCount = 3;
  Member& member = detail::Access::get_state(session).get_member();
  if (!member.port.has_network_latency()) return false;
  member.port.register_thread();
  for (int index = 0; index < kSampleCount; ++index) {
    const TimePoint start_time = member.runtime.get_time();
    if (!member.port.is_attached() || member.runtime.get_time() - start_time < min_round_trip)
      return false;
  }
  return true;
}

Result<std::vector<AttachedNode>> list_attached_nodes(Session& session) {
  RACKPOOL_TRY(detail::Access::get_state(session).check_process());
  Member& member = detail::Access::get_state(session).get_member();
  member.port.register_thread();
  std::vector<AttachedNode> nodes;
  const RecoveryState recovery(member.port, member.layout);
  for (const PortWord& port : recovery.get_ports()) {
    if (port.state == PortState::attached) {
      nodes.push_back({get_node_id(port.incarnation), port.incarnation});
    }
  }
  RACKPOOL_TRY(session.check_attached());
  return nodes;
}

}  // namespace rackpool::page_cache
