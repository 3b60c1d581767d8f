// Asking containerd for the pod of a snapshot. It knows that only once the container exists, which
// is after Prepare and before the Mounts call of the container's start.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/server_context.h>

#include <optional>
#include <string>

namespace rackpool::snapshotter {

struct PodContainer {
  std::string pod_namespace;
  bool is_sandbox = false;
};

// Returns the id of the pod's sandbox container if `snapshot_key` is that of an image volume.
[[nodiscard]] std::optional<std::string> parse_volume_pod_id(const std::string& snapshot_key);

// An image volume counts as a container of its pod.
// Returns nullopt if `snapshot_key` is that of no CRI container, or containerd does not answer.
[[nodiscard]] std::optional<PodContainer> find_pod_container(
    const std::shared_ptr<grpc::Channel>& channel, const grpc::ServerContext& context,
    const std::string& snapshot_key);

}  // namespace rackpool::snapshotter
