#include "services/snapshotter/image_proxy.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <span>

#include "core/base/errors.h"
#include "services/snapshotter/image_importer.h"

namespace rackpool::snapshotter {
namespace {

constexpr std::chrono::milliseconds kCancellationPollInterval{100};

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

// Without `server_address`, containerd would send the credentials to any host that asks.
cri::PullImageRequest::AuthConfig build_auth_config(const std::string& host,
                                                    const registry::Credentials& credentials) {
  cri::PullImageRequest::AuthConfig auth;
  auth.set_server_address("https://" +
                          (host == registry::kDockerHub ? "registry-1.docker.io" : host));
  auth.set_identity_token(credentials.identity_token);
  auth.set_registry_token(credentials.registry_token);
  // containerd prefers a username to an identity token, and config.json may have both.
  if (!credentials.identity_token.empty()) return auth;
  auth.set_username(credentials.username);
  auth.set_password(credentials.password);
  return auth;
}

// CRI has room for one host's credentials, so this returns a copy of `request` for each host: the
// registry first, and then its mirrors and redirect targets. containerd compares the registry's
// address with its name as the reference spells it.
std::vector<cri::PullImageRequest> build_authenticated_requests(cri::PullImageRequest request,
                                                                const Pull& pull,
                                                                const ContainerdName& name) {
  request.clear_auth();
  if (pull.keychain.get_entries().empty()) return {request};
  std::vector<cri::PullImageRequest> requests;
  for (const auto& [host, credentials] : pull.keychain.get_entries()) {
    const bool is_registry = host == pull.reference.repository.registry;
    *request.mutable_auth() = build_auth_config(is_registry ? name.registry : host, credentials);
    requests.insert(is_registry ? requests.begin() : requests.end(), request);
  }
  return requests;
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

ImageProxy::ImageProxy(ImagePuller& puller, ImageCollector& collector,
                       const ContainerdClient& containerd, ImageTagger& tagger,
                       std::filesystem::path state_directory, Counters& counters)
    : puller_(puller),
      collector_(collector),
      containerd_(containerd),
      tagger_(tagger),
      state_directory_(std::move(state_directory)),
      counters_(counters),
      stub_(cri::ImageService::NewStub(containerd.get_channel())) {}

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
  collector_.request_collection();
  return status;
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
  bool has_forwarding_failed = false;
  auto result = pull_and_forward(*context, *request, has_forwarding_failed);
  // An outage of the registry may have begun after the node's own requests. containerd's error does
  // not tell, so the second pull asks the registry, and applies the same rules as any other.
  if (has_forwarding_failed && !context->IsCancelled())
    result = pull_and_forward(*context, *request, has_forwarding_failed);
  grpc::Status status = set_response(std::move(result), response);
  if (!status.ok()) collector_.request_collection();
  return status;
}

RpcResult<cri::PullImageResponse> ImageProxy::pull_and_forward(const Context& context,
                                                               cri::PullImageRequest request,
                                                               bool& has_forwarding_failed) {
  RACKPOOL_ASSIGN(reference, refuse_on_error(registry::Reference::parse(request.image().image())));
  RACKPOOL_ASSIGN(credentials, refuse_on_error(parse_credentials(request.auth(),
                                                                 reference.repository.registry)));
  const std::string& pod_namespace = request.sandbox_config().metadata().pod_namespace();
  const std::shared_ptr<const Pull> pull =
      puller_.pull_image(puller_.get_tenant(pod_namespace), reference, credentials, {&context});
  RACKPOOL_TRY(refuse_on_error(pull->image.and_then(check_not_checkpoint)));

  // containerd's calls of Prepare find `pull` while this call waits.
  const registry::ContentDigest digest = pull->image->resolved_digest;
  const ContainerdName name(request.image().image(), reference);
  request.mutable_image()->set_image(name.format_digest_name(digest));
  // The kubelet pulls for a pod right before it creates the container, so the replay can run beside
  // containerd's pull. Without a free thread, the future is deferred and never runs.
  std::future<void> preparation;
  if (!pod_namespace.empty())
    preparation = std::async([this, pull] { puller_.prepare_start(*pull); });
  cri::PullImageResponse response;
  if (pull->image->outage_documents.empty()) {
    const auto requests = build_authenticated_requests(request, *pull, name);
    auto forwarded_response = forward_pull(context, requests.front());
    for (const cri::PullImageRequest& other_request : std::span(requests).subspan(1)) {
      if (forwarded_response) break;
      if (auto other_response = forward_pull(context, other_request))
        forwarded_response = std::move(other_response);
    }
    has_forwarding_failed = !forwarded_response;
    RACKPOOL_TRY(forwarded_response);
    response = std::move(*forwarded_response);
  } else {
    RACKPOOL_TRY(
        import_image(context, containerd_, tagger_, *pull->image, request.image().image()));
    response.set_image_ref(pull->image->config_digest.to_string());
  }

  RACKPOOL_ASSIGN(image_id, refuse_on_error(registry::ContentDigest::parse(response.image_ref())));
  RACKPOOL_ASSIGN(selected_pull, verify_selected_manifest(context, pull, credentials, image_id));
  RACKPOOL_TRY(puller_.confirm_pull(*selected_pull, context));
  if (selected_pull != pull && !pod_namespace.empty()) puller_.prepare_start(*selected_pull);
  RACKPOOL_TRY(tagger_.publish_name(context, name, digest, response.image_ref()));
  return response;
}

// containerd's versions prefer different manifests of an index. Its image id is the digest of the
// configuration, which several of them can share.
RpcResult<std::shared_ptr<const Pull>> ImageProxy::verify_selected_manifest(
    const Context& context, std::shared_ptr<const Pull> pull,
    const registry::Credentials& credentials, const registry::ContentDigest& image_id) {
  const image::Image& image = *pull->image;
  if (image.config_digest == image_id) {
    if (image.resolved_digest == image.manifest_digest) return pull;
    RACKPOOL_ASSIGN(verified, containerd_.find_manifest(context, image.manifest_digest));
    if (verified) return pull;
  }
  RACKPOOL_ASSIGN(selected, containerd_.find_manifest(context, image.resolved_digest, image_id));
  if (!selected) {
    return make_rpc_error(grpc::ABORTED,
                          concatenate("containerd has no manifest of ", pull->reference.to_string(),
                                      " with the configuration ", image_id.to_string()));
  }
  pull = puller_.pull_image(pull->tenant, {pull->reference.repository, "", selected->digest},
                            credentials, {&context});
  RACKPOOL_TRY(refuse_on_error(pull->image.and_then(check_not_checkpoint)));
  return pull;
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
