// The operator's settings for containerd.
#pragma once

#include <boost/algorithm/string/replace.hpp>
#include <filesystem>
#include <string>

#include "rackpool/types.h"

namespace rackpool::snapshotter {

struct Options {
  // Where the CRI proxy forwards requests. "{node}" stands for the node's id.
  std::filesystem::path containerd_socket = "/run/containerd/containerd.sock";
  // The tenant of a pull that bypasses the CRI proxy or belongs to no pod.
  std::string tenant = "default";
  // Whether a pod's tenant is its Kubernetes namespace rather than `tenant`. Otherwise every pod
  // may use every image of the node.
  bool tenant_from_namespace = true;
  // Whether a node without snapshots initialises gRPC, which starts a thread for each core, only at
  // its first connection.
  bool starts_lazily = true;
  // Docker's config.json, for pulls that bring no credentials. Every tenant can use it.
  std::filesystem::path auth_file;
  // Between two comparisons of the authorisations with containerd's images. It is no setting.
  Duration collection_interval = std::chrono::seconds(10);

  [[nodiscard]] std::filesystem::path get_containerd_socket(NodeId node_id) const {
    return boost::replace_all_copy(containerd_socket.native(), "{node}",
                                   std::to_string(static_cast<std::uint32_t>(node_id)));
  }
};

}  // namespace rackpool::snapshotter
