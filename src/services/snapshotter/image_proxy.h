// A proxy of CRI's image service. containerd sends a snapshotter neither the credentials nor the
// pod of a pull, so the proxy loads the image into the pool first and then forwards the request.
//
// A pull succeeds only for an image whose every layer RackPool has verified for the tenant. There
// is no fallback after an error: containerd reuses the node's snapshots by the diffIDs that an
// image claims, so it would give an unverified image another tenant's layers. For the same
// reason containerd pulls by digest: a registry could give it another image for the tag.
#pragma once

#include <grpcpp/channel.h>

#include <future>

#include "services/snapshotter/counters.h"
#include "services/snapshotter/cri_images.grpc.pb.h"
#include "services/snapshotter/image_puller.h"
#include "services/snapshotter/image_tagger.h"

namespace rackpool::snapshotter {

class ImageProxy final : public cri::ImageService::Service {
 public:
  ImageProxy(SnapshotStore& snapshots, ImagePuller& puller, registry::Client& registry_client,
             const Options& options, std::filesystem::path state_directory, Counters& counters);

  // To containerd.
  [[nodiscard]] const std::shared_ptr<grpc::Channel>& get_channel() const { return channel_; }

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
    wait_for_containerd();
    return (*containerd_.*method)(grpc::ClientContext::FromServerContext(context).get(), request,
                                  response);
  }

  void wait_for_containerd();
  RpcResult<cri::PullImageResponse> pull_and_forward(const Context& context,
                                                     cri::PullImageRequest request);
  RpcResult<cri::PullImageResponse> forward_pull(const Context& context,
                                                 const cri::PullImageRequest& request);
  RpcResult<void> reassign_snapshots(const Pull& pull);
  // Returns the top chain id of each image of CRI, or nullopt after any error. Requires
  // ImageTagger::lock_for_removal.
  std::optional<std::set<registry::Digest>> list_image_chain_ids(const Context& context);
  RpcResult<registry::Digest> fetch_chain_id(const Context& context, const std::string& image_id);
  // Logs and counts an error.
  template <typename T>
  RpcResult<T> refuse_on_error(Result<T> result);

  SnapshotStore& snapshots_;
  ImagePuller& puller_;
  registry::Client& registry_client_;
  const Options& options_;
  const std::filesystem::path state_directory_;
  Counters& counters_;
  const std::shared_ptr<grpc::Channel> channel_;
  const std::unique_ptr<Stub> containerd_;
  ImageTagger tagger_;
  // The cache of `list_image_chain_ids`, by image id.
  std::map<std::string, registry::Digest> chain_ids_;
  std::mutex mutex_;
  // The pulls that containerd is performing. Guarded by `mutex_`.
  std::map<std::string, std::shared_future<RpcResult<cri::PullImageResponse>>> forwarded_pulls_;
};

}  // namespace rackpool::snapshotter
