#include "image/store.h"

#include <sys/stat.h>

#include "base/errors.h"
#include "image/maintenance.h"

namespace rackpool::image {

struct detail::StoreState {
  StoreState(Node& node, registry::Client& client, StoreOptions options)
      : context(node, client, std::move(options)) {}

  Context context;
  std::atomic<std::uint64_t> pull_count{0};
  std::atomic<std::uint64_t> failed_pull_count{0};
  Maintenance maintenance{context};
};

namespace {

using detail::StoreState;

// Returns the tree of `layers` without mapping and checking it again if it is mapped already.
Result<OpenTree> get_tree(StoreState& state, const ImageRecord& record,
                          std::span<const ImageLayer> layers, const std::stop_token& stop_token) {
  if (const auto chain = state.maintenance.find_chain(record.tenant, get_chain_id(layers))) {
    return chain->get_tree();
  }
  const std::string name = make_tree_table_name(layers);
  if (auto cached = state.maintenance.find_cached_tree(name)) return *cached;
  RACKPOOL_ASSIGN(tree, open_tree(state.context, record, layers, stop_token));
  state.maintenance.cache_tree(name, tree);
  return tree;
}

Result<Image> pull_image(StoreState& state, const PullRequest& request) {
  if (request.tenant.empty() || request.tenant.size() > kMaxTenantBytes) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the tenant name has ", request.tenant.size(),
                                  " bytes; it must have 1 to ", kMaxTenantBytes));
  }
  Context& context = state.context;
  const CombinedStopSource stop_source(context.stop_source.get_token(), request.stop_token);
  const std::stop_token stop_token = stop_source.get_token();
  auto resolved = context.client.resolve_image(request.reference, request.keychain, stop_token);
  RACKPOOL_TRY(check_not_stopped(stop_token));
  RACKPOOL_TRY(resolved);

  ImageRecord record{.tenant = request.tenant,
                     .reference = request.reference,
                     .manifest_digest = resolved->manifest_digest,
                     .keychain = request.keychain,
                     .pin = request.pin};
  for (const registry::Layer& layer : resolved->layers) {
    record.layers.push_back({layer.blob, layer.diff_id});
  }
  compute_chain_ids(record.layers);

  const std::shared_lock deletion_lock(context.deletion_mutex);
  LayerProvider provider(context, record, stop_token);
  RACKPOOL_ASSIGN(has_loaded, provider.provide_layers(request.on_progress));
  // From here on, the claimed diffIDs are known to be the computed ones.
  RACKPOOL_ASSIGN(tree, get_tree(state, record, record.layers, stop_token));
  // The tree may have come from this node's disk, after the pool has lost it with the layers.
  if (has_loaded) {
    RACKPOOL_TRY(context.tables.publish_table(make_tree_table_name(record.layers), tree.file));
  }
  RACKPOOL_TRY(context.catalog.add_record(record));
  // The holder of a pin stores a durable reference to the image next.
  if (!record.pin.empty()) context.catalog.sync_records();
  std::uint64_t size_bytes = 0;
  for (const PageRecord& page : tree.tree.get_pages()) size_bytes += page.size;
  return Image{.reference = request.reference,
               .resolved_digest = resolved->resolved_digest,
               .manifest_digest = record.manifest_digest,
               .config_digest = resolved->config_digest,
               .layers = record.layers,
               .chain_id = get_chain_id(record.layers),
               .runtime_config = std::move(resolved->runtime_config),
               .size_bytes = size_bytes,
               .page_count = tree.tree.get_pages().size(),
               .uncached_page_count = provider.get_uncached_page_count()};
}

