// gRPC services that obtain their implementation in each call, so that a server can accept
// connections before the implementation exists.
#pragma once

#include <atomic>
#include <functional>

#include "services/snapshotter/cri_images.grpc.pb.h"
#include "services/snapshotter/grpc_status.h"
#include "services/snapshotter/snapshot_keys.h"
#include "services/snapshotter/snapshots.grpc.pb.h"

namespace rackpool::snapshotter {

template <typename Service>
class LazyService : public Service {
 public:
  // `open_service` must be thread-safe. Its error becomes the status of the call. A call that
  // fails with INTERNAL sets `has_failed_call`.
  LazyService(std::function<RpcResult<Service*>()> open_service, std::atomic<bool>& has_failed_call)
      : open_service_(std::move(open_service)), has_failed_call_(has_failed_call) {}

 protected:
  template <typename Method, typename... Arguments>
  grpc::Status delegate_call(Method method, Arguments... arguments) {
    const RpcResult<Service*> service = open_service_();
    grpc::Status status = service ? std::invoke(method, *service, arguments...) : service.error();
    if (status.error_code() == grpc::INTERNAL) has_failed_call_ = true;
    return status;
  }

 private:
  const std::function<RpcResult<Service*>()> open_service_;
  std::atomic<bool>& has_failed_call_;
};

#define RACKPOOL_DELEGATE_RPC(Method, Request, Response)                    \
  grpc::Status Method(grpc::ServerContext* context, const Request* request, \
                      std::add_pointer_t<Response> response) override {     \
    return delegate_call(&Interface::Method, context, request, response);   \
  }

class LazySnapshotService final : public LazyService<api::Snapshots::Service> {
 public:
  using Interface = api::Snapshots::Service;
  using LazyService::LazyService;

 private:
  RACKPOOL_DELEGATE_RPC(Prepare, api::CreateRequest, api::MountList)
  RACKPOOL_DELEGATE_RPC(View, api::CreateRequest, api::MountList)
  RACKPOOL_DELEGATE_RPC(Mounts, api::KeyRequest, api::MountList)
  RACKPOOL_DELEGATE_RPC(Commit, api::CommitRequest, api::Empty)
  RACKPOOL_DELEGATE_RPC(Remove, api::KeyRequest, api::Empty)
  RACKPOOL_DELEGATE_RPC(Stat, api::KeyRequest, api::InfoResponse)
  RACKPOOL_DELEGATE_RPC(Update, api::UpdateRequest, api::InfoResponse)
  RACKPOOL_DELEGATE_RPC(List, api::ListRequest, grpc::ServerWriter<api::InfoList>)
  RACKPOOL_DELEGATE_RPC(Usage, api::KeyRequest, api::DiskUsage)
  RACKPOOL_DELEGATE_RPC(Cleanup, api::Empty, api::Empty)
};

class LazyImageService final : public LazyService<runtime::v1::ImageService::Service> {
 public:
  using Interface = runtime::v1::ImageService::Service;
  using LazyService::LazyService;

 private:
  RACKPOOL_DELEGATE_RPC(ListImages, runtime::v1::OpaqueMessage, runtime::v1::OpaqueMessage)
  RACKPOOL_DELEGATE_RPC(ImageStatus, runtime::v1::ImageStatusRequest,
                        runtime::v1::ImageStatusResponse)
  RACKPOOL_DELEGATE_RPC(PullImage, runtime::v1::PullImageRequest, runtime::v1::PullImageResponse)
  RACKPOOL_DELEGATE_RPC(RemoveImage, runtime::v1::OpaqueMessage, runtime::v1::OpaqueMessage)
  RACKPOOL_DELEGATE_RPC(ImageFsInfo, runtime::v1::OpaqueMessage, runtime::v1::ImageFsInfoResponse)
};

#undef RACKPOOL_DELEGATE_RPC

}  // namespace rackpool::snapshotter
