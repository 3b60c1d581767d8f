#include "services/snapshotter/snapshot_service.h"

#include <spdlog/spdlog.h>

#include "core/base/errors.h"
#include "services/registry/text.h"
#include "services/snapshotter/pod_lookup.h"

namespace rackpool::snapshotter {
namespace {

// An image's layer annotations can set these two labels, so they only say what to pull. Access is
// decided by the registry, and the chain id is computed from the pulled bytes.
constexpr const char* kImageLabel = "containerd.io/snapshot/cri.image-ref";
constexpr const char* kManifestLabel = "containerd.io/snapshot/cri.manifest-digest";

constexpr int kMaxListBatchSize = 100;
constexpr std::chrono::milliseconds kCancellationPollInterval{100};

std::string get_label(const auto& request, const char* name) {
  const auto label = request.labels().find(name);
  return label == request.labels().end() ? "" : label->second;
}

std::optional<registry::Reference> parse_image_labels(const auto& request) {
  const auto reference = registry::Reference::parse(get_label(request, kImageLabel));
  const auto manifest_digest = registry::ContentDigest::parse(get_label(request, kManifestLabel));
  if (!reference || !manifest_digest) return std::nullopt;
  return registry::Reference{reference->repository, reference->tag, *manifest_digest};
}

// containerd sends one filter only, `labels."containerd.io/snapshot.ref"==CHAIN_ID,parent=="NAME"`,
// and checks each result against it again. Returns its CHAIN_ID.
std::optional<registry::Digest> parse_target_filter(const api::ListRequest& request) {
  const std::string prefix = concatenate("labels.\"", kTargetLabel, "\"==");
  if (request.filters_size() != 1 || !request.filters(0).starts_with(prefix)) return std::nullopt;
  const std::string text = request.filters(0).substr(prefix.size());
  const auto target = registry::Digest::parse(text.substr(0, text.find(',')));
  return target ? std::optional(*target) : std::nullopt;
}

}  // namespace

grpc::Status SnapshotService::Prepare(Context* context, const api::CreateRequest* request,
                                      api::MountList* response) {
  if (is_unpack_key(request->key())) {
    const RpcResult<bool> is_served = serve_layer_from_pool(*context, *request);
    if (!is_served) return is_served.error();
    if (*is_served) return {grpc::ALREADY_EXISTS, "the pool serves this layer"};
  }
  return set_response(create_snapshot(*context, api::ACTIVE, *request), response);
}

RpcResult<api::MountList> SnapshotService::create_snapshot(const Context& context, api::Kind kind,
                                                           const api::CreateRequest& request) {
  auto mounts = snapshots_.create_snapshot(kind, request);
  // containerd mounts an image volume without a Mounts call, but its pod exists already.
  if (mounts && parse_volume_pod_id(request.key()))
    return get_tenant_mounts(context, request.key(), /*may_wait=*/false);
  if (mounts) return mounts;
  const auto ancestor = snapshots_.find_pool_snapshot(request.parent());
  if (!ancestor) return mounts;
  const auto reference = parse_image_labels(ancestor->first);
  if (!reference || !puller_.restore_image(ancestor->second, *reference, context)) return mounts;
  return snapshots_.create_snapshot(kind, request);
}

RpcResult<bool> SnapshotService::serve_layer_from_pool(const Context& context,
                                                       const api::CreateRequest& request) {
  const auto chain_id = registry::Digest::parse(get_label(request, kTargetLabel));
  const auto pull = chain_id ? puller_.obtain_pull(*chain_id, parse_image_labels(request), context,
                                                   containerd_channel_)
                             : nullptr;
  if (context.IsCancelled()) return tl::unexpected(grpc::Status::CANCELLED);
  if (!pull) {
    return record_fallback(
        request, FallbackReason::no_labels,
        "the pull has no image labels; pull through CRI with disable_snapshot_annotations = false");
  }
  if (pull->is_cancelled) {
    // containerd unpacks the image above this snapshot, whose tenant would refetch its layers.
    const auto ancestor = snapshots_.find_pool_snapshot(request.parent());
    if (ancestor && !puller_.is_node_chain(ancestor->second))
      puller_.start_background_pull(pull->reference);
  }
  if (!pull->image)
    return record_fallback(request, FallbackReason::pull_failed, pull->image.error().describe());
  const auto chain = pull->find_chain(*chain_id);
  if (!chain) {
    return record_fallback(
        request, FallbackReason::wrong_labels,
        "the labelled image " + pull->reference.to_string() + " has no such layer");
  }
  if (!pull->capacity_status) {
    const bool is_full = has_error(pull->capacity_status, ErrorCode::full);
    return record_fallback(request,
                           is_full ? FallbackReason::pool_full : FallbackReason::pool_unavailable,
                           pull->capacity_status.error().describe());
  }
  RACKPOOL_ASSIGN(has_collision, to_rpc_result(puller_.has_inode_collision(*pull)));
  if (has_collision) {
    return record_fallback(request, FallbackReason::inode_collision,
                           "hard-linked files of two layers have the same inode number");
  }
  RACKPOOL_TRY(snapshots_.create_pool_snapshot(request, *chain));
  ++counters_.pool_layer_count;
  return true;
}

bool SnapshotService::record_fallback(const api::CreateRequest& request, FallbackReason reason,
                                      std::string_view cause) {
  const auto index = static_cast<std::size_t>(reason);
  ++counters_.fallback_layer_counts[index];
  spdlog::warn("containerd unpacks {} itself ({}): {}", registry::quote_text(request.key()),
               kFallbackReasonNames[index], cause);
  return false;
}

grpc::Status SnapshotService::View(Context* context, const api::CreateRequest* request,
                                   api::MountList* response) {
  return set_response(create_snapshot(*context, api::VIEW, *request), response);
}

RpcResult<void> SnapshotService::correct_tenant(const Context& context, const std::string& key) {
  const auto mounted_chain = snapshots_.find_replaceable_chain(key);
  const auto ancestor = snapshots_.find_pool_snapshot(key);
  if (!mounted_chain || !ancestor) return {};
  const OwnedChain& pool_chain = ancestor->second;
  std::vector<OwnedChain> chains = puller_.list_namespace_chains(mounted_chain->chain_id);
  if (!pool_chain.is_for_namespace) chains.push_back(pool_chain);
  std::erase_if(chains, [&](const auto& chain) { return chain.tenant == mounted_chain->tenant; });
  if (chains.empty()) return {};
  const auto container = find_pod_container(containerd_channel_, context, key);
  if (!container) return {};
  const auto chain = std::ranges::find_if(chains, [&](const OwnedChain& candidate) {
    return container->is_sandbox
               ? !candidate.is_for_namespace
               : candidate.is_for_namespace && candidate.tenant == container->pod_namespace;
  });
  return chain == chains.end() ? RpcResult<void>() : snapshots_.replace_mounted_chain(key, *chain);
}

RpcResult<void> SnapshotService::apply_background_pull(const Context& context,
                                                       const std::string& key) {
  const auto mounted_chain = snapshots_.find_replaceable_chain(key);
  if (!mounted_chain || puller_.is_node_chain(*mounted_chain)) return {};
  RACKPOOL_ASSIGN(info, snapshots_.get_info(key));
  RACKPOOL_ASSIGN(top_layer, snapshots_.get_info(info.parent()));
  const auto reference = parse_image_labels(top_layer);
  if (!reference) return {};
  const std::shared_future<void> pull = puller_.find_background_pull(*reference);
  if (!pull.valid()) return {};
  const auto container = find_pod_container(containerd_channel_, context, key);
  if (!container || (!container->is_sandbox && container->pod_namespace == mounted_chain->tenant))
    return {};
  while (pull.wait_for(kCancellationPollInterval) != std::future_status::ready) {
    if (context.IsCancelled()) return tl::unexpected(grpc::Status::CANCELLED);
  }
  const auto ancestor = snapshots_.find_pool_snapshot(key);
  if (!ancestor || !puller_.is_node_chain(ancestor->second)) return {};
  return snapshots_.replace_mounted_chain(key, ancestor->second);
}

RpcResult<api::MountList> SnapshotService::get_tenant_mounts(const Context& context,
                                                             const std::string& key,
                                                             bool may_wait) {
  auto result = correct_tenant(context, key);
  if (result && may_wait) result = apply_background_pull(context, key);
  if (!result) {
    spdlog::warn("cannot change the tenant of {}: {}", registry::quote_text(key),
                 result.error().error_message());
  }
  return snapshots_.get_mounts(key);
}

grpc::Status SnapshotService::Mounts(Context* context, const api::KeyRequest* request,
                                     api::MountList* response) {
  return set_response(get_tenant_mounts(*context, request->key(), /*may_wait=*/true), response);
}

grpc::Status SnapshotService::Commit(Context*, const api::CommitRequest* request, api::Empty*) {
  return get_grpc_status(snapshots_.commit_snapshot(*request));
}

grpc::Status SnapshotService::Remove(Context*, const api::KeyRequest* request, api::Empty*) {
  return get_grpc_status(snapshots_.remove_snapshot(request->key()));
}

grpc::Status SnapshotService::Stat(Context*, const api::KeyRequest* request,
                                   api::InfoResponse* response) {
  return set_response(snapshots_.get_info(request->key()), response->mutable_info());
}

grpc::Status SnapshotService::Update(Context*, const api::UpdateRequest* request,
                                     api::InfoResponse* response) {
  return set_response(snapshots_.update_labels(*request), response->mutable_info());
}

grpc::Status SnapshotService::List(Context*, const api::ListRequest* request,
                                   grpc::ServerWriter<api::InfoList>* writer) {
  api::InfoList batch;
  for (api::Info& info : snapshots_.list_snapshots(parse_target_filter(*request))) {
    if (batch.info_size() == kMaxListBatchSize) {
      if (!writer->Write(batch)) return grpc::Status::CANCELLED;
      batch.Clear();
    }
    *batch.add_info() = std::move(info);
  }
  writer->WriteLast(batch, {});
  return grpc::Status::OK;
}

grpc::Status SnapshotService::Usage(Context*, const api::KeyRequest* request,
                                    api::DiskUsage* response) {
  return set_response(snapshots_.measure_usage(request->key()), response);
}

grpc::Status SnapshotService::Cleanup(Context*, const api::Empty*, api::Empty*) {
  puller_.release_all_unused_images();
  return get_grpc_status(snapshots_.remove_unused_data());
}

}  // namespace rackpool::snapshotter
