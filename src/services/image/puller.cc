#include "services/image/puller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/checked_optional.h"
#include "core/base/units.h"
#include "services/image/fill/provisional_layer.h"

namespace rackpool::image {
namespace {

using Clock = std::chrono::steady_clock;

// So many identical pulls ask the registry at a time. Further ones share the next answer.
constexpr std::uint64_t kMaxConcurrentResolveCount = 8;

std::vector<LayerProgress> describe_layers(const ImageRecord& record, LayerState state) {
  std::vector<LayerProgress> progress;
  std::set<registry::ContentDigest> blobs;
  for (const ImageLayer& layer : record.layers) {
    if (blobs.insert(layer.blob.digest).second) {
      progress.push_back({layer.blob.digest, layer.blob.size, 0, state});
    }
  }
  return progress;
}

}  // namespace

struct Puller::PullReport {
  // Ends the current phase.
  void begin_phase(std::string_view name) { phases.emplace_back(name, Clock::now()); }

  [[nodiscard]] std::string describe_phases() const {
    std::string text;
    for (std::size_t index = 0; index + 1 < phases.size(); ++index) {
      text += fmt::format("{}{} {}", index == 0 ? "" : ", ", phases[index].first,
                          format_duration(phases[index + 1].second - phases[index].second));
    }
    return text;
  }

  [[nodiscard]] std::string describe_downloads() const {
    std::uint64_t fetched_bytes = 0;
    for (const LayerProgress& layer : layers) fetched_bytes += layer.fetched_bytes;
    return fmt::format("loaded {} of {} layers, downloaded {}{}",
                       std::ranges::count(layers, LayerState::loaded, &LayerProgress::state),
                       layers.size(), format_size(fetched_bytes),
                       is_lazy ? ", and left the rest to a fill" : "");
  }

  // The bytes of `index_downloads` count towards the first rebuilt layer, or else the first layer.
  void set_layers(std::span<const LayerProgress> provided_layers) {
    layers.assign(provided_layers.begin(), provided_layers.end());
    const auto is_rebuilt = [&](const LayerProgress& layer) {
      return index_downloads.rebuilt_blobs.contains(layer.digest);
    };
    for (LayerProgress& layer : layers) {
      if (is_rebuilt(layer)) layer.state = LayerState::loaded;
    }
    if (layers.empty()) return;
    const auto rebuilt = std::ranges::find_if(layers, is_rebuilt);
    (rebuilt == layers.end() ? layers.front() : *rebuilt).fetched_bytes +=
        index_downloads.fetched_bytes;
  }

