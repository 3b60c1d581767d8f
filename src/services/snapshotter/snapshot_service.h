// containerd's snapshot service, with its remote-snapshotter protocol: when containerd prepares to
// unpack a layer that the pool can serve, Prepare creates a committed snapshot instead and fails
// with ALREADY_EXISTS. containerd then finds that snapshot through List and skips the download.
#pragma once

#include <grpcpp/channel.h>

#include "services/snapshotter/counters.h"
#include "services/snapshotter/image_puller.h"
#include "services/snapshotter/snapshot_store.h"
#include "services/snapshotter/snapshots.grpc.pb.h"

namespace rackpool::snapshotter {

class SnapshotService final : public api::Snapshots::Service {
 public:
  SnapshotService(SnapshotStore& snapshots, ImagePuller& puller,
                  std::shared_ptr<grpc::Channel> containerd_channel, Counters& counters)
      : snapshots_(snapshots),
        puller_(puller),
        containerd_channel_(std::move(containerd_channel)),
        counters_(counters) {}

 private:
  using Context = grpc::ServerContext;

  grpc::Status Prepare(Context* context, const api::CreateRequest* request,
                       api::MountList* response) override;
  grpc::Status View(Context*, const api::CreateRequest* request, api::MountList* response) override;
  grpc::Status Mounts(Context*, const api::KeyRequest* request, api::MountList* response) override;
  grpc::Status Commit(Context*, const api::CommitRequest* request, api::Empty*) override;
  grpc::Status Remove(Context*, const api::KeyRequest* request, api::Empty*) override;
  grpc::Status Stat(Context*, const api::KeyRequest* request, api::InfoResponse* response) override;
  grpc::Status Update(Context*, const api::UpdateRequest* request,
                      api::InfoResponse* response) override;
  grpc::Status List(Context*, const api::ListRequest* request,
                    grpc::ServerWriter<api::InfoList>* writer) override;
  grpc::Status Usage(Context*, const api::KeyRequest* request, api::DiskUsage* response) override;
  grpc::Status Cleanup(Context*, const api::Empty*, api::Empty*) override;

  // Returns whether the pool serves the layer. Otherwise it logs and counts the reason.
  RpcResult<bool> serve_layer_from_pool(const Context& context, const api::CreateRequest& request);
  bool record_fallback(const api::CreateRequest& request, FallbackReason reason,
                       std::string_view cause);
  // Pulls the parent's image again if the node has lost its record.
  RpcResult<api::MountList> create_snapshot(const Context& context, api::Kind kind,
                                            const api::CreateRequest& request);
  // Prepare can only assume that a snapshot is for the latest pull of its layers. This corrects the
  // snapshot `key` if its container belongs to another.
  RpcResult<void> correct_tenant(const Context& context, const std::string& key);
  // If the image of the container `key` has a background pull, waits for it, and then replaces
  // another namespace's chain with that pull's.
  RpcResult<void> apply_background_pull(const Context& context, const std::string& key);
  // Returns the mounts of `key` after both corrections, whose failure it only logs. `may_wait` must
  // be false inside Prepare, where containerd holds its snapshot lock.
  RpcResult<api::MountList> get_tenant_mounts(const Context& context, const std::string& key,
                                              bool may_wait);

  SnapshotStore& snapshots_;
  ImagePuller& puller_;
  const std::shared_ptr<grpc::Channel> containerd_channel_;
  Counters& counters_;
};

}  // namespace rackpool::snapshotter
