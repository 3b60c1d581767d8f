#include "services/image/pull/layer_provider.h"

#include <algorithm>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/hash.h"
#include "core/base/units.h"
#include "services/image/pull/start_queue.h"
#include "services/image/pull/tree_provider.h"
#include "services/image/unpack/layer_loader.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProgressInterval = 100ms;
constexpr unsigned kMaxWorkerCount = 16;
// Over a network, a batch of pages takes about 20 round trips whatever its size. The loads of a
// node share kRemoteBatchCount batches, but each has at least kMinRemoteBatchCount. See
// journal/decisions/batched-page-inserts.md.
constexpr std::size_t kRemoteBatchBytes = 8 << 20;
constexpr unsigned kRemoteBatchCount = 12;
constexpr unsigned kMinRemoteBatchCount = 4;
// The layers that one node loads share its link. If round trips take kMinSlowRoundTrip, a further
// loader thus waits for a fraction of the previous load, in which the other nodes of a rollout take
// the other layers.
constexpr Duration kMinSlowRoundTrip = 1ms;
constexpr Duration kLoaderDelayPerBlobByte = 1ns;
constexpr Duration kMaxLoaderDelay = 250ms;
// How long a load from another repository may make no progress before a waiter uses its own,
// even with a longer StoreOptions::stall_timeout.
constexpr Duration kSourceStallTimeout = 10s;
// A load for a start renews its protection at every kRenewalPeriod-th progress report.
constexpr unsigned kRenewalPeriod = 10;

template <typename T>
Result<T> add_layer_to_error(const ImageLayer& layer, Result<T> result) {
  if (!result) {
    result.error().message =
        concatenate("layer ", layer.blob.digest.to_string(), ": ", result.error().describe());
  }
  return result;
}

bool has_slow_round_trips(PoolAccess& pool) {
  bool is_slow = false;
  return pool.run_once([&](Session& session) {
    is_slow = page_cache::is_link_congested(session, kMinSlowRoundTrip);
    return Status{};
  }) && is_slow;
}

}  // namespace

std::string make_layer_table_name(const ImageLayer& layer) {
  return layer.table_name.empty() ? make_name("layer2", {layer.blob.digest.to_hex()})
                                  : layer.table_name;
}

std::vector<std::string> list_table_names(std::span<const ImageLayer> layers) {
  std::vector<std::string> names;
  for (const ImageLayer& layer : layers) {
    names.insert(names.end(), {make_layer_table_name(layer), make_tree_table_name(layer)});
  }
  return names;
}

Result<OpenLayer> OpenLayer::read(const TablePointer& file) {
  RACKPOOL_ASSIGN(bytes, file->read_table());
  RACKPOOL_ASSIGN(table, LayerTable::parse(bytes.get_bytes()));
  return OpenLayer{file, bytes, table};
}

Result<std::optional<OpenLayer>> find_layer_table(Context& context, const ImageLayer& layer,
                                                  bool may_use_memory) {
  const std::string name = make_layer_table_name(layer);
  for (bool has_retried = false;;) {
    auto found = context.tables.find_table(name);
    if (!found && may_use_memory) found = context.tables.read_table(name);
    RACKPOOL_ASSIGN(file, std::move(found));
    if (!file) return std::nullopt;
    Result<OpenLayer> opened = OpenLayer::read(file);
    // The store then replaces the file with a copy from the pool.
    if (!opened && file->is_damaged() && !std::exchange(has_retried, true)) continue;
    RACKPOOL_TRY(opened);
    RACKPOOL_TRY(verify_layer(layer, opened->table));
    return std::move(*opened);
  }
}

PageBatchLimits choose_batch_limits(Context& context, const LoadLimiter::Permit& permit) {
  if (!permit.is_shared() || !context.pool.get_properties().has_network_latency) return {};
  const auto get_max_pending_count = [&limiter = context.load_limiter] {
    return std::max<std::size_t>(kRemoteBatchCount / limiter.get_shared_count(),
                                 kMinRemoteBatchCount);
  };
  return {kRemoteBatchBytes, get_max_pending_count};
}

