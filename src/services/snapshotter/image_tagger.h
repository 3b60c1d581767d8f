// Gives a pulled image its name in containerd. CRI can only set a tag by resolving it at the
// registry, so this writes containerd's image records, of which CRI learns through events.
//
// The kubelet creates a container from the id that the pull returned, with the user that
// ImageStatus reports for the pod's image name, or as root if that name is unknown. CRI finds the
// layers of an id through the first of its cached names. It sorts NAME:TAG@DIGEST before NAME:TAG,
// and that before NAME@DIGEST. Therefore:
// 1. An image gets a name NAME:TAG@DIGEST, which never changes its target, before it loses a tag.
//    Otherwise its id would resolve to the tag's new image until CRI has handled the event, and the
//    Authorizer would refuse the container. The name is temporary, because a pod's status reports
//    it as `imageID`, where many tools accept only NAME@DIGEST.
// 2. A pull succeeds only once ImageStatus of the caller's own text gives the image.
// 3. No removal overlaps these steps. It deletes the cached names, whatever their current targets.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/server_context.h>

#include <atomic>
#include <map>
#include <mutex>
#include <shared_mutex>
#include <stop_token>
#include <string>

#include "services/registry/reference.h"
#include "services/snapshotter/containerd_images.grpc.pb.h"
#include "services/snapshotter/cri_images.grpc.pb.h"
#include "services/snapshotter/grpc_status.h"

namespace rackpool::snapshotter {

namespace cri = runtime::v1;

// A reference as containerd spells it. Unlike registry::Reference, containerd keeps the case of a
// registry's name, and does not take registry-1.docker.io for docker.io.
struct ContainerdName {
  // `reference` is the result of parsing `text`.
  ContainerdName(std::string text, const registry::Reference& reference);

  [[nodiscard]] std::string format_digest_name(const registry::ContentDigest& digest) const {
    return repository + "@" + digest.to_string();
  }

  std::string text;
  std::string registry;
  // With the registry.
  std::string repository;
  // Empty if the reference has a digest.
  std::string tag;
};

// Thread-safe. Each call inherits the deadline and the cancellation of `context`.
class ImageTagger {
 public:
  explicit ImageTagger(const std::shared_ptr<grpc::Channel>& channel)
      : records_(containerd::services::images::v1::Images::NewStub(channel)),
        cri_(cri::ImageService::NewStub(channel)) {}

  // Creates the two records of a pull by digest, for a `target` that containerd has stored.
  [[nodiscard]] RpcResult<void> add_image(
      const grpc::ServerContext& context, const std::string& digest_name,
      const std::string& image_id, const containerd::services::images::v1::Descriptor& target);
  // Makes `name` resolve to the image `image_id`, which containerd has pulled by `digest`.
  [[nodiscard]] RpcResult<void> publish_name(const grpc::ServerContext& context,
                                             const ContainerdName& name,
                                             const registry::ContentDigest& digest,
                                             const std::string& image_id);
  // The caller holds the result while containerd removes an image.
  [[nodiscard]] RpcResult<std::unique_lock<std::shared_timed_mutex>> lock_for_removal(
      const grpc::ServerContext& context);
  // Deletes the names of rule 1 whose images have neither lost a tag nor been pulled for 10 s.
  // After an error, the next call tries again.
  void delete_temporary_names(const std::stop_token& stop_token);

 private:
  using Context = grpc::ServerContext;
  using Image = cri::ImageStatusResponse::Image;
  using Record = containerd::services::images::v1::Image;

  struct TagState {
    std::timed_mutex mutex;
    // Until then, the kubelet may still ask for the user of the image that it pulled last.
    std::chrono::steady_clock::time_point user_lookup_deadline;
  };

  void record_use(const std::string& image_id);
  [[nodiscard]] bool is_recently_used(const std::string& image_id);
  std::shared_ptr<TagState> obtain_tag_state(const std::string& tag_name);
  RpcResult<void> set_tag(const Context& context, const std::string& tag_name,
                          const std::string& digest_name, const Image& image,
                          const TagState& state);
  // Establishes rule 1 for `image`, with the target of the record `source_name`.
  RpcResult<void> add_immutable_name(const Context& context, const Image& image,
                                     const std::string& tag_name, const std::string& source_name);
  RpcResult<Record> get_record(const Context& context, const std::string& name);
  // Gives `name` the target of `source`. Fails and undoes that if `source` has been removed.
  RpcResult<void> copy_record(const Context& context, const std::string& name,
                              const Record& source);
  // Causes an event even if the record does not change.
  RpcResult<void> write_record(const Context& context, const std::string& name, Record record);
  // The result's id is empty if CRI does not know `name`.
  RpcResult<Image> get_image(const Context& context, const std::string& name);
  RpcResult<void> wait_for_image(const Context& context, const std::string& name,
                                 const std::function<bool(const Image&)>& is_expected);

  const std::unique_ptr<containerd::services::images::v1::Images::Stub> records_;
  const std::unique_ptr<cri::ImageService::Stub> cri_;
  std::shared_timed_mutex removal_mutex_;
  // Whether containerd may have a name of rule 1. An earlier process can have left one.
  std::atomic<bool> has_temporary_names_{true};
  // Guards the members below.
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<TagState>> tag_states_;
  // By image id: when it was last pulled or lost a tag.
  std::map<std::string, std::chrono::steady_clock::time_point> use_times_;
};

}  // namespace rackpool::snapshotter
