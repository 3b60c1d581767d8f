#include "snapshotter/image_proxy.h"

#include <grpcpp/create_channel.h>
#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "snapshotter/image_tagger.h"

namespace rackpool::snapshotter {
namespace {

constexpr std::chrono::milliseconds kMaxReconnectDelay{1000};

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

ImageProxy::ImageProxy(SnapshotStore& snapshots, ImagePuller& puller, const Options& options,
                       Counters& counters)
    : snapshots_(snapshots),
      puller_(puller),
      options_(options),
      counters_(counters),
      channel_(create_channel(options.containerd_socket)),
      containerd_(cri::ImageService::NewStub(channel_)) {}

// Between two connection attempts gRPC fails calls at once, even if containerd is back by then.
void ImageProxy::wait_for_containerd() {
  channel_->WaitForConnected(std::chrono::system_clock::now() + 3 * kMaxReconnectDelay);
}

grpc::Status ImageProxy::PullImage(Context* context, const cri::PullImageRequest* request,
                                   cri::PullImageResponse* response) {
  ++counters_.proxied_pull_count;
  grpc::Status status = set_response(pull_and_forward(*context, *request), response);
  puller_.unpin_unused_images();
  return status;
}

RpcResult<cri::PullImageResponse> ImageProxy::pull_and_forward(
    const Context& context, const cri::PullImageRequest& request) {
  const auto pull = pull_into_pool(context, request);
  if (!pull) return refuse_pull(grpc::INVALID_ARGUMENT, pull.error().describe());
  const Result<image::Image>& image = (*pull)->image;
  if (!image) return refuse_pull(get_grpc_code(image.error().code), image.error().describe());

  // containerd's calls of Prepare find `pull` while this call waits.
  RACKPOOL_ASSIGN(response, forward_by_digest(context, request, *image));
  // containerd may have reused another tenant's snapshot. The pod that follows this pull should
  // depend on its own tenant's credentials and quota.
  RACKPOOL_TRY(snapshots_.reassign_pool_snapshots(
      {(*pull)->tenant, image->chain_id, image->manifest_digest}));
  return response;
}

RpcResult<cri::PullImageResponse> ImageProxy::forward_by_digest(const Context& context,
                                                                cri::PullImageRequest request,
                                                                const image::Image& image) {
  const std::string digest_name =
      registry::Reference{image.reference.repository, "", image.resolved_digest}.to_string();
  const bool is_by_tag = !image.reference.digest;
  if (is_by_tag) request.mutable_image()->set_image(digest_name);
  cri::PullImageResponse response;
  grpc::Status status = forward_request(&Stub::PullImage, context, request, &response);
  if (!status.ok()) return tl::unexpected(status);
  // containerd's image id is the configuration's digest.
  if (response.image_ref() != image.config_digest.to_string()) {
    return refuse_pull(grpc::ABORTED,
                       concatenate(digest_name, " is image ", image.config_digest.to_string(),
                                   " for RackPool but ", response.image_ref(),
                                   " for containerd: they select different manifests"));
  }
  if (is_by_tag) {
    status = tag_image(channel_, context, digest_name, image.reference.to_string(),
                       response.image_ref());
  }
  if (!status.ok()) return tl::unexpected(status);
  return response;
}

tl::unexpected<grpc::Status> ImageProxy::refuse_pull(grpc::StatusCode code,
                                                     const std::string& message) {
  ++counters_.refused_pull_count;
  spdlog::warn("refused a CRI pull: {}", message);
  return make_rpc_error(code, message);
}

Result<std::shared_ptr<const Pull>> ImageProxy::pull_into_pool(
    const Context& context, const cri::PullImageRequest& request) {
  RACKPOOL_ASSIGN(reference, registry::Reference::parse(request.image().image()));
  RACKPOOL_ASSIGN(credentials, parse_credentials(request.auth(), reference.repository.registry));
  const std::string& pod_namespace = request.sandbox_config().metadata().pod_namespace();
  const bool uses_namespace = options_.tenant_from_namespace && !pod_namespace.empty();
  return puller_.pull_image(uses_namespace ? pod_namespace : options_.tenant, reference,
                            credentials, context);
}

}  // namespace rackpool::snapshotter
