#include "core/node/node_ids.h"

#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/session_state.h"

namespace rackpool {
namespace {

struct IdState {
  PortWord port;
  std::uint64_t claim_word = 0;
};

Result<std::vector<IdState>> load_id_states(Link& link, const Layout& layout) {
  WordOperation size_load{.offset = get_size_word_offset(layout.geometry, SizeWord::node_count)};
  link.execute({&size_load, 1});
  layout.adopt_size_word(SizeWord::node_count, size_load.result);
  std::vector<WordOperation> loads;
  for (std::uint32_t id = 0; id < layout.get_node_count(); ++id) {
    loads.push_back({.offset = Geometry::get_port_offset(NodeId{id})});
    loads.push_back({.offset = get_claim_offset(layout, NodeId{id})});
  }
  link.execute(loads);
  std::vector<IdState> states;
  for (std::size_t index = 0; index < loads.size(); index += 2) {
    if (loads[index].result == kAllOnes)
      return make_error(ErrorCode::unavailable, "the pool is unreachable");
    states.push_back({PortWord::decode(loads[index].result), loads[index + 1].result});
  }
  return states;
}

}  // namespace

Result<NodeId> claim_node_id(const PoolLocation& location, std::uint64_t token) {
  RACKPOOL_ASSIGN(fabric, open_fabric(location));
  RACKPOOL_ASSIGN(layout, Layout::parse(fabric->get_geometry()));
  RACKPOOL_ASSIGN(link, fabric->open_inspection_link());
  link->register_thread();
  // Hosts that start together try the same ids, so each refusal is followed by a new load.
  for (std::uint32_t id = 0;; ++id) {
    RACKPOOL_ASSIGN(states, load_id_states(*link, layout));
    const auto own_claim = std::ranges::find(states, encode_claim(token), &IdState::claim_word);
    if (own_claim != states.end()) return NodeId(own_claim - states.begin());
    // The nodes of `rackpool up` have no claims. While one of them runs, the others may return.
    const bool has_unclaimed_node = std::ranges::any_of(states, [](const IdState& state) {
      return state.claim_word == 0 && state.port.state == PortState::attached;
    });
    while (id < states.size() &&
           (states[id].claim_word != 0 ||
            (has_unclaimed_node && states[id].port.state != PortState::unused))) {
      ++id;
    }
    if (id == states.size()) {
      return make_error(
          ErrorCode::full,
          concatenate("all ", states.size(),
                      " node ids of the pool belong to other hosts; add ids with 'rackpool resize "
                      "--nodes', or free that of a retired host with 'rackpool leave --release'"));
    }
    RACKPOOL_ASSIGN(node, detail::Access::create_node({.location = location, .node_id = NodeId{id}},
                                                      {.token = token}));
    const Status status = detail::Access::start_node(node);
    if (status) return NodeId{id};
    if (!has_error(status, ErrorCode::conflict) && !has_error(status, ErrorCode::invalid_argument))
      return tl::unexpected(status.error());
  }
}

Status release_node_id(Session& session, NodeId node_id) {
  RACKPOOL_TRY(session.check_attached());
  Member& member = detail::Access::get_state(session).get_member();
  member.layout.refresh_size();
  if (to_integer(node_id) >= member.layout.get_node_count()) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the node id is ", to_integer(node_id), ", but the pool has ",
                                  member.layout.get_node_count(), " nodes"));
  }
  const PoolOffset offset = get_claim_offset(member.layout, node_id);
  const std::uint64_t word = member.port.load_word(offset);
  // This node may be the only one that can fence a holder that has died.
  const TimePoint deadline = member.runtime.get_time() + member.layout.parameters.lease_duration;
  while (node_id != member.get_id() &&
         PortWord::decode(member.port.load_word(Geometry::get_port_offset(node_id))).state ==
             PortState::attached) {
    if (member.runtime.get_time() >= deadline) {
      return make_error(ErrorCode::conflict,
                        concatenate("node ", to_integer(node_id), " is live; stop it first"));
    }
    member.runtime.sleep_for(member.layout.parameters.tick_interval);
  }
  // It fails only if the id has been released or given to another host meanwhile.
  std::ignore = member.port.compare_exchange(offset, word, 0);
  return member.check_attached();
}

}  // namespace rackpool
