// A node's use of start indexes: which layers of a pull are provisional or rebuilt, and the fills
// of its provisional chains.
#pragma once

#include "services/image/fill/fill.h"
#include "services/image/pull/shared_calls.h"

namespace rackpool::image {

// Names the tenant's page with the start trace of a chain. It is never a provisional one.
[[nodiscard]] inline std::string make_trace_name(const Digest& chain_id) {
  return make_name("trace", {chain_id.to_hex()});
}

// What a pull has downloaded by means of a start index, apart from its fill.
struct IndexDownloads {
  // Of the index's blobs and of the changed pages.
  std::uint64_t fetched_bytes = 0;
  std::set<registry::ContentDigest> rebuilt_blobs;
};

// Thread-safe.
class FillTable {
 public:
  FillTable(Context& context, OutageGrants& grants) : context_(context), grants_(grants) {}
  // Ends the store's fills, and waits for their threads.
  ~FillTable();

  // Replaces the layers of `record`, which are the manifest's, that a start index spares the pull
  // from downloading. It makes layers provisional only with `may_be_provisional`, and then starts
  // their fill. The result keeps the fill and the new tables. A bad index is no error.
  [[nodiscard]] Result<std::shared_ptr<const void>> plan_layers(ImageRecord& record,
                                                                bool is_for_start,
                                                                bool may_be_provisional,
                                                                IndexDownloads& downloads,
                                                                const std::stop_token& stop_token);
  // Follows the addition of `record` to the catalog. Fails if its index is rejected.
  [[nodiscard]] Status finish_pull(const ImageRecord& record);
  // Makes later pulls on this node ignore the index of `record`, which is provisional.
  void exclude_index(const ImageRecord& record);

  // Returns the fill of `record`, which has an unverified layer. It starts one if there is none.
  [[nodiscard]] std::shared_ptr<Fill> obtain_fill(const RecordPointer& record);
  // Starts the fills that a restart has ended, repeats what has failed, and ends the fills whose
  // chains are gone. One thread calls it at a time.
  void maintain_fills();
  // Calls Fill::poll_rejection for each fill.
  void poll_rejections();

  struct Totals {
    std::uint64_t running_count = 0;
    std::uint64_t missing_bytes = 0;
  };
  [[nodiscard]] Totals sum_fills() const;

 private:
  struct Entry {
    std::shared_ptr<Fill> fill;
    // Of Fill::run_fill. Invalid if the process was at its thread limit.
    std::future<void> thread;
  };

  struct Plan {
    // Null if no layer is provisional.
    std::shared_ptr<Fill> fill;
    std::shared_ptr<const void> chain_guard;
  };

  [[nodiscard]] Result<Plan> plan_start(const ImageRecord& record,
                                        std::span<const std::size_t> layer_indexes,
                                        IndexDownloads& downloads,
                                        const std::stop_token& stop_token);
  [[nodiscard]] Status rebuild_layers(ImageRecord& record, bool is_for_start,
                                      IndexDownloads& downloads, const std::stop_token& stop_token);
  [[nodiscard]] std::shared_ptr<const IndexedImage> open_index(
      const ImageRecord& record, std::span<const std::size_t> layer_indexes,
      const std::stop_token& stop_token);
  [[nodiscard]] Plan find_running_fill(const ImageRecord& record);
  [[nodiscard]] std::shared_ptr<Fill> add_fill(std::shared_ptr<Fill> fill);
  // Calls Fill::retry_now for each fill with the tenant and the repository of `record`.
  void retry_repository_fills(const ImageRecord& record);
  // These two require `mutex_`.
  static void start_fill_thread(Entry& entry);
  void add_excluded_index(const ImageRecord& record);

  Context& context_;
  OutageGrants& grants_;
  PageBuffer page_buffer_;
  MemoryBudget memory_budget_{context_.options.limits.max_load_memory_bytes,
                              context_.options.limits.memory_headroom_bytes};
  SharedCalls<Plan> start_calls_;

  // Guards the members below.
  mutable std::mutex mutex_;
  // The latest indexes that this node has rejected or could not use. The pool may evict its marks.
  std::deque<Digest> excluded_indexes_;
  // By tenant and provisional chain id.
  std::map<std::pair<std::string, Digest>, Entry> entries_;
};

}  // namespace rackpool::image
