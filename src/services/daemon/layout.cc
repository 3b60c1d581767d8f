#include "services/daemon/layout.h"

#include <sstream>

namespace rackpool::daemon {

std::optional<AutomaticDirectory> RackLayout::load_automatic_directory() const {
  std::error_code error;
  std::istringstream text(std::filesystem::read_symlink(get_automatic_directory_link(), error));
  std::uint32_t node_id = 0;
  std::uint32_t directory_number = 0;
  if (!(text >> node_id >> directory_number)) return std::nullopt;
  return AutomaticDirectory{NodeId{node_id}, directory_number};
}

ProcessLayout RackLayout::get_node(NodeId node_id) const {
  const AutomaticDirectory automatic = load_automatic_directory().value_or(AutomaticDirectory{});
  return {get_nodes_directory() /
          std::to_string(automatic.swap_number(static_cast<std::uint32_t>(node_id)))};
}

}  // namespace rackpool::daemon
