#include "services/snapshotter/image_importer.h"

#include <google/protobuf/util/time_util.h>

#include <random>

#include "core/base/errors.h"
#include "services/registry/json_document.h"
#include "services/snapshotter/containerd_content.grpc.pb.h"
#include "services/snapshotter/containerd_leases.grpc.pb.h"
#include "services/snapshotter/snapshot_keys.h"
#include "services/snapshotter/snapshots.grpc.pb.h"

namespace rackpool::snapshotter {
namespace {

namespace content = containerd::services::content::v1;
namespace leases = containerd::services::leases::v1;

// After this time containerd deletes the lease of an import that was interrupted.
constexpr std::time_t kLeaseSeconds = 3600;

RpcResult<void> check_status(std::string_view step, const grpc::Status& status) {
  if (status.ok()) return {};
  return make_rpc_error(grpc::UNAVAILABLE,
                        concatenate("the registry has an outage, and containerd failed to ", step,
                                    ": ", status.error_message()));
}

// All that it creates belongs to a lease of containerd, which ends with it.
class Import {
 public:
  Import(const grpc::ServerContext& context, const ContainerdClient& containerd)
      : context_(context), containerd_(containerd) {}
  Import(const Import&) = delete;
  ~Import() {
    leases::DeleteRequest request;
    request.set_id(lease_id_);
    leases::Empty response;
    std::ignore =
        leases_->Delete(containerd_.create_call_context(context_).get(), request, &response);
  }

  RpcResult<void> create_lease() {
    using google::protobuf::util::TimeUtil;
    leases::CreateRequest request;
    request.set_id(lease_id_);
    (*request.mutable_labels())["containerd.io/gc.expire"] =
        TimeUtil::ToString(TimeUtil::TimeTToTimestamp(::time(nullptr) + kLeaseSeconds));
    leases::Empty response;
    return check_status(
        "create a lease",
        leases_->Create(containerd_.create_call_context(context_).get(), request, &response));
  }

  // The label makes the document keep what its value names.
  RpcResult<void> store_document(const registry::Document& document, const std::string& label,
                                 const std::string& value) {
    const auto stub = content::Content::NewStub(containerd_.get_channel());
    content::WriteRequest request;
    request.set_action(content::COMMIT);
    request.set_ref(lease_id_ + "-" + document.digest.to_hex());
    request.set_total(static_cast<std::int64_t>(document.text.size()));
    request.set_expected(document.digest.to_string());
    request.set_data(document.text);
    const auto call_context = create_leased_context();
    const auto stream = stub->Write(call_context.get());
    content::Empty response;
    stream->WriteLast(request, {});
    while (stream->Read(&response)) {
    }
    if (const grpc::Status status = stream->Finish(); status.error_code() != grpc::ALREADY_EXISTS)
      RACKPOOL_TRY(check_status("store " + request.expected(), status));
    content::UpdateRequest update;
    update.mutable_blob()->set_digest(request.expected());
    (*update.mutable_blob()->mutable_labels())[label] = value;
    update.mutable_update_mask()->add_paths("labels." + label);
    return check_status("label " + request.expected(),
                        stub->Update(create_leased_context().get(), update, &response));
  }

  // The snapshotter answers ALREADY_EXISTS for a layer that the pool provides.
  RpcResult<void> request_snapshots(const image::Image& image, const std::string& digest_name) {
    const auto stub = api::Snapshots::NewStub(containerd_.get_channel());
    api::CreateRequest request;
    request.set_snapshotter(kSnapshotterName);
    Labels& labels = *request.mutable_labels();
    labels[kImageLabel] = digest_name;
    labels[kManifestLabel] = image.manifest_digest.to_string();
    for (const image::ImageLayer& layer : image.layers) {
      const std::string chain_id = layer.chain_id.to_string();
      request.set_key(concatenate("extract-", lease_id_, " ", chain_id));
      labels[kTargetLabel] = chain_id;
      api::MountList mounts;
      const grpc::Status status = stub->Prepare(create_leased_context().get(), request, &mounts);
      if (status.error_code() != grpc::ALREADY_EXISTS) {
        return check_status(
            "get layer " + layer.blob.digest.to_string(),
            status.ok() ? grpc::Status(grpc::UNKNOWN, "the pool cannot provide it") : status);
      }
      request.set_parent(chain_id);
    }
    return {};
  }

 private:
  [[nodiscard]] std::unique_ptr<grpc::ClientContext> create_leased_context() const {
    auto call_context = containerd_.create_call_context(context_);
    call_context->AddMetadata("containerd-lease", lease_id_);
    return call_context;
  }

  const grpc::ServerContext& context_;
  const ContainerdClient& containerd_;
  const std::unique_ptr<leases::Leases::Stub> leases_ =
      leases::Leases::NewStub(containerd_.get_channel());
  const std::string lease_id_ =
      concatenate("rackpool-", std::random_device()(), "-", std::random_device()());
};

// The member `mediaType` is optional in OCI's formats.
std::string get_media_type(const registry::Document& document, bool is_index) {
  const auto object = registry::parse_json_object(document.text, "");
  const std::string type = object ? registry::get_string_member(*object, "mediaType") : "";
  return type.empty()
             ? std::string(is_index ? registry::kImageIndexType : registry::kImageManifestType)
             : type;
}

}  // namespace

RpcResult<void> import_image(const grpc::ServerContext& context, const ContainerdClient& containerd,
                             ImageTagger& tagger, const image::Image& image,
                             const std::string& digest_name) {
  const std::vector<registry::Document>& documents = image.outage_documents;
  Import import(context, containerd);
  RACKPOOL_TRY(import.create_lease());
  // The last two documents are the manifest and its configuration.
  for (std::size_t index = 0; index + 1 < documents.size(); ++index) {
    const std::string label = index + 2 == documents.size()
                                  ? kConfigLabel
                                  : concatenate(kChildLabelPrefix, kSnapshotterName);
    RACKPOOL_TRY(
        import.store_document(documents[index], label, documents[index + 1].digest.to_string()));
  }
  RACKPOOL_TRY(import.store_document(documents.back(), kSnapshotLabel, image.chain_id.to_string()));
  RACKPOOL_TRY(import.request_snapshots(image, digest_name));
  containerd::services::images::v1::Descriptor target;
  target.set_media_type(get_media_type(documents.front(), documents.size() > 2));
  target.set_digest(documents.front().digest.to_string());
  target.set_size(static_cast<std::int64_t>(documents.front().text.size()));
  return tagger.add_image(context, digest_name, image.config_digest.to_string(), target);
}

}  // namespace rackpool::snapshotter
