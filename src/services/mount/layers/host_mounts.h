// The copies of layers and roots in the host's mount namespace.
//
// Each mount there slows every start through containerd. containerd needs a layer only until it has
// mounted its overlay, and asks the snapshotter again before each mount, so a layer's copy expires.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <span>
#include <string>

#include "core/base/runtime.h"
#include "services/mount/layers/mount_namespaces.h"

namespace rackpool::mount {

// Starts the name of each id-mapped mount in the layers directory.
inline constexpr char kMappedLayerPrefix = 'm';

// Mounts "/`subdirectory`/NAME" of `namespaces.layers` on "`directory`/`subdirectory`/NAME", for
// each of `names` at which the host has any other file system.
[[nodiscard]] Status copy_mounts_to_host(const MountNamespaces& namespaces,
                                         const std::filesystem::path& directory,
                                         const char* subdirectory,
                                         std::span<const std::string> names);

// Returns the names of the id-mapped mounts in `layers_directory` that show a local layer or one of
// the mounts `used_names`. Any other may be the last mount of a layer that is no longer served.
[[nodiscard]] std::vector<std::string> list_used_mapped_layers(
    const std::filesystem::path& layers_directory, const std::set<std::string>& used_names);

// When each mount in the host's layers directory was last handed out. Not thread-safe.
class HostLayers {
 public:
  explicit HostLayers(std::filesystem::path layers_directory)
      : layers_directory_(std::move(layers_directory)) {}

  void record_use(const std::string& name) {
    use_times_[name] = std::max(use_times_[name], std::chrono::steady_clock::now());
  }
  // For a mount of an earlier server, which any overlay that it expected may need.
  void record_inherited_layer(const std::string& name);
  void record_uses(std::span<const std::string> names) {
    for (const std::string& name : names) record_use(name);
  }
  // Announces an overlay that containerd has yet to mount.
  void expect_overlay(const std::filesystem::path& work_directory,
                      std::span<const std::filesystem::path> lower_paths);
  // Records a use of the layers of each overlay that is still expected.
  void renew_expected_overlays();
  // Call it before the layer is unmounted in its own namespace. The removal of the last mount of a
  // layer waits for the server, so `remove_expired_layer` must never do that.
  void forget_layer(const std::string& name) { use_times_.erase(name); }
  // Removes the least recently used mount if it has expired, and returns whether it had.
  bool remove_expired_layer(const FileDescriptor& empty_namespace);

 private:
  struct ExpectedOverlay {
    std::filesystem::path work_directory;
    // Of `work_directory`. The mount changes it, and so does the removal of the snapshot.
    std::filesystem::file_time_type write_time;
    std::vector<std::filesystem::path> lower_paths;
    TimePoint expiry_time;
  };

  const std::filesystem::path layers_directory_;
  std::map<std::string, TimePoint> use_times_;
  // Latest first.
  std::deque<ExpectedOverlay> expected_overlays_;
};

}  // namespace rackpool::mount
