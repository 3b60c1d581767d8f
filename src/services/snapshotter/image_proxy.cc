#include "services/snapshotter/image_proxy.h"

#include <grpcpp/create_channel.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "core/base/errors.h"

namespace rackpool::snapshotter {
namespace {

constexpr std::chrono::milliseconds kMaxReconnectDelay{1000};
constexpr std::chrono::milliseconds kCancellationPollInterval{100};

std::shared_ptr<grpc::Channel> create_channel(const std::filesystem::path& socket_path) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(kMaxMessageBytes);
  arguments.SetString(GRPC_ARG_DEFAULT_AUTHORITY, "localhost");
  // By default, calls could fail for two minutes after containerd has restarted.
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kMaxReconnectDelay.count());
  return grpc::CreateCustomChannel("unix:" + socket_path.string(),
                                   grpc::InsecureChannelCredentials(), arguments);
}

// Follows containerd's order of precedence.
Result<registry::Credentials> parse_credentials(const cri::PullImageRequest::AuthConfig& auth,
                                                const std::string& registry_name) {
  if (!auth.server_address().empty() &&
      registry::normalize_registry(auth.server_address()) != registry_name) {
    return {};
  }
  if (!auth.username().empty()) return registry::Credentials{auth.username(), auth.password()};
  if (!auth.identity_token().empty())
    return registry::Credentials{.identity_token = auth.identity_token()};
  if (!auth.auth().empty()) return registry::decode_auth_field(auth.auth());
  return registry::Credentials{.registry_token = auth.registry_token()};
}

// CRI has room for one host's credentials: the registry's, or else those of a mirror or a
// redirect's target. Without `server_address`, containerd would send them to any host that asks.
// It compares that address with the registry's name as the reference spells it.
void set_credentials(cri::PullImageRequest& request, const Pull& pull, const ContainerdName& name) {
  request.clear_auth();
  const auto& entries = pull.keychain.get_entries();
  if (entries.empty()) return;
  const auto registry_entry = entries.find(pull.reference.repository.registry);
  const auto& [entry_host, credentials] =
      registry_entry == entries.end() ? *entries.begin() : *registry_entry;
  const std::string& host = registry_entry == entries.end() ? entry_host : name.registry;
  cri::PullImageRequest::AuthConfig& auth = *request.mutable_auth();
  auth.set_server_address("https://" +
                          (host == registry::kDockerHub ? "registry-1.docker.io" : host));
  auth.set_identity_token(credentials.identity_token);
  auth.set_registry_token(credentials.registry_token);
  // containerd prefers a username to an identity token, and config.json may have both.
  if (!credentials.identity_token.empty()) return;
  auth.set_username(credentials.username);
  auth.set_password(credentials.password);
}

// The image and the runtime handler, which may select the snapshotter, determine a pull's effect.
std::string compute_pull_key(const cri::PullImageRequest& request) {
  const auto& annotations = request.sandbox_config().annotations();
  const auto handler = annotations.find("io.containerd.cri.runtime-handler");
  return concatenate(request.image().image(), " ", request.image().runtime_handler(), " ",
                     handler == annotations.end() ? "" : handler->second);
}

// To create a container from a checkpoint, containerd 2.1 to 2.3 pull the image that a file in it
// names, and reuse any snapshot whose diffIDs that image claims.
Status check_not_checkpoint(const image::Image& image) {
  if (!image.is_checkpoint) return {};
  return make_error(ErrorCode::invalid_argument,
                    image.reference.to_string() +
                        " is a container checkpoint, whose base image containerd would pull "
                        "without RackPool's check of its layers");
}

grpc::StatusCode get_grpc_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::invalid_argument:
      return grpc::INVALID_ARGUMENT;
    case ErrorCode::access_denied:
      return grpc::PERMISSION_DENIED;
    case ErrorCode::not_found:
      return grpc::NOT_FOUND;
    case ErrorCode::corrupt:
      return grpc::DATA_LOSS;
    default:
      return grpc::UNKNOWN;
  }
}

}  // namespace

ImageProxy::ImageProxy(SnapshotStore& snapshots, ImagePuller& puller,
                       registry::Client& registry_client, const Options& options,
                       std::filesystem::path state_directory, Counters& counters)
    : snapshots_(snapshots),
      puller_(puller),
      registry_client_(registry_client),
      options_(options),
      state_directory_(std::move(state_directory)),
      counters_(counters),
      channel_(create_channel(options.containerd_socket)),
      containerd_(cri::ImageService::NewStub(channel_)),
      tagger_(channel_) {}

// Between two connection attempts gRPC fails calls at once, even if containerd is back by then.
void ImageProxy::wait_for_containerd() {
  channel_->WaitForConnected(std::chrono::system_clock::now() + 3 * kMaxReconnectDelay);
}

