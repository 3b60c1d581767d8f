#include "services/snapshotter/authorizer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "core/base/waiting.h"

#include "core/base/errors.h"
#include "services/image/catalog/image_record.h"
#include "services/image/fill/provisional_layer.h"

namespace rackpool::snapshotter {
namespace {

// Any tenant can add names to an image that it has, and each may be that of a slow registry.
constexpr std::size_t kMaxNameCount = 8;
constexpr Duration kVerificationPollInterval = std::chrono::milliseconds(10);

registry::Digest get_top_chain_id(const LowerLayers& layers) {
  return layers.chain_id.value_or(image::get_chain_id({}));
}

// Returns zero if no layer is pooled.
registry::Digest get_pool_chain_id(const LowerLayers& layers) {
  return layers.pool_record ? decode_digest(layers.pool_record->chain_id()) : registry::Digest();
}

// Returns the provisional tree of `record`, an unverified image, if rule 6 lets the snapshot use
// it. A snapshot that has the tree keeps it after a change of `signer_keys`.
std::optional<mount::TreeKey> find_provisional_tree(
    const image::ImageRecord& record, const LowerLayers& layers,
    const std::optional<mount::TreeKey>& mounted_tree, const image::SignerKeys& signer_keys) {
  mount::TreeKey tree{record.tenant, image::get_chain_id(record.layers)};
  if (!layers.local_paths.empty() || record.get_claimed_chain_id() != get_pool_chain_id(layers) ||
      (mounted_tree ? *mounted_tree != tree : !image::has_trusted_index(record, signer_keys))) {
    return std::nullopt;
  }
  return tree;
}

}  // namespace

RpcResult<Authorizer::Trees> Authorizer::authorize_creation(const grpc::ServerContext& context,
                                                            const std::string& key,
                                                            const LowerLayers& layers) {
  const Request request{{&context, /*holds_snapshot_lock=*/true}, layers};
  if (options_.tenant_from_namespace) {
    if (const auto volume = parse_volume_key(key)) return authorize_volume(request, *volume);
    // CRI copies the checkpoint's files into a container whose own image is the base image.
    if (is_checkpoint_key(key)) {
      ++counters_.refused_mount_count;
      return make_rpc_error(grpc::PERMISSION_DENIED,
                            "RackPool restores no container checkpoint, because containerd does "
                            "not tell which namespace reads it");
    }
  }
  return list_holders(request, "");
}

void Authorizer::record_creation(const LowerLayers& layers) {
  if (!options_.tenant_from_namespace)
    store_.record_start(options_.tenant, get_top_chain_id(layers));
}

RpcResult<Authorizer::Trees> Authorizer::authorize_mount(const grpc::ServerContext& context,
                                                         const Snapshot& snapshot) {
  const Request request{{&context}, snapshot.lower_layers, snapshot.record};
  RACKPOOL_ASSIGN(trees, select_trees(request, snapshot.record.info().name()));
  const std::optional<mount::TreeKey>& mounted_tree = request.mounted_tree;
  if (mounted_tree && mounted_tree->chain_id != get_pool_chain_id(request.layers) &&
      (trees.empty() || trees.front() != *mounted_tree)) {
    const ImagePuller::RunningPull wait(puller_, "", request.caller);
    const Status status = store_.wait_until_verified(mounted_tree->tenant, mounted_tree->chain_id,
                                                     wait.get_stop_token());
    // The writable layer outlasts the tree's record, which `down` deletes with its verdict. The
    // verdict matters only if CRI may have read the tree of a tenant other than the container's.
    const bool needs_verdict =
        is_cri_container_key(snapshot.record.info().name()) &&
        std::ranges::count(trees, mounted_tree->tenant, &mount::TreeKey::tenant) == 0;
    if (needs_verdict || !has_error(status, ErrorCode::not_found))
      RACKPOOL_TRY(to_rpc_result(status));
  }
  return std::move(trees);
}

Record::Tree Authorizer::describe_tree(const grpc::ServerContext& context, const Snapshot& snapshot,
                                       const mount::TreeKey& tree) {
  Record::Tree description = snapshot.record.mounted_tree();
  description.set_chain_id(encode_digest(tree.chain_id));
  if (description.tenant() == tree.tenant) return description;
  description.set_tenant(tree.tenant);
  description.clear_removed_manifests();
  const std::string& key = snapshot.record.info().name();
  if (!options_.tenant_from_namespace || !parse_cri_key(key) || is_unpack_key(key))
    return description;
  const registry::Digest chain_id = get_top_chain_id(snapshot.lower_layers);
  for (const auto& records : {store_.find_unverified_images(chain_id, image::Owner::snapshotter),
                              store_.find_leased_images(chain_id, image::Owner::snapshotter)}) {
    for (const image::RecordPointer& record : records) {
      if (record->tenant == tree.tenant && is_image_removed({&context}, *record).value_or(true))
        description.add_removed_manifests(encode_digest(record->manifest_digest));
    }
  }
  return description;
}

RpcResult<Authorizer::Trees> Authorizer::select_trees(const Request& request,
                                                      const std::string& key) {
  const grpc::ServerContext& context = *request.caller.context;
  const std::optional<std::string> client_key = parse_cri_key(key);
  if (options_.tenant_from_namespace && client_key && !is_unpack_key(key)) {
    if (const auto volume = parse_volume_key(key)) return authorize_volume(request, *volume);
    RACKPOOL_ASSIGN(container, containerd_.find_container(context, *client_key));
    if (container) {
      RACKPOOL_ASSIGN(trees, authorize_container(request, *container));
      const bool is_in_pod = container->kind == Container::Kind::pod_container;
      store_.record_start(puller_.get_tenant(is_in_pod ? container->pod_namespace : "").name,
                          get_top_chain_id(request.layers));
      return std::move(trees);
    }
    RACKPOOL_TRY(containerd_.check_is_snapshot_client(context, *client_key));
  }
  return list_holders(request, request.snapshot.mounted_tree().tenant(), is_cri_container_key(key));
}

RpcResult<Authorizer::Trees> Authorizer::authorize_container(const Request& request,
                                                             const Container& container) {
  const Caller& caller = request.caller;
  if (container.kind != Container::Kind::pod_container) {
    // containerd reports no pull that finds all its snapshots. Every pod needs the sandbox image,
    // which must not depend on the credentials of a namespace that has pulled the same layers.
    if (container.kind == Container::Kind::sandbox && request.layers.pool_record) {
      const Tenant tenant = puller_.get_tenant();
      RACKPOOL_ASSIGN(is_held, has_authorization(request, tenant, get_pool_chain_id(request.layers),
                                                 std::nullopt));
      if (!is_held) std::ignore = pull_without_secret(caller, tenant, container.image);
    }
    return list_holders(request, options_.tenant);
  }

  const Tenant tenant = puller_.get_tenant(container.pod_namespace);
  auto trees = find_authorized_trees(request, tenant, &container);
  if (!trees || !trees->empty()) return trees;
  RACKPOOL_ASSIGN(pull,
                  pull_without_secret(caller, tenant, container.image, container.specified_image));
  // While a tag moves, containerd can give a container the layers of another image.
  if (pull) trees = find_authorized_trees(request, tenant, &container);
  return !trees || !trees->empty() ? trees : refuse_mount(tenant, container.image);
}

RpcResult<Authorizer::Trees> Authorizer::authorize_volume(const Request& request,
                                                          const ImageVolume& volume) {
  const Caller& caller = request.caller;
  RACKPOOL_ASSIGN(sandbox, containerd_.find_container(*caller.context, volume.pod_id));
  if (!sandbox) {
    return make_rpc_error(grpc::UNAVAILABLE,
                          "the pod of an image volume has no sandbox container " + volume.pod_id);
  }
  const Tenant tenant = puller_.get_tenant(sandbox->pod_namespace);
  auto trees = find_authorized_trees(request, tenant, nullptr);
  if (!trees || !trees->empty()) return trees;
  RACKPOOL_ASSIGN(manifest, containerd_.find_manifest(*caller.context, volume.target_digest));
  if (manifest) {
    RACKPOOL_ASSIGN(pull, pull_without_secret(caller, tenant, manifest->image_id.to_string()));
    if (pull) trees = find_authorized_trees(request, tenant, nullptr);
  }
  return !trees || !trees->empty() ? trees : refuse_mount(tenant, volume.target_digest.to_string());
}

RpcResult<Authorizer::Trees> Authorizer::find_authorized_trees(const Request& request,
                                                               const Tenant& tenant,
                                                               const Container* container) {
  const registry::Digest chain_id = get_top_chain_id(request.layers);
  std::optional<registry::ContentDigest> image_id;
  std::optional<registry::Repository> repository;
  if (container != nullptr) {
    RACKPOOL_ASSIGN(id, to_rpc_result(registry::ContentDigest::parse(container->image)));
    image_id = id;
    // The kubelet names the image as the pod does, and other clients may repeat its id.
    const auto specified = registry::Reference::parse(container->specified_image);
    if (specified && !registry::ContentDigest::parse(container->specified_image))
      repository = specified->repository;
  }
  const auto is_other_image = [&](const image::RecordPointer& record) {
    return record->tenant != tenant.name || (image_id && record->config_digest != image_id) ||
           has_authorization_ended(request, *record).value_or(true);
  };
  for (std::optional<ImagePuller::RunningPull> wait;;) {
    auto records = store_.find_unverified_images(chain_id, image::Owner::snapshotter);
    std::erase_if(records, is_other_image);
    RACKPOOL_ASSIGN(is_authorized, has_authorization(request, tenant, chain_id, image_id));
    Trees trees;
    for (const image::RecordPointer& record : records) {
      const auto tree = find_provisional_tree(*record, request.layers, request.mounted_tree,
                                              store_.get_options().signer_keys);
      // Another repository may have another signer.
      if (tree && !is_authorized && container != nullptr &&
          repository.value_or(record->reference.repository) == record->reference.repository) {
        trees.push_back(*tree);
      }
    }
    // A verified tree replaces a provisional one that is not mounted yet.
    if (is_authorized || !trees.empty()) add_verified_trees(tenant.name, request.layers, trees);
    if (!trees.empty() || records.empty()) return trees;
    RACKPOOL_TRY(wait_for_verification(request.caller, wait));
  }
}

RpcResult<Authorizer::Trees> Authorizer::list_holders(const Request& request,
                                                      const std::string& preferred_tenant,
                                                      bool is_for_container) {
  const LowerLayers& layers = request.layers;
  if (!layers.pool_record) return Trees();
  const registry::Digest chain_id = get_pool_chain_id(layers);
  auto reference = parse_image_labels(layers.pool_record->info().labels());
  // It keeps its authorisation.
  std::shared_ptr<const Pull> pull;
  bool has_tried_other_images = false;
  for (std::optional<ImagePuller::RunningPull> wait;;) {
    const auto unverified_records =
        store_.find_unverified_images(chain_id, image::Owner::snapshotter);
    std::vector<std::string> tenants;
    for (const auto& record : store_.find_leased_images(chain_id, image::Owner::snapshotter)) {
      if (std::ranges::count(tenants, record->tenant) == 0) tenants.push_back(record->tenant);
    }
    std::ranges::stable_partition(tenants,
                                  [&](const auto& name) { return name == preferred_tenant; });
    Trees trees;
    for (const std::string& tenant : tenants) add_verified_trees(tenant, layers, trees);
    if (!trees.empty()) return trees;
    if (unverified_records.empty()) {
      if (!reference || has_tried_other_images) return trees;
      has_tried_other_images = pull != nullptr;
      pull = pull ? pull_other_image(request.caller, chain_id, *pull)
                  : puller_.pull_image(puller_.get_tenant(), *reference, {}, request.caller);
      continue;
    }
    // Among several claims, a wrong choice would make the container wait for another's registry.
    std::set<std::optional<mount::TreeKey>> claims;
    for (const image::RecordPointer& record : unverified_records)
      claims.insert(find_provisional_tree(*record, layers, request.mounted_tree,
                                          store_.get_options().signer_keys));
    if (request.mounted_tree) claims.erase(std::nullopt);
    if (const auto& tree = claims.empty() ? std::nullopt : *claims.begin();
        is_for_container && claims.size() == 1 && tree) {
      trees.push_back(*tree);
      add_verified_trees(tree->tenant, layers, trees);
      return trees;
    }
    RACKPOOL_TRY(wait_for_verification(request.caller, wait));
  }
}

void Authorizer::add_verified_trees(const std::string& tenant, const LowerLayers& layers,
                                    Trees& trees) const {
  const registry::Digest chain_id = get_pool_chain_id(layers);
  if (const auto confirmed_id = store_.find_confirmed_tree(tenant, chain_id))
    trees.push_back({tenant, *confirmed_id});
  trees.push_back({tenant, chain_id});
}

RpcResult<void> Authorizer::wait_for_verification(const Caller& caller,
                                                  std::optional<ImagePuller::RunningPull>& wait) {
  if (!wait) wait.emplace(puller_, "", caller);
  sleep_unless_stopped(kVerificationPollInterval, wait->get_stop_token());
  if (!wait->get_stop_token().stop_requested()) return {};
  return make_rpc_error(
      grpc::UNAVAILABLE,
      "the image has started from its index and is not verified yet; retry later");
}

RpcResult<bool> Authorizer::is_image_removed(const Caller& caller,
                                             const image::ImageRecord& record) {
  RACKPOOL_ASSIGN(creation_time,
                  containerd_.get_creation_time(
                      *caller.context, record.config_digest.value_or(record.manifest_digest)));
  return puller_.is_image_removed(record, creation_time);
}

RpcResult<bool> Authorizer::has_authorization_ended(const Request& request,
                                                    const image::ImageRecord& record) {
  const Record::Tree& tree = request.snapshot.mounted_tree();
  if (tree.tenant() == record.tenant &&
      std::ranges::count(tree.removed_manifests(), encode_digest(record.manifest_digest)) == 0) {
    return false;
  }
  return is_image_removed(request.caller, record);
}

RpcResult<bool> Authorizer::has_authorization(
    const Request& request, const Tenant& tenant, const registry::Digest& chain_id,
    const std::optional<registry::ContentDigest>& image_id) {
  for (const auto& record : store_.find_leased_images(chain_id, image::Owner::snapshotter)) {
    if (record->tenant != tenant.name || !record->find_chain(chain_id)) continue;
    RACKPOOL_ASSIGN(has_ended, has_authorization_ended(request, *record));
    if (has_ended) continue;
    if (!image_id) return true;
    if (image::get_chain_id(record->layers) != chain_id) continue;
    if (record->config_digest == image_id) return true;
    if (record->config_digest) continue;
    // A migrated record has only the digest of its manifest.
    RACKPOOL_ASSIGN(manifest, containerd_.find_manifest(*request.caller.context,
                                                        record->manifest_digest, image_id));
    if (manifest) return true;
  }
  return false;
}

RpcResult<std::shared_ptr<const Pull>> Authorizer::pull_without_secret(
    const Caller& caller, const Tenant& tenant, const std::string& image,
    const std::string& specified_image, const Pull* failed_pull) {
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
    if (failed_pull != nullptr && failed_pull->reference.repository == name.repository &&
        failed_pull->reference.digest == manifest->digest) {
      continue;
    }
    auto pull = puller_.pull_image(tenant, {name.repository, "", manifest->digest}, {}, caller);
    if (pull->image && pull->image->config_digest == cri_image.id) return pull;
    if (!pull->image) {
      spdlog::warn("tenant {:?} cannot pull {} without a secret: {:?}", tenant.name,
                   pull->reference.to_string(), pull->image.error().describe());
    }
  }
  return nullptr;
}

// A snapshot's labels name the first image of its chain, whose claim may have been rejected since.
// containerd reports no later pull, because that finds all its snapshots.
std::shared_ptr<const Pull> Authorizer::pull_other_image(const Caller& caller,
                                                         const registry::Digest& chain_id,
                                                         const Pull& failed_pull) {
  const auto image_ids =
      containerd_.list_image_ids(*caller.context, chain_id).value_or(std::vector<std::string>());
  for (const std::string& image_id : image_ids | std::views::take(kMaxNameCount)) {
    auto pull = pull_without_secret(caller, puller_.get_tenant(), image_id, "", &failed_pull);
    if (pull && *pull) return std::move(*pull);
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
