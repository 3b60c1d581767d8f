// containerd's snapshot service, with its remote-snapshotter protocol: when containerd prepares to
// unpack a layer that the pool can serve, Prepare creates a committed snapshot instead and fails
// with ALREADY_EXISTS. containerd then finds that snapshot through List and skips the download.
#pragma once

#include "services/snapshotter/authorizer.h"
#include "services/snapshotter/image_collector.h"
#include "services/snapshotter/snapshot_mounter.h"
#include "services/snapshotter/snapshots.grpc.pb.h"

namespace rackpool::snapshotter {

class SnapshotService final : public api::Snapshots::Service {
 public:
  SnapshotService(SnapshotStore& snapshots, SnapshotMounter& mounter, ImagePuller& puller,
                  Authorizer& authorizer, ImageCollector& collector, Counters& counters)
      : snapshots_(snapshots),
        mounter_(mounter),
        puller_(puller),
        authorizer_(authorizer),
        collector_(collector),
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
  RpcResult<api::MountList> create_snapshot(const Context& context, api::Kind kind,
                                            const api::CreateRequest& request);
  RpcResult<api::MountList> get_mounts(const Context& context, const std::string& key);

  SnapshotStore& snapshots_;
  SnapshotMounter& mounter_;
  ImagePuller& puller_;
  Authorizer& authorizer_;
  ImageCollector& collector_;
  Counters& counters_;
};

}  // namespace rackpool::snapshotter