// containerd 1.6 reports a directory for a proxy plugin that it never creates. The kubelet then has
// no statistics, and evicts nothing from a full disk.
grpc::Status ImageProxy::ImageFsInfo(Context* context, const Message* request,
                                     cri::ImageFsInfoResponse* response) {
  grpc::Status status = forward_request(&Stub::ImageFsInfo, *context, *request, response);
  for (const auto& usage : response->image_filesystems()) {
    const std::filesystem::path directory = usage.fs_id().mountpoint();
    if (directory.filename() != "io.containerd.snapshotter.v1.rackpool") continue;
    if (::symlink(state_directory_.c_str(), directory.c_str()) != 0 && errno != EEXIST) {
      spdlog::warn(make_system_error("cannot create " + directory.string()).value().describe());
    }
  }
  return status;
}

grpc::Status ImageProxy::RemoveImage(Context* context, const Message* request, Message* response) {
  const auto lock = tagger_.lock_for_removal(*context);
  if (!lock) return lock.error();
  grpc::Status status = forward_request(&Stub::RemoveImage, *context, *request, response);
  if (!status.ok()) return status;
  // containerd removes no snapshot of an image that another one extends. A pull that this list
  // misses waits for `lock` before it reassigns its snapshot.
  if (const auto chain_ids = list_image_chain_ids(*context))
    puller_.release_all_unused_images(&*chain_ids);
  return status;
}

std::optional<std::set<registry::Digest>> ImageProxy::list_image_chain_ids(const Context& context) {
  Message opaque_list;
  cri::ListImagesResponse list;
  if (!forward_request(&Stub::ListImages, context, Message(), &opaque_list).ok() ||
      !list.ParseFromString(opaque_list.SerializeAsString())) {
    return std::nullopt;
  }
  std::set<registry::Digest> chain_ids;
  std::set<std::string> image_ids;
  for (const auto& image : list.images()) {
    if (!chain_ids_.contains(image.id())) {
      const auto chain_id = fetch_chain_id(context, image.id());
      if (!chain_id) {
        if (chain_id.error().error_code() != grpc::RESOURCE_EXHAUSTED) return std::nullopt;
        // The configuration exceeds the message size limit, and would at every later call.
        for (const auto* names : {&image.repo_tags(), &image.repo_digests()}) {
          for (const std::string& name : *names) chain_ids.merge(puller_.find_chain_ids(name));
        }
        continue;
      }
      chain_ids_[image.id()] = *chain_id;
    }
    image_ids.insert(image.id());
    chain_ids.insert(chain_ids_[image.id()]);
  }
  std::erase_if(chain_ids_, [&](const auto& entry) { return !image_ids.contains(entry.first); });
  return chain_ids;
}

RpcResult<registry::Digest> ImageProxy::fetch_chain_id(const Context& context,
                                                       const std::string& image_id) {
  // The rest of this JSON object is the image's configuration, which may be too large to parse.
  constexpr std::string_view kPrefix = R"({"chainID":")";
  cri::ImageStatusRequest request;
  request.mutable_image()->set_image(image_id);
  request.set_verbose(true);
  cri::ImageStatusResponse response;
  const grpc::Status status = forward_request(&Stub::ImageStatus, context, request, &response);
  std::string_view info = (*response.mutable_info())["info"];
  if (status.ok() && info.starts_with(kPrefix)) {
    info.remove_prefix(kPrefix.size());
    // An image without layers has an empty chain id, and no snapshot.
    if (info.starts_with('"')) return registry::Digest{};
    if (const auto chain_id = registry::Digest::parse(info.substr(0, info.find('"'))))
      return *chain_id;
  }
  spdlog::warn("containerd reports no chain id for image {}: {}", image_id, status.error_message());
  return tl::unexpected(status.ok() ? grpc::Status(grpc::UNKNOWN, "no chain id") : status);
}

template <typename T>
RpcResult<T> ImageProxy::refuse_on_error(Result<T> result) {
  return std::move(result).map_error([this](const Error& error) {
    ++counters_.refused_pull_count;
    spdlog::warn("refused a CRI pull: {}", error.describe());
    return grpc::Status(get_grpc_code(error.code), error.describe());
  });
}

grpc::Status ImageProxy::PullImage(Context* context, const cri::PullImageRequest* request,
                                   cri::PullImageResponse* response) {
  ++counters_.proxied_pull_count;
  grpc::Status status = set_response(pull_and_forward(*context, *request), response);
  puller_.release_unused_images();
  return status;
}

