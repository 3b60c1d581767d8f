// What containerd's snapshot keys and labels tell about a snapshot's purpose. A key has the form
// "NAMESPACE/NUMBER/CLIENT_KEY". No tenant chooses any part of it, whereas a pod's or an image's
// annotations can set labels.
#pragma once

#include <optional>
#include <string>

#include "services/registry/reference.h"
#include "services/snapshotter/snapshots.pb.h"

namespace rackpool::snapshotter {

namespace api = containerd::services::snapshots::v1;
using Labels = google::protobuf::Map<std::string, std::string>;

// containerd's namespace for Kubernetes.
inline constexpr const char* kCriNamespace = "k8s.io";
// The chain id that containerd requests a snapshot for.
inline constexpr const char* kTargetLabel = "containerd.io/snapshot.ref";
// The image of that snapshot.
inline constexpr const char* kImageLabel = "containerd.io/snapshot/cri.image-ref";
inline constexpr const char* kManifestLabel = "containerd.io/snapshot/cri.manifest-digest";
inline constexpr const char* kUserMapLabel = "containerd.io/snapshot/uidmapping";
inline constexpr const char* kGroupMapLabel = "containerd.io/snapshot/gidmapping";

struct ImageVolume {
  // The id of the pod's sandbox container.
  std::string pod_id;
  // Of the image's index or manifest.
  registry::ContentDigest target_digest;
};

// Whether containerd unpacks a layer into the snapshot `key`.
[[nodiscard]] bool is_unpack_key(const std::string& key);
// Returns the CLIENT_KEY of `key` if it is in kCriNamespace. A container's is its id.
[[nodiscard]] std::optional<std::string> parse_cri_key(const std::string& key);
// Whether `key` has a container id in the format that CRI generates.
[[nodiscard]] bool is_cri_container_key(const std::string& key);
// Whether CRI reads a checkpoint image through the view `key`.
[[nodiscard]] bool is_checkpoint_key(const std::string& key);
[[nodiscard]] std::optional<ImageVolume> parse_volume_key(const std::string& key);
// Returns the chain id after which containerd has named the committed snapshot `name`, if any.
[[nodiscard]] std::optional<registry::Digest> parse_layer_name(const std::string& name);

// Returns an empty string if `labels` lacks `name`.
[[nodiscard]] std::string get_label(const Labels& labels, const char* name);
// Returns the image that a layer's labels name. They only say what to pull: the registry decides on
// access, and the chain id is computed from the pulled bytes.
[[nodiscard]] std::optional<registry::Reference> parse_image_labels(const Labels& labels);

}  // namespace rackpool::snapshotter
