#include "tools/rack/node_id.h"

#include "core/base/errors.h"
#include "core/node/node_ids.h"
#include "services/daemon/client.h"
#include "services/daemon/host_record.h"
#include "services/support/file_replacement.h"
#include "tools/rack/process.h"
#include "tools/rack/rack_files.h"
#include "tools/rack/systemd_unit.h"

namespace rackpool::rack {

using daemon::HostRecord;

std::optional<NodeId> find_automatic_id(const daemon::RackLayout& rack) {
  if (const HostRecord record = daemon::load_host_record(rack); record.token != 0)
    return record.automatic_id;
  // `up` and releases up to 0.2 keep no record.
  const std::vector<NodeId> node_ids = list_current_nodes(rack);
  return node_ids.empty() ? std::nullopt : std::optional(node_ids.front());
}

void record_automatic_id(const daemon::RackLayout& rack, NodeId node_id) {
  if (daemon::load_host_record(rack).token == 0) {
    std::ignore = daemon::save_host_record(rack, daemon::provide_host_token({0, node_id}),
                                           /*is_durable=*/true);
  }
}

// An explicit id replaces any claim, so losing this record has no effect.
void record_explicit_id(const daemon::RackLayout& rack, NodeId node_id) {
  const HostRecord record = daemon::load_host_record(rack);
  if (record.token == 0 || record.automatic_id == node_id) {
    std::ignore = daemon::save_host_record(rack, daemon::provide_host_token({record.token}),
                                           /*is_durable=*/false);
  }
}

// The token is durable before it claims an id, so an interrupted call finds that id again.
Result<NodeId> claim_automatic_id(const daemon::RackLayout& rack, const PoolLocation& location,
                                  bool may_guess) {
  const HostRecord previous = daemon::load_host_record(rack);
  const HostRecord record = daemon::provide_host_token(previous);
  if (previous.token == 0)
    RACKPOOL_TRY(daemon::save_host_record(rack, record, /*is_durable=*/true));
  Result<NodeId> claim = claim_node_id(location, record.token);
  if (may_guess && has_error(claim, ErrorCode::unavailable)) claim = NodeId{0};
  RACKPOOL_ASSIGN(node_id, claim);
  // The next start can also find the id in the pool.
  std::ignore = daemon::save_host_record(rack, {record.token, node_id}, /*is_durable=*/true);
  return node_id;
}

// The name is short because of the socket's path limit, and hidden so that `nodes/*` lists each
// node once.
std::filesystem::path get_stable_node_link(const daemon::RackLayout& rack) {
  return rack.get_nodes_directory() / ".auto";
}

daemon::ProcessLayout get_stable_node_layout(const daemon::RackLayout& rack, NodeId node_id) {
  daemon::ProcessLayout layout = rack.get_node(node_id);
  const std::filesystem::path link = get_stable_node_link(rack);
  if (std::error_code error; read_symlink(link, error) == layout.directory.filename())
    layout.directory = link;
  return layout;
}

Status assign_automatic_directory(const daemon::RackLayout& rack, NodeId node_id,
                                  NodeId previous_id) {
  const std::optional<daemon::AutomaticDirectory> stored = rack.load_automatic_directory();
  const auto [current_id, directory_number] = stored.value_or(
      daemon::AutomaticDirectory{previous_id, static_cast<std::uint32_t>(previous_id)});
  // A full disk must not prevent a restart, and the next start repeats this.
  std::ignore = update_link(rack, get_stable_node_link(rack), std::to_string(directory_number));
  if (stored && stored->node_id == node_id) return {};
  const bool is_changed = current_id != node_id;
  for (const NodeId id : {current_id, node_id, NodeId{directory_number}}) {
    if (is_changed) RACKPOOL_TRY(check_not_running(rack.get_node(id), daemon::describe_node(id)));
  }
  const Status status =
      update_link(rack, rack.get_automatic_directory_link(),
                  concatenate(static_cast<std::uint32_t>(node_id), " ", directory_number))
          .and_then([&] { return is_changed ? sync_file(rack.get_nodes_directory()) : Status{}; });
  // A full disk must not prevent a restart.
  return is_changed ? status : Status{};
}

void release_automatic_directory(const daemon::RackLayout& rack, NodeId node_id) {
  const std::optional<daemon::AutomaticDirectory> stored = rack.load_automatic_directory();
  if (stored && NodeId{stored->directory_number} == node_id &&
      !find_process_id(rack.get_node(stored->node_id)) &&
      !find_process_id(rack.get_node(node_id))) {
    ::unlink(rack.get_automatic_directory_link().c_str());
  }
}

void release_own_id(const PoolLocation& location, NodeId node_id) {
  Result<Node> node = Node::join({.location = location, .node_id = node_id});
  if (!node) return;
  if (Result<Session> session = node->open_session())
    std::ignore = release_node_id(*session, node_id);
}

}  // namespace rackpool::rack
