// Pulls images into the pool on behalf of containerd. Each successful pull stores an authorisation:
// an image record with a lease of image::Owner::snapshotter, which has the tenant, the verified
// manifest and layers, their repository and the credentials.
#pragma once

#include <grpcpp/server_context.h>

#include <condition_variable>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "services/snapshotter/backend.h"
#include "services/snapshotter/containerd_client.h"
#include "services/snapshotter/options.h"

namespace rackpool::snapshotter {

// The tenant and the manifest digest of an authorisation.
using TenantImage = std::pair<std::string, registry::Digest>;

struct Tenant {
  std::string name;
  // Whether `name` is the namespace of a pod, rather than Options::tenant.
  bool is_namespace = false;
};

// One finished pull. Its authorisation is not released while a pointer to it exists.
struct Pull {
  Tenant tenant;
  registry::Reference reference;
  // The credentials that the pull could use.
  registry::Keychain keychain;
  Result<image::Image> image;
  // Fails if the image is verified but the pool cannot hold it.
  Status capacity_status;
  // Its deleter records the end of a successful pull.
  std::shared_ptr<const void> end_guard;

  // Whether the pull succeeded and its image has the chain `chain_id`. After a start index, that is
  // only the image's claim.
  [[nodiscard]] bool has_chain(const registry::Digest& chain_id) const;
};

// The call of containerd or of the kubelet that causes a pull. Cancelling it ends the pull.
struct Caller {
  const grpc::ServerContext* context = nullptr;
  // containerd holds its snapshot lock during Prepare and View. A pull inside those also ends once
  // that lock blocks other calls.
  bool holds_snapshot_lock = false;
};

// Thread-safe.
class ImagePuller {
 public:
  // While it exists, it has a stop request once its Caller must stop waiting for a registry.
  class RunningPull {
   public:
    // `tenant` is empty if the work stores no authorisation.
    RunningPull(ImagePuller& puller, const std::string& tenant, const Caller& caller);
    RunningPull(const RunningPull&) = delete;
    ~RunningPull();

    [[nodiscard]] std::stop_token get_stop_token() const { return stop_source_.get_token(); }

   private:
    friend class ImagePuller;

    ImagePuller& puller_;
    const Caller caller_;
    const TimePoint start_time_ = std::chrono::steady_clock::now();
    mutable std::stop_source stop_source_;
    std::multimap<std::string, RunningPull*>::iterator entry_;
  };

  ImagePuller(Backend backend, const ContainerdClient& containerd, const Options& options)
      : backend_(std::move(backend)), containerd_(containerd), options_(options) {}

  // An empty `pod_namespace` gives the tenant of the pulls without a pod.
  [[nodiscard]] Tenant get_tenant(const std::string& pod_namespace = "") const;

  // Anonymous `credentials` select those of Options::auth_file.
  [[nodiscard]] std::shared_ptr<const Pull> pull_image(const Tenant& tenant,
                                                       const registry::Reference& reference,
                                                       const registry::Credentials& credentials,
                                                       const Caller& caller);
  // For Prepare. Returns the pull that decides whether the pool serves `chain_id`: an existing one,
  // such as the proxy's, or else a new one of `reference` for Options::tenant. The new one is kept
  // for the image's further layers, for at most a minute. Returns null if there is neither.
  [[nodiscard]] std::shared_ptr<const Pull> obtain_pull(
      const registry::Digest& chain_id, const std::optional<registry::Reference>& reference,
      const grpc::ServerContext& context);

  // Whether containerd would take different files of a successful pull for hard links of one.
  [[nodiscard]] Result<bool> has_inode_collision(const Pull& pull) const;
  // Mounts the image of a successful pull and replays its trace, for a container that will follow.
  // That container's start reports any failure. Without capacity in the pool, it does nothing.
  void prepare_start(const Pull& pull) const;

  // Precedes the look at containerd that decides on calls of `release_image`.
  void begin_collection();
  // Ends the authorisation and returns true, unless a pull of it has existed since
  // `begin_collection`: containerd may have got the image after that look.
  [[nodiscard]] bool release_image(const TenantImage& image);
  // Under the same condition, records that containerd has removed the image. Until the tenant pulls
  // it again, the record then serves only existing snapshots, whoever else brings the image back.
  void mark_image_removed(const image::ImageRecord& record);
  // Whether the record has that mark, or containerd has stored its copy of the image at
  // `creation_time`, after the end of the tenant's last pull. It has then removed the tenant's
  // copy, and another client has brought the image back before a collection could notice.
  [[nodiscard]] bool is_image_removed(const image::ImageRecord& record, WallTime creation_time);
  // These two store that time, so that a restart keeps it. The first follows containerd's part of
  // a successful `pull`, and writes only once for each copy. The second covers the pulls that have
  // bypassed the proxy.
  [[nodiscard]] RpcResult<void> confirm_pull(const Pull& pull, const grpc::ServerContext& context);
  [[nodiscard]] Status confirm_pulls(const image::ImageRecord& record);

 private:
  struct FinishedPull {
    std::weak_ptr<const Pull> pull;
    // Unless the pull failed.
    std::optional<TenantImage> image;
  };
  // A Pull changes it in its destructor, where it may not take `mutex_`.
  struct PullHistory {
    std::atomic<std::size_t> existing_count{0};
    std::atomic<WallTime> end_time;
  };
  struct RetainedPull {
    std::shared_ptr<const Pull> pull;
    TimePoint expiry_time;
  };

  Result<image::Image> pull_into_store(Pull& pull, const registry::Credentials& credentials,
                                       const std::stop_token& stop_token);
  void stop_cancelled_pulls(const std::stop_token& stop_token);
  void stop_blocking_pulls();
  std::shared_ptr<const Pull> find_pull(const registry::Digest& chain_id,
                                        const std::optional<registry::Reference>& reference);
  // Records in the lease `key` that its tenant has pulled any copy that was created up to `time`.
  [[nodiscard]] Status store_pull_time(const image::LeaseKey& key, WallTime time);
  // The callers of these two hold `mutex_`.
  [[nodiscard]] bool has_recent_pull(const TenantImage& image) const;
  void erase_expired_pulls();

  const Backend backend_;
  const ContainerdClient& containerd_;
  const Options& options_;
  // The pulls of earlier processes have ended by this time.
  const WallTime start_time_ = std::chrono::system_clock::now();
  // Guards the members below.
  std::mutex mutex_;
  // Newest first. Only `begin_collection` erases entries.
  std::list<FinishedPull> finished_pulls_;
  std::list<RetainedPull> retained_pulls_;
  // An entry ends with its authorisation.
  std::map<TenantImage, std::shared_ptr<PullHistory>> histories_;
  // By tenant.
  std::multimap<std::string, RunningPull*> running_pulls_;
  std::condition_variable_any pull_started_;
  std::jthread cancellation_thread_{std::bind_front(&ImagePuller::stop_cancelled_pulls, this)};
};

}  // namespace rackpool::snapshotter
