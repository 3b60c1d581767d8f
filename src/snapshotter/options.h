// The operator's settings for containerd.
#pragma once

#include <filesystem>
#include <string>

namespace rackpool::snapshotter {

struct Options {
  // Where the CRI proxy forwards requests.
  std::filesystem::path containerd_socket = "/run/containerd/containerd.sock";
  // The tenant of a pull that bypasses the CRI proxy or belongs to no pod.
  std::string tenant = "default";
  // Whether the tenant of a pod's pull is its Kubernetes namespace rather than `tenant`.
  bool tenant_from_namespace = true;
  // Docker's config.json, for pulls that bring no credentials. Every tenant can use it.
  std::filesystem::path auth_file;
};

}  // namespace rackpool::snapshotter
