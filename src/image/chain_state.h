// What the copies of a Chain share.
#pragma once

#include <map>
#include <mutex>

#include "image/refetcher.h"
#include "image/tree_provider.h"

namespace rackpool::image::detail {

// Thread-safe.
class ChainState {
 public:
  ChainState(Context& context, const ImageRecord& record, std::span<const ImageLayer> layers,
             OpenTree tree);

  [[nodiscard]] const std::string& get_tenant() const { return tenant_; }
  [[nodiscard]] const Digest& get_chain_id() const { return chain_id_; }
  [[nodiscard]] const OpenTree& get_tree() const { return tree_; }
  [[nodiscard]] Context& get_context() const { return context_; }

  // Fills `output` with `slice`, whose page the pool lacks. Retries while the registry is failing,
  // until the retry timeout after `arrival_time`.
  [[nodiscard]] Status read_missing_page(PageSlice slice, MutableBytes output,
                                         TimePoint arrival_time, const std::stop_token& stop_token);
  // Frees the memory and the spill files of refetchers that have not been used for kSpillTimeout.
  void close_idle_refetchers();

 private:
  struct RefetcherEntry {
    std::shared_ptr<Refetcher> refetcher;
    TimePoint last_use_time;
  };
  struct RegistryFailure {
    Error error;
    TimePoint time;
  };

  // Returns whether `status`, the outcome of a refetch, is a failure that a retry may overcome.
  [[nodiscard]] bool record_attempt(const Status& status);
  [[nodiscard]] Status refetch_page(PageSlice slice, MutableBytes output,
                                    const std::stop_token& stop_token);
  [[nodiscard]] Result<std::shared_ptr<Refetcher>> open_refetcher(
      const ImageRecord& record, const ImageLayer& layer, const std::stop_token& stop_token);

  Context& context_;
  const std::string tenant_;
  const Digest chain_id_;
  const OpenTree tree_;

  std::mutex mutex_;
  // By the digest of the blob.
  std::map<Digest, RefetcherEntry> refetchers_;
  // Of the latest refetch.
  std::optional<RegistryFailure> last_failure_;
};

}  // namespace rackpool::image::detail
