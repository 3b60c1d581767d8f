// Bringing the rest of a lazily started image into the pool, and verifying its index.
//
//   start pack -> for each layer: its other pages in parallel, and an ordinary load -> comparison
//
// One node of the rack loads the pack, and one each layer, under the same lock as a pull of any
// image with that layer. Another takes over if it stalls or fails. Every node compares the tables
// itself, so no verdict can be lost. Meanwhile a read fetches the span of a page that it lacks.
#pragma once

#include <future>

#include "services/image/fill/page_fetcher.h"
#include "services/image/pull/outage_grants.h"
#include "services/support/retry_timeout.h"

namespace rackpool::image {

// Names the lock under which one node downloads the absent layers of an indexed image.
[[nodiscard]] std::string make_fill_lock_name(const ImageRecord& record);

// Rebuilds those of the layers `absent_indexes` of `record` that are in `rebuildable_indexes`.
// After an error, an ordinary load can still succeed.
[[nodiscard]] Status rebuild_absent_layers(Context& context, const ImageRecord& record,
                                           PageFetcher& fetcher,
                                           std::span<const std::size_t> absent_indexes,
                                           const std::set<std::size_t>& rebuildable_indexes,
                                           const FetchControl& control);

// Whether a node has found that the index `index_digest` misstates the image of `record`.
[[nodiscard]] bool is_index_rejected(Context& context, const ImageRecord& record,
                                     const Digest& index_digest);

// Of one tenant's provisional chain on this node. Thread-safe.
class Fill {
 public:
  enum class Verdict { pending, confirmed, rejected };

  // `record` is provisional. If `image` is null, as after a restart, the fill opens it again. The
  // references must outlive the fill.
  Fill(Context& context, OutageGrants& grants, PageBuffer& page_buffer, MemoryBudget& memory_budget,
       RecordPointer record, std::shared_ptr<const IndexedImage> image);

  [[nodiscard]] const RecordPointer& get_record() const { return record_; }
  [[nodiscard]] Verdict get_verdict() const { return verdict_; }
  // Fails with `corrupt`, and the cause, if the index is rejected.
  [[nodiscard]] Status check_not_rejected() const;
  [[nodiscard]] std::uint64_t get_missing_bytes() const;

  // Returns once there is a verdict, or after `request_stop`. One thread calls it at a time.
  void run_fill();
  void request_stop() { stop_source_.request_stop(); }
  // Makes `run_fill` reject the index without further downloads if another node has found that the
  // image itself is invalid, or has rejected the index while this fill fails. Call it periodically.
  void poll_rejection();
  // Ends the delays after failures, because the tenant may have other credentials.
  void retry_now();
  // Applies the verdict, if there is one, to the records of the chain. Idempotent.
  [[nodiscard]] Status resolve_records();
  // Returns once no read waits for the start pack, or after a request on `stop_token`.
  void wait_for_pack(const std::stop_token& stop_token) const;

  // Whether the tenant may read the pool's copy of the page now. It never waits.
  [[nodiscard]] bool may_read_page(const PageSlice& slice);
  // Fills the output of `slice`, which is in an unverified layer. Returns false instead if the
  // layer has been verified, so that a refetch can serve it. The parameters are as for Chain::read.
  [[nodiscard]] Result<bool> read_page(const PageSlice& slice, TimePoint arrival_time,
                                       const std::function<bool()>& is_needed);

 private:
  // Of the misses in one span group.
  struct GroupFetch {
    std::future<Status> result;
    // Of the latest fetch that has ended.
    Status status;
    bool has_succeeded = false;
    std::uint64_t failure_count = 0;
    TimePoint retry_time;
  };

