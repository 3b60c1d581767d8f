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
#pragma once

#include "services/snapshotter/counters.h"
#include "services/snapshotter/image_puller.h"
#include "services/snapshotter/snapshot_store.h"

namespace rackpool::snapshotter {

// Thread-safe.
class Authorizer {
 public:
  // The tenants whose trees may provide a snapshot's pooled layers, in the order to try them.
  using Tenants = std::vector<std::string>;

  Authorizer(const image::Store& store, ImagePuller& puller, ContainerdClient& containerd,
             const Options& options, Counters& counters)
      : store_(store),
        puller_(puller),
        containerd_(containerd),
        options_(options),
        counters_(counters) {}

  // For Prepare or View of the snapshot `key` above `layers`.
  [[nodiscard]] RpcResult<Tenants> authorize_creation(const grpc::ServerContext& context,
                                                      const std::string& key,
                                                      const LowerLayers& layers);
  // For Mounts.
  [[nodiscard]] RpcResult<Tenants> authorize_mount(const grpc::ServerContext& context,
                                                   const Snapshot& snapshot);

 private:
  // `mounted_tenant` is that of the snapshot's `mounted_tree`, or empty. It keeps its access to
  // that snapshot after the image's removal.
  RpcResult<Tenants> authorize_container(const Caller& caller, const Container& container,
                                         const LowerLayers& layers,
                                         const std::string& mounted_tenant);
  RpcResult<Tenants> authorize_volume(const Caller& caller, const ImageVolume& volume,
                                      const LowerLayers& layers, const std::string& mounted_tenant);
  // Returns the tenants that hold the pooled layers: `preferred_tenant`, and then the others,
  // latest pull first. If there is none, it pulls the image that the pool snapshot's labels name.
  Tenants list_holders(const Caller& caller, const LowerLayers& layers,
                       const std::string& preferred_tenant);

  // Whether `tenant` has an authorisation with the chain `chain_id`. With `image_id`, that must be
  // its top chain, and `image_id` its configuration.
  RpcResult<bool> has_authorization(const Caller& caller, const Tenant& tenant,
                                    const registry::Digest& chain_id,
                                    const std::optional<registry::ContentDigest>& image_id,
                                    const std::string& mounted_tenant);
  // Pulls `image` by its names until one succeeds, starting with the repository of
  // `specified_image`. Returns that pull, or null.
  RpcResult<std::shared_ptr<const Pull>> pull_without_secret(
      const Caller& caller, const Tenant& tenant, const std::string& image,
      const std::string& specified_image = "");
  // Logs and counts the error. It names no repository, because the pod's events show it.
  tl::unexpected<grpc::Status> refuse_mount(const Tenant& tenant, const std::string& image);

  const image::Store& store_;
  ImagePuller& puller_;
  ContainerdClient& containerd_;
  const Options& options_;
  Counters& counters_;
};

}  // namespace rackpool::snapshotter
