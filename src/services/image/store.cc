#include "services/image/store.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "services/image/maintenance.h"
#include "services/image/pull/outdated_tables.h"
#include "services/image/pull/puller.h"
#include "services/image/pull/registry_probe.h"

namespace rackpool::image {

struct detail::StoreState {
  StoreState(Node& node, registry::Client& client, StoreOptions options)
      : context(node, client, std::move(options)) {}

  Context context;
  std::atomic<std::uint64_t> pull_count{0};
  std::atomic<std::uint64_t> failed_pull_count{0};
  DurationHistogram pull_durations;
  Puller puller{context};
  RegistryProbe registry_probe{context};
  Refetcher refetcher{context};
  OpenChainTable chains;
  ImageListPublisher publisher{context, chains};
  GarbageCollector collector{context, chains};
  Maintenance maintenance{context, refetcher, chains, publisher, collector};
};

namespace {

using detail::StoreState;

Status remove_records(StoreState& state, std::span<const RecordPointer> records,
                      std::string_view image_name,
                      const std::function<bool(const ImageRecord&)>& matches) {
  bool is_found = false;
  for (const RecordPointer& record : records) {
    if (record->is_removed || !matches(*record)) continue;
    RACKPOOL_TRY(state.context.catalog.mark_removed(*record));
    is_found = true;
  }
  if (!is_found) {
    return make_error(ErrorCode::not_found,
                      concatenate("the tenant has no image ", image_name, " on this node"));
  }
  state.collector.delete_unused_files();
  return {};
}

Result<std::shared_ptr<const FileTree>> select_tree(StoreState& state, const ImageRecord& record,
                                                    std::span<const ImageLayer> layers,
                                                    const TreePredicate& is_mounted,
                                                    const std::stop_token& stop_token) {
  if (is_mounted) {
    auto outdated_tree = open_outdated_tree(state.context, layers);
    if (outdated_tree && is_mounted(**outdated_tree)) return outdated_tree;
  }
  // A cancellation must not choose the outdated tree while the registry works.
  const bool is_cancellable =
      stop_token.stop_possible() && !open_outdated_tree(state.context, layers);
  const CombinedStopSource stop_source(state.context.stop_source.get_token(),
                                       is_cancellable ? stop_token : std::stop_token());
  auto tree =
      state.puller.share_tree(record, layers, stop_source.get_token(), /*needs_tables=*/false);
  if (tree) return tree;
  auto outdated_tree = open_outdated_tree(state.context, layers);
  if (!outdated_tree) return tree;
  spdlog::warn("cannot load {} again, so it has the ACLs that version 0.1.0 read: {:?}",
               record.reference.to_string(), tree.error().describe());
  return outdated_tree;
}

std::vector<ImageVersion> describe_versions(std::span<const RecordPointer> records) {
  std::vector<ImageVersion> versions;
  for (const RecordPointer& record : records) {
    if (record->is_removed) continue;
    versions.push_back(
        {record->reference, record->manifest_digest, get_chain_id(record->layers), record->owner});
  }
  return versions;
}

}  // namespace

Result<std::unique_ptr<Store>> Store::open(Node& node, registry::Client& client,
                                           StoreOptions options) {
  // This also creates the default logger before several threads can use it.
  spdlog::debug("opening the image store in {}", options.directory.native());
  for (const char* name : {"tables", "records"}) {
    std::error_code error;
    std::filesystem::create_directories(options.directory / name, error);
    if (error) {
      return make_error(ErrorCode::io_error, concatenate("cannot create ", options.directory / name,
                                                         ": ", error.message()));
    }
  }
  if (::chmod(options.directory.c_str(), S_IRWXU) != 0) {
    return make_system_error(concatenate("cannot restrict access to ", options.directory));
  }
  return catch_exceptions([&]() -> Result<std::unique_ptr<Store>> {
    auto state = std::make_unique<StoreState>(node, client, std::move(options));
    RACKPOOL_TRY(state->context.catalog.load_records());
    RACKPOOL_TRY(state->maintenance.start());
    return std::unique_ptr<Store>(new Store(std::move(state)));
  });
}

Store::Store(std::unique_ptr<StoreState> state) : state_(std::move(state)) {}

Store::~Store() = default;

Result<Image> Store::pull(const PullRequest& request) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  Result<Image> image = catch_exceptions([&] { return state_->puller.pull_image(request); });
  ++(image ? state_->pull_count : state_->failed_pull_count);
  if (image) {
    state_->pull_durations.record_duration(std::chrono::steady_clock::now() - start_time);
  } else {
    state_->collector.report_failed_pull();
    state_->registry_probe.record_failed_pull(request.reference.repository);
  }
  return image;
}

