#include "services/hosts/host_pins.h"

#include "core/base/parallel.h"
#include "core/heap/pin_table.h"
#include "core/node/access.h"
#include "core/page_cache/page_pins.h"
#include "core/pool/pool_counters.h"

namespace rackpool::hosts {

using native::NativeFabric;

Result<HostPins> HostPins::open(const std::filesystem::path& pool_file) {
  RACKPOOL_ASSIGN(host, native::open_system_host(pool_file, raise_tokens_of_stopped_file));
  if (host->get_geometry().is_native == 0)
    return make_error(ErrorCode::invalid_argument, concatenate(pool_file, " is no native pool"));
  RACKPOOL_ASSIGN(layout, Layout::parse(host->get_geometry()));
  RACKPOOL_ASSIGN(fabric, NativeFabric::open_as(NativeFabric::Role::proxy, host));
  return HostPins(fabric, layout);
}

std::uint64_t HostPins::load_host_token(NodeId node_id) const {
  if (to_integer(node_id) >= layout_.parameters.node_capacity) return 0;
  const std::uint64_t position =
      fabric_->get_layout().get_position(layout_.pin_hosts + to_integer(node_id) * kWordBytes);
  return PinTable::decode_host_word(fabric_->load_word(position));
}

bool HostPins::has_pins(const HostId& host, NodeId node_id) const {
  return load_host_token(node_id) == host.get_pin_token();
}

// The records are read after the token, whose host was registered before it pinned.
std::vector<native::HostEntry> HostPins::load_pinning_hosts(NodeId node_id) const {
  const std::uint64_t token = load_host_token(node_id);
  if (token == 0) return {};
  std::vector<native::HostEntry> records = fabric_->get_host_table().load_hosts();
  std::erase_if(records, [&](const auto& record) { return record.id.get_pin_token() != token; });
  return records;
}

bool HostPins::has_pins_of_fenced_host(NodeId node_id) const {
  const std::vector<native::HostEntry> records = load_pinning_hosts(node_id);
  return !records.empty() && std::ranges::all_of(records, &native::HostEntry::is_off);
}

Status HostPins::release_pins(NodeId node_id, bool needs_fenced_host) const {
  RACKPOOL_ASSIGN(node, detail::Access::join([this] { return fabric_; }, fabric_->get_runtime(),
                                             {.node_id = node_id}));
  RACKPOOL_ASSIGN(session, node.open_session());
  // The host may have booted, pinned and left again before the session's incarnation attached.
  if (needs_fenced_host && !has_pins_of_fenced_host(node_id)) return {};
  return page_cache::release_pins(session, std::nullopt);
}

Status HostPins::release_node_pins(NodeId node_id) const {
  RACKPOOL_TRY(fabric_->get_host_table().check_hosts_are_silent(load_pinning_hosts(node_id)));
  return release_pins(node_id, /*needs_fenced_host=*/false);
}

Status HostPins::release_pins_of_fenced_hosts() const {
  if (std::ranges::none_of(fabric_->get_host_table().load_hosts(), &native::HostEntry::is_off))
    return {};
  std::vector<NodeId> node_ids;
  const std::vector<PortLine> lines = fabric_->load_port_lines();
  for (std::uint32_t id = 0; id < layout_.parameters.node_capacity; ++id) {
    if (lines[id].get_port().is_free() && has_pins_of_fenced_host(NodeId{id}))
      node_ids.push_back(NodeId{id});
  }
  constexpr std::size_t kMaxThreadCount = 8;
  return run_in_parallel(node_ids.size(), kMaxThreadCount, [&](std::size_t index) {
    return release_pins(node_ids[index], /*needs_fenced_host=*/true);
  });
}

}  // namespace rackpool::hosts
