#include "services/snapshotter/image_tagger.h"

#include <thread>

#include "services/snapshotter/containerd_images.grpc.pb.h"
#include "services/snapshotter/cri_images.grpc.pb.h"

namespace rackpool::snapshotter {
namespace {

namespace images = containerd::services::images::v1;
namespace cri = runtime::v1;

constexpr std::chrono::seconds kEventTimeout{5};
constexpr std::chrono::milliseconds kMaxPollInterval{100};

std::unique_ptr<grpc::ClientContext> create_call_context(const grpc::ServerContext& context) {
  auto call_context = grpc::ClientContext::FromServerContext(context);
  call_context->AddMetadata("containerd-namespace", "k8s.io");
  return call_context;
}

grpc::Status copy_image_record(images::Images::Stub& stub, const grpc::ServerContext& context,
                               const std::string& source_name, const std::string& target_name) {
  images::ImageName name;
  name.set_name(source_name);
  images::ImageMessage record;
  grpc::Status status = stub.Get(create_call_context(context).get(), name, &record);
  if (!status.ok()) return status;
  record.mutable_image()->set_name(target_name);

  images::ImageMessage response;
  // A read costs containerd no transaction, and the tag is usually right already.
  name.set_name(target_name);
  status = stub.Get(create_call_context(context).get(), name, &response);
  if (status.ok() && response.image().target() == record.image().target()) return status;
  status = stub.Create(create_call_context(context).get(), record, &response);
  if (status.error_code() != grpc::ALREADY_EXISTS) return status;
  images::UpdateImageRequest update;
  *update.mutable_image() = record.image();
  update.mutable_update_mask()->add_paths("target");
  return stub.Update(create_call_context(context).get(), update, &response);
}

// CRI learns of the record through an event. A timeout is no error: another pull may have moved the
// tag again, and the kubelet starts its container by the image's id.
grpc::Status wait_for_tag(cri::ImageService::Stub& stub, const grpc::ServerContext& context,
                          const std::string& tag_name, const std::string& image_id) {
  cri::ImageStatusRequest request;
  request.mutable_image()->set_image(tag_name);
  const auto deadline = std::chrono::steady_clock::now() + kEventTimeout;
  for (std::chrono::milliseconds delay{1};; delay = std::min(2 * delay, kMaxPollInterval)) {
    cri::ImageStatusResponse response;
    grpc::Status status = stub.ImageStatus(create_call_context(context).get(), request, &response);
    if (!status.ok() || response.image().id() == image_id ||
        std::chrono::steady_clock::now() >= deadline) {
      return status;
    }
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace

grpc::Status tag_image(const std::shared_ptr<grpc::Channel>& channel,
                       const grpc::ServerContext& context, const std::string& digest_name,
                       const std::string& tag_name, const std::string& image_id) {
  grpc::Status status =
      copy_image_record(*images::Images::NewStub(channel), context, digest_name, tag_name);
  if (!status.ok()) return status;
  return wait_for_tag(*cri::ImageService::NewStub(channel), context, tag_name, image_id);
}

}  // namespace rackpool::snapshotter
