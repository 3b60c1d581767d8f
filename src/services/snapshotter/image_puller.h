// Pulls images into the pool on behalf of containerd, and keeps them in the image store for
// as long as a pull or a snapshot refers to them.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/server_context.h>

#include <condition_variable>
#include <future>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "services/snapshotter/backend.h"
#include "services/snapshotter/options.h"
#include "services/snapshotter/snapshot_store.h"

namespace rackpool::snapshotter {

// One finished pull. Its image stays in the store while a pointer to it exists.
struct Pull {
  std::string tenant;
  registry::Reference reference;
  // Whether `tenant` is the namespace of a pod.
  bool is_for_namespace = false;
  // The credentials that the pull could use.
  registry::Keychain keychain;
  Result<image::Image> image;
  // Fails if the image is verified but the pool cannot hold it.
  Status capacity_status;
  // Whether `image` failed after a stop request.
  bool is_cancelled = false;

  // Returns the chain `chain_id`, if the pull succeeded and verified it.
  [[nodiscard]] std::optional<OwnedChain> find_chain(const registry::Digest& chain_id) const;
};

// Thread-safe.
class ImagePuller {
 public:
  ImagePuller(Backend backend, SnapshotStore& snapshots, const Options& options)
      : backend_(std::move(backend)), snapshots_(snapshots), options_(options) {}

  // Anonymous `credentials` select those of Options::auth_file. Cancelling `context` ends the pull.
  // `containerd_channel` is for a pull inside Prepare, which also ends once it blocks containerd.
  [[nodiscard]] std::shared_ptr<const Pull> pull_image(
      const std::string& tenant, bool is_for_namespace, const registry::Reference& reference,
      const registry::Credentials& credentials, const grpc::ServerContext& context,
      std::shared_ptr<grpc::Channel> containerd_channel = nullptr);

  // Returns the pull that decides whether the pool serves `chain_id`: an existing one, such as the
  // proxy's, or else a new one of `reference` for Options::tenant. The new one is kept for the
  // image's further layers, for at most a minute. Returns null if there is neither.
  [[nodiscard]] std::shared_ptr<const Pull> obtain_pull(
      const registry::Digest& chain_id, const std::optional<registry::Reference>& reference,
      const grpc::ServerContext& context, const std::shared_ptr<grpc::Channel>& containerd_channel);
  // Whether Options::tenant has `chain` from a pull without a pod.
  [[nodiscard]] bool is_node_chain(const OwnedChain& chain) const;

  // Repeats a cancelled pull of `obtain_pull` on another thread, and then reassigns the image's
  // topmost pool snapshot to it. Does nothing if such a pull is running, or the proxy will do both.
  void start_background_pull(const registry::Reference& reference);
  // Returns the latest such pull, even if it has finished, or else an invalid future.
  [[nodiscard]] std::shared_future<void> find_background_pull(const registry::Reference& reference);

  // Whether containerd would take different files of a successful pull for hard links of one.
  [[nodiscard]] Result<bool> has_inode_collision(const Pull& pull) const;
  // Pulls `reference` if the store has lost the image of `chain` and no pod's pull will restore it,
  // as for the sandbox image. Returns whether it has restored the chain.
  [[nodiscard]] bool restore_image(const OwnedChain& chain, const registry::Reference& reference,
                                   const grpc::ServerContext& context);

  // Returns `chain_id` as each namespace has last pulled it in this process, unless the store has
  // deleted that image.
  [[nodiscard]] std::vector<OwnedChain> list_namespace_chains(const registry::Digest& chain_id);

  // Mounts the image of a successful pull and replays its trace, for a container that will follow.
  // That container's start reports any failure. The mount keeps the tenant's record until then,
  // even if another tenant takes the snapshots over. Without capacity in the pool, it replays
  // nothing.
  void prepare_start(const Pull& pull) const;

  // Releases those of `images`, and of the images of earlier pulls, that nothing refers to. While a
  // snapshot record is damaged, it leaves them to a later call.
  void release_unused_images(std::span<const OwnedImage> images = {});
  // Takes time in proportion to the number of images. With `image_chain_ids`, the top chain ids of
  // all images of containerd, it also releases a removed image that other images extend.
  void release_all_unused_images(const std::set<registry::Digest>* image_chain_ids = nullptr);
  // Returns the top chain ids of all tenants' images with the tag or the digest of `image_name`.
  [[nodiscard]] std::set<registry::Digest> find_chain_ids(std::string_view image_name) const;

 private:
  struct RunningPull {
    // Null for a background pull.
    const grpc::ServerContext* context = nullptr;
    std::shared_ptr<grpc::Channel> containerd_channel;
    std::stop_source stop_source;
    std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
  };
  struct RetainedPull {
    std::shared_ptr<const Pull> pull;
    std::chrono::steady_clock::time_point expiry_time;
  };

  std::shared_ptr<const Pull> run_pull(Pull request, const registry::Credentials& credentials,
                                       RunningPull running_pull);
  void run_background_pull(const registry::Reference& reference, const std::stop_token& stop_token);
  // Whether `reference` may be of a namespace's pull that the proxy is forwarding by digest.
  bool is_forwarded_reference(const registry::Reference& reference);
  Result<image::Image> pull_into_store(Pull& pull, const registry::Credentials& credentials,
                                       const std::stop_token& stop_token);
  void stop_cancelled_pulls(const std::stop_token& stop_token);
  void stop_blocking_pulls();
  std::shared_ptr<const Pull> find_pull(const registry::Digest& chain_id,
                                        const std::optional<registry::Reference>& reference);
  // Newest first. The caller holds `mutex_`.
  std::vector<std::shared_ptr<const Pull>> list_existing_pulls();

  const Backend backend_;
  SnapshotStore& snapshots_;
  const Options& options_;
  // Guards the members below.
  std::mutex mutex_;
  std::list<std::weak_ptr<const Pull>> finished_pulls_;
  std::list<RetainedPull> retained_pulls_;
  // The images that only a pull may refer to.
  std::set<OwnedImage> unconfirmed_images_;
  // The manifest digests for `list_namespace_chains`, by chain id and tenant.
  std::map<std::pair<registry::Digest, std::string>, registry::Digest> namespace_manifests_;
  // By tenant.
  std::multimap<std::string, RunningPull> running_pulls_;
  std::condition_variable_any pull_started_;
  // By reference. The destructor of `cancellation_thread_` stops them, and this member's joins
  // them.
  std::map<std::string, std::shared_future<void>> background_pulls_;
  std::jthread cancellation_thread_{std::bind_front(&ImagePuller::stop_cancelled_pulls, this)};
};

}  // namespace rackpool::snapshotter
