// Bringing layers into the pool, under the tenant rule.
//
// An origin page records that a blob was fetched from a repository and verified, and holds its
// computed diffID. A tenant may use the pool's copy of a layer only if the registry has just
// authorised that tenant for a repository with an origin page of the blob.
#pragma once

#include "image/channel.h"
#include "image/context.h"
#include "image/layer_table.h"

namespace rackpool::image {

// A layer table and the mapping that it points into.
struct OpenLayer {
  MappedTable file;
  LayerTable table;
};

[[nodiscard]] std::string make_layer_table_name(const ImageLayer& layer);
// Returns the names of the pages, either of which permits the record's tenant to use the layer.
[[nodiscard]] std::array<std::string, 2> list_proof_names(const ImageRecord& record,
                                                          const ImageLayer& layer);

// Acts for the tenant of one image record, whose manifest the registry has served to that tenant.
// `layer` arguments are elements of that record. Thread-safe.
class LayerProvider {
 public:
  using ProgressCallback = std::function<void(std::span<const LayerProgress>)>;

  LayerProvider(Context& context, const ImageRecord& record, const std::stop_token& stop_token);

  // Ensures that each layer has been loaded, by any node, and has the diffID that the image claims.
  // Returns whether this call loaded any.
  [[nodiscard]] Result<bool> provide_layers(const ProgressCallback& on_progress);
  // Returns the table from disk or from the pool, and loads the layer again if both have lost it.
  [[nodiscard]] Result<OpenLayer> open_layer(const ImageLayer& layer);

  [[nodiscard]] std::uint64_t get_uncached_page_count() const { return uncached_page_count_; }

 private:
  struct Job {
    const ImageLayer* layer = nullptr;
    std::atomic<LayerState> state{LayerState::waiting};
    std::atomic<std::uint64_t> fetched_bytes{0};
  };

  // What the loader of a layer holds: the node's permit, and the rack's lock, which needs reports.
  struct LoadPermits {
    const LoadLimiter::Permit& node_permit;
    const std::function<void()>& report_progress;
  };

  // Returns whether an origin page permits the tenant to use the layer.
  [[nodiscard]] Result<bool> find_origin(const ImageLayer& layer);
  // Tries to prove the tenant's access to the repository that the layer was first fetched from.
  [[nodiscard]] Result<bool> prove_access_to_source(const ImageLayer& layer);
  [[nodiscard]] Status run_jobs(Channel<Job*>& untried_jobs, Channel<Job*>& busy_jobs);
  // Fails with `timeout` if another thread of the rack is loading the layer for that long.
  [[nodiscard]] Status run_job(Job& job, Duration timeout);
  // Runs `load` unless `is_loaded` returns true first. `timeout` is as for `run_job`.
  [[nodiscard]] Status run_load(const ImageLayer& layer,
                                const std::function<Result<bool>()>& is_loaded,
                                const std::function<Status(const LoadPermits&)>& load,
                                Duration timeout);
  [[nodiscard]] Result<OpenLayer> download_layer(Job& job, const LoadPermits& permits);
  [[nodiscard]] Status publish_layer(const ImageLayer& layer, const OpenLayer& loaded);
  void report_jobs(const ProgressCallback& on_progress) const;

  Context& context_;
  const ImageRecord& record_;
  CombinedStopSource stop_source_;
  // One for each distinct blob.
  std::deque<Job> jobs_;
  std::atomic<std::uint64_t> uncached_page_count_{0};
  WorkerPool workers_;
};

}  // namespace rackpool::image