RpcResult<cri::PullImageResponse> ImageProxy::pull_and_forward(const Context& context,
                                                               cri::PullImageRequest request) {
  RACKPOOL_ASSIGN(reference, refuse_on_error(registry::Reference::parse(request.image().image())));
  RACKPOOL_ASSIGN(credentials, refuse_on_error(parse_credentials(request.auth(),
                                                                 reference.repository.registry)));
  const std::string& pod_namespace = request.sandbox_config().metadata().pod_namespace();
  const bool is_for_namespace = options_.tenant_from_namespace && !pod_namespace.empty();
  const std::string& tenant = is_for_namespace ? pod_namespace : options_.tenant;
  std::shared_ptr<const Pull> pull =
      puller_.pull_image(tenant, is_for_namespace, reference, credentials, context);
  RACKPOOL_TRY(refuse_on_error(pull->image.and_then(check_not_checkpoint)));

  // containerd's calls of Prepare find `pull` while this call waits.
  const registry::ContentDigest digest = pull->image->resolved_digest;
  const ContainerdName name(request.image().image(), reference);
  request.mutable_image()->set_image(name.format_digest_name(digest));
  set_credentials(request, *pull, name);
  // The kubelet pulls for a pod right before it creates the container, so the replay can run beside
  // containerd's pull. Without a free thread, the future is deferred and never runs.
  std::future<void> preparation;
  if (!pod_namespace.empty())
    preparation = std::async([this, pull] { puller_.prepare_start(*pull); });
  // containerd reads the lower layers when it unpacks a layer above them.
  if (!pull->capacity_status) RACKPOOL_TRY(reassign_snapshots(*pull));
  RACKPOOL_ASSIGN(response, forward_pull(context, request));

  // containerd's image id is the configuration's digest. Its versions prefer different manifests of
  // an index, and the one that it selected is the one to verify.
  RACKPOOL_ASSIGN(image_id, refuse_on_error(registry::ContentDigest::parse(response.image_ref())));
  if (image_id != pull->image->config_digest) {
    RACKPOOL_ASSIGN(manifest_digest,
                    refuse_on_error(registry_client_.find_manifest(
                        {reference.repository, "", digest}, image_id, pull->keychain, tenant)));
    pull = puller_.pull_image(tenant, is_for_namespace, {reference.repository, "", manifest_digest},
                              credentials, context);
    RACKPOOL_TRY(refuse_on_error(pull->image.and_then(check_not_checkpoint)));
    if (!pod_namespace.empty()) puller_.prepare_start(*pull);
  }
  RACKPOOL_TRY(tagger_.publish_name(context, name, digest, response.image_ref()));
  RACKPOOL_TRY(reassign_snapshots(*pull));
  return response;
}

// containerd may reuse another tenant's snapshot, but the pod that follows a pull should depend on
// its own tenant's credentials and quota. Images that no pod pulled, such as the sandbox image,
// also start without a pull, so no namespace takes their snapshots over.
RpcResult<void> ImageProxy::reassign_snapshots(const Pull& pull) {
  std::vector<OwnedChain> chains;
  for (const image::ImageLayer& layer : pull.image->layers)
    chains.push_back(
        {pull.tenant, layer.chain_id, pull.image->manifest_digest, pull.is_for_namespace});
  std::ranges::reverse(chains);
  RACKPOOL_ASSIGN(old_images, snapshots_.reassign_pool_snapshots(chains, options_.tenant));
  puller_.release_unused_images(old_images);
  return {};
}

// containerd commits several transactions for each pull, one at a time, so simultaneous pulls of
// one image share one request. A failure is not shared: it may come from that caller's
// cancellation.
RpcResult<cri::PullImageResponse> ImageProxy::forward_pull(const Context& context,
                                                           const cri::PullImageRequest& request) {
  const std::string key = compute_pull_key(request);
  std::promise<RpcResult<cri::PullImageResponse>> promise;
  std::unique_lock lock(mutex_);
  const auto [entry, is_first] = forwarded_pulls_.try_emplace(key, promise.get_future());
  const auto first_result = entry->second;
  lock.unlock();
  while (!is_first &&
         first_result.wait_for(kCancellationPollInterval) != std::future_status::ready) {
    if (context.IsCancelled()) return tl::unexpected(grpc::Status::CANCELLED);
  }
  if (!is_first && first_result.get()) return first_result.get();

  RpcResult<cri::PullImageResponse> result;
  const grpc::Status status = forward_request(&Stub::PullImage, context, request, &*result);
  if (!status.ok()) result = tl::unexpected(status);
  lock.lock();
  if (is_first) forwarded_pulls_.erase(entry);
  promise.set_value(result);
  return result;
}

}  // namespace rackpool::snapshotter
