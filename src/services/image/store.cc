#include "services/image/store.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "services/image/fill/provisional_layer.h"
#include "services/image/maintenance.h"
#include "services/image/pin_keeper.h"
#include "services/image/pull/registry_probe.h"
#include "services/image/puller.h"

namespace rackpool::image {

struct detail::StoreState {
  StoreState(Node& node, registry::Client& client, StoreOptions options)
      : context(node, client, std::move(options)) {}

  Context context;
  std::atomic<std::uint64_t> pull_count{0};
  std::atomic<std::uint64_t> failed_pull_count{0};
  DurationHistogram pull_durations;
  OutageGrants grants{context};
  FillTable fills{context, grants};
  Puller puller{context, fills, grants};
  RegistryProbe registry_probe{context};
  Refetcher refetcher{context};
  OpenChainTable chains;
  ImageListPublisher publisher{context, chains};
  GarbageCollector collector{context};
  Maintenance maintenance{context, refetcher, fills, chains, publisher, collector, grants};
  // Last, because it holds chains.
  PinKeeper pins{context, grants};
};

namespace {

using detail::StoreState;

constexpr Duration kVerificationPollInterval = std::chrono::milliseconds(10);

// The leases name an image even if its record is unreadable.
Status release_images(StoreState& state, std::string_view tenant,
                      std::initializer_list<Owner> owners, std::string_view image_name,
                      const std::function<bool(const LeaseKey&)>& matches) {
  Catalog& catalog = state.context.catalog;
  std::vector<LeaseKey> keys;
  for (const Owner owner : owners) {
    for (ImageLease& lease : catalog.get_leases().list_leases(owner)) {
      if (lease.key.tenant == tenant && matches(lease.key)) keys.push_back(std::move(lease.key));
    }
  }
  if (keys.empty()) {
    return make_error(ErrorCode::not_found,
                      concatenate("the tenant has no image ", image_name, " on this node"));
  }
  RACKPOOL_TRY(catalog.release_images(keys));
  state.collector.delete_unused_files();
  // The maintenance repeats it after a failure.
  std::ignore = catalog.purge_credentials();
  return {};
}

std::vector<RecordPointer> select_leased_records(const Catalog& catalog,
                                                 std::vector<RecordPointer> records, Owner owner) {
  std::erase_if(records, [&](const RecordPointer& record) {
    return std::ranges::count(catalog.list_owners(*record), owner) == 0;
  });
  std::ranges::sort(records, std::greater(), &ImageRecord::sequence);
  return records;
}

}  // namespace

Result<std::unique_ptr<Store>> Store::open(Node& node, registry::Client& client,
                                           StoreOptions options) {
  // This also creates the default logger before several threads can use it.
  spdlog::debug("opening the image store in {}", options.directory.native());
  std::error_code error;
  std::filesystem::create_directories(options.directory / "tables", error);
  if (error) {
    return make_error(
        ErrorCode::io_error,
        concatenate("cannot create ", options.directory / "tables", ": ", error.message()));
  }
  if (::chmod(options.directory.c_str(), S_IRWXU) != 0) {
    return make_system_error(concatenate("cannot restrict access to ", options.directory));
  }
  return catch_exceptions([&]() -> Result<std::unique_ptr<Store>> {
    auto state = std::make_unique<StoreState>(node, client, std::move(options));
    Status status = state->context.catalog.load_records();
    if (has_error(status, ErrorCode::corrupt)) {
      status.error().message +=
          "; restore it, or delete it and its -wal and -commits files and pull or mount the images "
          "again";
    }
    RACKPOOL_TRY(status);
    RACKPOOL_TRY(state->maintenance.start());
    std::unique_ptr<Store> store(new Store(std::move(state)));
    RACKPOOL_TRY(store->state_->pins.start(*store));
    return store;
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
                                const std::stop_token& stop_token) {
  if (auto chain = state_->chains.find_chain(tenant, chain_id)) return Chain(std::move(chain));
  Context& context = state_->context;
  const auto lease = context.catalog.guard_chain(tenant, chain_id);
  const RecordPointer record = context.catalog.find_record(tenant, chain_id);
  if (!record) {
    return make_error(ErrorCode::not_found,
                      concatenate("the tenant has pulled no image with chain ",
                                  chain_id.to_string(), " on this node"));
  }
  const auto layers = get_checked(record->find_chain(chain_id));
  const CombinedStopSource stop_source(context.stop_source.get_token(), stop_token);
  RACKPOOL_ASSIGN(tree, state_->puller.share_tree(*record, layers, stop_source.get_token(),
                                                  /*needs_tables=*/false));
  const auto fill = std::ranges::any_of(layers, &ImageLayer::is_unverified)
                        ? state_->fills.obtain_fill(record)
                        : nullptr;
  return Chain(state_->chains.add_chain(std::make_shared<detail::ChainState>(
      context, state_->puller, state_->refetcher, record, layers, tree, fill)));
}

Status Store::wait_until_verified(std::string_view tenant, const Digest& chain_id,
                                  const std::stop_token& stop_token) {
  RACKPOOL_ASSIGN(chain, open_chain(tenant, chain_id, stop_token));
  while (chain.is_filling()) {
    RACKPOOL_TRY(check_not_stopped(stop_token));
    sleep_unless_stopped(kVerificationPollInterval, stop_token);
  }
  if (Fill* const fill = chain.state_->get_fill()) RACKPOOL_TRY(fill->resolve_records());
  return chain.check_not_rejected();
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
  const Catalog& catalog = state_->context.catalog;
  std::vector<ImageVersion> versions;
  if (catalog.has_unreadable_records()) {
    for (const Owner owner : {Owner::tag, Owner::mount_command, Owner::snapshotter, Owner::pin}) {
      for (const ImageLease& lease : get_leases().list_leases(owner)) {
        if (lease.key.tenant == tenant && lease.key.reference == reference.to_string())
          versions.push_back({reference, lease.key.manifest_digest, lease.key.chain_id, owner});
      }
    }
    return versions;
  }
  for (const RecordPointer& record : catalog.find_records(tenant, reference)) {
    for (const Owner owner : catalog.list_owners(*record))
      versions.push_back(
          {reference, record->manifest_digest, record->get_claimed_chain_id(), owner});
  }
  return versions;
}

bool Store::has_chain(std::string_view tenant, const Digest& chain_id) const {
  return state_->context.catalog.find_record(tenant, chain_id) != nullptr;
}

bool Store::has_owner(std::string_view tenant, const Digest& chain_id, Owner owner) const {
  return get_leases().has_lease(tenant, chain_id, owner) && has_chain(tenant, chain_id);
}

std::vector<RecordPointer> Store::list_leased_images(Owner owner) const {
  const Catalog& catalog = state_->context.catalog;
  return select_leased_records(catalog, catalog.list_records(), owner);
}

std::vector<RecordPointer> Store::find_leased_images(const Digest& chain_id, Owner owner) const {
  const Catalog& catalog = state_->context.catalog;
  std::vector<RecordPointer> records = catalog.find_layer_records(chain_id);
  std::erase_if(records,
                [&](const RecordPointer& record) { return !record->find_chain(chain_id); });
  return select_leased_records(catalog, std::move(records), owner);
}

std::vector<RecordPointer> Store::find_unverified_images(const Digest& chain_id,
                                                         Owner owner) const {
  const Catalog& catalog = state_->context.catalog;
  std::vector<RecordPointer> records = catalog.find_provisional_records(chain_id);
  // A chain below the lowest provisional layer is verified.
  std::erase_if(records,
                [&](const RecordPointer& record) { return !!record->find_chain(chain_id); });
  return select_leased_records(catalog, std::move(records), owner);
}

std::optional<Digest> Store::find_confirmed_tree(std::string_view tenant,
                                                 const Digest& chain_id) const {
  return image::find_confirmed_tree(state_->context, tenant, chain_id);
}

std::vector<Digest> Store::list_confirmed_trees(std::string_view tenant,
                                                const Digest& chain_id) const {
  return image::list_confirmed_trees(state_->context, tenant, chain_id);
}

Status Store::remove_image(std::string_view tenant, const registry::Reference& reference) {
  const std::string name = reference.to_string();
  return release_images(*state_, tenant, {Owner::tag, Owner::mount_command}, name,
                        [&](const LeaseKey& key) { return key.reference == name; });
}

Status Store::pin_image(std::string_view tenant, const Image& image) {
  return state_->pins.pin_image(tenant, image);
}

Status Store::unpin_image(std::string_view tenant, const registry::Reference& reference) {
  const std::string name = reference.to_string();
  RACKPOOL_TRY(release_images(*state_, tenant, {Owner::pin}, name,
                              [&](const LeaseKey& key) { return key.reference == name; }));
  ++state_->context.pin_change_count;
  return sync_removals();
}

Status Store::release_snapshotter_image(std::string_view tenant, const Digest& manifest_digest) {
  return release_images(
      *state_, tenant, {Owner::snapshotter}, manifest_digest.to_string(),
      [&](const LeaseKey& key) { return key.manifest_digest == manifest_digest; });
}

LeaseTable& Store::get_leases() const { return state_->context.catalog.get_leases(); }

bool Store::has_damaged_leases() const { return state_->context.catalog.has_damaged_leases(); }

Status Store::sync_records() { return state_->context.catalog.sync_records(); }

Status Store::sync_removals() {
  state_->collector.delete_unused_files();
  RACKPOOL_TRY(sync_records());
  // It needs disk space. The maintenance repeats it after a failure.
  std::ignore = state_->context.catalog.purge_credentials();
  return {};
}

const StoreOptions& Store::get_options() const { return state_->context.options; }

void Store::record_start(const std::string& tenant, const Digest& chain_id) {
  ++state_->context.activity.obtain_counters(tenant)->start_count;
  state_->context.catalog.record_use(tenant, chain_id);
}

std::vector<TenantCounters> Store::list_tenant_counters(std::size_t max_count) const {
  return state_->context.activity.list_counters(max_count);
}

StoreCounters Store::get_counters() const {
  const Context& context = state_->context;
  const FillTable::Totals fills = state_->fills.sum_fills();
  return {.pull_count = state_->pull_count,
          .failed_pull_count = state_->failed_pull_count,
          .outage_pull_count = context.outage_pull_count,
          .layer_hit_count = context.layer_hit_count,
          .layer_load_count = context.layer_load_count,
          .refetch_count = context.refetch_count,
          .uncached_page_count = context.uncached_page_count,
          .damaged_table_count = context.tables.get_damaged_table_count(),
          .pull_durations = state_->pull_durations.get_counts(),
          .protected_bytes = state_->maintenance.get_protected_bytes(),
          .pinned_image_count = get_leases().list_leases(Owner::pin).size(),
          .refetch_table_bytes = state_->refetcher.get_table_bytes(),
          .misses = context.miss_reader.get_counters(),
          .fills = {.confirmed_index_count = context.confirmed_index_count,
                    .rejected_index_count = context.rejected_index_count,
                    .ignored_index_count = context.ignored_index_count,
                    .miss_count = context.index_miss_count,
                    .rebuilt_layer_count = context.rebuilt_layer_count,
                    .running_count = fills.running_count,
                    .missing_bytes = fills.missing_bytes}};
}

}  // namespace rackpool::image
