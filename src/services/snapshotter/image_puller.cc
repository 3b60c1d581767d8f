#include "services/snapshotter/image_puller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "services/mount/layers/inode_relocation.h"
#include "services/snapshotter/snapshots.grpc.pb.h"

namespace rackpool::snapshotter {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kRetentionTime = std::chrono::minutes(1);
constexpr Duration kCancellationPollInterval = std::chrono::milliseconds(100);
// A pull inside Prepare is ended if it is older than kLockProbeDelay, and containerd's snapshot
// lock then stays unavailable for kLockProbeTimeout.
constexpr std::chrono::seconds kLockProbeDelay{1};
constexpr std::chrono::seconds kLockProbeTimeout{2};

// containerd holds a read lock during Prepare. Once its garbage collection waits for the write
// lock, every container's start waits too. Update takes the read lock, and then rejects the empty
// name.
bool is_snapshot_lock_blocked(const std::shared_ptr<grpc::Channel>& containerd_channel) {
  grpc::ClientContext context;
  context.AddMetadata("containerd-namespace", "k8s.io");
  context.set_deadline(std::chrono::system_clock::now() + kLockProbeTimeout);
  api::UpdateRequest request;
  request.set_snapshotter("rackpool");
  // containerd dereferences `info` without a check.
  request.mutable_info()->set_name("");
  api::InfoResponse response;
  const auto stub = api::Snapshots::NewStub(containerd_channel);
  return stub->Update(&context, request, &response).error_code() == grpc::DEADLINE_EXCEEDED;
}

// An image that does not fit would be read correctly, but from the registry again and again, so a
// copy on the node's disk is better. A load that evicts its own pages reports none as uncached; a
// full index does.
Status check_image_fits(const image::Image& image, const Backend& backend) {
  RACKPOOL_ASSIGN(capacity_bytes, backend.get_page_capacity());
  if (image.size_bytes <= capacity_bytes && image.uncached_page_count <= image.page_count / 10)
    return {};
  return make_error(
      ErrorCode::full,
      concatenate(image.reference.to_string(), " has ", image.size_bytes,
                  " bytes; the pool has capacity for ", capacity_bytes, " and refused ",
                  image.uncached_page_count, " of its ", image.page_count, " pages"));
}

}  // namespace

std::optional<OwnedChain> Pull::find_chain(const registry::Digest& chain_id) const {
  if (!image || std::ranges::count(image->layers, chain_id, &image::ImageLayer::chain_id) == 0) {
    return std::nullopt;
  }
  return OwnedChain{tenant, chain_id, image->manifest_digest, is_for_namespace};
}

std::shared_ptr<const Pull> ImagePuller::pull_image(
    const std::string& tenant, bool is_for_namespace, const registry::Reference& reference,
    const registry::Credentials& credentials, const grpc::ServerContext& context,
    std::shared_ptr<grpc::Channel> containerd_channel) {
  return run_pull({tenant, reference, is_for_namespace}, credentials,
                  {&context, std::move(containerd_channel)});
}

std::shared_ptr<const Pull> ImagePuller::run_pull(Pull request,
                                                  const registry::Credentials& credentials,
                                                  RunningPull running_pull) {
  const auto pull = std::make_shared<Pull>(std::move(request));
  const std::string& tenant = pull->tenant;
  std::unique_lock lock(mutex_);
  const auto entry = running_pulls_.emplace(tenant, std::move(running_pull));
  pull_started_.notify_one();
  lock.unlock();
  pull->image = pull_into_store(*pull, credentials, entry->second.stop_source.get_token());
  pull->is_cancelled = !pull->image && entry->second.stop_source.stop_requested();
  if (pull->image) pull->capacity_status = check_image_fits(*pull->image, backend_);
  lock.lock();
  running_pulls_.erase(entry);
  finished_pulls_.push_front(pull);
  if (pull->image) unconfirmed_images_.emplace(tenant, pull->image->manifest_digest);
  if (pull->image && pull->is_for_namespace) {
    for (const image::ImageLayer& layer : pull->image->layers)
      namespace_manifests_[{layer.chain_id, tenant}] = pull->image->manifest_digest;
  }
  return pull;
}

