// The OCI runtime specification (config.json) of a container, with containerd's defaults.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "rackpool/result.h"
#include "services/mount/layers/mount_layout.h"

namespace rackpool::mount {

// The bundle's subdirectory that the specification names as the container's root.
inline constexpr const char* kBundleRootName = "rootfs";

// A file or directory of the host that is visible inside the container.
struct Volume {
  std::filesystem::path host_path;
  std::filesystem::path container_path;
  bool is_read_only = false;
};

struct MountNamespaces;

struct ContainerOptions {
  // The image's attached tree.
  TreeLayout tree;
  // TreeMounts::lower_names.
  std::vector<std::string> lower_names;
  std::vector<std::string> arguments;
  // NAME=VALUE. A later entry replaces an earlier one of the same name.
  std::vector<std::string> environment;
  // Empty: "/".
  std::string working_directory;
  // USER[:GROUP], as names of the image or as ids. Empty: root.
  std::string user;
  // Both paths are absolute.
  std::vector<Volume> volumes;
  bool has_terminal = false;
  // False: the container has a network namespace of its own, with a loopback interface only.
  bool has_host_network = false;
  // Those that have the tree's mounts. Null: those of the keeper of `tree.directory`.
  const MountNamespaces* namespaces = nullptr;
};

// Returns `options.volumes`, parents first, after those that come with the host's network.
[[nodiscard]] std::vector<Volume> list_volumes(const ContainerOptions& options);

// The container's id is the name of `bundle_path`, in which its root is mounted already.
[[nodiscard]] Result<std::string> build_runtime_spec(const ContainerOptions& options,
                                                     const std::filesystem::path& bundle_path);

}  // namespace rackpool::mount