LayerProvider::LayerProvider(Context& context, const ImageRecord& record,
                             const std::stop_token& stop_token, bool is_for_start,
                             bool retries_mirrors)
    : context_(context),
      record_(record),
      is_for_start_(is_for_start),
      retries_mirrors_(retries_mirrors),
      stop_source_(context.stop_source.get_token(), stop_token),
      workers_(std::clamp(std::thread::hardware_concurrency(), 1U, kMaxWorkerCount) +
               (context.pool.get_properties().has_network_latency ? kRemoteBatchCount : 0)) {}

Result<ProvidedLayers> LayerProvider::provide_layers(const ProgressCallback& on_progress) {
  RACKPOOL_ASSIGN(missing_jobs, find_missing_layers());
  RACKPOOL_TRY(start_access_checks(missing_jobs));
  has_queue_timeout_ = true;
  Status status = load_layers(missing_jobs, on_progress);
  report_jobs(on_progress);
  RACKPOOL_TRY(status);
  ProvidedLayers provided{.uncached_page_count = uncached_page_count_};
  for (const ImageLayer& layer : record_.layers) {
    const auto& verified_layer = jobs_by_blob_.at(layer.blob.digest)->verified_layer;
    RACKPOOL_ASSERT(verified_layer && verified_layer->diff_id == layer.diff_id);
    // The layer of an earlier pull has the `urls` of another manifest.
    provided.layers.emplace_back(*verified_layer).blob = layer.blob;
  }
  compute_chain_ids(provided.layers);
  return provided;
}

Result<std::vector<std::size_t>> LayerProvider::list_absent_layers(
    const std::function<bool(std::size_t)>& find_substitute) {
  RACKPOOL_ASSIGN(jobs, find_missing_layers());
  std::erase_if(jobs, [&](const Job* job) { return find_substitute(job->layer->index); });
  RACKPOOL_TRY(start_access_checks(jobs));
  const auto try_other_source = [&](std::size_t index) -> Status {
    Job& job = *jobs[index];
    RACKPOOL_ASSIGN(is_proven, find_proof(job));
    RACKPOOL_ASSIGN(source, proofs_.find_other_source(*job.layer));
    if (!is_proven && source) std::ignore = use_source(job, *source, Duration::zero());
    return {};
  };
  RACKPOOL_TRY(run_in_parallel(jobs.size(), kMaxWorkerCount, try_other_source));
  std::vector<std::size_t> indexes;
  for (const Job* job : jobs) {
    if (!job->verified_layer) indexes.push_back(job->layer->index);
  }
  return indexes;
}

Result<std::vector<LayerProvider::Job*>> LayerProvider::find_missing_layers() {
  RACKPOOL_ASSIGN(proven_layers, proofs_.find_proofs(record_.list_claimed_layers()));
  std::vector<Job*> missing_jobs;
  for (const ImageLayer& layer : record_.layers) {
    const auto has_same_claims = [&](const ImageLayer& other) {
      return other.diff_id == layer.diff_id && other.blob.size == layer.blob.size;
    };
    Job*& job = jobs_by_blob_[layer.blob.digest];
    if (job != nullptr && has_same_claims(*job->layer)) continue;
    if (job != nullptr) {
      return make_error(ErrorCode::corrupt,
                        concatenate("the image lists layer ", layer.blob.digest.to_string(),
                                    " twice, with a diffID or size mismatch"));
    }
    job = &jobs_.emplace_back(&layer,
                              layer.is_from_start_index() ? layer : proven_layers[layer.index]);
    if (!job->verified_layer && is_for_start_) {
      const auto pulled_layer = context_.catalog.find_pulled_layer(record_, layer);
      if (pulled_layer && has_same_claims(*pulled_layer)) job->verified_layer = pulled_layer;
    }
    if (job->verified_layer) {
      job->state = LayerState::cached;
    } else {
      missing_jobs.push_back(job);
    }
  }
  return missing_jobs;
}

