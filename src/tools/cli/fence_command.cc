// rackpool fence.

#include <algorithm>

#include "core/page_cache/page_pins.h"
#include "rackpool/node.h"
#include "rackpool/pool.h"
#include "services/mount/dax/device_mapper.h"
#include "tools/cli/command.h"

namespace rackpool::cli {
namespace {

// Joining as the node keeps any successor from pinning during the release.
Status release_node_pins(Inspector& inspector, const GlobalOptions& options) {
  RACKPOOL_ASSIGN(status, inspector.get_status());
  const auto entry = std::ranges::find(status.nodes, options.node_id, &NodeStatus::id);
  if (entry == status.nodes.end() || entry->pinned_bytes == 0) return {};
  if (const auto mapper = mount::DeviceMapper::open(status.pool_id, options.node_id)) {
    RACKPOOL_ASSIGN(names, mapper->remove_unused_devices());
    if (!names.empty())
      return make_error(ErrorCode::conflict, "the node's layers are still mounted on this host");
  }
  RACKPOOL_ASSIGN(node, Node::join({.location = {.rack_directory = options.rack_directory},
                                    .node_id = options.node_id}));
  RACKPOOL_ASSIGN(session, node.open_session());
  return page_cache::release_pins(session, std::nullopt);
}

class FenceCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_flag("--pool-process", is_pool_process_,
                    "The host is that of the pool process, which may then start on any host");
    parser.footer(
        "First power the host off, or unbind it from the device. If it can still write to the "
        "pool, this command lets it destroy other nodes' data.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    if (options.has_explicit_node == is_pool_process_) {
      return make_error(ErrorCode::invalid_argument, "fence needs either --node or --pool-process");
    }
    RACKPOOL_ASSIGN(inspector, Inspector::open({.rack_directory = options.rack_directory}));
    RACKPOOL_TRY(
        inspector.confirm_fence(is_pool_process_ ? std::nullopt : std::optional(options.node_id)));
    if (!is_pool_process_) RACKPOOL_TRY(release_node_pins(inspector, options));
    return 0;
  }

 private:
  bool is_pool_process_ = false;
};

const CommandRegistration<FenceCommand> fence_registration(
    "fence", CommandGroup::rack, "Confirm that a failed host is cut off from a native pool");

}  // namespace
}  // namespace rackpool::cli
