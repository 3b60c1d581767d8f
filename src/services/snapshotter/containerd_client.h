// What the snapshotter asks containerd about its containers and images.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/client_context.h>
#include <grpcpp/server_context.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <stop_token>

#include "services/registry/reference.h"
#include "services/snapshotter/grpc_status.h"
#include "services/support/clock.h"

namespace rackpool::snapshotter {

// The gRPC metadata that selects one of containerd's namespaces.
inline constexpr const char* kNamespaceHeader = "containerd-namespace";

inline constexpr const char* kSnapshotterName = "rackpool";
// A pull sets these labels for the garbage collection, on a manifest and on an index.
inline constexpr const char* kConfigLabel = "containerd.io/gc.ref.content.config";
inline constexpr const char* kChildLabelPrefix = "containerd.io/gc.ref.content.m.";
// An unpacked image's configuration has this label, whose value is the top chain id.
inline constexpr const char* kSnapshotLabel = "containerd.io/gc.ref.snapshot.rackpool";

// Runs `call` with a context that has a timeout, and that `stop_token` cancels.
grpc::Status run_background_call(const std::stop_token& stop_token,
                                 const std::string& namespace_name,
                                 const std::function<grpc::Status(grpc::ClientContext&)>& call);

struct Container {
  // `other` is a container that CRI has not created, such as one of `ctr run`.
  enum class Kind { pod_container, sandbox, other };

  Kind kind = Kind::other;
  // Not empty, unless `kind` is `other` or the pod has no namespace.
  std::string pod_namespace;
  // What CRI finds its image by. For a `pod_container` it is the image's id, which is the digest of
  // its configuration.
  std::string image;
  // The pod's name for the image or, before containerd 1.7, any of its names.
  std::string specified_image;
};

struct CriImage {
  registry::ContentDigest id;
  // Each has the digest of its target, and no tag.
  std::vector<registry::Reference> digest_names;
};

// A manifest in containerd's content store.
struct StoredManifest {
  registry::ContentDigest digest;
  // The digest of its configuration.
  registry::ContentDigest image_id;
};

// Thread-safe. A call with a `context` is for CRI's namespace, and inherits the deadline and the
// cancellation of `context`.
class ContainerdClient {
 public:
  using Context = grpc::ServerContext;

  explicit ContainerdClient(std::filesystem::path socket_path);

  [[nodiscard]] const std::shared_ptr<grpc::Channel>& get_channel() const { return channel_; }
  // Between two connection attempts gRPC fails calls at once, even if containerd is back by then.
  void wait_for_connection() const;
  [[nodiscard]] std::unique_ptr<grpc::ClientContext> create_call_context(
      const Context& context) const;

  // Returns nullopt if containerd has no container `id`.
  [[nodiscard]] RpcResult<std::optional<Container>> find_container(const Context& context,
                                                                   const std::string& id) const;
  // Fails if the socket is that of another containerd than the one that has created the snapshot
  // `client_key`. After one success, it asks no more.
  [[nodiscard]] RpcResult<void> check_is_snapshot_client(const Context& context,
                                                         const std::string& client_key);
  // Returns a manifest that containerd has pulled: `target` itself or one in that index. With
  // `image_id`, only a manifest with that configuration matches.
  [[nodiscard]] RpcResult<std::optional<StoredManifest>> find_manifest(
      const Context& context, const registry::ContentDigest& target,
      const std::optional<registry::ContentDigest>& image_id = std::nullopt) const;
  // Returns when containerd has stored the blob, or WallTime::min() if it lacks it.
  [[nodiscard]] RpcResult<WallTime> get_creation_time(const Context& context,
                                                      const registry::ContentDigest& digest) const;
  // `image` is an id or a name. The result has no names if CRI does not know it.
  [[nodiscard]] RpcResult<CriImage> find_image(const Context& context,
                                               const std::string& image) const;
  // Returns the ids of the unpacked images whose top chain is `chain_id`.
  [[nodiscard]] RpcResult<std::vector<std::string>> list_image_ids(
      const Context& context, const registry::Digest& chain_id) const;
  // Returns the digests of the manifests of all namespaces, and those of their configurations.
  // They include the images that containerd is still pulling. Each has the earliest time at which
  // containerd has stored one of those manifests.
  [[nodiscard]] RpcResult<std::map<registry::ContentDigest, WallTime>> list_image_digests(
      const std::stop_token& stop_token) const;
  // Whether containerd's garbage collection has waited for 2 s for the end of a Prepare call. Every
  // container's start then waits too.
  [[nodiscard]] bool is_snapshot_lock_blocked() const;

 private:
  // Its code is UNAVAILABLE, since containerd would take that of `status` to describe a snapshot.
  tl::unexpected<grpc::Status> make_call_error(std::string_view subject,
                                               const grpc::Status& status) const;

  const std::filesystem::path socket_path_;
  const std::shared_ptr<grpc::Channel> channel_;
  std::atomic<bool> is_snapshot_client_{false};
};

}  // namespace rackpool::snapshotter