  [[nodiscard]] std::shared_ptr<PageFetcher> get_fetcher() const;
  // Returns null too unless the index has the page of `slice`.
  [[nodiscard]] std::shared_ptr<PageFetcher> find_fetcher(const PageSlice& slice) const;
  [[nodiscard]] std::shared_ptr<PageFetcher> prepare_fetcher();
  void load_pack(PageFetcher& fetcher);
  // Returns the image's verified layers. With a null `fetcher`, it loads them as a pull does.
  [[nodiscard]] Result<std::vector<ImageLayer>> load_layers(PageFetcher* fetcher);
  // With a `fetcher`, it downloads the layers `absent_indexes` through the index.
  [[nodiscard]] Result<std::vector<ImageLayer>> provide_layers(
      PageFetcher* fetcher, std::span<const std::size_t> absent_indexes,
      const FetchControl& control);
  // Lets reads use the pages of a layer that another load has verified for the tenant.
  void reuse_layer(PageFetcher& fetcher, const registry::ContentDigest& blob_digest);
  // Returns the tenant's verified layer with the blob of `layer`, from any repository on this node.
  [[nodiscard]] std::optional<ImageLayer> find_verified_layer(const ImageLayer& layer) const;
  // Replaces the layers of `claimed_record_` for which `find_verified_layer` has a result.
  void adopt_verified_layers();
  // Calls `retry_now` if the fill was denied, and `access_hash_` has changed since.
  void retry_with_new_access();
  // Clears the failures if `access_hash_` changes.
  void update_access_hash();
  // Requires `mutex_`.
  void clear_failures();
  // Sets the verdict, unless it fails.
  [[nodiscard]] Status compare_layers(const std::vector<ImageLayer>& verified_layers);
  // Ends the fetches of reads, and waits for their threads.
  void release_fetcher();
  void reject_index(const std::string& cause);
  // Starts a fetch of the page unless one is running or due later. Returns the latest one's result.
  [[nodiscard]] Status advance_fetch(const std::shared_ptr<PageFetcher>& fetcher, PageId page);
  [[nodiscard]] bool is_pack_arriving() const;
  // Logs some of the errors after which the fill can continue.
  void report_failure(std::string_view action, const Status& status);
  // As for a pull, a denial ends the tenant's grace for an outage of the repository.
  void record_if_denied(const Status& status);
  void end_phase(std::string_view name);
  void record_progress() { progress_time_ = clock_.get_time(); }

  Context& context_;
  OutageGrants& grants_;
  Clock& clock_ = *context_.options.refetch_clock;
  PageBuffer& page_buffer_;
  MemoryBudget& memory_budget_;
  const RecordPointer record_;
  // `record_` with the manifest's layers.
  ImageRecord claimed_record_;
  CombinedStopSource stop_source_{context_.stop_source.get_token(), {}};
  RetryTimeout read_timeout_{context_.options.retry_timeout};
  std::atomic<Verdict> verdict_{Verdict::pending};
  // Whether `resolve_records` has succeeded since the verdict.
  std::atomic<bool> is_resolved_{false};
  // Set by `poll_rejection`, before it requests the stop.
  std::atomic<bool> is_rejected_elsewhere_{false};
  // When any node has last received bytes of the pack or the layers.
  std::atomic<TimePoint> progress_time_{TimePoint::min()};
  // Reads of the pack's pages wait for the pack until this time, which its progress renews.
  std::atomic<TimePoint> pack_deadline_{TimePoint::min()};
  // Of the tenant's credentials, and of which layers it has verified, at the start of the latest
  // attempt. Guarded by `mutex_`.
  std::size_t access_hash_ = 0;
  std::atomic<std::uint64_t> step_failure_count_{0};
  // Only `run_fill` uses these four.
  // Whether the previous attempt has ended as one of an invalid image does.
  bool is_image_suspect_ = false;
  std::set<std::size_t> rebuilt_layers_;
  TimePoint phase_start_time_ = std::chrono::steady_clock::now();
  std::vector<std::string> phase_durations_;

  // Guards the members below.
  mutable std::mutex mutex_;
  // Keeps the tables on disk until the records name them.
  std::shared_ptr<const void> table_hold_;
  // Null without the index, and after the verdict, once the refetcher can serve the pages.
  std::shared_ptr<PageFetcher> fetcher_;
  std::optional<std::vector<ImageLayer>> verified_layers_;
  // The cause of a rejection, or else the error of the latest attempt.
  Status status_;
  // Whether the pool was reachable throughout that attempt.
  bool had_pool_ = true;
  std::condition_variable_any retry_requested_;
  std::size_t running_fetch_count_ = 0;
  std::map<const PageReceipts::Group*, GroupFetch> fetches_;
};

}  // namespace rackpool::image
