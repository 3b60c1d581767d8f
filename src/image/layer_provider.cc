#include "image/layer_provider.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "base/errors.h"
#include "base/waiting.h"
#include "image/layer_loader.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProgressInterval = 100ms;
constexpr Duration kPermitPollInterval = 50ms;
constexpr unsigned kMaxWorkerCount = 16;
constexpr unsigned kRemotePoolWorkerCount = 48;
constexpr unsigned kMaxConcurrentLayerCount = 4;

// The contents of an origin page.
struct Origin {
  Digest diff_id;
  std::uint64_t blob_bytes = 0;
};

// The contents of a source page: the path of one repository of the registry with an origin page.
using SourcePath = std::array<char, 256>;

template <typename T>
Result<std::optional<T>> read_record_page(PoolAccess& pool, const std::string& name) {
  T value{};
  RACKPOOL_ASSIGN(is_present, pool.probe_page(make_shared_key(name), 0,
                                              std::as_writable_bytes(std::span(&value, 1))));
  return is_present ? std::optional(value) : std::nullopt;
}

template <typename T>
Status write_record_page(PoolAccess& pool, const std::string& name, const T& value) {
  return pool.replace_page(make_shared_key(name), std::as_bytes(std::span(&value, 1)))
      .map([](bool) {});
}

std::string make_origin_name(const registry::Repository& repository, const ImageLayer& layer) {
  return make_name("origin", {repository.to_string(), layer.blob.digest.to_hex()});
}

std::string make_source_name(const registry::Repository& repository, const ImageLayer& layer) {
  return make_name("source", {repository.registry, layer.blob.digest.to_hex()});
}

// Names a page like an origin page, but valid for one tenant only.
std::string make_grant_name(const ImageRecord& record, const ImageLayer& layer) {
  return make_name("grant", {record.tenant, record.reference.repository.to_string(),
                             layer.blob.digest.to_hex()});
}

Status check_claims(const ImageLayer& layer, const Origin& origin) {
  if (origin.blob_bytes != layer.blob.size) {
    return make_error(ErrorCode::corrupt,
                      concatenate("size mismatch: the manifest claims ", layer.blob.size,
                                  " bytes, but the blob has ", origin.blob_bytes));
  }
  if (origin.diff_id != layer.diff_id) {
    return make_error(
        ErrorCode::corrupt,
        concatenate("diffID mismatch: the image claims ", layer.diff_id.to_string(),
                    ", but the uncompressed bytes have digest ", origin.diff_id.to_string()));
  }
  return {};
}

Result<OpenLayer> parse_layer(const ImageLayer& layer, const MappedTable& file) {
  RACKPOOL_ASSIGN(table, LayerTable::parse(file.get_bytes()));
  RACKPOOL_TRY(check_claims(layer, {table.summary.diff_id, table.summary.blob_bytes}));
  return OpenLayer{file, table};
}

template <typename T>
Result<T> add_layer_to_error(const ImageLayer& layer, Result<T> result) {
  if (!result) {
    result.error().message =
        concatenate("layer ", layer.blob.digest.to_string(), ": ", result.error().describe());
  }
  return result;
}

}  // namespace

std::string make_layer_table_name(const ImageLayer& layer) {
  return make_name("layer", {layer.blob.digest.to_hex()});
}

std::array<std::string, 2> list_proof_names(const ImageRecord& record, const ImageLayer& layer) {
  return {make_origin_name(record.reference.repository, layer), make_grant_name(record, layer)};
}

LayerProvider::LayerProvider(Context& context, const ImageRecord& record,
                             const std::stop_token& stop_token)
    : context_(context),
      record_(record),
      stop_source_(context.stop_source.get_token(), stop_token),
      workers_(context.options.is_pool_remote
                   ? kRemotePoolWorkerCount
                   : std::clamp(std::thread::hardware_concurrency(), 1U, kMaxWorkerCount)) {}

