// Pulling an image: resolving it, providing its layers and its tree, and recording it.
#pragma once

#include "services/image/fill/fill_table.h"
#include "services/image/pull/layer_provider.h"
#include "services/image/pull/outage_grants.h"
#include "services/image/pull/shared_calls.h"
#include "services/image/pull/start_queue.h"
#include "services/image/pull/tree_provider.h"

namespace rackpool::image {

// Thread-safe.
class Puller {
 public:
  Puller(Context& context, FillTable& fills, OutageGrants& grants)
      : context_(context), fills_(fills), grants_(grants) {}

  // As Store::pull. Logs one line, with the duration of each phase.
  [[nodiscard]] Result<Image> pull_image(const PullRequest& request);

  // As open_tree, but a tree that the tenant uses on this node is not checked again. The result
  // also holds the tables of `layers`. Without `needs_tables`, a node that maps layers gets only
  // descriptors.
  [[nodiscard]] Result<std::shared_ptr<const FileTree>> share_tree(
      const ImageRecord& record, std::span<const ImageLayer> layers,
      const std::stop_token& stop_token, bool needs_tables);

 private:
  struct PullReport;

  [[nodiscard]] Result<Image> run_phases(const PullRequest& request, PullReport& report);
  // Provides the layers and the tree of `record`, and stores it. It sets only those members of the
  // result that depend on them. It returns nullopt if the layers must be loaded without an index.
  [[nodiscard]] Result<std::optional<Image>> load_image(const PullRequest& request,
                                                        ImageRecord record, bool may_be_provisional,
                                                        const std::stop_token& stop_token,
                                                        PullReport& report);
  [[nodiscard]] Result<OutageGrants::Resolution> resolve_image(const PullRequest& request,
                                                               const std::stop_token& stop_token);
  [[nodiscard]] Result<ProvidedLayers> provide_layers(const PullRequest& request,
                                                      const ImageRecord& record,
                                                      const std::stop_token& stop_token,
                                                      PullReport& report);

  Context& context_;
  FillTable& fills_;
  OutageGrants& grants_;
  StartQueue start_queue_{*context_.options.clock,
                          [this] { return is_link_congested(context_.pool); }};
  std::atomic<std::uint64_t> resolve_count_{0};
  SharedCalls<OutageGrants::Resolution> resolve_calls_;
  SharedCalls<ProvidedLayers> layer_calls_;
  SharedCalls<std::shared_ptr<const FileTree>> tree_calls_;

  std::mutex mutex_;
  // By the name of the top layer's tree table, and the tenant. Expired entries are erased whenever
  // the size has doubled.
  std::map<std::string, std::weak_ptr<const FileTree>> trees_;
  std::size_t live_tree_count_ = 0;
};

}  // namespace rackpool::image