std::vector<OwnedChain> ImagePuller::list_namespace_chains(const registry::Digest& chain_id) {
  const std::lock_guard lock(mutex_);
  std::vector<OwnedChain> chains;
  for (auto entry = namespace_manifests_.lower_bound({chain_id, ""});
       entry != namespace_manifests_.end() && entry->first.first == chain_id; ++entry) {
    const std::string& tenant = entry->first.second;
    if (backend_.store->has_chain(tenant, chain_id))
      chains.push_back({tenant, chain_id, entry->second, /*is_for_namespace=*/true});
  }
  return chains;
}

// gRPC's synchronous interface reports a cancellation only when it is polled.
void ImagePuller::stop_cancelled_pulls(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    pull_started_.wait(lock, stop_token, [this] { return !running_pulls_.empty(); });
    for (auto& entry : running_pulls_) {
      if (entry.second.context != nullptr && entry.second.context->IsCancelled())
        entry.second.stop_source.request_stop();
    }
    lock.unlock();
    std::ignore = catch_exceptions([this] { stop_blocking_pulls(); });
    sleep_unless_stopped(kCancellationPollInterval, stop_token);
  }
}

void ImagePuller::stop_blocking_pulls() {
  const auto may_block = [max_start_time = Clock::now() - kLockProbeDelay](const auto& entry) {
    const RunningPull& pull = entry.second;
    return pull.containerd_channel && pull.start_time < max_start_time &&
           !pull.stop_source.stop_requested();
  };
  std::unique_lock lock(mutex_);
  const auto first_entry = std::ranges::find_if(running_pulls_, may_block);
  if (first_entry == running_pulls_.end()) return;
  const auto containerd_channel = first_entry->second.containerd_channel;
  lock.unlock();
  if (!is_snapshot_lock_blocked(containerd_channel)) return;
  spdlog::warn("cancelling the pulls inside Prepare, because they block containerd's other calls");
  lock.lock();
  for (auto& entry : running_pulls_) {
    if (may_block(entry)) entry.second.stop_source.request_stop();
  }
}

Result<image::Image> ImagePuller::pull_into_store(Pull& pull,
                                                  const registry::Credentials& credentials,
                                                  const std::stop_token& stop_token) {
  const std::string& registry_name = pull.reference.repository.registry;
  image::PullRequest request{pull.tenant, pull.reference};
  request.keychain.set_credentials(registry_name, credentials);
  if (credentials.is_anonymous() && !options_.auth_file.empty()) {
    RACKPOOL_ASSIGN(keychain, registry::Keychain::load(options_.auth_file, registry_name));
    request.keychain = std::move(keychain);
    request.auth_file = options_.auth_file;
  } else if (auto keychain = registry::Keychain::load_auths(options_.auth_file)) {
    // A pod's secret replaces only the registry's entry, and works without a readable file.
    keychain->set_credentials(registry_name, credentials);
    // Refetches need the file only for the current password of a mirror or a redirect's target.
    if (backend_.registry_client->select_credentials(registry_name, *keychain) != request.keychain)
      request.auth_file = options_.auth_file;
    request.keychain = std::move(*keychain);
  }
  request.stop_token = stop_token;
  request.owner = image::Owner::snapshotter;
  request.is_for_start = true;
  // A namespace can have the name of Options::tenant.
  request.retains_credentials = !pull.is_for_namespace;
  Result<image::Image> image = backend_.store->pull(request);
  pull.keychain = backend_.registry_client->select_credentials(registry_name, request.keychain);
  return image;
}

std::shared_ptr<const Pull> ImagePuller::obtain_pull(
    const registry::Digest& chain_id, const std::optional<registry::Reference>& reference,
    const grpc::ServerContext& context, const std::shared_ptr<grpc::Channel>& containerd_channel) {
  std::shared_ptr<const Pull> pull = find_pull(chain_id, reference);
  const bool is_new = !pull && reference;
  if (is_new) {
    pull = pull_image(options_.tenant, /*is_for_namespace=*/false, *reference, {}, context,
                      containerd_channel);
  }
  const std::lock_guard lock(mutex_);
  if (is_new && !context.IsCancelled()) {
    retained_pulls_.push_back({pull, Clock::now() + kRetentionTime});
  }
  // containerd asks for the top layer last.
  std::erase_if(retained_pulls_, [&](const RetainedPull& retained) {
    return retained.pull->image && retained.pull->image->chain_id == chain_id;
  });
  return pull;
}