Result<bool> LayerProvider::provide_layers(const ProgressCallback& on_progress) {
  std::map<Digest, const ImageLayer*> layers_by_digest;
  std::vector<Job*> missing_jobs;
  for (const ImageLayer& layer : record_.layers) {
    const auto [first, is_new] = layers_by_digest.emplace(layer.blob.digest, &layer);
    if (first->second->diff_id != layer.diff_id || first->second->blob.size != layer.blob.size) {
      return make_error(ErrorCode::corrupt,
                        concatenate("the image lists layer ", layer.blob.digest.to_string(),
                                    " twice, with a diffID or size mismatch"));
    }
    if (!is_new) continue;
    Job& job = jobs_.emplace_back(&layer);
    RACKPOOL_ASSIGN(is_cached, add_layer_to_error(layer, find_origin(layer)));
    if (is_cached) {
      job.state = LayerState::cached;
    } else {
      missing_jobs.push_back(&job);
    }
  }

  // The largest layer takes longest, so it starts first.
  std::ranges::sort(missing_jobs, std::greater(), [](Job* job) { return job->layer->blob.size; });
  Channel<Job*> untried_jobs(missing_jobs.size());
  Channel<Job*> busy_jobs(missing_jobs.size());
  for (Job* job : missing_jobs) untried_jobs.push(job);
  untried_jobs.close();
  Status status;
  std::once_flag first_failure;
  std::vector<std::future<void>> threads;
  while (threads.size() < std::min<std::size_t>(missing_jobs.size(), kMaxConcurrentLayerCount)) {
    threads.push_back(std::async(std::launch::async, [&] {
      if (Status result = run_jobs(untried_jobs, busy_jobs); !result) {
        std::call_once(first_failure, [&] { status = result; });
        stop_source_.request_stop();
      }
    }));
  }
  for (const auto& thread : threads) {
    while (thread.wait_for(kProgressInterval) != std::future_status::ready)
      report_jobs(on_progress);
  }
  RACKPOOL_TRY(status);
  report_jobs(on_progress);
  const std::size_t hit_count = std::ranges::count(jobs_, LayerState::cached,
                                                   [](const Job& job) { return job.state.load(); });
  context_.layer_hit_count += hit_count;
  return hit_count < jobs_.size();
}

Status LayerProvider::run_jobs(Channel<Job*>& untried_jobs, Channel<Job*>& busy_jobs) {
  // Layers that another node is loading are left for later, so that the nodes share the work.
  while (const auto job = untried_jobs.pop()) {
    Status status = run_job(**job, Duration::zero());
    if (has_error(status, ErrorCode::timeout)) {
      busy_jobs.push(*job);
    } else {
      RACKPOOL_TRY(status);
    }
  }
  while (const auto job = busy_jobs.try_pop()) RACKPOOL_TRY(run_job(**job, Duration::max()));
  return {};
}

Status LayerProvider::run_job(Job& job, Duration timeout) {
  const ImageLayer& layer = *job.layer;
  const auto load = [&](const LoadPermits& permits) -> Status {
    RACKPOOL_ASSIGN(is_proven, prove_access_to_source(layer));
    if (!is_proven) RACKPOOL_TRY(download_layer(job, permits));
    return {};
  };
  RACKPOOL_TRY(run_load(layer, [&] { return find_origin(layer); }, load, timeout));
  if (job.state == LayerState::waiting) job.state = LayerState::cached;
  return {};
}

// The rack's lock is not held during the wait for a permit, so a less busy node can load the layer.
Status LayerProvider::run_load(const ImageLayer& layer,
                               const std::function<Result<bool>()>& is_loaded,
                               const std::function<Status(const LoadPermits&)>& load,
                               Duration timeout) {
  while (true) {
    bool lacks_permit = false;
    const auto load_with_permit = [&](const std::function<void()>& report_progress) {
      const auto permit = context_.load_limiter.try_acquire(record_.tenant);
      lacks_permit = permit == nullptr;
      return permit ? load({*permit, report_progress}) : Status{};
    };
    RACKPOOL_TRY(add_layer_to_error(
        layer, context_.pool.run_single_flight(
                   {.name = make_origin_name(record_.reference.repository, layer),
                    .is_loaded = is_loaded,
                    .load = load_with_permit,
                    .stall_timeout = context_.options.stall_timeout,
                    .timeout = timeout,
                    .stop_token = stop_source_.get_token()})));
    if (!lacks_permit) return {};
    sleep_unless_stopped(kPermitPollInterval, stop_source_.get_token());
  }
}

Result<bool> LayerProvider::find_origin(const ImageLayer& layer) {
  for (const std::string& name : list_proof_names(record_, layer)) {
    RACKPOOL_ASSIGN(origin, read_record_page<Origin>(context_.pool, name));
    if (!origin) continue;
    RACKPOOL_TRY(check_claims(layer, *origin));
    return true;
  }
  return false;
}

Result<bool> LayerProvider::prove_access_to_source(const ImageLayer& layer) {
  const registry::Repository& repository = record_.reference.repository;
  RACKPOOL_ASSIGN(path,
                  read_record_page<SourcePath>(context_.pool, make_source_name(repository, layer)));
  if (!path) return false;
  const registry::Repository source{repository.registry,
                                    {path->data(), ::strnlen(path->data(), path->size())}};
  RACKPOOL_ASSIGN(origin, read_record_page<Origin>(context_.pool, make_origin_name(source, layer)));
  const auto has_access = [&](const registry::Repository& checked) {
    return context_.client
        .check_blob_access(checked, record_.keychain, layer.blob, stop_source_.get_token())
        .has_value();
  };
  // The image's own repository must serve the blob too, because refetches go there.
  if (!origin || !has_access(repository) || !has_access(source)) return false;
  RACKPOOL_TRY(check_claims(layer, *origin));
  RACKPOOL_TRY(write_record_page(context_.pool, make_grant_name(record_, layer), *origin));
  return true;
}

