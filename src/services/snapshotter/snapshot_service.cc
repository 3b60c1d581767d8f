#include "services/snapshotter/snapshot_service.h"

#include <spdlog/spdlog.h>

#include "core/base/errors.h"
#include "services/registry/text.h"

namespace rackpool::snapshotter {
namespace {

constexpr int kMaxListBatchSize = 100;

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
  // CRI ignores the result for a container, and calls Mounts without holding the snapshot lock. So
  // a mount that waits for a registry blocks no other pod.
  if (kind == api::ACTIVE && is_cri_container_key(request.key())) {
    RACKPOOL_TRY(snapshots_.create_snapshot(kind, request));
    if (const auto layers = snapshots_.get_child_layers(request.parent()))
      authorizer_.record_creation(*layers);
    return api::MountList();
  }
  RACKPOOL_ASSIGN(lower_layers, snapshots_.get_child_layers(request.parent()));
  RACKPOOL_ASSIGN(trees, authorizer_.authorize_creation(context, request.key(), lower_layers));
  RACKPOOL_TRY(snapshots_.create_snapshot(kind, request));
  auto mounts = snapshots_.get_snapshot(request.key()).and_then([&](const Snapshot& snapshot) {
    // A rebuild of lost tables downloads layers, as a pull does.
    const ImagePuller::RunningPull pull(puller_, "", {&context, /*holds_snapshot_lock=*/true});
    return mounter_.mount_snapshot(snapshot, trees,
                                   std::bind_front(&Authorizer::describe_tree, &authorizer_,
                                                   std::cref(context), std::cref(snapshot)),
                                   pull.get_stop_token());
  });
  // If the removal fails too, containerd's garbage collection repeats it.
  if (!mounts) std::ignore = snapshots_.remove_snapshot(request.key());
  return mounts;
}

RpcResult<bool> SnapshotService::serve_layer_from_pool(const Context& context,
                                                       const api::CreateRequest& request) {
  const auto chain_id = registry::Digest::parse(get_label(request.labels(), kTargetLabel));
  const auto pull =
      chain_id ? puller_.obtain_pull(*chain_id, parse_image_labels(request.labels()), context)
               : nullptr;
  if (context.IsCancelled()) return tl::unexpected(grpc::Status::CANCELLED);
  if (!pull) {
    return record_fallback(
        request, FallbackReason::no_labels,
        "the pull has no image labels; pull through CRI with disable_snapshot_annotations = false");
  }
  if (!pull->image)
    return record_fallback(request, FallbackReason::pull_failed, pull->image.error().describe());
  if (!pull->has_chain(*chain_id)) {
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
  RACKPOOL_TRY(snapshots_.create_pool_snapshot(request, *chain_id));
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

RpcResult<api::MountList> SnapshotService::get_mounts(const Context& context,
                                                      const std::string& key) {
  RACKPOOL_ASSIGN(snapshot, snapshots_.get_snapshot(key));
  if (snapshot.record.info().kind() == api::COMMITTED)
    return make_rpc_error(grpc::FAILED_PRECONDITION, "snapshot " + key + " is committed");
  RACKPOOL_ASSIGN(trees, authorizer_.authorize_mount(context, snapshot));
  return mounter_.mount_snapshot(snapshot, trees,
                                 std::bind_front(&Authorizer::describe_tree, &authorizer_,
                                                 std::cref(context), std::cref(snapshot)));
}

grpc::Status SnapshotService::Mounts(Context* context, const api::KeyRequest* request,
                                     api::MountList* response) {
  return set_response(get_mounts(*context, request->key()), response);
}

grpc::Status SnapshotService::Commit(Context*, const api::CommitRequest* request, api::Empty*) {
  return get_grpc_status(mounter_.check_lower_layers_were_mounted(request->key()).and_then([&] {
    return snapshots_.commit_snapshot(*request);
  }));
}

grpc::Status SnapshotService::Remove(Context*, const api::KeyRequest* request, api::Empty*) {
  return get_grpc_status(snapshots_.remove_snapshot(request->key()));
}

grpc::Status SnapshotService::Stat(Context*, const api::KeyRequest* request,
                                   api::InfoResponse* response) {
  return set_response(
      snapshots_.get_record(request->key()).map([](const Record& record) { return record.info(); }),
      response->mutable_info());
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
  const auto measure_record = [this](const Record& record) {
    return record.is_pooled() ? api::DiskUsage()
                              : snapshots_.get_directory().measure_data(record.id());
  };
  return set_response(snapshots_.get_record(request->key()).map(measure_record), response);
}

grpc::Status SnapshotService::Cleanup(Context*, const api::Empty*, api::Empty*) {
  collector_.request_collection();
  return get_grpc_status(snapshots_.remove_unused_data());
}

}  // namespace rackpool::snapshotter