Status LayerProvider::start_access_checks(std::span<Job* const> jobs) {
  return run_in_parallel(
      jobs.size(), context_.pool.get_properties().has_network_latency ? kMaxWorkerCount : 1,
      [&](std::size_t index) { return start_access_check(*jobs[index]->layer); });
}

// Starts the check that `run_job` will need first, if any.
Status LayerProvider::start_access_check(const ImageLayer& layer) {
  RACKPOOL_ASSIGN(source, proofs_.find_other_source(layer));
  if (!source) {
    RACKPOOL_ASSIGN(has_origin, proofs_.has_unproven_origin(layer));
    if (has_origin) source = record_.reference.repository;
  }
  if (source) access_checks_.start_check(*source, layer.blob);
  return {};
}

Status LayerProvider::load_layers(std::span<Job*> jobs, const ProgressCallback& on_progress) {
  // The largest layer takes longest, so it starts first.
  std::ranges::sort(jobs, std::greater(), [](Job* job) { return job->layer->blob.size; });
  Channel<Job*> untried_jobs(jobs.size());
  Channel<Job*> busy_jobs(jobs.size());
  for (Job* job : jobs) untried_jobs.push(job);
  untried_jobs.close();
  // The first failure cancels the other jobs, and is the one to report.
  std::atomic_flag has_failed;
  const auto run_until_failure = [&] {
    Status status = catch_exceptions([&] { return run_jobs(untried_jobs, busy_jobs); });
    if (status || has_failed.test_and_set()) return Status{};
    stop_source_.request_stop();
    return status;
  };
  bool staggers_loaders = false;
  WorkerPool loaders(kMaxConcurrentLayerCount);
  std::vector<std::future<Status>> results;
  while (results.size() < std::min<std::size_t>(jobs.size(), kMaxConcurrentLayerCount)) {
    if (results.size() == 1) staggers_loaders = has_slow_round_trips(context_.pool);
    if (staggers_loaders) {
      const std::uint64_t blob_bytes = jobs[results.size() - 1]->layer->blob.size;
      results.back().wait_for(
          kLoaderDelayPerBlobByte *
          std::min<std::uint64_t>(blob_bytes, kMaxLoaderDelay / kLoaderDelayPerBlobByte));
    }
    results.push_back(loaders.submit_task(run_until_failure));
  }
  if (is_for_start_ && !jobs.empty()) sample_cached_layers();
  unsigned report_count = 0;
  for (std::future<Status>& result : results) {
    while (result.wait_for(kProgressInterval) != std::future_status::ready) {
      report_jobs(on_progress);
      if (++report_count % kRenewalPeriod != 0) continue;
      std::unique_lock lock(sample_mutex_);
      const std::vector<Digest> digests = sampled_pages_;
      lock.unlock();
      protect_pages(digests);
    }
    if (Status status = result.get(); !status) {
      stop_source_.request_stop();
      return status;
    }
  }
  return {};
}

Status LayerProvider::run_jobs(Channel<Job*>& untried_jobs, Channel<Job*>& busy_jobs) {
  const auto run_with_timeout = [&](Job& job, Duration timeout) {
    return add_layer_to_error(*job.layer, run_job(job, timeout));
  };
  // Layers that another node is loading are left for later, so that the nodes share the work.
  while (const auto job = untried_jobs.pop()) {
    Status status = run_with_timeout(**job, Duration::zero());
    if (has_error(status, ErrorCode::timeout)) {
      busy_jobs.push(*job);
    } else {
      RACKPOOL_TRY(status);
    }
  }
  while (const auto job = busy_jobs.try_pop()) {
    // Otherwise the waiting nodes would take the lock of a finished load one after another.
    RACKPOOL_TRY(add_layer_to_error(*(*job)->layer, find_proof(**job)));
    RACKPOOL_TRY(run_with_timeout(**job, Duration::max()));
  }
  return {};
}