Result<OpenLayer> LayerProvider::open_layer(const ImageLayer& layer) {
  std::optional<OpenLayer> opened;
  const auto find_table = [&]() -> Result<bool> {
    RACKPOOL_ASSIGN(file, context_.tables.find_table(make_layer_table_name(layer)));
    if (!file) return false;
    RACKPOOL_ASSIGN(parsed, parse_layer(layer, *file));
    opened = parsed;
    return true;
  };
  const auto load = [&](const LoadPermits& permits) {
    Job job{&layer};
    return download_layer(job, permits).map([&](const OpenLayer& loaded) { opened = loaded; });
  };
  RACKPOOL_ASSIGN(is_found, add_layer_to_error(layer, find_table()));
  if (!is_found) RACKPOOL_TRY(run_load(layer, find_table, load, Duration::max()));
  return *opened;
}

Result<OpenLayer> LayerProvider::download_layer(Job& job, const LoadPermits& permits) {
  const ImageLayer& layer = *job.layer;
  const registry::Repository& repository = record_.reference.repository;
  job.state = LayerState::loading;
  const auto stream_blob = [&](const registry::BlobSink& sink, const std::stop_token& stop_token) {
    const auto count_bytes = [&](Bytes bytes) {
      job.fetched_bytes += bytes.size();
      permits.report_progress();
      return sink(bytes);
    };
    const CombinedStopSource stop_source(stop_token, stop_source_.get_token());
    Status status = context_.client.stream_blob(repository, record_.keychain, layer.blob,
                                                count_bytes, stop_source.get_token());
    if (has_error(status, ErrorCode::not_found)) {
      // The same answer whether or not the pool holds the layer for another tenant.
      status = make_error(ErrorCode::access_denied,
                          concatenate("access denied: ", repository.to_string(),
                                      " does not serve this layer: ", status.error().describe()));
    }
    return status;
  };
  const auto store_page = [&](const Digest& digest, Bytes page) -> Status {
    RACKPOOL_TRY(check_not_stopped(stop_source_.get_token()));
    permits.report_progress();
    RACKPOOL_ASSIGN(is_stored, context_.pool.insert_page(make_content_key(digest), page));
    uncached_page_count_ += is_stored ? 0 : 1;
    context_.uncached_page_count += is_stored ? 0 : 1;
    return {};
  };
  const auto write_table = [&](int descriptor) {
    return load_layer({.blob = layer.blob,
                       .stream_blob = stream_blob,
                       .store_page = store_page,
                       .table_descriptor = descriptor,
                       .checkpoint_interval_bytes = context_.options.checkpoint_interval_bytes,
                       .inflate_in_parallel =
                           context_.options.inflate_in_parallel && permits.node_permit.is_shared(),
                       .limits = context_.options.limits},
                      workers_);
  };
  auto file = context_.tables.create_table(make_layer_table_name(layer), write_table);
  if (!file) RACKPOOL_TRY(check_not_stopped(stop_source_.get_token()));
  RACKPOOL_TRY(file);
  RACKPOOL_ASSIGN(loaded, parse_layer(layer, *file));
  RACKPOOL_TRY(publish_layer(layer, loaded));
  ++context_.layer_load_count;
  job.state = LayerState::loaded;
  return loaded;
}

Status LayerProvider::publish_layer(const ImageLayer& layer, const OpenLayer& loaded) {
  const registry::Repository& repository = record_.reference.repository;
  RACKPOOL_TRY(context_.tables.publish_table(make_layer_table_name(layer), loaded.file));
  const LayerSummary& summary = loaded.table.summary;
  RACKPOOL_TRY(write_record_page(context_.pool, make_origin_name(repository, layer),
                                 Origin{summary.diff_id, summary.blob_bytes}));
  SourcePath path{};
  repository.path.copy(path.data(), path.size());
  return context_.pool
      .insert_page(make_shared_key(make_source_name(repository, layer)),
                   std::as_bytes(std::span(path)))
      .map([](bool) {});
}

void LayerProvider::report_jobs(const ProgressCallback& on_progress) const {
  if (!on_progress) return;
  std::vector<LayerProgress> progress;
  progress.reserve(jobs_.size());
  for (const Job& job : jobs_) {
    progress.push_back(
        {job.layer->blob.digest, job.layer->blob.size, job.fetched_bytes, job.state});
  }
  on_progress(progress);
}

}  // namespace rackpool::image
