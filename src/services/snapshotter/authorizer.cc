#include "services/snapshotter/authorizer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/errors.h"
#include "services/image/catalog/image_record.h"

namespace rackpool::snapshotter {
namespace {

// Any tenant can add names to an image that it has, and each may be that of a slow registry.
constexpr std::size_t kMaxNameCount = 8;

registry::Digest get_top_chain_id(const LowerLayers& layers) {
  return layers.chain_id.value_or(image::get_chain_id({}));
}

}  // namespace

RpcResult<Authorizer::Tenants> Authorizer::authorize_creation(const grpc::ServerContext& context,
                                                              const std::string& key,
                                                              const LowerLayers& layers) {
  const Caller caller{&context, /*holds_snapshot_lock=*/true};
  if (options_.tenant_from_namespace) {
    if (const auto volume = parse_volume_key(key))
      return authorize_volume(caller, *volume, layers, "");
    // CRI copies the checkpoint's files into a container whose own image is the base image.
    if (is_checkpoint_key(key)) {
      ++counters_.refused_mount_count;
      return make_rpc_error(grpc::PERMISSION_DENIED,
                            "RackPool restores no container checkpoint, because containerd does "
                            "not tell which namespace reads it");
    }
  }
  return list_holders(caller, layers, "");
}

RpcResult<Authorizer::Tenants> Authorizer::authorize_mount(const grpc::ServerContext& context,
                                                           const Snapshot& snapshot) {
  const Caller caller{&context};
  const auto& [record, layers] = snapshot;
  const std::string& key = record.info().name();
  const std::string& mounted_tenant = record.mounted_tree().tenant();
  const std::optional<std::string> client_key = parse_cri_key(key);
  if (options_.tenant_from_namespace && client_key && !is_unpack_key(key)) {
    if (const auto volume = parse_volume_key(key))
      return authorize_volume(caller, *volume, layers, mounted_tenant);
    RACKPOOL_ASSIGN(container, containerd_.find_container(context, *client_key));
    if (container) return authorize_container(caller, *container, layers, mounted_tenant);
    RACKPOOL_TRY(containerd_.check_is_snapshot_client(context, *client_key));
  }
  return list_holders(caller, layers, mounted_tenant);
}

RpcResult<Authorizer::Tenants> Authorizer::authorize_container(const Caller& caller,
                                                               const Container& container,
                                                               const LowerLayers& layers,
                                                               const std::string& mounted_tenant) {
  if (container.kind != Container::Kind::pod_container) {
    // containerd reports no pull that finds all its snapshots. Every pod needs the sandbox image,
    // which must not depend on the credentials of a namespace that has pulled the same layers.
    if (container.kind == Container::Kind::sandbox && layers.pool_record) {
      const Tenant tenant = puller_.get_tenant();
      RACKPOOL_ASSIGN(
          is_held, has_authorization(caller, tenant, decode_digest(layers.pool_record->chain_id()),
                                     std::nullopt, mounted_tenant));
      if (!is_held) std::ignore = pull_without_secret(caller, tenant, container.image);
    }
    return list_holders(caller, layers, options_.tenant);
  }
  const Tenant tenant = puller_.get_tenant(container.pod_namespace);
  const registry::Digest chain_id = get_top_chain_id(layers);
  RACKPOOL_ASSIGN(image_id, to_rpc_result(registry::ContentDigest::parse(container.image)));
  RACKPOOL_ASSIGN(is_authorized,
                  has_authorization(caller, tenant, chain_id, image_id, mounted_tenant));
  if (is_authorized) return Tenants{tenant.name};
  RACKPOOL_ASSIGN(pull,
                  pull_without_secret(caller, tenant, container.image, container.specified_image));
  // While a tag moves, containerd can give a container the layers of another image.
  if (pull && pull->image->chain_id == chain_id) return Tenants{tenant.name};
  return refuse_mount(tenant, container.image);
}

RpcResult<Authorizer::Tenants> Authorizer::authorize_volume(const Caller& caller,
                                                            const ImageVolume& volume,
                                                            const LowerLayers& layers,
                                                            const std::string& mounted_tenant) {
  RACKPOOL_ASSIGN(sandbox, containerd_.find_container(*caller.context, volume.pod_id));
  if (!sandbox) {
    return make_rpc_error(grpc::UNAVAILABLE,
                          "the pod of an image volume has no sandbox container " + volume.pod_id);
  }
  const Tenant tenant = puller_.get_tenant(sandbox->pod_namespace);
  const registry::Digest chain_id = get_top_chain_id(layers);
  RACKPOOL_ASSIGN(is_authorized,
                  has_authorization(caller, tenant, chain_id, std::nullopt, mounted_tenant));
  if (is_authorized) return Tenants{tenant.name};
  RACKPOOL_ASSIGN(manifest, containerd_.find_manifest(*caller.context, volume.target_digest));
  if (manifest) {
    RACKPOOL_ASSIGN(pull, pull_without_secret(caller, tenant, manifest->image_id.to_string()));
    if (pull && pull->image->chain_id == chain_id) return Tenants{tenant.name};
  }
  return refuse_mount(tenant, volume.target_digest.to_string());
}

Authorizer::Tenants Authorizer::list_holders(const Caller& caller, const LowerLayers& layers,
                                             const std::string& preferred_tenant) {
  if (!layers.pool_record) return {};
  const registry::Digest chain_id = decode_digest(layers.pool_record->chain_id());
  Tenants tenants;
  for (const auto& record : store_.find_leased_images(chain_id, image::Owner::snapshotter)) {
    if (std::ranges::count(tenants, record->tenant) == 0) tenants.push_back(record->tenant);
  }
  std::ranges::stable_partition(tenants,
                                [&](const auto& name) { return name == preferred_tenant; });
  const auto reference = parse_image_labels(layers.pool_record->info().labels());
  if (tenants.empty() && reference &&
      puller_.pull_image(puller_.get_tenant(), *reference, {}, caller)->has_chain(chain_id)) {
    tenants.push_back(options_.tenant);
  }
  return tenants;
}

RpcResult<bool> Authorizer::has_authorization(
    const Caller& caller, const Tenant& tenant, const registry::Digest& chain_id,
    const std::optional<registry::ContentDigest>& image_id, const std::string& mounted_tenant) {
  for (const auto& record : store_.find_leased_images(chain_id, image::Owner::snapshotter)) {
    if (record->tenant != tenant.name || !record->find_chain(chain_id)) continue;
    if (tenant.name != mounted_tenant && puller_.is_image_removed(*record)) continue;
    if (!image_id) return true;
    if (image::get_chain_id(record->layers) != chain_id) continue;
    if (record->config_digest == image_id) return true;
    if (record->config_digest) continue;
    // A migrated record has only the digest of its manifest.
    RACKPOOL_ASSIGN(manifest,
                    containerd_.find_manifest(*caller.context, record->manifest_digest, image_id));
    if (manifest) return true;
  }
  return false;
}

RpcResult<std::shared_ptr<const Pull>> Authorizer::pull_without_secret(
    const Caller& caller, const Tenant& tenant, const std::string& image,
    const std::string& specified_image) {
  RACKPOOL_ASSIGN(cri_image, containerd_.find_image(*caller.context, image));
  std::vector<registry::Reference>& names = cri_image.digest_names;
  if (const auto specified = registry::Reference::parse(specified_image)) {
    std::ranges::stable_partition(
        names, [&](const auto& name) { return name.repository == specified->repository; });
  }
  if (names.size() > kMaxNameCount) names.resize(kMaxNameCount);
  for (const registry::Reference& name : names) {
    if (!name.digest) continue;
    RACKPOOL_ASSIGN(manifest,
                    containerd_.find_manifest(*caller.context, *name.digest, cri_image.id));
    if (!manifest) continue;
    auto pull = puller_.pull_image(tenant, {name.repository, "", manifest->digest}, {}, caller);
    if (pull->image && pull->image->config_digest == cri_image.id) return pull;
    if (!pull->image) {
      spdlog::warn("tenant {:?} cannot pull {} without a secret: {:?}", tenant.name,
                   pull->reference.to_string(), pull->image.error().describe());
    }
  }
  return nullptr;
}

tl::unexpected<grpc::Status> Authorizer::refuse_mount(const Tenant& tenant,
                                                      const std::string& image) {
  ++counters_.refused_mount_count;
  const std::string message = concatenate(
      "tenant ", tenant.name, " is not authorised for image ", image,
      " on this node: it has not pulled the image through RackPool's proxy, and no registry has "
      "served it without a pull secret. Use imagePullPolicy Always");
  spdlog::warn("refused a mount: {:?}", message);
  return make_rpc_error(grpc::PERMISSION_DENIED, message);
}

}  // namespace rackpool::snapshotter