// A loader offers its repository as the source while it holds that repository's lock. Of the loads
// that start together from several repositories, one thus becomes the source, and the others can
// wait for its lock.
Status LayerProvider::run_job(Job& job, Duration timeout) {
  const ImageLayer& layer = *job.layer;
  std::set<registry::Repository> tried_sources;
  const auto load_unless_other_source = [&](const LoadPermits& permits) -> Status {
    RACKPOOL_TRY(proofs_.offer_source(layer));
    RACKPOOL_ASSIGN(source, proofs_.find_other_source(layer));
    if (!source || tried_sources.contains(*source)) RACKPOOL_TRY(download_layer(job, permits));
    return {};
  };
  while (!job.verified_layer) {
    RACKPOOL_ASSIGN(source, proofs_.find_other_source(layer));
    RACKPOOL_TRY(source && tried_sources.insert(*source).second
                     ? use_source(job, *source, timeout)
                     : run_load(
                           layer, [&] { return find_proof(job); }, load_unless_other_source,
                           timeout, on_holder_progress_));
  }
  has_queue_timeout_ = false;
  if (job.state == LayerState::waiting) job.state = LayerState::cached;
  return {};
}

Result<bool> LayerProvider::find_proof(Job& job) {
  RACKPOOL_ASSIGN(proven_layers, proofs_.find_proofs({job.layer, 1}));
  job.verified_layer = proven_layers[0];
  if (job.verified_layer || job.has_checked_access) return job.verified_layer.has_value();
  RACKPOOL_ASSIGN(has_origin, proofs_.has_unproven_origin(*job.layer));
  job.has_checked_access = has_origin;
  // After a refusal, the download reports the cause.
  const registry::Repository& repository = record_.reference.repository;
  if (has_origin && access_checks_.has_access(repository, job.layer->blob)) {
    RACKPOOL_ASSIGN(granted_layer, proofs_.grant_from_source(repository, *job.layer));
    job.verified_layer = granted_layer;
  }
  return job.verified_layer.has_value();
}

Status LayerProvider::use_source(Job& job, const registry::Repository& source, Duration timeout) {
  const ImageLayer& layer = *job.layer;
  if (!access_checks_.has_access(source, layer.blob)) return {};
  bool has_stalled = false;
  const auto is_wait_over = [&]() -> Result<bool> {
    RACKPOOL_ASSIGN(granted_layer, proofs_.grant_from_source(source, layer));
    job.verified_layer = granted_layer;
    return granted_layer || has_stalled;
  };
  // The source has neither an origin page nor a load in progress.
  const auto erase_source = [&](const auto& /*report_progress*/) -> Status {
    RACKPOOL_ASSIGN(current_source, proofs_.find_other_source(layer));
    return current_source == source ? proofs_.erase_source(layer) : Status{};
  };
  const auto check_stall = [&](Duration stall_duration) {
    has_stalled = stall_duration >= std::min(kSourceStallTimeout, context_.options.stall_timeout);
    return Status{};
  };
  return context_.pool.run_single_flight({.name = proofs_.make_origin_name(source, layer),
                                          .is_loaded = is_wait_over,
                                          .load = erase_source,
                                          .stall_timeout = Duration::max(),
                                          .timeout = timeout,
                                          .stop_token = stop_source_.get_token(),
                                          .on_wait = check_stall,
                                          .has_partial_results = on_holder_progress_ != nullptr,
                                          .on_holder_progress = on_holder_progress_});
}