Status Store::check_registries() { return state_->registry_probe.check_registries(); }

Result<Chain> Store::open_chain(std::string_view tenant, const Digest& chain_id,
                                const TreePredicate& is_mounted,
                                const std::stop_token& stop_token) {
  if (auto chain = state_->chains.find_chain(tenant, chain_id); chain && !is_mounted) {
    return Chain(std::move(chain));
  }
  Context& context = state_->context;
  if (const RecordPointer record = context.catalog.find_record(tenant, chain_id)) {
    const auto layers = get_checked(record->find_chain(chain_id));
    RACKPOOL_ASSIGN(tree, select_tree(*state_, *record, layers, is_mounted, stop_token));
    Chain chain(state_->chains.add_chain(std::make_shared<detail::ChainState>(
        context, state_->puller, state_->refetcher, record, layers, tree)));
    // Until the chain was open, nothing kept its last record from being deleted.
    if (context.catalog.find_record(tenant, chain_id)) return chain;
  }
  return make_error(ErrorCode::not_found, concatenate("the tenant has pulled no image with chain ",
                                                      chain_id.to_string(), " on this node"));
}

Result<std::vector<ImageUsage>> Store::list_images(std::optional<std::string_view> tenant,
                                                   ListScope scope,
                                                   std::vector<NodeId>* omitted_node_ids) {
  RACKPOOL_ASSIGN(images, state_->publisher.list_images(scope, omitted_node_ids));
  std::erase_if(images,
                [&](const auto& image) { return tenant && image.record->tenant != tenant; });
  return measure_images(state_->context, images);
}

Result<std::map<std::string, TenantImageUsage>> Store::list_tenants(
    std::vector<NodeId>* omitted_node_ids) {
  RACKPOOL_ASSIGN(images, state_->publisher.list_images(ListScope::rack, omitted_node_ids));
  return measure_tenants(state_->context, images);
}

Status Store::publish_images() {
  // A fenced node fails at once, where publishing would wait for its rejoin.
  RACKPOOL_TRY(state_->context.pool.run_once(&Session::check_attached));
  return state_->publisher.publish_images();
}

std::vector<ImageVersion> Store::find_images(std::string_view tenant,
                                             const registry::Reference& reference) const {
  return describe_versions(state_->context.catalog.find_records(tenant, reference));
}

bool Store::has_chain(std::string_view tenant, const Digest& chain_id) const {
  return state_->context.catalog.find_record(tenant, chain_id) != nullptr;
}

std::shared_ptr<const void> Store::hold_chain(std::string_view tenant, const Digest& chain_id) {
  return state_->context.catalog.hold_record(tenant, chain_id);
}

bool Store::has_owner(std::string_view tenant, const Digest& chain_id, Owner owner) const {
  return std::ranges::any_of(state_->context.catalog.find_records(tenant, chain_id),
                             [&](const RecordPointer& record) {
                               return !record->is_removed && record->owner == owner &&
                                      get_chain_id(record->layers) == chain_id;
                             });
}

Status Store::remove_image(std::string_view tenant, const registry::Reference& reference) {
  return remove_records(
      *state_, state_->context.catalog.find_records(tenant, reference), reference.to_string(),
      [](const ImageRecord& record) { return record.owner != Owner::snapshotter; });
}

Status Store::release_snapshotter_image(std::string_view tenant, const Digest& manifest_digest) {
  return remove_records(*state_, state_->context.catalog.find_records(tenant, manifest_digest),
                        manifest_digest.to_string(), [&](const ImageRecord& record) {
                          return record.owner == Owner::snapshotter &&
                                 record.manifest_digest == manifest_digest;
                        });
}

std::vector<std::pair<std::string, Digest>> Store::list_snapshotter_images() const {
  std::vector<std::pair<std::string, Digest>> images;
  for (const RecordPointer& record : state_->context.catalog.list_records()) {
    if (!record->is_removed && record->owner == Owner::snapshotter)
      images.emplace_back(record->tenant, record->manifest_digest);
  }
  return images;
}

StoreCounters Store::get_counters() const {
  const Context& context = state_->context;
  return {.pull_count = state_->pull_count,
          .failed_pull_count = state_->failed_pull_count,
          .layer_hit_count = context.layer_hit_count,
          .layer_load_count = context.layer_load_count,
          .refetch_count = context.refetch_count,
          .uncached_page_count = context.uncached_page_count,
          .damaged_table_count = context.tables.get_damaged_table_count(),
          .pull_durations = state_->pull_durations.get_counts(),
          .protected_bytes = state_->maintenance.get_protected_bytes()};
}

}  // namespace rackpool::image
