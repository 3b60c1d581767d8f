// Bringing an image's layers into the pool, under the tenant rule of layer_proofs.h.
#pragma once

#include "services/image/catalog/context.h"
#include "services/image/pull/access_checks.h"
#include "services/image/pull/layer_proofs.h"
#include "services/image/unpack/page_cutter.h"
#include "services/support/channel.h"

namespace rackpool::image {

// Of one LayerProvider.
inline constexpr unsigned kMaxConcurrentLayerCount = 4;
// A load for a start protects one page in this many.
inline constexpr unsigned kProtectionSamplePeriod = 4;
// Equals PageUsage's kUnusedSegmentAge, so that an unread image's pooled layers rank with its new
// ones: below running images, and above those that have been idle for longer.
inline constexpr Duration kUnreadImageUseAge = std::chrono::seconds(5);

// A layer table, and a copy of all its bytes in memory.
struct OpenLayer {
  [[nodiscard]] static Result<OpenLayer> read(const TablePointer& file);

  TablePointer file;
  TableBytes bytes;
  // Points into `bytes`.
  LayerTable table;
};

[[nodiscard]] std::string make_layer_table_name(const ImageLayer& layer);
// Returns the names of all tables that the layers can have.
[[nodiscard]] std::vector<std::string> list_table_names(std::span<const ImageLayer> layers);
// Returns the layer's table from disk or from the pool. With `may_use_memory`, a table that cannot
// be stored on disk stays in memory for as long as the result exists.
[[nodiscard]] Result<std::optional<OpenLayer>> find_layer_table(Context& context,
                                                                const ImageLayer& layer,
                                                                bool may_use_memory = false);

// For a layer load that holds `permit`.
[[nodiscard]] PageBatchLimits choose_batch_limits(Context& context,
                                                  const LoadLimiter::Permit& permit);

// Whether a pull would refuse an image with `status`, whatever its credentials are.
[[nodiscard]] inline bool is_invalid_image(const Status& status) {
  return has_error(status, ErrorCode::corrupt) || has_error(status, ErrorCode::invalid_argument);
}

struct ProvidedLayers {
  // The record's layers, with their sizes.
  std::vector<ImageLayer> layers;
  // Pages that were loaded but did not fit in the pool.
  std::uint64_t uncached_page_count = 0;
};

// Acts for the tenant of one image record, whose manifest the registry has served to that tenant.
// `layer` arguments are elements of that record. Thread-safe.
class LayerProvider {
 public:
  using ProgressCallback = std::function<void(std::span<const LayerProgress>)>;

  // `is_for_start` is as in PullRequest, and `retries_mirrors` as in Client::stream_blob.
  LayerProvider(Context& context, const ImageRecord& record, const std::stop_token& stop_token,
                bool is_for_start = false, bool retries_mirrors = true);

  // Ensures that each layer has been loaded, by any node, and has the diffID that the image claims.
  // It returns a layer with ImageLayer::is_from_start_index as it is.
  // Fails with `unavailable` if no load can begin for long while the link to the pool is congested.
  [[nodiscard]] Result<ProvidedLayers> provide_layers(const ProgressCallback& on_progress);
  // Instead of `provide_layers`: returns the index of each distinct layer that it would download.
  // It omits an unproven layer, without a request to the registry, if `find_substitute` returns
  // true for its index.
  [[nodiscard]] Result<std::vector<std::size_t>> list_absent_layers(
      const std::function<bool(std::size_t)>& find_substitute);

  // Passes a whole blob, as the record's repository has supplied it, to its argument.
  using BlobCopy = std::function<Status(const registry::BlobSink&)>;
  // Downloads the blob of `layer` in another way, or returns null. It is called on any thread,
  // under the layer's load lock.
  using CopyFetcher =
      std::function<BlobCopy(const ImageLayer& layer, const std::function<void()>& report_progress,
                             const std::stop_token& stop_token)>;
  // Precedes all other calls. A load then reads the result of `fetch_copy`, if there is one,
  // instead of the registry.
  void set_copy_fetcher(CopyFetcher fetch_copy) { fetch_copy_ = std::move(fetch_copy); }

  // Precedes all other calls. While `provide_layers` waits for another load of a layer, it calls
  // `on_progress`, on any thread, whenever that load has made progress.
  void set_holder_progress_callback(std::function<void()> on_progress) {
    on_holder_progress_ = std::move(on_progress);
  }

  // Precedes all other calls. A load then fails with `corrupt` or `invalid_argument` only for a
  // blob that matches its digest, and with `io_error` if the registry has sent anything else.
  void treat_wrong_bytes_as_outage() { treats_wrong_bytes_as_outage_ = true; }

