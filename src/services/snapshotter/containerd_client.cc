#include "services/snapshotter/containerd_client.h"

#include <grpcpp/create_channel.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/base/errors.h"
#include "services/snapshotter/containerd_containers.grpc.pb.h"
#include "services/snapshotter/containerd_content.grpc.pb.h"
#include "services/snapshotter/containerd_images.grpc.pb.h"
#include "services/snapshotter/containerd_namespaces.grpc.pb.h"
#include "services/snapshotter/cri_images.grpc.pb.h"
#include "services/snapshotter/snapshot_keys.h"
#include "services/snapshotter/snapshots.grpc.pb.h"

namespace rackpool::snapshotter {
namespace {

namespace containers = containerd::services::containers::v1;
namespace content = containerd::services::content::v1;
namespace images = containerd::services::images::v1;
namespace namespaces = containerd::services::namespaces::v1;

constexpr std::chrono::milliseconds kMaxReconnectDelay{1000};
// A timeout fails a container's start, so it is far above the delays of a busy node.
constexpr std::chrono::seconds kCallTimeout{60};
constexpr std::chrono::seconds kLockProbeTimeout{2};
// Of the blobs that `find_manifest` looks up for one index.
constexpr std::size_t kMaxLookupCount = 1024;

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

// Returns the string member `name` of the object member `parent_name`, or an empty string. Unlike
// registry::parse_json_object it folds no names, so that no annotation can stand in for another.
std::string get_nested_string(const nlohmann::json& document, const char* parent_name,
                              const char* name) {
  if (!document.contains(parent_name) || !document[parent_name].contains(name)) return "";
  const nlohmann::json& value = document[parent_name][name];
  return value.is_string() ? value.get<std::string>() : "";
}

// CRI sets the extensions itself, and writes its own annotations after those of the pod.
Result<Container> parse_container(const containers::ContainerMessage::Container& record) {
  const auto parse_json = [](const auto& document) {
    return nlohmann::json::parse(document.value(), nullptr, /*allow_exceptions=*/false);
  };
  const auto metadata = record.extensions().find("io.cri-containerd.container.metadata");
  const bool is_sandbox = record.extensions().contains("io.cri-containerd.sandbox.metadata");
  if (metadata == record.extensions().end() && !is_sandbox) return Container{};
  const nlohmann::json spec = parse_json(record.spec());
  if (!spec.is_object()) return make_error(ErrorCode::corrupt, "its specification is not JSON");
  Container container{Container::Kind::sandbox,
                      get_nested_string(spec, "annotations", "io.kubernetes.cri.sandbox-namespace"),
                      record.image(),
                      get_nested_string(spec, "annotations", "io.kubernetes.cri.image-name")};
  if (metadata == record.extensions().end()) return container;
  container.kind = Container::Kind::pod_container;
  container.image = get_nested_string(parse_json(metadata->second), "Metadata", "ImageRef");
  RACKPOOL_TRY(registry::ContentDigest::parse(container.image));
  return container;
}

WallTime parse_creation_time(const content::Blob& blob) {
  return WallTime(std::chrono::seconds(blob.created_at().seconds()) +
                  std::chrono::nanoseconds(blob.created_at().nanos()));
}

}  // namespace

grpc::Status run_background_call(const std::stop_token& stop_token,
                                 const std::string& namespace_name,
                                 const std::function<grpc::Status(grpc::ClientContext&)>& call) {
  grpc::ClientContext context;
  context.AddMetadata(kNamespaceHeader, namespace_name);
  context.set_deadline(std::chrono::system_clock::now() + kCallTimeout);
  const std::stop_callback cancel(stop_token, [&] { context.TryCancel(); });
  return call(context);
}

ContainerdClient::ContainerdClient(std::filesystem::path socket_path)
    : socket_path_(std::move(socket_path)), channel_(create_channel(socket_path_)) {}

void ContainerdClient::wait_for_connection() const {
  channel_->WaitForConnected(std::chrono::system_clock::now() + 3 * kMaxReconnectDelay);
}

std::unique_ptr<grpc::ClientContext> ContainerdClient::create_call_context(
    const Context& context) const {
  wait_for_connection();
  auto call_context = grpc::ClientContext::FromServerContext(context);
  call_context->AddMetadata(kNamespaceHeader, kCriNamespace);
  call_context->set_deadline(std::chrono::system_clock::now() + kCallTimeout);
  return call_context;
}

tl::unexpected<grpc::Status> ContainerdClient::make_call_error(std::string_view subject,
                                                               const grpc::Status& status) const {
  return make_rpc_error(grpc::UNAVAILABLE, concatenate("cannot look up ", subject,
                                                       " at snapshotter.containerd_socket ",
                                                       socket_path_, ": ", status.error_message()));
}

RpcResult<std::optional<Container>> ContainerdClient::find_container(const Context& context,
                                                                     const std::string& id) const {
  containers::ContainerId request;
  request.set_id(id);
  containers::ContainerMessage response;
  const grpc::Status status = containers::Containers::NewStub(channel_)->Get(
      create_call_context(context).get(), request, &response);
  if (status.error_code() == grpc::NOT_FOUND) return std::nullopt;
  if (!status.ok()) return make_call_error("container " + id, status);
  Result<Container> container = parse_container(response.container());
  if (container) return std::move(*container);
  return make_call_error("container " + id, {grpc::UNKNOWN, container.error().describe()});
}

RpcResult<void> ContainerdClient::check_is_snapshot_client(const Context& context,
                                                           const std::string& client_key) {
  if (is_snapshot_client_) return {};
  api::KeyRequest request;
  request.set_snapshotter(kSnapshotterName);
  request.set_key(client_key);
  api::InfoResponse response;
  const grpc::Status status = api::Snapshots::NewStub(channel_)->Stat(
      create_call_context(context).get(), request, &response);
  if (!status.ok()) return make_call_error("snapshot " + client_key, status);
  is_snapshot_client_ = true;
  return {};
}

// containerd labels an index with all its entries, but pulls only the one that it selects.
RpcResult<std::optional<StoredManifest>> ContainerdClient::find_manifest(
    const Context& context, const registry::ContentDigest& target,
    const std::optional<registry::ContentDigest>& image_id) const {
  const auto stub = content::Content::NewStub(channel_);
  std::vector<registry::ContentDigest> digests{target};
  for (std::size_t index = 0; index < std::min(digests.size(), kMaxLookupCount); ++index) {
    content::InfoRequest request;
    request.set_digest(digests[index].to_string());
    content::InfoResponse response;
    const grpc::Status status = stub->Info(create_call_context(context).get(), request, &response);
    if (status.error_code() == grpc::NOT_FOUND) continue;
    if (!status.ok()) return make_call_error("manifest " + request.digest(), status);
    for (const auto& [name, value] : response.blob().labels()) {
      const auto digest = registry::ContentDigest::parse(value);
      if (!digest) continue;
      if (name == kConfigLabel && image_id.value_or(*digest) == *digest)
        return StoredManifest{digests[index], *digest};
      if (name.starts_with(kChildLabelPrefix)) digests.push_back(*digest);
    }
  }
  return std::nullopt;
}

RpcResult<WallTime> ContainerdClient::get_creation_time(
    const Context& context, const registry::ContentDigest& digest) const {
  content::InfoRequest request;
  request.set_digest(digest.to_string());
  content::InfoResponse response;
  const grpc::Status status = content::Content::NewStub(channel_)->Info(
      create_call_context(context).get(), request, &response);
  if (status.error_code() == grpc::NOT_FOUND) return WallTime::min();
  if (!status.ok()) return make_call_error("blob " + request.digest(), status);
  return parse_creation_time(response.blob());
}

RpcResult<CriImage> ContainerdClient::find_image(const Context& context,
                                                 const std::string& image) const {
  runtime::v1::ImageStatusRequest request;
  request.mutable_image()->set_image(image);
  runtime::v1::ImageStatusResponse response;
  const grpc::Status status = runtime::v1::ImageService::NewStub(channel_)->ImageStatus(
      create_call_context(context).get(), request, &response);
  if (!status.ok()) return make_call_error("image " + image, status);
  const auto id = registry::ContentDigest::parse(response.image().id());
  if (!id) return CriImage{};
  CriImage result{*id};
  for (const std::string& name : response.image().repo_digests()) {
    if (const auto reference = registry::Reference::parse(name))
      result.digest_names.push_back({reference->repository, "", reference->digest});
  }
  // `ctr` gives an image only a tag.
  for (const std::string& name : response.image().repo_tags()) {
    const auto reference = registry::Reference::parse(name);
    if (!reference || std::ranges::count(result.digest_names, reference->repository,
                                         &registry::Reference::repository) != 0)
      continue;
    images::ImageName record_name;
    record_name.set_name(name);
    images::ImageMessage record;
    // After an error, such as for a name that was just removed, the digest is empty.
    std::ignore = images::Images::NewStub(channel_)->Get(create_call_context(context).get(),
                                                         record_name, &record);
    if (const auto digest = registry::ContentDigest::parse(record.image().target().digest()))
      result.digest_names.push_back({reference->repository, "", *digest});
  }
  return result;
}

RpcResult<std::vector<std::string>> ContainerdClient::list_image_ids(
    const Context& context, const registry::Digest& chain_id) const {
  content::ListRequest request;
  request.add_filters(
      concatenate("labels.\"", kSnapshotLabel, "\"==\"", chain_id.to_string(), '"'));
  const auto call_context = create_call_context(context);
  const auto stub = content::Content::NewStub(channel_);
  const auto reader = stub->List(call_context.get(), request);
  std::vector<std::string> image_ids;
  for (content::ListResponse batch; reader->Read(&batch);) {
    for (const content::Blob& blob : batch.blobs()) image_ids.push_back(blob.digest());
  }
  if (const grpc::Status status = reader->Finish(); !status.ok())
    return make_call_error("the images of chain " + chain_id.to_string(), status);
  return image_ids;
}

RpcResult<std::map<registry::ContentDigest, WallTime>> ContainerdClient::list_image_digests(
    const std::stop_token& stop_token) const {
  namespaces::ListResponse list;
  grpc::Status status =
      run_background_call(stop_token, kCriNamespace, [&](grpc::ClientContext& context) {
        return namespaces::Namespaces::NewStub(channel_)->List(&context, {}, &list);
      });
  if (!status.ok()) return make_call_error("the namespaces", status);
  content::ListRequest request;
  request.add_filters(concatenate("labels.\"", kConfigLabel, '"'));
  std::map<registry::ContentDigest, WallTime> digests;
  const auto stub = content::Content::NewStub(channel_);
  for (const auto& entry : list.namespaces()) {
    status = run_background_call(stop_token, entry.name(), [&](grpc::ClientContext& context) {
      const auto reader = stub->List(&context, request);
      for (content::ListResponse batch; reader->Read(&batch);) {
        for (const content::Blob& blob : batch.blobs()) {
          for (const std::string& text : {blob.digest(), get_label(blob.labels(), kConfigLabel)}) {
            const auto digest = registry::ContentDigest::parse(text);
            if (!digest) continue;
            WallTime& time = digests.try_emplace(*digest, WallTime::max()).first->second;
            time = std::min(time, parse_creation_time(blob));
          }
        }
      }
      return reader->Finish();
    });
    if (!status.ok()) return make_call_error("the manifests of namespace " + entry.name(), status);
  }
  return digests;
}

// containerd holds a read lock during Prepare, and its garbage collection waits for the write lock.
// Update takes the read lock, and then rejects the empty name.
bool ContainerdClient::is_snapshot_lock_blocked() const {
  grpc::ClientContext context;
  context.AddMetadata(kNamespaceHeader, kCriNamespace);
  context.set_deadline(std::chrono::system_clock::now() + kLockProbeTimeout);
  api::UpdateRequest request;
  request.set_snapshotter(kSnapshotterName);
  // containerd dereferences `info` without a check.
  request.mutable_info()->set_name("");
  api::InfoResponse response;
  const auto stub = api::Snapshots::NewStub(channel_);
  return stub->Update(&context, request, &response).error_code() == grpc::DEADLINE_EXCEEDED;
}

}  // namespace rackpool::snapshotter