std::shared_ptr<const Pull> ImagePuller::find_pull(
    const registry::Digest& chain_id, const std::optional<registry::Reference>& reference) {
  const std::lock_guard lock(mutex_);
  const auto pulls = list_existing_pulls();
  for (const auto& pull : pulls) {
    if (pull->find_chain(chain_id)) return pull;
  }
  const auto pull =
      std::ranges::find(pulls, reference, [](const auto& other) { return other->reference; });
  return pull == pulls.end() ? nullptr : *pull;
}

bool ImagePuller::is_node_chain(const OwnedChain& chain) const {
  return !chain.is_for_namespace && chain.tenant == options_.tenant;
}

bool ImagePuller::is_forwarded_reference(const registry::Reference& reference) {
  if (!reference.tag.empty()) return false;
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(list_existing_pulls(), [&](const auto& pull) {
    return pull->is_for_namespace && pull->reference.repository == reference.repository;
  });
}

void ImagePuller::start_background_pull(const registry::Reference& reference) {
  if (is_forwarded_reference(reference)) return;
  const std::lock_guard lock(mutex_);
  std::shared_future<void>& pull = background_pulls_[reference.to_string()];
  if (pull.valid() && pull.wait_for(Duration::zero()) != std::future_status::ready) return;
  const Status status = catch_exceptions([&] {
    pull = std::async(std::launch::async, &ImagePuller::run_background_pull, this, reference,
                      cancellation_thread_.get_stop_token());
  });
  if (!status) spdlog::warn("cannot pull {}: {}", reference.to_string(), status.error().describe());
}

void ImagePuller::run_background_pull(const registry::Reference& reference,
                                      const std::stop_token& stop_token) {
  const RunningPull running_pull;
  const std::stop_callback stop_callback(
      stop_token, [source = running_pull.stop_source]() mutable { source.request_stop(); });
  std::vector<OwnedImage> old_images;
  if (const auto pull = run_pull({options_.tenant, reference}, {}, running_pull); pull->image) {
    std::vector<OwnedChain> chains;
    for (const image::ImageLayer& layer : std::views::reverse(pull->image->layers))
      chains.push_back({pull->tenant, layer.chain_id, pull->image->manifest_digest});
    const auto result = snapshots_.reassign_pool_snapshots(chains, options_.tenant);
    if (!result) spdlog::warn("cannot reassign a snapshot: {}", result.error().error_message());
    if (result) old_images = *result;
  }
  release_unused_images(old_images);
}

std::shared_future<void> ImagePuller::find_background_pull(const registry::Reference& reference) {
  const std::lock_guard lock(mutex_);
  const auto entry = background_pulls_.find(reference.to_string());
  return entry == background_pulls_.end() ? std::shared_future<void>() : entry->second;
}

Result<bool> ImagePuller::has_inode_collision(const Pull& pull) const {
  if (const auto has_collision = mount::has_colliding_hard_links(*pull.image->tree))
    return *has_collision;
  RACKPOOL_ASSIGN(chain, backend_.store->open_chain(pull.tenant, pull.image->chain_id));
  RACKPOOL_TRY(chain.load_tables());
  return mount::has_colliding_hard_links(chain.get_tree()).value_or(true);
}

bool ImagePuller::restore_image(const OwnedChain& chain, const registry::Reference& reference,
                                const grpc::ServerContext& context) {
  if (!is_node_chain(chain) ||
      std::ranges::count(backend_.store->list_snapshotter_images(),
                         OwnedImage(chain.tenant, chain.manifest_digest)) != 0) {
    return false;
  }
  const auto pull = pull_image(chain.tenant, /*is_for_namespace=*/false, reference, {}, context);
  // `reference` may have another manifest with the same layers.
  const auto new_chain = pull->find_chain(chain.chain_id);
  return new_chain && snapshots_.reassign_pool_snapshots({&*new_chain, 1}, options_.tenant);
}