  // Returns the table from disk or from the pool, and loads the layer again if both have lost it.
  // That load calls `on_download`, if it is set, for each piece of the blob. A wait for another
  // load calls it whenever that one has made progress.
  // `may_use_memory` is as for `find_layer_table`. A table with `wrong_checksum` is replaced.
  [[nodiscard]] Result<OpenLayer> open_layer(const ImageLayer& layer,
                                             const std::function<void()>& on_download = {},
                                             bool may_use_memory = false,
                                             std::optional<std::uint64_t> wrong_checksum = {});

 private:
  struct Job {
    const ImageLayer* layer = nullptr;
    // Set once the tenant may use the layer.
    std::optional<ImageLayer> verified_layer;
    std::atomic<LayerState> state{LayerState::waiting};
    std::atomic<std::uint64_t> fetched_bytes{0};
    bool has_checked_access = false;
    bool may_use_memory = false;
  };

  // What the loader of a layer holds: the node's permit, and the rack's lock, which needs reports.
  struct LoadPermits {
    LoadLimiter::Permit& node_permit;
    std::function<void()> report_progress;
  };

  // Creates the jobs, and returns those whose layer the tenant cannot use yet.
  [[nodiscard]] Result<std::vector<Job*>> find_missing_layers();
  [[nodiscard]] Status start_access_checks(std::span<Job* const> jobs);
  [[nodiscard]] Status start_access_check(const ImageLayer& layer);
  [[nodiscard]] Status load_layers(std::span<Job*> jobs, const ProgressCallback& on_progress);
  [[nodiscard]] Status run_jobs(Channel<Job*>& untried_jobs, Channel<Job*>& busy_jobs);
  // Fails with `timeout` if another thread of the rack is loading the layer for that long.
  [[nodiscard]] Status run_job(Job& job, Duration timeout);
  [[nodiscard]] Result<bool> find_proof(Job& job);
  // Verifies the job's layer through `source`, after a load from there if one is making progress.
  // Leaves the job unchanged if the tenant cannot access `source`, or if that has no origin page.
  [[nodiscard]] Status use_source(Job& job, const registry::Repository& source, Duration timeout);
  // Runs `load` unless `is_loaded` returns true first. `timeout` is as for `run_job`.
  [[nodiscard]] Status run_load(const ImageLayer& layer,
                                const std::function<Result<bool>()>& is_loaded,
                                const std::function<Status(const LoadPermits&)>& load,
                                Duration timeout, const std::function<void()>& on_holder_progress);
  // Called after each unsuccessful wait for a permit. It maintains `congestion_start_time`.
  [[nodiscard]] Status check_queue_timeout(std::optional<TimePoint>& congestion_start_time);
  [[nodiscard]] Result<OpenLayer> download_layer(Job& job, const LoadPermits& permits);
  [[nodiscard]] Status stream_blob(const ImageLayer& layer, const registry::BlobSink& sink,
                                   registry::EndpointSelection& selection,
                                   const std::stop_token& stop_token);
  [[nodiscard]] Status store_pages(std::span<const CutPage> pages, std::uint64_t layer_hash,
                                   const std::function<void()>& on_progress);
  // Protects a sample of `pages` for the rest of a load for a start. `writes` is empty, or has the
  // write of each page.
  void sample_pages(std::span<const PageRecord> pages, std::span<const PageWrite> writes = {});
  void sample_cached_layers();
  void protect_pages(std::span<const Digest> digests);
  void report_jobs(const ProgressCallback& on_progress) const;

  Context& context_;
  const ImageRecord& record_;
  const std::uint64_t blob_bytes_ = record_.sum_distinct_blob_bytes();
  const bool is_for_start_;
  const bool retries_mirrors_;
  bool treats_wrong_bytes_as_outage_ = false;
  const LayerProofs proofs_{
      context_.pool, record_,
      context_.client.describe_endpoints(record_.reference.repository.registry)};
  CombinedStopSource stop_source_;
  AccessChecks access_checks_{context_, record_, stop_source_.get_token()};
  // True from the start of `provide_layers` until a job gets a permit or ends. `open_layer` serves
  // the reads of running containers, and so has no such timeout.
  std::atomic<bool> has_queue_timeout_{false};
  CopyFetcher fetch_copy_;
  std::function<void()> on_holder_progress_;
  // One for each distinct blob.
  std::deque<Job> jobs_;
  std::map<registry::ContentDigest, Job*> jobs_by_blob_;
  std::atomic<std::uint64_t> uncached_page_count_{0};
  // Of the layers that this object has loaded or is loading.
  std::atomic<std::uint64_t> listing_bytes_{0};
  std::atomic<std::uint64_t> page_record_bytes_{0};
  std::atomic<std::uint64_t> fetched_bytes_{0};
  std::mutex sample_mutex_;
  // Of a load for a start: enough of the stored pages to reach nearly all of their segments.
  std::vector<Digest> sampled_pages_;
  std::uint64_t sampled_bytes_ = 0;
  WorkerPool workers_;
};

}  // namespace rackpool::image
