// What the copies of a Chain share.
#pragma once

#include "services/image/puller.h"
#include "services/image/refetch/refetcher.h"
#include "services/support/retry_timeout.h"

namespace rackpool::image::detail {

// Thread-safe.
class ChainState {
 public:
  // `layers` is a prefix of `record->layers`. `fill` is null unless one of them is unverified.
  ChainState(Context& context, Puller& puller, Refetcher& refetcher, RecordPointer record,
             std::span<const ImageLayer> layers, std::shared_ptr<const FileTree> tree,
             std::shared_ptr<Fill> fill);

  [[nodiscard]] const std::string& get_tenant() const { return record_->tenant; }
  [[nodiscard]] const Digest& get_chain_id() const { return chain_id_; }
  // The image through which the chain was opened.
  [[nodiscard]] const RecordPointer& get_record() const { return record_; }
  [[nodiscard]] std::span<const ImageLayer> get_layers() const { return layers_; }
  // Returns the id of the chain that the layers claim to be.
  [[nodiscard]] const Digest& get_claimed_chain_id() const { return claimed_chain_id_; }
  [[nodiscard]] Fill* get_fill() const { return fill_.get(); }
  [[nodiscard]] const FileTree& get_tree() const { return *current_tree_; }
  [[nodiscard]] Status load_tables(const std::stop_token& stop_token);
  // As `load_tables`, but during an outage it waits as `repair_tables` does.
  [[nodiscard]] Status wait_for_tables(TimePoint arrival_time);
  [[nodiscard]] bool has_damaged_table() const;
  // Replaces the damaged tree tables from the pool, or builds them again. During an outage, it
  // waits until the retry timeout after `arrival_time`.
  [[nodiscard]] Status repair_tables(TimePoint arrival_time);
  [[nodiscard]] Context& get_context() const { return context_; }
  [[nodiscard]] Refetcher& get_refetcher() const { return refetcher_; }
  [[nodiscard]] ReadAheadPolicy& get_read_ahead_policy() { return read_ahead_policy_; }
  [[nodiscard]] SmallFileProgress& get_small_file_progress() const { return *small_file_progress_; }

  [[nodiscard]] bool is_idle() const { return is_idle_; }
  void set_idle(bool is_idle) { is_idle_ = is_idle; }

 private:
  // Sleeps before the next attempt after `error`, or returns `error` if there must be none.
  [[nodiscard]] Status wait_for_retry(const Error& error, TimePoint arrival_time);

  Context& context_;
  Puller& puller_;
  Refetcher& refetcher_;
  const RecordPointer record_;
  const std::span<const ImageLayer> layers_;
  const Digest chain_id_;
  const Digest claimed_chain_id_;
  const std::shared_ptr<Fill> fill_;
  const std::shared_ptr<const void> lease_ =
      context_.catalog.get_leases().acquire_guard({record_->tenant, chain_id_});
  // Also keeps the chain's tables on disk.
  const std::shared_ptr<const FileTree> tree_;
  // Replaces a `tree_` that has no tables.
  std::shared_ptr<const FileTree> loaded_tree_;
  std::atomic<const FileTree*> current_tree_{tree_.get()};
  // Makes the readers of a damaged table share one repair.
  std::mutex repair_mutex_;
  RetryTimeout repair_timeout_{context_.options.retry_timeout};
  std::atomic<bool> is_idle_{true};
  ReadAheadPolicy read_ahead_policy_;
  const std::shared_ptr<SmallFileProgress> small_file_progress_ =
      std::make_shared<SmallFileProgress>();
};

}  // namespace rackpool::image::detail
