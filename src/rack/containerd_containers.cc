#include "rack/containerd_containers.h"

#include <set>

#include "base/units.h"
#include "rack/mount_table.h"
#include "rack/rack_files.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;

// Returns an empty path unless the root of the process is an overlay with a writable layer.
fs::path find_upper_directory(const fs::path& process_directory) {
  constexpr std::string_view kOption = ",upperdir=";
  for (const MountEntry& mount : read_mount_table(process_directory)) {
    const std::size_t option_start = mount.options.find(kOption);
    if (mount.mount_point != "/" || option_start == std::string::npos) continue;
    const std::size_t start = option_start + kOption.size();
    return mount.options.substr(start, mount.options.find(',', start) - start);
  }
  return {};
}

}  // namespace

ContainerdContainers find_containerd_containers(const daemon::RackLayout& rack) {
  std::error_code error;
  std::set<fs::path> snapshots_directories;
  for (const NodeId node_id : list_local_nodes(rack)) {
    fs::path directory = fs::canonical(rack.get_node(node_id).get_snapshots_directory(), error);
    if (!error) snapshots_directories.insert(std::move(directory));
  }
  if (snapshots_directories.empty()) return {};

  raise_descriptor_limit();
  std::set<fs::path> upper_directories;
  std::vector<Process> processes;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc", error)) {
    const Result<std::uint32_t> pid =
        parse_integer<std::uint32_t>(entry.path().filename().native());
    if (!pid) continue;
    // Before the mount table is read, so that `process` never refers to a later user of the pid.
    Process process(*pid);
    // A snapshot's files are in SNAPSHOTS/data/ID/fs.
    const fs::path upper_directory = find_upper_directory(entry.path());
    const fs::path ancestor = upper_directory.parent_path().parent_path().parent_path();
    if (!snapshots_directories.contains(fs::canonical(ancestor, error))) continue;
    upper_directories.insert(upper_directory);
    processes.push_back(std::move(process));
  }
  return {upper_directories.size(), std::move(processes)};
}

}  // namespace rackpool::rack