  IndexDownloads index_downloads;
  std::vector<std::pair<std::string_view, TimePoint>> phases;
  std::vector<LayerProgress> layers;
  bool is_lazy = false;
};

Result<Image> Puller::pull_image(const PullRequest& request) {
  PullReport report;
  report.begin_phase("manifest");
  Result<Image> image = run_phases(request, report);
  report.begin_phase("");
  const Duration duration = report.phases.back().second - report.phases.front().second;
  spdlog::log(image ? spdlog::level::info : spdlog::level::warn,
              "pull of {} for tenant {:?} took {} ({}), {}: {:?}", request.reference.to_string(),
              request.tenant, format_duration(duration), report.describe_phases(),
              report.describe_downloads(), image ? "ok" : image.error().describe());
  return image;
}

Result<Image> Puller::run_phases(const PullRequest& request, PullReport& report) {
  if (request.tenant.empty() || request.tenant.size() > kMaxTenantBytes) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the tenant name has ", request.tenant.size(),
                                  " bytes; it must have 1 to ", kMaxTenantBytes));
  }
  const CombinedStopSource stop_source(context_.stop_source.get_token(), request.stop_token);
  const std::stop_token stop_token = stop_source.get_token();
  const std::uint64_t credentials_sequence = context_.catalog.allocate_sequence();
  const auto start_ticket = request.is_for_start ? start_queue_.admit_start(stop_token) : nullptr;
  RACKPOOL_TRY(start_ticket);
  auto resolution = resolve_image(request, stop_token);
  RACKPOOL_TRY(check_not_stopped(stop_token));
  RACKPOOL_TRY(resolution);
  registry::ResolvedImage* const resolved = &resolution->image;
  if (resolved->is_model && request.owner == Owner::snapshotter) {
    return make_error(
        ErrorCode::invalid_argument,
        request.reference.to_string() +
            " is a model artifact, which containerd cannot use; 'rackpool mount' can");
  }

  report.begin_phase("layers");
  ImageRecord record{.tenant = request.tenant,
                     .reference = request.reference,
                     .manifest_digest = resolved->manifest_digest,
                     .keychain = request.keychain,
                     .auth_file = request.auth_file,
                     .owner = request.owner,
                     .sequence = context_.catalog.allocate_sequence(),
                     .credentials_sequence = credentials_sequence,
                     .config_digest = resolved->config_digest};
  if (request.retains_credentials)
    record.retained_credentials = PullCredentials{request.keychain, request.auth_file};
  if (resolution->is_from_grant) {
    ++context_.outage_pull_count;
    // The registry has not accepted this pull's credentials, so they replace none that it has.
    for (const RecordPointer& latest : context_.catalog.find_repository_records(record, 1)) {
      record.keychain = latest->keychain;
      record.auth_file = latest->auth_file;
      if (latest->retained_credentials && record.retained_credentials)
        record.retained_credentials = latest->retained_credentials;
    }
  }
  for (const registry::Layer& layer : resolved->layers) {
    record.layers.push_back({.blob = layer.blob, .diff_id = layer.diff_id});
  }
  compute_chain_ids(record.layers);
  // The path of `rackpool mount` has no container to kill if the index turns out to be wrong.
  const bool may_be_provisional = request.is_for_start && record.owner != Owner::mount_command;
  auto loaded = load_image(request, record, may_be_provisional, stop_token, report);
  if (loaded && !*loaded)
    loaded = load_image(request, record, /*may_be_provisional=*/false, stop_token, report);
  if (has_error(loaded, ErrorCode::access_denied))
    grants_.record_denial(request.tenant, request.reference.repository);
  RACKPOOL_TRY(loaded);
  resolution->write_grants(*resolved);

  Image image = get_checked(std::move(*loaded));
  image.reference = request.reference;
  image.resolved_digest = resolved->resolved_digest;
  image.manifest_digest = record.manifest_digest;
  image.config_digest = resolved->config_digest;
  image.is_checkpoint = resolved->is_checkpoint;
  image.chain_id = get_chain_id(record.layers);
  if (resolution->is_from_grant) image.outage_documents = std::move(resolved->documents);
  image.runtime_config = std::move(resolved->runtime_config);
  return image;
}

Result<std::optional<Image>> Puller::load_image(const PullRequest& request, ImageRecord record,
                                                bool may_be_provisional,
                                                const std::stop_token& stop_token,
                                                PullReport& report) {
  Image image{.tree_chain_id = get_chain_id(record.layers)};
  const auto table_hold =
      context_.tables.try_hold_tables(list_table_names(record.layers), record.tenant);
  RACKPOOL_TRY(table_hold);
  // An index that gives no usable tree must not fail an image that has one.
  const auto ignore_index = [&](const Error& error) -> Result<std::optional<Image>> {
    RACKPOOL_TRY(check_not_stopped(stop_token));
    report_ignored_index(context_, record, error.describe());
    return std::nullopt;
  };
  const auto plan = fills_.plan_layers(record, request.is_for_start, may_be_provisional,
                                       report.index_downloads, stop_token);
  if (!plan && may_be_provisional) return ignore_index(plan.error());
  RACKPOOL_TRY(plan);
  RACKPOOL_ASSIGN(provided, provide_layers(request, record, stop_token, report));
  // From here on, each diffID is a computed one or a provisional id.
  record.layers = provided.layers;

  report.begin_phase("tree");
  std::shared_ptr<const void> chain_guard;
  if (record.is_provisional()) {
    image.tree_chain_id = get_chain_id(record.layers);
  } else if (may_be_provisional) {
    // A tree that a lazy start has left has the image in the kernel's cache.
    if (const auto mounted = find_confirmed_tree(context_, record.tenant, image.tree_chain_id)) {
      chain_guard = context_.catalog.guard_chain(record.tenant, *mounted);
      if (context_.catalog.find_record(record.tenant, *mounted)) image.tree_chain_id = *mounted;
    }
  }
  // A node's start restores the mounts of `rackpool mount`, and must not wait for a download.
  const bool needs_tables = record.owner == Owner::mount_command;
  const auto tree = share_tree(record, record.layers, stop_token, needs_tables);
  if (!tree && record.is_provisional()) {
    if (!has_error(tree, ErrorCode::unavailable)) fills_.exclude_index(record);
    return ignore_index(tree.error());
  }
  RACKPOOL_TRY(tree);

  report.begin_phase("record");
  const auto record_hold = context_.catalog.add_record(record);
  if (has_error(record_hold, ErrorCode::conflict) && record.is_provisional()) return std::nullopt;
  RACKPOOL_TRY(record_hold);
  if (!fills_.finish_pull(record)) return std::nullopt;
  // The other owners store a durable reference to the image next.
  if (record.owner != Owner::tag) RACKPOOL_TRY(context_.catalog.sync_records());

  report.is_lazy = record.is_provisional();
  image.layers = record.list_claimed_layers();
  image.uncached_page_count = provided.uncached_page_count;
  image.hold = std::make_shared<std::vector<std::shared_ptr<const void>>>(
      std::initializer_list<std::shared_ptr<const void>>{*tree, *record_hold, *plan, chain_guard});
  image.tree = *tree;
  for (const ImageLayer& layer : record.layers) {
    image.size_bytes += layer.size_bytes;
    image.page_count += layer.page_count;
  }
  return image;
}

