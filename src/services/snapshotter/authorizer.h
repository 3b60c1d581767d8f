// Decides which tenant may mount a snapshot. containerd runs any image of the node for any pod, and
// shares snapshots between all images that claim the same layers.
//
// 1. A pod's container needs an authorisation of its namespace for a manifest that has the
//    container's configuration and exactly the snapshot's layers. An image volume needs only the
//    layers. It does not matter whether they are pooled or local.
// 2. A namespace without one gets it if it can pull the image without a secret of its own.
// 3. containerd knows a snapshot's container only at the Mounts call of its start. The earlier
//    calls are containerd's own reads, whose results reach no container that is refused. An image
//    volume is checked at its creation, when its pod exists already.
// 4. A failed lookup refuses the mount.
// 5. The operator chooses the sandbox image and the images of other clients, so they need none.
// 6. An image that is not verified yet only claims its layers (image/fill/provisional_layer.h). It
//    authorises only its tenant's containers, on its own provisional tree. Everything else waits
//    for the verification. Because of the reads of rule 3, a snapshot also changes its tree only
//    once both trees are verified.
#pragma once

#include "services/snapshotter/counters.h"
#include "services/snapshotter/image_puller.h"
#include "services/snapshotter/snapshot_store.h"

namespace rackpool::snapshotter {

// Thread-safe.
class Authorizer {
 public:
  // The trees that may provide a snapshot's pooled layers, in the order to try them.
  using Trees = std::vector<mount::TreeKey>;

  Authorizer(image::Store& store, ImagePuller& puller, ContainerdClient& containerd,
             const Options& options, Counters& counters)
      : store_(store),
        puller_(puller),
        containerd_(containerd),
        options_(options),
        counters_(counters) {}

  // For Prepare or View of the snapshot `key` above `layers`.
  [[nodiscard]] RpcResult<Trees> authorize_creation(const grpc::ServerContext& context,
                                                    const std::string& key,
                                                    const LowerLayers& layers);
  // For Prepare of a container. Without tenants by namespace, that counts as its start, because no
  // Mounts call looks the container up.
  void record_creation(const LowerLayers& layers);
  // For Mounts.
  [[nodiscard]] RpcResult<Trees> authorize_mount(const grpc::ServerContext& context,
                                                 const Snapshot& snapshot);
  // Returns what `snapshot` stores when it gets `tree`.
  [[nodiscard]] Record::Tree describe_tree(const grpc::ServerContext& context,
                                           const Snapshot& snapshot, const mount::TreeKey& tree);

 private:
  // What a call asks for.
  struct Request {
    Caller caller;
    const LowerLayers& layers;
    // Empty for a snapshot that does not exist yet.
    Record snapshot;
    std::optional<mount::TreeKey> mounted_tree = get_mounted_tree(snapshot);
  };

  RpcResult<Trees> select_trees(const Request& request, const std::string& key);
  RpcResult<Trees> authorize_container(const Request& request, const Container& container);
  RpcResult<Trees> authorize_volume(const Request& request, const ImageVolume& volume);
  // Returns no tree if `tenant` has no authorisation. `container` is null for an image volume.
  RpcResult<Trees> find_authorized_trees(const Request& request, const Tenant& tenant,
                                         const Container* container);
  // Returns the trees of the tenants that hold the pooled layers: `preferred_tenant`, and then the
  // others, latest pull first. If there is none, it pulls the image that the pool snapshot's labels
  // name, and then containerd's other images of that chain. With `is_for_container`, a container's
  // authorisation will follow.
  RpcResult<Trees> list_holders(const Request& request, const std::string& preferred_tenant,
                                bool is_for_container = false);
  // Appends the trees of a tenant that holds the pooled layers.
  void add_verified_trees(const std::string& tenant, const LowerLayers& layers, Trees& trees) const;
  // Sleeps before the next look at a verification. Fails if the caller must stop waiting.
  RpcResult<void> wait_for_verification(const Caller& caller,
                                        std::optional<ImagePuller::RunningPull>& wait);
  // Whether containerd has removed the image since the pull of `record`.
  RpcResult<bool> is_image_removed(const Caller& caller, const image::ImageRecord& record);
  // Whether `record` no longer authorises the request. A snapshot that had its tenant's tree before
  // the image's removal keeps its access.
  RpcResult<bool> has_authorization_ended(const Request& request, const image::ImageRecord& record);
  // Whether `tenant` has an authorisation with the chain `chain_id`. With `image_id`, that must be
  // its top chain, and `image_id` its configuration.
  RpcResult<bool> has_authorization(const Request& request, const Tenant& tenant,
                                    const registry::Digest& chain_id,
                                    const std::optional<registry::ContentDigest>& image_id);
  // Pulls `image` by its names until one succeeds, starting with the repository of
  // `specified_image`, and skipping the manifest of `failed_pull`. Returns that pull, or null.
  RpcResult<std::shared_ptr<const Pull>> pull_without_secret(
      const Caller& caller, const Tenant& tenant, const std::string& image,
      const std::string& specified_image = "", const Pull* failed_pull = nullptr);
  // Pulls one of containerd's images whose top chain is `chain_id`, other than that of
  // `failed_pull`. Returns that pull, or null.
  std::shared_ptr<const Pull> pull_other_image(const Caller& caller,
                                               const registry::Digest& chain_id,
                                               const Pull& failed_pull);
  // Logs and counts the error. It names no repository, because the pod's events show it.
  tl::unexpected<grpc::Status> refuse_mount(const Tenant& tenant, const std::string& image);

  image::Store& store_;
  ImagePuller& puller_;
  ContainerdClient& containerd_;
  const Options& options_;
  Counters& counters_;
};

}  // namespace rackpool::snapshotter