// Adds the pages of the image to `seen_digests`.
Result<ImageUsage> measure_image(StoreState& state, const ImageRecord& record,
                                 DigestSet& seen_digests) {
  ImageUsage usage{.tenant = record.tenant,
                   .reference = record.reference,
                   .manifest_digest = record.manifest_digest,
                   .chain_id = get_chain_id(record.layers),
                   .pin = record.pin,
                   .is_mounted = state.maintenance.has_open_chain(record)};
  for (const ImageLayer& layer : record.layers) usage.compressed_bytes += layer.blob.size;
  // A listing never waits for the registry: an image whose tree is lost is listed without sizes.
  RACKPOOL_ASSIGN(file, state.context.tables.find_table(make_tree_table_name(record.layers)));
  if (!file) return usage;
  RACKPOOL_ASSIGN(tree, FileTree::parse(file->get_bytes()));
  RACKPOOL_ASSIGN(is_resident, state.context.pool.find_resident_pages(tree.get_pages()));
  for (std::size_t index = 0; index < is_resident.size(); ++index) {
    const PageRecord& page = tree.get_pages()[index];
    usage.size_bytes += page.size;
    if (is_resident[index]) usage.resident_bytes += page.size;
    if (!seen_digests.insert(page.digest).second) usage.shared_bytes += page.size;
  }
  return usage;
}

Status remove_records(StoreState& state, std::string_view tenant, std::string_view image_name,
                      const std::function<bool(const ImageRecord&)>& matches) {
  RACKPOOL_ASSIGN(is_found, state.context.catalog.mark_removed(tenant, matches));
  if (!is_found) {
    return make_error(ErrorCode::not_found,
                      concatenate("the tenant has no image ", image_name, " on this node"));
  }
  state.maintenance.delete_unused_files();
  state.maintenance.request_round();
  return {};
}

}  // namespace

Result<std::unique_ptr<Store>> Store::open(Node& node, registry::Client& client,
                                           StoreOptions options) {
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
  return std::unique_ptr<Store>(
      new Store(std::make_unique<StoreState>(node, client, std::move(options))));
}

Store::Store(std::unique_ptr<StoreState> state) : state_(std::move(state)) {}

Store::~Store() = default;

Result<Image> Store::pull(const PullRequest& request) {
  Result<Image> image = pull_image(*state_, request);
  ++(image ? state_->pull_count : state_->failed_pull_count);
  state_->maintenance.request_round();
  return image;
}

Result<Chain> Store::open_chain(std::string_view tenant, const Digest& chain_id) {
  if (auto chain = state_->maintenance.find_chain(tenant, chain_id)) return Chain(std::move(chain));
  Context& context = state_->context;
  const std::shared_lock deletion_lock(context.deletion_mutex);
  const RecordPointer record = context.catalog.find_record(tenant, chain_id);
  if (!record) {
    return make_error(ErrorCode::not_found,
                      concatenate("the tenant has pulled no image with chain ",
                                  chain_id.to_string(), " on this node"));
  }
  const auto layers = *record->find_chain(chain_id);
  RACKPOOL_ASSIGN(tree, get_tree(*state_, *record, layers, context.stop_source.get_token()));
  return Chain(state_->maintenance.add_chain(
      std::make_shared<detail::ChainState>(context, *record, layers, std::move(tree))));
}

Result<std::vector<ImageUsage>> Store::list_images(std::optional<std::string_view> tenant) {
  const std::shared_lock deletion_lock(state_->context.deletion_mutex);
  std::vector<ImageUsage> images;
  DigestSet seen_digests;
  for (const RecordPointer& record : state_->context.catalog.list_records()) {
    if (record->is_removed || record->tenant != tenant.value_or(record->tenant)) continue;
    RACKPOOL_ASSIGN(usage, measure_image(*state_, *record, seen_digests));
    images.push_back(std::move(usage));
  }
  return images;
}

Status Store::remove_image(std::string_view tenant, const registry::Reference& reference) {
  return remove_records(*state_, tenant, reference.to_string(), [&](const ImageRecord& record) {
    return record.pin.empty() && record.matches_reference(reference);
  });
}

Status Store::unpin_image(std::string_view tenant, std::string_view pin,
                          const Digest& manifest_digest) {
  return remove_records(*state_, tenant, manifest_digest.to_string(),
                        [&](const ImageRecord& record) {
                          return record.pin == pin && record.manifest_digest == manifest_digest;
                        });
}

std::vector<std::pair<std::string, Digest>> Store::list_pinned_images(std::string_view pin) const {
  std::vector<std::pair<std::string, Digest>> images;
  for (const RecordPointer& record : state_->context.catalog.list_records()) {
    if (!record->is_removed && record->pin == pin)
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
          .protected_bytes = state_->maintenance.get_protected_bytes()};
}

}  // namespace rackpool::image
