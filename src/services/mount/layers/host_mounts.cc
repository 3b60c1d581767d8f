#include "services/mount/layers/host_mounts.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <set>

#include "core/base/errors.h"
#include "services/mount/layers/layer_mounts.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

// So many mounts never expire. Each adds about 45 us to a start.
constexpr std::size_t kRetainedLayerCount = 64;
// The time that containerd has at least, from the snapshotter's reply to its mount.
constexpr auto kOverlayTimeout = std::chrono::seconds(20);
// Until containerd has mounted a writable overlay, it has longer than the kubelet waits for a
// start. It may never start the container, so only the latest overlays get that: 110 pods' layers.
constexpr auto kExpectedOverlayTimeout = std::chrono::minutes(5);
constexpr std::size_t kMaxExpectedLayerCount = 1024;

fs::file_time_type get_write_time(const fs::path& path) {
  std::error_code error;
  return fs::last_write_time(path, error);
}

// Returns 0 if `path` does not exist.
dev_t get_device(const fs::path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? status.st_dev : 0;
}

}  // namespace

Status copy_mounts_to_host(const MountNamespaces& namespaces, const fs::path& directory,
                           const char* subdirectory, std::span<const std::string> names) {
  std::map<std::string, dev_t> host_devices;
  for (const std::string& name : names)
    host_devices[name] = get_device(directory / subdirectory / name);
  MountClones clones;
  RACKPOOL_TRY(run_in_namespace(namespaces.layers, [&]() -> Status {
    for (const auto& [name, host_device] : host_devices) {
      const fs::path path = fs::path(subdirectory) / name;
      if (host_device != 0 && host_device == get_device(path)) continue;
      RACKPOOL_ASSIGN(clone, clone_mount_root(path));
      clones[name] = std::move(clone);
    }
    return {};
  }));
  return attach_named_mounts(std::move(clones), directory / subdirectory, namespaces.empty);
}

std::vector<std::string> list_used_mapped_layers(const fs::path& layers_directory,
                                                 const std::set<std::string>& used_names) {
  std::set<dev_t> used_devices;
  for (const std::string& name : used_names)
    used_devices.insert(get_device(layers_directory / name));
  std::vector<std::string> names;
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(layers_directory, error)) {
    struct statfs file_system{};
    if (path.filename().native().starts_with(kMappedLayerPrefix) && is_mount_root(path) &&
        ::statfs(path.c_str(), &file_system) == 0 &&
        (file_system.f_type != EROFS_SUPER_MAGIC_V1 || used_devices.contains(get_device(path)))) {
      names.push_back(path.filename());
    }
  }
  return names;
}

void HostLayers::record_inherited_layer(const std::string& name) {
  use_times_[name] = std::chrono::steady_clock::now() + kExpectedOverlayTimeout;
}

void HostLayers::expect_overlay(const fs::path& work_directory,
                                std::span<const fs::path> lower_paths) {
  expected_overlays_.push_front({work_directory,
                                 get_write_time(work_directory),
                                 {lower_paths.begin(), lower_paths.end()},
                                 std::chrono::steady_clock::now() + kExpectedOverlayTimeout});
}

void HostLayers::renew_expected_overlays() {
  std::set<std::string> names;
  for (ExpectedOverlay& overlay : std::exchange(expected_overlays_, {})) {
    if (names.size() >= kMaxExpectedLayerCount ||
        std::chrono::steady_clock::now() > overlay.expiry_time) {
      break;
    }
    if (get_write_time(overlay.work_directory) != overlay.write_time) continue;
    for (const fs::path& path : overlay.lower_paths) {
      if (use_times_.contains(path.filename())) names.insert(path.filename());
    }
    expected_overlays_.push_back(std::move(overlay));
  }
  for (const std::string& name : names) record_use(name);
}

bool HostLayers::remove_expired_layer(const FileDescriptor& empty_namespace) {
  if (use_times_.size() <= kRetainedLayerCount) return false;
  const auto oldest =
      std::ranges::min_element(use_times_, {}, [](const auto& entry) { return entry.second; });
  if (std::chrono::steady_clock::now() < oldest->second + kOverlayTimeout) return false;
  const FileDescriptor directory(::open(layers_directory_.c_str(), O_PATH | O_CLOEXEC));
  const Status status = run_in_namespace(empty_namespace, [&]() -> Status {
    // As in remove_host_mount_points. ENOENT: an earlier attempt may have renamed it.
    const std::string name = oldest->first + kOldMountSuffix;
    if (::renameat(directory.get(), oldest->first.c_str(), directory.get(), name.c_str()) != 0 &&
        errno != ENOENT) {
      return make_system_error(concatenate("rename ", layers_directory_ / oldest->first));
    }
    if (::unlinkat(directory.get(), name.c_str(), AT_REMOVEDIR) == 0 || errno == ENOENT) return {};
    return make_system_error(concatenate("remove ", layers_directory_ / oldest->first));
  });
  if (status) {
    use_times_.erase(oldest);
  } else {
    spdlog::warn(status.error().describe());
    record_use(oldest->first);
  }
  return true;
}

}  // namespace rackpool::mount
