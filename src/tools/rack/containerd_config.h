// The settings with which containerd and the kubelet use one node.
#pragma once

#include <compare>
#include <filesystem>
#include <string>

#include "rackpool/result.h"
#include "services/daemon/layout.h"

namespace rackpool::rack {

struct ContainerdVersion {
  unsigned major_number = 0;
  unsigned minor_number = 0;

  friend auto operator<=>(const ContainerdVersion&, const ContainerdVersion&) = default;
};

// Parses the first word of `text` that has the form [v]MAJOR.MINOR[...]. Fails with
// `invalid_argument` if there is none, or if RackPool does not support that version.
[[nodiscard]] Result<ContainerdVersion> parse_containerd_version(const std::string& text);
// Runs the `containerd` in $PATH.
[[nodiscard]] Result<ContainerdVersion> query_containerd_version();

// Returns a complete config.toml, whose leading comments give the settings of Kubernetes. It keeps
// the other settings of `base_file`, unless that path is empty. It fails if the node would ignore
// one of containerd's settings for registries.
[[nodiscard]] Result<std::string> format_containerd_config(const daemon::RackLayout& rack,
                                                           NodeId node_id,
                                                           ContainerdVersion version,
                                                           const std::filesystem::path& base_file);

// Returns a KubeletConfiguration for the kubelet's --config-dir.
[[nodiscard]] std::string format_kubelet_config(const daemon::ProcessLayout& node);

}  // namespace rackpool::rack
