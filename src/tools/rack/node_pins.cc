#include "tools/rack/node_pins.h"

#include "core/base/errors.h"
#include "core/fabric/transport/native/device_alias.h"
#include "services/hosts/host_pins.h"
#include "services/mount/fuse/keeper.h"
#include "services/mount/layers/device_mapper.h"
#include "tools/rack/process.h"
#include "tools/rack/rack_files.h"

namespace rackpool::rack {
namespace {

bool has_local_pins(const hosts::HostPins& pins, NodeId node_id) {
  return pins.has_pins(pins.get_fabric()->get_host()->get_id(), node_id);
}

}  // namespace

std::vector<NodeId> list_pinning_nodes(const daemon::RackLayout& rack) {
  const Result<hosts::HostPins> pins = hosts::HostPins::open(rack.directory / "pool");
  if (!pins) return {};
  std::vector<NodeId> node_ids = list_local_nodes(rack);
  std::erase_if(node_ids, [&](NodeId node_id) { return !has_local_pins(*pins, node_id); });
  return node_ids;
}

Status start_layer_monitor(const daemon::RackLayout& rack, NodeId node_id) {
  std::error_code error;
  const std::filesystem::path device = canonical(rack.directory / "pool", error);
  if (!is_character_file(device, error)) return {};
  RACKPOOL_ASSIGN(pool_id, native::read_pool_id(device));
  RACKPOOL_TRY(spawn_process(
      {get_sibling_program("rackpool-mount-keeper"), mount::kMonitorLayersArgument, device,
       std::to_string(pool_id), std::to_string(static_cast<std::uint32_t>(node_id))},
      {.is_detached = true}));
  return {};
}

Status release_node_pins(const daemon::RackLayout& rack, NodeId node_id) {
  RACKPOOL_ASSIGN(pins, hosts::HostPins::open(rack.directory / "pool"));
  const auto mapper = mount::DeviceMapper::open(pins.get_fabric()->get_geometry().pool_id, node_id);
  // For this host's pins, only the device mapper can show that no layer is mounted.
  if (has_local_pins(pins, node_id)) RACKPOOL_TRY(mapper);
  if (mapper) {
    RACKPOOL_ASSIGN(names, mapper->remove_unused_devices());
    if (!names.empty())
      return make_error(ErrorCode::conflict, "the node's layers are still mounted on this host");
  }
  return pins.release_node_pins(node_id);
}

}  // namespace rackpool::rack