// Neither the rack's lock nor the node's permit is held during a wait for the other. A less busy
// node can thus load the layer, and no permit is spent on waiting.
Status LayerProvider::run_load(const ImageLayer& layer,
                               const std::function<Result<bool>()>& is_loaded,
                               const std::function<Status(const LoadPermits&)>& load,
                               Duration timeout, const std::function<void()>& on_holder_progress) {
  std::unique_ptr<LoadLimiter::Permit> permit;
  std::optional<TimePoint> congestion_start_time;
  while (true) {
    bool lacks_permit = false;
    const auto load_with_permit = [&](const std::function<void()>& report_progress) {
      if (!permit) permit = context_.load_limiter.try_acquire(record_.tenant);
      lacks_permit = permit == nullptr;
      if (lacks_permit) return Status{};
      has_queue_timeout_ = false;
      return load({*permit, report_progress});
    };
    Status status = context_.pool.run_single_flight(
        {.name = proofs_.make_origin_name(record_.reference.repository, layer),
         .is_loaded = is_loaded,
         .load = load_with_permit,
         .stall_timeout = context_.options.stall_timeout,
         .timeout = permit ? Duration::zero() : timeout,
         .stop_token = stop_source_.get_token(),
         // Rare polls would look like stalls to `on_holder_progress`.
         .has_partial_results = on_holder_progress != nullptr,
         .on_holder_progress = on_holder_progress});
    if (lacks_permit) {
      permit = context_.load_limiter.wait_for_permit(record_.tenant, stop_source_.get_token());
      if (!permit) RACKPOOL_TRY(check_queue_timeout(congestion_start_time));
    } else if (!std::exchange(permit, nullptr) || !has_error(status, ErrorCode::timeout)) {
      return status;
    }
  }
}

Status LayerProvider::check_queue_timeout(std::optional<TimePoint>& congestion_start_time) {
  if (!has_queue_timeout_) return {};
  if (!is_link_congested(context_.pool)) {
    congestion_start_time.reset();
    return {};
  }
  const TimePoint now = std::chrono::steady_clock::now();
  if (!congestion_start_time) congestion_start_time = now;
  if (now - *congestion_start_time < kQueueTimeout || !has_queue_timeout_) return {};
  return make_overload_error();
}

Result<OpenLayer> LayerProvider::open_layer(const ImageLayer& layer,
                                            const std::function<void()>& on_download,
                                            bool may_use_memory,
                                            std::optional<std::uint64_t> wrong_checksum) {
  std::optional<OpenLayer> opened;
  const auto find_table = [&]() -> Result<bool> {
    return find_layer_table(context_, layer, may_use_memory).map([&](const auto& found) {
      opened = found;
      return found && found->file->get_checksum() != wrong_checksum;
    });
  };
  const auto load = [&](const LoadPermits& permits) {
    Job job{.layer = &layer, .may_use_memory = may_use_memory};
    const auto report_progress = [&] {
      permits.report_progress();
      if (on_download) on_download();
    };
    return download_layer(job, {permits.node_permit, report_progress})
        .map([&](const OpenLayer& loaded) { opened = loaded; });
  };
  RACKPOOL_ASSIGN(is_found, add_layer_to_error(layer, find_table()));
  if (!is_found) {
    RACKPOOL_TRY(
        add_layer_to_error(layer, run_load(layer, find_table, load, Duration::max(), on_download)));
  }
  return get_checked(opened);
}

