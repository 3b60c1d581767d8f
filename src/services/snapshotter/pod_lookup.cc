#include "services/snapshotter/pod_lookup.h"

#include <filesystem>

#include "services/registry/json_document.h"
#include "services/snapshotter/containerd_containers.grpc.pb.h"

namespace rackpool::snapshotter {

std::optional<std::string> parse_volume_pod_id(const std::string& snapshot_key) {
  // CRI's key is "k8s.io/NUMBER/STATE_DIRECTORY/image-volumes/POD_ID/IMAGE_DIGEST".
  const auto pod_directory = std::filesystem::path(snapshot_key).parent_path();
  if (pod_directory.parent_path().filename() != "image-volumes") return std::nullopt;
  return pod_directory.filename().string();
}

std::optional<PodContainer> find_pod_container(const std::shared_ptr<grpc::Channel>& channel,
                                               const grpc::ServerContext& context,
                                               const std::string& snapshot_key) {
  namespace containers = containerd::services::containers::v1;
  constexpr std::chrono::seconds kTimeout{2};
  // CRI's key is "k8s.io/NUMBER/CONTAINER_ID".
  if (!snapshot_key.starts_with("k8s.io/")) return std::nullopt;
  containers::ContainerId request;
  const auto volume_pod_id = parse_volume_pod_id(snapshot_key);
  request.set_id(volume_pod_id.value_or(snapshot_key.substr(snapshot_key.rfind('/') + 1)));
  const auto call_context = grpc::ClientContext::FromServerContext(context);
  call_context->AddMetadata("containerd-namespace", "k8s.io");
  call_context->set_deadline(std::chrono::system_clock::now() + kTimeout);
  containers::ContainerMessage response;
  if (!containers::Containers::NewStub(channel)->Get(call_context.get(), request, &response).ok())
    return std::nullopt;
  const auto spec = registry::parse_json_object(response.container().spec().value(), "");
  if (!spec) return std::nullopt;
  const registry::Json& annotations = registry::get_member(*spec, "annotations");
  return PodContainer{
      registry::get_string_member(annotations, "io.kubernetes.cri.sandbox-namespace"),
      !volume_pod_id && registry::get_string_member(
                            annotations, "io.kubernetes.cri.container-type") == "sandbox"};
}

}  // namespace rackpool::snapshotter
