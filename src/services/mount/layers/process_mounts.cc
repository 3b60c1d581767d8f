#include "services/mount/layers/process_mounts.h"

#include <mntent.h>

#include <climits>
#include <fstream>
#include <map>
#include <memory>
#include <optional>
#include <sstream>

namespace rackpool::mount {
namespace {

class MountTableReader {
 public:
  explicit MountTableReader(const std::filesystem::path& process_directory)
      : table_(::setmntent((process_directory / "mounts").c_str(), "re"), ::endmntent) {}

  std::optional<MountEntry> read_entry() {
    mntent entry{};
    if (!table_ || ::getmntent_r(table_.get(), &entry, line_.data(), line_.size()) == nullptr) {
      return std::nullopt;
    }
    return MountEntry{entry.mnt_dir, entry.mnt_opts};
  }

 private:
  const std::unique_ptr<FILE, int (*)(FILE*)> table_;
  // An overlay's line names each of its layers.
  std::vector<char> line_ = std::vector<char>(32 * std::size_t{PATH_MAX});
};

}  // namespace

std::string MountEntry::get_option(const std::string& name) const {
  const std::size_t option_start = options.find("," + name + "=");
  if (option_start == std::string::npos) return {};
  const std::size_t start = option_start + name.size() + 2;
  return options.substr(start, options.find(',', start) - start);
}

std::filesystem::path find_live_thread(const std::filesystem::path& process_directory) {
  const auto is_live = [](const std::filesystem::path& directory) {
    std::error_code error;
    std::ignore = std::filesystem::read_symlink(directory / "ns/mnt", error);
    return error != std::errc::no_such_file_or_directory;
  };
  if (is_live(process_directory)) return process_directory;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(process_directory / "task", error), end;
       thread != end; thread.increment(error)) {
    if (is_live(thread->path())) return thread->path();
  }
  return process_directory;
}

std::vector<MountEntry> read_process_mounts(const std::filesystem::path& process_directory) {
  MountTableReader reader(process_directory);
  std::vector<MountEntry> mounts;
  while (auto mount = reader.read_entry()) mounts.push_back(std::move(*mount));
  return mounts;
}

MountEntry read_root_mount(const std::filesystem::path& process_directory) {
  MountTableReader reader(process_directory);
  while (auto mount = reader.read_entry()) {
    if (mount->mount_point == "/") return std::move(*mount);
  }
  return {};
}

std::string read_root_location(const std::filesystem::path& process_directory) {
  std::ifstream table(process_directory / "mountinfo");
  for (std::string line, id, device, root, mount_point; std::getline(table, line);) {
    std::istringstream(line) >> id >> id >> device >> root >> mount_point;
    if (mount_point == "/") return device + root;
  }
  return {};
}

std::set<std::string> list_mount_point_locations(const std::filesystem::path& process_directory,
                                                 const std::string& suffix) {
  struct Mount {
    std::string parent_id;
    std::string device;
    std::string root;
    std::string mount_point;
  };
  std::map<std::string, Mount> mounts_by_id;
  std::ifstream table(process_directory / "mountinfo");
  for (std::string line, id; std::getline(table, line);) {
    std::istringstream fields(line);
    fields >> id;
    Mount& mount = mounts_by_id[id];
    fields >> mount.parent_id >> mount.device >> mount.root >> mount.mount_point;
    if (mount.root == "/") mount.root.clear();
    if (mount.mount_point == "/") mount.mount_point.clear();
  }
  std::set<std::string> locations;
  for (const auto& [id, mount] : mounts_by_id) {
    if (!mount.mount_point.ends_with(suffix) || !mounts_by_id.contains(mount.parent_id)) continue;
    const Mount& parent = mounts_by_id.at(mount.parent_id);
    // A rename during the read can make two lines inconsistent.
    const std::size_t prefix_length =
        mount.mount_point.starts_with(parent.mount_point) ? parent.mount_point.size() : 0;
    locations.insert(parent.device + parent.root + mount.mount_point.substr(prefix_length));
  }
  return locations;
}

}  // namespace rackpool::mount
