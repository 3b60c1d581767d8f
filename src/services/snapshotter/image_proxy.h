// A proxy of CRI's image service. containerd sends a snapshotter neither the credentials nor the
// pod of a pull, so the proxy loads the image into the pool first and then forwards the request.
//
// A pull succeeds only for an image whose every layer RackPool has verified for the tenant. There
// is no fallback after an error: containerd reuses the node's snapshots by the diffIDs that an
// image claims, so it would give an unverified image another tenant's layers. For the same
// reason containerd pulls by digest: a registry could give it another image for the tag.
#pragma once

#include <future>

#include "services/snapshotter/counters.h"
#include "services/snapshotter/cri_images.grpc.pb.h"
#include "services/snapshotter/image_collector.h"
#include "services/snapshotter/image_puller.h"
#include "services/snapshotter/image_tagger.h"

namespace rackpool::snapshotter {

class ImageProxy final : public cri::ImageService::Service {
 public:
  ImageProxy(ImagePuller& puller, ImageCollector& collector, const ContainerdClient& containerd,
             ImageTagger& tagger, std::filesystem::path state_directory, Counters& counters);

 private:
  using Context = grpc::ServerContext;
  using Message = cri::OpaqueMessage;
  using Stub = cri::ImageService::Stub;

  grpc::Status PullImage(Context* context, const cri::PullImageRequest* request,
                         cri::PullImageResponse* response) override;
  grpc::Status ListImages(Context* context, const Message* request, Message* response) override {
    return forward_request(&Stub::ListImages, *context, *request, response);
  }
  grpc::Status ImageStatus(Context* context, const cri::ImageStatusRequest* request,
                           cri::ImageStatusResponse* response) override {
    return forward_request(&Stub::ImageStatus, *context, *request, response);
  }
  grpc::Status RemoveImage(Context* context, const Message* request, Message* response) override;
  grpc::Status ImageFsInfo(Context* context, const Message* request,
                           cri::ImageFsInfoResponse* response) override;

  // The forwarded call inherits the deadline and the cancellation of `context`.
  template <typename Request, typename Response>
  grpc::Status forward_request(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                            Response*),
                               const Context& context, const Request& request, Response* response) {
    containerd_.wait_for_connection();
    return (*stub_.*method)(grpc::ClientContext::FromServerContext(context).get(), request,
                            response);
  }

  // Sets `has_forwarding_failed` if the error is that of containerd's pull.
  RpcResult<cri::PullImageResponse> pull_and_forward(const Context& context,
                                                     cri::PullImageRequest request,
                                                     bool& has_forwarding_failed);
  RpcResult<cri::PullImageResponse> forward_pull(const Context& context,
                                                 const cri::PullImageRequest& request);
  // Returns `pull`, or a new pull if containerd has selected another manifest of the index.
  RpcResult<std::shared_ptr<const Pull>> verify_selected_manifest(
      const Context& context, std::shared_ptr<const Pull> pull,
      const registry::Credentials& credentials, const registry::ContentDigest& image_id);
  // Logs and counts an error.
  template <typename T>
  RpcResult<T> refuse_on_error(Result<T> result);

  ImagePuller& puller_;
  ImageCollector& collector_;
  const ContainerdClient& containerd_;
  ImageTagger& tagger_;
  const std::filesystem::path state_directory_;
  Counters& counters_;
  const std::unique_ptr<Stub> stub_;
  std::mutex mutex_;
  // The pulls that containerd is performing. Guarded by `mutex_`.
  std::map<std::string, std::shared_future<RpcResult<cri::PullImageResponse>>> forwarded_pulls_;
};

}  // namespace rackpool::snapshotter