Result<OpenLayer> LayerProvider::download_layer(Job& job, const LoadPermits& permits) {
  const ImageLayer& layer = *job.layer;
  job.state = LayerState::loading;
  const BlobCopy copy =
      fetch_copy_ ? fetch_copy_(layer, permits.report_progress, stop_source_.get_token()) : nullptr;
  const auto stream_and_report = [&](registry::EndpointSelection* selection,
                                     const registry::BlobSink& sink,
                                     const std::stop_token& stop_token) {
    const auto count_bytes = [&](Bytes bytes) {
      job.fetched_bytes += bytes.size();
      fetched_bytes_ += bytes.size();
      permits.report_progress();
      return sink(bytes);
    };
    return copy ? copy(count_bytes) : stream_blob(layer, count_bytes, *selection, stop_token);
  };
  const std::uint64_t layer_hash = hash_text(layer.blob.digest.to_string(), 0);
  const auto store_and_report = [&](std::span<const CutPage> pages) {
    permits.report_progress();
    return store_pages(pages, layer_hash, permits.report_progress);
  };
  // The limit on listings follows the bytes that have arrived, because a manifest can claim any
  // sizes. That on page records cannot: a tiny layer with a large hole may load before the others.
  const ImageLimits limits = context_.options.limits.scale_to_image(blob_bytes_);
  LoadMemory counted;
  const auto check_memory = [&](const LoadMemory& memory) -> Status {
    const LoadMemory previous = std::exchange(counted, memory);
    const std::uint64_t listing_bytes = listing_bytes_ +=
        memory.listing_bytes - previous.listing_bytes;
    const std::uint64_t page_record_bytes = page_record_bytes_ +=
        memory.page_record_bytes - previous.page_record_bytes;
    RACKPOOL_TRY(
        check_table_bytes(listing_bytes, context_.options.limits.scale_to_image(fetched_bytes_)));
    RACKPOOL_TRY(check_table_bytes(listing_bytes + page_record_bytes, limits));
    return permits.node_permit.charge_memory(memory.listing_bytes + memory.page_record_bytes +
                                             memory.decoder_window_bytes);
  };
  bool is_blob_verified = false;
  std::function<void()> on_verified_blob;
  if (treats_wrong_bytes_as_outage_) on_verified_blob = [&] { is_blob_verified = true; };
  const auto write_table = [&](registry::EndpointSelection* selection, int descriptor) {
    return load_layer({.blob = layer.blob,
                       .stream_blob = std::bind_front(stream_and_report, selection),
                       .store_pages = store_and_report,
                       .batch_limits = choose_batch_limits(context_, permits.node_permit),
                       .table_descriptor = descriptor,
                       .checkpoint_interval_bytes = context_.options.checkpoint_interval_bytes,
                       .inflate_in_parallel =
                           context_.options.inflate_in_parallel && permits.node_permit.is_shared(),
                       .limits = limits,
                       .check_memory = check_memory,
                       .on_verified_blob = on_verified_blob},
                      workers_);
  };
  auto file = registry::run_with_endpoint_fallback([&](registry::EndpointSelection& selection) {
    fetched_bytes_ -= job.fetched_bytes.exchange(0);
    const std::string name = make_layer_table_name(layer);
    const auto write_file = std::bind_front(write_table, &selection);
    return job.may_use_memory ? context_.tables.create_table_through_memory(name, write_file)
                              : context_.tables.create_table(name, write_file);
  });
  if (!file) RACKPOOL_TRY(check_not_stopped(stop_source_.get_token()));
  if (treats_wrong_bytes_as_outage_ && !is_blob_verified &&
      is_invalid_image(file.map([](auto&) {})))
    return make_error(ErrorCode::io_error, file.error().message);
  RACKPOOL_TRY(file);
  RACKPOOL_ASSIGN(opened, OpenLayer::read(*file));
  RACKPOOL_ASSIGN(verified_layer, verify_layer(layer, opened.table));
  proofs_.set_origin(verified_layer,
                     !layer.blob.has_other_location() &&
                         !context_.client.has_used_redirect_credentials(
                             record_.reference.repository.registry, record_.keychain));
  RACKPOOL_TRY(context_.tables.publish_table(make_layer_table_name(layer), *file));
  RACKPOOL_TRY(proofs_.publish_proof(verified_layer));
  ++context_.layer_load_count;
  job.verified_layer = verified_layer;
  job.state = LayerState::loaded;
  return std::move(opened);
}