// An answer is shared only if its request was sent after this pull began, so that a pull never
// misses a push or a revocation that preceded it.
Result<OutageGrants::Resolution> Puller::resolve_image(const PullRequest& request,
                                                       const std::stop_token& stop_token) {
  const std::string key = make_name(
      "resolve", {request.tenant, request.reference.to_string(), request.keychain.serialize(),
                  std::to_string(resolve_count_++ % kMaxConcurrentResolveCount)});
  return resolve_calls_.run_call(key, {stop_token, Clock::now()},
                                 [&] { return grants_.resolve_image(request, stop_token); });
}

Result<ProvidedLayers> Puller::provide_layers(const PullRequest& request, const ImageRecord& record,
                                              const std::stop_token& stop_token,
                                              PullReport& report) {
  const auto report_progress = [&](std::span<const LayerProgress> layers) {
    report.set_layers(layers);
    if (request.on_progress) request.on_progress(report.layers);
  };
  const std::string key =
      make_name("layers", {record.tenant, record.reference.repository.to_string(),
                           record.manifest_digest.to_hex(), record.keychain.serialize(),
                           get_chain_id(record.layers).to_hex()});
  bool has_run = false;
  const SharedCallOptions options{.stop_token = stop_token, .on_wait = [&] {
                                    report_progress(describe_layers(record, LayerState::waiting));
                                  }};
  Result<ProvidedLayers> provided = layer_calls_.run_call(key, options, [&] {
    has_run = true;
    return LayerProvider(context_, record, stop_token, request.is_for_start)
        .provide_layers(report_progress);
  });
  if (provided && !has_run) report_progress(describe_layers(record, LayerState::cached));
  if (provided) {
    context_.layer_hit_count +=
        std::ranges::count(report.layers, LayerState::cached, &LayerProgress::state) -
        std::ranges::count(record.layers, true, &ImageLayer::is_unverified);
  }
  return provided;
}

Result<std::shared_ptr<const FileTree>> Puller::share_tree(const ImageRecord& record,
                                                           std::span<const ImageLayer> layers,
                                                           const std::stop_token& stop_token,
                                                           bool needs_tables) {
  if (layers.empty()) return std::make_shared<const FileTree>();
  needs_tables |= !context_.options.is_layer_mapped || record.is_provisional();
  const std::string tree_key =
      (needs_tables ? make_tree_table_name : make_descriptor_table_name)(layers.back());
  const auto find_or_open = [&]() -> Result<std::shared_ptr<const FileTree>> {
    // Each tenant has its own hold, so that the tables count towards its share.
    const std::string tenant_key = tree_key + record.tenant;
    if (const std::lock_guard lock(mutex_); auto tree = trees_[tenant_key].lock()) return tree;
    std::vector<std::string> table_names = list_table_names(layers);
    table_names.push_back(tree_key);
    const auto table_hold = context_.tables.hold_tables(table_names, record.tenant);
    const auto open_layers = needs_tables ? open_tree : open_tree_descriptors;
    RACKPOOL_ASSIGN(opened, open_layers(context_, record, layers, stop_token));
    const auto owner = std::make_shared<std::pair<FileTree, std::shared_ptr<const void>>>(
        std::move(opened), table_hold);
    std::shared_ptr<const FileTree> tree(owner, &owner->first);
    const std::lock_guard lock(mutex_);
    if (trees_.size() > 2 * live_tree_count_) {
      std::erase_if(trees_, [](const auto& entry) { return entry.second.expired(); });
      live_tree_count_ = trees_.size();
    }
    trees_[tenant_key] = tree;
    return tree;
  };
  // Opening may have to download a layer, so only callers with the same access wait for each other.
  const std::string key = make_name("tree", {record.tenant, record.reference.repository.to_string(),
                                             record.keychain.serialize(), tree_key});
  return tree_calls_.run_call(key, {stop_token}, find_or_open);
}

}  // namespace rackpool::image
