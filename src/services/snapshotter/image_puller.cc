#include "services/snapshotter/image_puller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "services/mount/layers/inode_relocation.h"
#include "services/registry/address_scope.h"
#include "services/registry/host_policy.h"

namespace rackpool::snapshotter {
namespace {

using std::chrono::steady_clock;

constexpr Duration kRetentionTime = std::chrono::minutes(1);
constexpr Duration kCancellationPollInterval = std::chrono::milliseconds(100);
// A pull that holds containerd's snapshot lock may do so for this long before the lock is probed.
constexpr std::chrono::seconds kLockProbeDelay{1};
// The ImageLease::holder_data of `mark_image_removed`. Any other is that of `store_pull_time`, in
// nanoseconds, or is empty.
constexpr const char* kRemovedMark = "removed";

// A namespace must not direct requests at this machine's services or at a cloud's metadata service.
// A host name that resolves to such an address needs no check: it is reached only with TLS, so no
// request is sent unless that service has a trusted certificate for the name.
Status check_registry_not_local(const registry::ClientOptions& options, const std::string& name) {
  const std::optional<registry::Url> url = registry::Url::parse("https://" + name);
  const bool is_local = url && (url->is_loopback() || registry::get_address_scope(url->host) ==
                                                          registry::AddressScope::local);
  if (!is_local || registry::has_host_table(options, name)) return {};
  return make_error(ErrorCode::access_denied,
                    concatenate("the registry ", name,
                                " has a loopback or link-local address; a pod may use it only if "
                                "the node's settings have the table [registry.hosts.\"",
                                name, "\"]"));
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

std::optional<image::ImageLease> find_lease(const Backend& backend, const image::LeaseKey& key) {
  const auto leases = backend.store->get_leases().find_leases(key);
  const auto lease = std::ranges::find(leases, key, &image::ImageLease::key);
  return lease == leases.end() ? std::nullopt : std::optional(*lease);
}

image::LeaseKey make_lease_key(const Pull& pull) {
  return {pull.tenant.name, pull.image->chain_id, pull.reference.to_string(),
          pull.image->manifest_digest, image::Owner::snapshotter};
}

std::optional<WallTime> parse_pull_time(const std::string& holder_data) {
  std::int64_t time_ns = 0;
  if (std::from_chars(holder_data.data(), holder_data.data() + holder_data.size(), time_ns).ec !=
      std::errc())
    return std::nullopt;
  return WallTime(std::chrono::nanoseconds(time_ns));
}

}  // namespace

bool Pull::has_chain(const registry::Digest& chain_id) const {
  return image && std::ranges::count(image->layers, chain_id, &image::ImageLayer::chain_id) != 0;
}

ImagePuller::RunningPull::RunningPull(ImagePuller& puller, const std::string& tenant,
                                      const Caller& caller)
    : puller_(puller), caller_(caller) {
  const std::lock_guard lock(puller_.mutex_);
  entry_ = puller_.running_pulls_.emplace(tenant, this);
  puller_.pull_started_.notify_one();
}

ImagePuller::RunningPull::~RunningPull() {
  const std::lock_guard lock(puller_.mutex_);
  puller_.running_pulls_.erase(entry_);
}

Tenant ImagePuller::get_tenant(const std::string& pod_namespace) const {
  if (!options_.tenant_from_namespace || pod_namespace.empty()) return {options_.tenant};
  return {pod_namespace, /*is_namespace=*/true};
}

std::shared_ptr<const Pull> ImagePuller::pull_image(const Tenant& tenant,
                                                    const registry::Reference& reference,
                                                    const registry::Credentials& credentials,
                                                    const Caller& caller) {
  const auto pull = std::make_shared<Pull>(Pull{tenant, reference});
  const RunningPull running_pull(*this, tenant.name, caller);
  pull->image = catch_exceptions(
      [&] { return pull_into_store(*pull, credentials, running_pull.get_stop_token()); });
  const std::lock_guard lock(mutex_);
  if (const auto lease = pull->image ? find_lease(backend_, make_lease_key(*pull)) : std::nullopt;
      lease && lease->holder_data == kRemovedMark) {
    if (const Status status = backend_.store->get_leases().write_lease({lease->key}); !status)
      pull->image = tl::unexpected(status.error());
  }
  FinishedPull& finished = finished_pulls_.emplace_front(FinishedPull{pull});
  if (!pull->image) return pull;
  auto& history = histories_[finished.image.emplace(tenant.name, pull->image->manifest_digest)];
  if (!history) history = std::make_shared<PullHistory>();
  ++history->existing_count;
  pull->end_guard.reset(history.get(), [history](const void*) {
    history->end_time = std::chrono::system_clock::now();
    --history->existing_count;
  });
  return pull;
}

// gRPC's synchronous interface reports a cancellation only when it is polled.
void ImagePuller::stop_cancelled_pulls(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    pull_started_.wait(lock, stop_token, [this] { return !running_pulls_.empty(); });
    for (auto& entry : running_pulls_) {
      if (entry.second->caller_.context->IsCancelled()) entry.second->stop_source_.request_stop();
    }
    lock.unlock();
    std::ignore = catch_exceptions([this] { stop_blocking_pulls(); });
    sleep_unless_stopped(kCancellationPollInterval, stop_token);
  }
}

void ImagePuller::stop_blocking_pulls() {
  const auto may_block = [max_start_time =
                              steady_clock::now() - kLockProbeDelay](const auto& entry) {
    const RunningPull& pull = *entry.second;
    return pull.caller_.holds_snapshot_lock && pull.start_time_ < max_start_time &&
           !pull.stop_source_.stop_requested();
  };
  std::unique_lock lock(mutex_);
  if (std::ranges::none_of(running_pulls_, may_block)) return;
  lock.unlock();
  if (!containerd_.is_snapshot_lock_blocked()) return;
  spdlog::warn("cancelling the pulls inside Prepare, because they block containerd's other calls");
  lock.lock();
  for (auto& entry : running_pulls_) {
    if (may_block(entry)) entry.second->stop_source_.request_stop();
  }
}

Result<image::Image> ImagePuller::pull_into_store(Pull& pull,
                                                  const registry::Credentials& credentials,
                                                  const std::stop_token& stop_token) {
  const std::string& registry_name = pull.reference.repository.registry;
  if (pull.tenant.is_namespace)
    RACKPOOL_TRY(check_registry_not_local(*backend_.registry_options, registry_name));
  image::PullRequest request{pull.tenant.name, pull.reference};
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
  request.retains_credentials = !pull.tenant.is_namespace;
  Result<image::Image> image = backend_.store->pull(request);
  pull.keychain = backend_.registry_client->select_credentials(registry_name, request.keychain);
  if (image) pull.capacity_status = check_image_fits(*image, backend_);
  return image;
}

std::shared_ptr<const Pull> ImagePuller::obtain_pull(
    const registry::Digest& chain_id, const std::optional<registry::Reference>& reference,
    const grpc::ServerContext& context) {
  std::shared_ptr<const Pull> pull = find_pull(chain_id, reference);
  const bool is_new = !pull && reference;
  if (is_new)
    pull = pull_image(get_tenant(), *reference, {}, {&context, /*holds_snapshot_lock=*/true});
  const std::lock_guard lock(mutex_);
  if (is_new && !context.IsCancelled()) {
    retained_pulls_.push_back({pull, steady_clock::now() + kRetentionTime});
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
  erase_expired_pulls();
  std::shared_ptr<const Pull> pull_of_reference;
  for (const FinishedPull& finished : finished_pulls_) {
    std::shared_ptr<const Pull> pull = finished.pull.lock();
    if (pull && pull->has_chain(chain_id)) return pull;
    if (pull && !pull_of_reference && pull->reference == reference) pull_of_reference = pull;
  }
  return pull_of_reference;
}

Result<bool> ImagePuller::has_inode_collision(const Pull& pull) const {
  if (const auto has_collision = mount::has_colliding_hard_links(*pull.image->tree))
    return *has_collision;
  RACKPOOL_ASSIGN(chain, backend_.store->open_chain(pull.tenant.name, pull.image->tree_chain_id));
  RACKPOOL_TRY(chain.load_tables());
  return mount::has_colliding_hard_links(chain.get_tree()).value_or(true);
}

void ImagePuller::prepare_start(const Pull& pull) const {
  const mount::TreeKey key{pull.tenant.name, pull.image->tree_chain_id};
  if (pull.capacity_status && backend_.mount_server->attach(key, image::Owner::tag))
    backend_.mount_server->prepare_start(key);
}

void ImagePuller::begin_collection() {
  const std::lock_guard lock(mutex_);
  erase_expired_pulls();
  std::erase_if(finished_pulls_, [](const FinishedPull& entry) { return entry.pull.expired(); });
}

// A running pull may have stored any authorisation of its tenant.
bool ImagePuller::has_recent_pull(const TenantImage& image) const {
  return running_pulls_.contains(image.first) ||
         std::ranges::count(finished_pulls_, image, &FinishedPull::image) != 0;
}

void ImagePuller::mark_image_removed(const image::ImageRecord& record) {
  const std::lock_guard lock(mutex_);
  if (has_recent_pull({record.tenant, record.manifest_digest})) return;
  // The next collection repeats it after an error.
  std::ignore = backend_.store->get_leases().write_lease(
      {.key = record.make_lease_key(image::Owner::snapshotter), .holder_data = kRemovedMark});
}

RpcResult<void> ImagePuller::confirm_pull(const Pull& pull, const grpc::ServerContext& context) {
  RACKPOOL_ASSIGN(creation_time, containerd_.get_creation_time(context, pull.image->config_digest));
  return to_rpc_result(store_pull_time(make_lease_key(pull), creation_time));
}

Status ImagePuller::confirm_pulls(const image::ImageRecord& record) {
  std::unique_lock lock(mutex_);
  const auto entry = histories_.find({record.tenant, record.manifest_digest});
  const auto history = entry == histories_.end() ? nullptr : entry->second;
  lock.unlock();
  const image::LeaseKey key = record.make_lease_key(image::Owner::snapshotter);
  if (history)
    return history->existing_count == 0 ? store_pull_time(key, history->end_time) : Status{};
  const auto lease = find_lease(backend_, key);
  return lease && lease->holder_data.empty() ? store_pull_time(key, start_time_) : Status{};
}

Status ImagePuller::store_pull_time(const image::LeaseKey& key, WallTime time) {
  std::unique_lock lock(mutex_);
  auto lease = find_lease(backend_, key);
  if (!lease || lease->holder_data == kRemovedMark || parse_pull_time(lease->holder_data) >= time)
    return {};
  lease->holder_data = std::to_string(std::chrono::nanoseconds(time.time_since_epoch()).count());
  RACKPOOL_TRY(backend_.store->get_leases().write_lease(std::move(*lease)));
  lock.unlock();
  return backend_.store->sync_records();
}

bool ImagePuller::is_image_removed(const image::ImageRecord& record, WallTime creation_time) {
  const auto lease = find_lease(backend_, record.make_lease_key(image::Owner::snapshotter));
  const std::string holder_data = lease ? lease->holder_data : "";
  if (holder_data == kRemovedMark) return true;
  const std::optional<WallTime> stored_time = parse_pull_time(holder_data);
  // After the clock has been set back, the order is unknown.
  if (stored_time >= creation_time || creation_time > std::chrono::system_clock::now())
    return false;
  const std::lock_guard lock(mutex_);
  const auto entry = histories_.find({record.tenant, record.manifest_digest});
  if (entry == histories_.end()) return stored_time || creation_time > start_time_;
  return entry->second->existing_count == 0 && creation_time > entry->second->end_time.load();
}

bool ImagePuller::release_image(const TenantImage& image) {
  const auto& [tenant, manifest_digest] = image;
  const std::lock_guard lock(mutex_);
  if (has_recent_pull(image)) return false;
  const Status status = backend_.store->release_snapshotter_image(tenant, manifest_digest);
  if (status || has_error(status, ErrorCode::not_found)) {
    histories_.erase(image);
    return true;
  }
  spdlog::warn("cannot release {}: {}", manifest_digest.to_string(), status.error().describe());
  return false;
}

void ImagePuller::erase_expired_pulls() {
  std::erase_if(retained_pulls_, [now = steady_clock::now()](const RetainedPull& retained) {
    return retained.expiry_time < now;
  });
}

}  // namespace rackpool::snapshotter
