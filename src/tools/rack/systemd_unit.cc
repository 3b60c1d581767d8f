#include "tools/rack/systemd_unit.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "core/base/errors.h"
#include "services/support/process.h"
#include "tools/rack/process.h"
#include "tools/rack/rack_files.h"

namespace rackpool::rack {
namespace {

// A unit runs one process, so its record under a former `node.id` is stale.
void remove_stale_unit_records(const daemon::ProcessLayout& layout, const char* unit_name) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(layout.directory.parent_path(), error), end;
       entry != end; entry.increment(error)) {
    const daemon::ProcessLayout sibling{entry->path()};
    if (sibling.directory.filename() != layout.directory.filename() &&
        std::filesystem::read_symlink(sibling.get_unit_link(), error) == unit_name) {
      retire_process(sibling);
      remove_unit_record(sibling);
    }
  }
}

}  // namespace

void record_unit(const daemon::ProcessLayout& layout) {
  const char* name = std::getenv("RACKPOOL_UNIT");
  if (name != nullptr) remove_stale_unit_records(layout, name);
  std::error_code error;
  if (name != nullptr && std::filesystem::read_symlink(layout.get_unit_link(), error) == name)
    return;
  remove_unit_record(layout);
  // A full disk must not prevent the start.
  if (name != nullptr) std::filesystem::create_symlink(name, layout.get_unit_link(), error);
}

void remove_unit_record(const daemon::ProcessLayout& layout) {
  ::unlink(layout.get_unit_link().c_str());
}

void record_id_file(const daemon::RackLayout& rack, NodeId node_id,
                    const std::filesystem::path& id_file) {
  const std::filesystem::path link = rack.get_node(node_id).get_config_link();
  ::unlink(link.c_str());
  if (id_file.empty()) return;
  std::error_code error;
  const std::filesystem::path target = std::filesystem::absolute(id_file, error).lexically_normal();
  for (const NodeId sibling_id : list_local_nodes(rack)) {
    const daemon::ProcessLayout sibling = rack.get_node(sibling_id);
    if (std::filesystem::read_symlink(sibling.get_config_link(), error) == target &&
        !find_process_id(sibling)) {
      retire_process(sibling);
    }
  }
  // A full disk must not prevent the start.
  std::filesystem::create_symlink(target, link, error);
}

std::vector<NodeId> list_current_nodes(const daemon::RackLayout& rack) {
  std::vector<NodeId> node_ids = list_local_nodes(rack);
  const auto is_retired = [&](NodeId id) { return is_process_retired(rack.get_node(id)); };
  if (!std::ranges::all_of(node_ids, is_retired)) std::erase_if(node_ids, is_retired);
  return node_ids;
}

bool has_unit(const daemon::ProcessLayout& layout) {
  std::error_code error;
  return std::filesystem::is_symlink(layout.get_unit_link(), error);
}

Status enqueue_unit_job(const daemon::ProcessLayout& layout, const std::string& verb) {
  std::error_code error;
  const std::string name = std::filesystem::read_symlink(layout.get_unit_link(), error);
  ::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit code.
  const Status status =
      run_process({"systemctl", "--no-block", "--job-mode=ignore-dependencies", verb, "--", name});
  if (status) return {};
  return make_error(ErrorCode::io_error,
                    concatenate("cannot ", verb, " the unit ", name, ": ", status.error().message));
}

}  // namespace rackpool::rack