Status LayerProvider::stream_blob(const ImageLayer& layer, const registry::BlobSink& sink,
                                  registry::EndpointSelection& selection,
                                  const std::stop_token& stop_token) {
  const registry::Repository& repository = record_.reference.repository;
  const CombinedStopSource stop_source(stop_token, stop_source_.get_token());
  Status status = context_.report_blob_status(
      record_, selection,
      context_.client.stream_blob(repository, record_.keychain, layer.blob,
                                  context_.count_registry_bytes(record_, sink),
                                  stop_source.get_token(), retries_mirrors_, &selection));
  if (!has_error(status, ErrorCode::not_found)) return status;
  // The same answer whether or not the pool holds the layer for another tenant.
  return make_error(ErrorCode::access_denied,
                    concatenate("access denied: ", repository.to_string(),
                                " does not serve this layer: ", status.error().describe()));
}

Status LayerProvider::store_pages(std::span<const CutPage> pages, std::uint64_t layer_hash,
                                  const std::function<void()>& on_progress) {
  RACKPOOL_TRY(check_not_stopped(stop_source_.get_token()));
  std::vector<PageWrite> writes;
  std::vector<PageRecord> records;
  for (const CutPage& page : pages) {
    writes.push_back({make_content_key(page.digest), page.bytes,
                      context_.options.make_placement_hint(layer_hash, page.span)});
    records.push_back({page.digest, static_cast<std::uint32_t>(page.bytes.size())});
  }
  RACKPOOL_ASSIGN(refused_count, context_.pool.insert_pages(writes, on_progress));
  uncached_page_count_ += refused_count;
  context_.uncached_page_count += refused_count;
  sample_pages(records, writes);
  return {};
}

void LayerProvider::sample_pages(std::span<const PageRecord> pages,
                                 std::span<const PageWrite> writes) {
  if (!is_for_start_) return;
  const std::uint64_t quota_bytes = context_.get_protected_quota_bytes();
  std::vector<Digest> digests;
  std::set<SegmentId> segments;
  for (std::size_t index = 0; index < pages.size(); ++index) {
    const PageRecord& page = pages[index];
    if (DigestHash()(page.digest) % kProtectionSamplePeriod != 0) continue;
    const std::lock_guard lock(sample_mutex_);
    sampled_bytes_ += page.size;
    if (quota_bytes != 0 && sampled_bytes_ * kProtectionSamplePeriod > quota_bytes) break;
    // One page protects its whole segment.
    const std::optional<SegmentId> segment = writes.empty() ? std::nullopt : writes[index].segment;
    if (segment && !segments.insert(*segment).second) continue;
    digests.push_back(sampled_pages_.emplace_back(page.digest));
  }
  if (!digests.empty()) protect_pages(digests);
}

// The load of an image's new layers must not evict its other layers.
void LayerProvider::sample_cached_layers() {
  for (const Job& job : jobs_) {
    if (job.state != LayerState::cached) continue;
    if (const auto opened = find_layer_table(context_, *job.layer).value_or(std::nullopt)) {
      sample_pages(opened->table.shared.pages);
    }
  }
}

// Without protection a load counts as a scan, and evicts its own pages before any reused ones. Its
// pages count as used, and so evict running images, only if a container is about to read them and
// the image fits in half of the pool.
void LayerProvider::protect_pages(std::span<const Digest> digests) {
  std::vector<Key> keys(digests.size());
  std::ranges::transform(digests, keys.begin(), make_content_key);
  std::unique_lock lock(sample_mutex_);
  const std::uint64_t image_bytes = std::max(sampled_bytes_ * kProtectionSamplePeriod, blob_bytes_);
  lock.unlock();
  Duration use_age = kUnreadImageUseAge;
  if (record_.owner != Owner::mount_command &&
      image_bytes <= context_.pool.get_properties().capacity_bytes / 2) {
    use_age = 0s;
  }
  std::ignore = context_.pool.protect_pages(keys, context_.options.protection_interval, use_age);
}

void LayerProvider::report_jobs(const ProgressCallback& on_progress) const {
  std::vector<LayerProgress> progress;
  progress.reserve(jobs_.size());
  for (const Job& job : jobs_) {
    progress.push_back(
        {job.layer->blob.digest, job.layer->blob.size, job.fetched_bytes, job.state});
  }
  on_progress(progress);
}

}  // namespace rackpool::image
