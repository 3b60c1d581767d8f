#include "services/mount/layers/mount_table.h"

#include <fstream>

#include "core/base/errors.h"
#include "core/base/units.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

// Far shorter than the kernel takes to reuse a thread id.
constexpr auto kRootCacheDuration = std::chrono::milliseconds(100);

// Returns the bottom layer of the overlay on a line of mountinfo, or an empty path.
fs::path parse_bottom_layer(std::string_view line) {
  constexpr std::string_view kOption = ",lowerdir=";
  const std::size_t start = line.rfind(kOption);
  if (start == std::string_view::npos) return {};
  line.remove_prefix(start + kOption.size());
  line = line.substr(0, line.find(','));
  return line.substr(line.rfind(':') + 1);
}

// Returns 0 unless `layer` is a marker.
std::uint64_t parse_tree_number(const fs::path& layer) {
  const std::string name = layer.filename();
  if (!name.starts_with(kMarkerPrefix)) return 0;
  return parse_integer<std::uint64_t>(name.substr(kMarkerPrefix.size())).value_or(0);
}

}  // namespace

ContainerRoot ContainerRootCache::find_root(pid_t thread_id) {
  {
    const std::scoped_lock lock(mutex_);
    if (const TimePoint now = std::chrono::steady_clock::now(); now > expiry_time_) {
      roots_.clear();
      expiry_time_ = now + kRootCacheDuration;
    }
    if (const auto entry = roots_.find(thread_id); entry != roots_.end()) return entry->second;
  }
  // A container's root is its first mount.
  std::string line;
  std::getline(std::ifstream(concatenate("/proc/", thread_id, "/mountinfo")), line);
  const ContainerRoot root{parse_tree_number(parse_bottom_layer(line)),
                           std::hash<std::string>()(line)};
  const std::scoped_lock lock(mutex_);
  return roots_[thread_id] = root;
}

std::set<std::uint64_t> list_overlaid_trees(const fs::path& directory) {
  std::set<std::uint64_t> numbers;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    // containerd shortens the paths of many layers and replaces those of id-mapped ones, so a
    // marker counts unless it is evidently another node's, or that of the tree's own root.
    const fs::path layer = parse_bottom_layer(line);
    const fs::path parent = layer.parent_path();
    const bool is_foreign = layer.is_absolute() && parent.filename() == kLayersName &&
                            parent.parent_path() != directory &&
                            parent.native().find('\\') == std::string::npos;
    if (!is_foreign && parent != kLayersName) numbers.insert(parse_tree_number(layer));
  }
  return numbers;
}

}  // namespace rackpool::mount