void ImagePuller::release_all_unused_images(const std::set<registry::Digest>* image_chain_ids) {
  // A damaged record may be the child of any snapshot.
  if (snapshots_.check_records()) {
    const auto result =
        snapshots_.reassign_base_snapshots(options_.tenant, [&](const OwnedChain& chain) {
          if (image_chain_ids != nullptr && !image_chain_ids->contains(chain.chain_id))
            return false;
          return backend_.store->has_owner(chain.tenant, chain.chain_id, image::Owner::snapshotter);
        });
    if (!result) spdlog::warn("cannot reassign a snapshot: {}", result.error().error_message());
  }
  release_unused_images(backend_.store->list_snapshotter_images());
  const std::lock_guard lock(mutex_);
  std::erase_if(namespace_manifests_, [this](const auto& entry) {
    const auto& [chain_id, tenant] = entry.first;
    return !backend_.store->has_chain(tenant, chain_id);
  });
}

std::set<registry::Digest> ImagePuller::find_chain_ids(std::string_view image_name) const {
  const auto parsed = registry::Reference::parse(image_name);
  if (!parsed) return {};
  const std::vector<registry::Reference> references{*parsed,
                                                    {parsed->repository, parsed->tag, std::nullopt},
                                                    {parsed->repository, "", parsed->digest}};
  std::set<registry::Digest> chain_ids;
  for (const auto& [tenant, manifest_digest] : backend_.store->list_snapshotter_images()) {
    for (const registry::Reference& reference : references) {
      for (const image::ImageVersion& version : backend_.store->find_images(tenant, reference))
        chain_ids.insert(version.chain_id);
    }
  }
  return chain_ids;
}

void ImagePuller::prepare_start(const Pull& pull) const {
  if (pull.capacity_status) {
    const mount::TreeKey key{pull.tenant, pull.image->chain_id};
    if (backend_.mount_server->attach(key, image::Owner::tag))
      backend_.mount_server->prepare_start(key);
    return;
  }
  // The container still uses the existing pool snapshots.
  for (const image::ImageLayer& layer : std::views::reverse(pull.image->layers)) {
    if (snapshots_.list_snapshots(layer.chain_id).empty()) continue;
    std::ignore = backend_.mount_server->attach({pull.tenant, layer.chain_id}, image::Owner::tag);
    return;
  }
}

void ImagePuller::release_unused_images(std::span<const OwnedImage> images) {
  const std::lock_guard lock(mutex_);
  unconfirmed_images_.insert(images.begin(), images.end());
  // A damaged record may refer to any image.
  if (!snapshots_.check_records()) return;
  // Pulls first: a snapshot is stored before the last pointer to its pull goes.
  std::set<OwnedImage> pulled_images;
  for (const auto& pull : list_existing_pulls()) {
    if (pull->image) pulled_images.emplace(pull->tenant, pull->image->manifest_digest);
  }
  std::erase_if(unconfirmed_images_, [&](const OwnedImage& image) {
    const auto& [tenant, manifest_digest] = image;
    if (snapshots_.uses_image(image)) return true;
    // A running pull may have recorded an image of its tenant that nothing refers to yet.
    if (running_pulls_.contains(tenant) || pulled_images.contains(image)) return false;
    const Status status = backend_.store->release_snapshotter_image(tenant, manifest_digest);
    if (status || has_error(status, ErrorCode::not_found)) return true;
    spdlog::warn("cannot release {}: {}", manifest_digest.to_string(), status.error().describe());
    return false;
  });
}

std::vector<std::shared_ptr<const Pull>> ImagePuller::list_existing_pulls() {
  std::erase_if(retained_pulls_,
                [](const RetainedPull& retained) { return retained.expiry_time < Clock::now(); });
  std::erase_if(finished_pulls_, [](const auto& pointer) { return pointer.expired(); });
  std::vector<std::shared_ptr<const Pull>> pulls;
  for (const auto& pointer : finished_pulls_) {
    if (auto pull = pointer.lock()) pulls.push_back(std::move(pull));
  }
  return pulls;
}

}  // namespace rackpool::snapshotter
