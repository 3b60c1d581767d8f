#include "services/snapshotter/image_tagger.h"

#include <algorithm>
#include <thread>

#include "core/base/errors.h"
#include "services/snapshotter/containerd_client.h"
#include "services/snapshotter/snapshot_keys.h"

namespace rackpool::snapshotter {
namespace {

namespace images = containerd::services::images::v1;
using std::chrono::steady_clock;

// CRI handles all events on one thread, which each hung shim can block for 10 s.
constexpr std::chrono::seconds kEventTimeout{30};
constexpr std::chrono::milliseconds kMaxPollInterval{100};
// The kubelet asks for the user right after its pull, in a call that identifies no pod.
constexpr std::chrono::seconds kUserLookupTime{5};
// The kubelet creates a container right after its pull. That fails if it overlaps the deletion of
// the image's first name.
constexpr std::chrono::seconds kTemporaryNameLifetime{10};
// How long pulls wait for CRI to handle the deletion of a temporary name.
constexpr std::chrono::seconds kDeletionTimeout{1};
// Marks a temporary name. Its value is the image's id.
constexpr const char* kTemporaryLabel = "rackpool/temporary-name-of";

std::unique_ptr<grpc::ClientContext> create_call_context(const grpc::ServerContext& context) {
  auto call_context = grpc::ClientContext::FromServerContext(context);
  call_context->AddMetadata(kNamespaceHeader, kCriNamespace);
  return call_context;
}

RpcResult<void> lock_unless_cancelled(auto& lock, const grpc::ServerContext& context) {
  while (!lock.try_lock_for(kMaxPollInterval)) {
    if (context.IsCancelled()) return tl::unexpected(grpc::Status::CANCELLED);
  }
  return {};
}

tl::unexpected<grpc::Status> make_removal_error(const std::string& name) {
  return make_rpc_error(grpc::ABORTED, name + " was removed during the pull");
}

// `repo_digests` is in the order of CRI's cache, and includes the names that also have a tag.
bool has_immutable_first_name(const cri::ImageStatusResponse::Image& image) {
  if (image.repo_digests().empty()) return false;
  const std::string& name = image.repo_digests(0);
  return name.find(':', name.rfind('/')) < name.find('@');
}

bool has_same_user(const cri::ImageStatusResponse::Image& first,
                   const cri::ImageStatusResponse::Image& second) {
  return first.uid().value() == second.uid().value() && first.username() == second.username();
}

}  // namespace

ContainerdName::ContainerdName(std::string reference_text, const registry::Reference& reference)
    : text(std::move(reference_text)), tag(reference.digest ? "" : reference.tag) {
  const std::size_t slash = text.find('/');
  registry = text.substr(0, slash);
  std::string path = reference.repository.path;
  if (slash == std::string::npos || registry == "index.docker.io" ||
      registry::normalize_registry(registry) != reference.repository.registry) {
    registry = registry::kDockerHub;
  } else if (registry != registry::kDockerHub) {
    // containerd adds "library/" only for the two names above.
    path = text.substr(slash + 1, text.find_first_of(":@", slash) - slash - 1);
  }
  repository = registry + "/" + path;
}

RpcResult<void> ImageTagger::add_image(const Context& context, const std::string& digest_name,
                                       const std::string& image_id,
                                       const images::Descriptor& target) {
  std::shared_lock removal_lock(removal_mutex_, std::defer_lock);
  RACKPOOL_TRY(lock_unless_cancelled(removal_lock, context));
  Record record;
  (*record.mutable_labels())["io.cri-containerd.image"] = "managed";
  *record.mutable_target() = target;
  for (const std::string& name : {image_id, digest_name}) {
    // An existing record may have further labels, such as that of the sandbox image.
    if (!get_record(context, name)) RACKPOOL_TRY(write_record(context, name, record));
  }
  return wait_for_image(context, digest_name,
                        [&](const Image& image) { return image.id() == image_id; });
}

RpcResult<void> ImageTagger::publish_name(const Context& context, const ContainerdName& name,
                                          const registry::ContentDigest& digest,
                                          const std::string& image_id) {
  const std::string digest_name = name.format_digest_name(digest);
  const std::string tag_name = name.repository + ":" + name.tag;
  const std::shared_ptr<TagState> state = obtain_tag_state(tag_name);
  std::unique_lock tag_lock(state->mutex, std::defer_lock);
  RACKPOOL_TRY(lock_unless_cancelled(tag_lock, context));
  std::shared_lock removal_lock(removal_mutex_, std::defer_lock);
  RACKPOOL_TRY(lock_unless_cancelled(removal_lock, context));
  record_use(image_id);
  RACKPOOL_ASSIGN(image, get_image(context, digest_name));
  if (image.id() != image_id) return make_removal_error(digest_name);
  if (!name.tag.empty()) RACKPOOL_TRY(set_tag(context, tag_name, digest_name, image, *state));
  RACKPOOL_TRY(wait_for_image(context, name.text,
                              [&](const Image& current) { return current.id() == image_id; }));
  const std::lock_guard lock(mutex_);
  state->user_lookup_deadline = steady_clock::now() + kUserLookupTime;
  return {};
}

RpcResult<std::unique_lock<std::shared_timed_mutex>> ImageTagger::lock_for_removal(
    const Context& context) {
  std::unique_lock lock(removal_mutex_, std::defer_lock);
  RACKPOOL_TRY(lock_unless_cancelled(lock, context));
  return lock;
}

void ImageTagger::delete_temporary_names(const std::stop_token& stop_token) {
  if (!has_temporary_names_.exchange(false)) return;
  const auto run_call = [&](auto& stub, auto method, const auto& request, auto& response) {
    return run_background_call(stop_token, kCriNamespace,
                               [&](grpc::ClientContext& context) {
                                 return std::invoke(method, stub, &context, request, &response);
                               })
        .ok();
  };
  images::ListRequest request;
  request.add_filters(concatenate("labels.\"", kTemporaryLabel, '"'));
  images::ImageList list;
  // The next call confirms each deletion.
  if (!run_call(records_, &images::Images::Stub::List, request, list) || list.images_size() != 0)
    has_temporary_names_ = true;
  for (const Record& record : list.images()) {
    const std::unique_lock lock(removal_mutex_, kMaxPollInterval);
    if (!lock || is_recently_used(get_label(record.labels(), kTemporaryLabel))) continue;
    images::ImageName name;
    name.set_name(record.name());
    if (images::Empty empty; !run_call(records_, &images::Images::Stub::Delete, name, empty))
      return;
    cri::ImageStatusRequest query;
    query.mutable_image()->set_image(get_label(record.labels(), kTemporaryLabel));
    const auto deadline = steady_clock::now() + kDeletionTimeout;
    for (cri::ImageStatusResponse response;
         run_call(cri_, &cri::ImageService::Stub::ImageStatus, query, response) &&
         std::ranges::count(response.image().repo_digests(), record.name()) != 0;) {
      if (steady_clock::now() > deadline) return;
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }
}

void ImageTagger::record_use(const std::string& image_id) {
  const std::lock_guard lock(mutex_);
  const auto now = steady_clock::now();
  std::erase_if(use_times_,
                [&](const auto& entry) { return entry.second + kTemporaryNameLifetime < now; });
  use_times_[image_id] = now;
}

bool ImageTagger::is_recently_used(const std::string& image_id) {
  const std::lock_guard lock(mutex_);
  const auto entry = use_times_.find(image_id);
  return entry != use_times_.end() && steady_clock::now() <= entry->second + kTemporaryNameLifetime;
}

std::shared_ptr<ImageTagger::TagState> ImageTagger::obtain_tag_state(const std::string& tag_name) {
  const std::lock_guard lock(mutex_);
  std::erase_if(tag_states_, [now = steady_clock::now()](const auto& entry) {
    return entry.second.use_count() == 1 && entry.second->user_lookup_deadline < now;
  });
  std::shared_ptr<TagState>& state = tag_states_[tag_name];
  if (!state) state = std::make_shared<TagState>();
  return state;
}

RpcResult<void> ImageTagger::set_tag(const Context& context, const std::string& tag_name,
                                     const std::string& digest_name, const Image& image,
                                     const TagState& state) {
  RACKPOOL_ASSIGN(record, get_record(context, digest_name));
  RACKPOOL_ASSIGN(old_image, get_image(context, tag_name));
  if (old_image.id() == image.id()) {
    // A read costs containerd no transaction, and the tag is usually right already.
    const RpcResult<Record> old_record = get_record(context, tag_name);
    if (old_record && old_record->target().digest() == record.target().digest()) return {};
  } else if (!old_image.id().empty()) {
    // The old image may come from a pull that bypassed the proxy.
    // `ctr images remove` deletes single names, so any of its other records may be absent.
    std::vector<std::string> source_names{old_image.id()};
    std::ranges::copy(old_image.repo_digests(), std::back_inserter(source_names));
    source_names.push_back(tag_name);
    for (const std::string& source_name : source_names) {
      RpcResult<void> result = add_immutable_name(context, old_image, tag_name, source_name);
      if (result) break;
      if (result.error().error_code() != grpc::NOT_FOUND) return result;
    }
    if (!has_same_user(old_image, image)) std::this_thread::sleep_until(state.user_lookup_deadline);
  }
  return copy_record(context, tag_name, record);
}

RpcResult<void> ImageTagger::add_immutable_name(const Context& context, const Image& image,
                                                const std::string& tag_name,
                                                const std::string& source_name) {
  record_use(image.id());
  if (has_immutable_first_name(image)) return {};
  RACKPOOL_ASSIGN(record, get_record(context, source_name));
  (*record.mutable_labels())[kTemporaryLabel] = image.id();
  const RpcResult<void> result =
      copy_record(context, tag_name + "@" + record.target().digest(), record);
  has_temporary_names_ = true;
  RACKPOOL_TRY(result);
  return wait_for_image(context, image.id(), has_immutable_first_name);
}

RpcResult<ImageTagger::Record> ImageTagger::get_record(const Context& context,
                                                       const std::string& name) {
  images::ImageName request;
  request.set_name(name);
  images::ImageMessage response;
  const grpc::Status status = records_->Get(create_call_context(context).get(), request, &response);
  if (!status.ok()) return tl::unexpected(status);
  return response.image();
}

// A removal that bypasses the proxy may delete the target's content before the write. CRI would
// fail on that event, and delay all later ones of `name` for up to 5 minutes.
RpcResult<void> ImageTagger::copy_record(const Context& context, const std::string& name,
                                         const Record& source) {
  const RpcResult<Record> old_record = get_record(context, name);
  if (!old_record && old_record.error().error_code() != grpc::NOT_FOUND)
    return tl::unexpected(old_record.error());
  RACKPOOL_TRY(write_record(context, name, source));
  const RpcResult<Record> current_source = get_record(context, source.name());
  if (current_source) return {};
  if (current_source.error().error_code() != grpc::NOT_FOUND)
    return tl::unexpected(current_source.error());
  if (old_record) {
    RACKPOOL_TRY(write_record(context, name, *old_record));
  } else {
    images::ImageName request;
    request.set_name(name);
    images::Empty response;
    const grpc::Status status =
        records_->Delete(create_call_context(context).get(), request, &response);
    if (!status.ok() && status.error_code() != grpc::NOT_FOUND) return tl::unexpected(status);
  }
  return make_removal_error(source.name());
}

RpcResult<void> ImageTagger::write_record(const Context& context, const std::string& name,
                                          Record record) {
  record.set_name(name);
  images::ImageMessage request;
  *request.mutable_image() = record;
  images::ImageMessage response;
  grpc::Status status = records_->Create(create_call_context(context).get(), request, &response);
  if (status.error_code() == grpc::ALREADY_EXISTS) {
    images::UpdateImageRequest update;
    *update.mutable_image() = std::move(record);
    update.mutable_update_mask()->add_paths("target");
    status = records_->Update(create_call_context(context).get(), update, &response);
  }
  if (!status.ok()) return tl::unexpected(status);
  return {};
}

RpcResult<ImageTagger::Image> ImageTagger::get_image(const Context& context,
                                                     const std::string& name) {
  cri::ImageStatusRequest request;
  request.mutable_image()->set_image(name);
  cri::ImageStatusResponse response;
  const grpc::Status status =
      cri_->ImageStatus(create_call_context(context).get(), request, &response);
  if (!status.ok()) return tl::unexpected(status);
  return response.image();
}

RpcResult<void> ImageTagger::wait_for_image(const Context& context, const std::string& name,
                                            const std::function<bool(const Image&)>& is_expected) {
  const auto deadline = steady_clock::now() + kEventTimeout;
  for (std::chrono::milliseconds delay{1};; delay = std::min(2 * delay, kMaxPollInterval)) {
    RACKPOOL_ASSIGN(image, get_image(context, name));
    if (is_expected(image)) return {};
    if (steady_clock::now() >= deadline) {
      return make_rpc_error(grpc::DEADLINE_EXCEEDED,
                            concatenate("containerd's CRI plugin has not updated the names of ",
                                        name, " within ", kEventTimeout.count(), " s"));
    }
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace rackpool::snapshotter
