// What the copies of a Chain share.
#pragma once

#include "services/image/pull/puller.h"
#include "services/image/refetch/refetcher.h"

namespace rackpool::image::detail {

// Thread-safe.
class ChainState {
 public:
  // `layers` is a prefix of `record->layers`.
  ChainState(Context& context, Puller& puller, Refetcher& refetcher, RecordPointer record,
             std::span<const ImageLayer> layers, std::shared_ptr<const FileTree> tree);

  [[nodiscard]] const std::string& get_tenant() const { return record_->tenant; }
  [[nodiscard]] const Digest& get_chain_id() const { return chain_id_; }
  // The image through which the chain was opened.
  [[nodiscard]] const RecordPointer& get_record() const { return record_; }
  [[nodiscard]] std::span<const ImageLayer> get_layers() const { return layers_; }
  [[nodiscard]] const FileTree& get_tree() const { return *current_tree_; }
  [[nodiscard]] Status load_tables();
  [[nodiscard]] Context& get_context() const { return context_; }
  [[nodiscard]] Refetcher& get_refetcher() const { return refetcher_; }

  [[nodiscard]] bool is_idle() const { return is_idle_; }
  void set_idle(bool is_idle) { is_idle_ = is_idle; }

 private:
  Context& context_;
  Puller& puller_;
  Refetcher& refetcher_;
  const RecordPointer record_;
  const std::span<const ImageLayer> layers_;
  const Digest chain_id_;
  const std::shared_ptr<const void> lease_ =
      context_.catalog.get_leases().acquire_guard({record_->tenant, chain_id_});
  // Also keeps the chain's tables on disk.
  const std::shared_ptr<const FileTree> tree_;
  // Replaces a `tree_` that has no tables.
  std::shared_ptr<const FileTree> loaded_tree_;
  std::atomic<const FileTree*> current_tree_{tree_.get()};
  std::atomic<bool> is_idle_{true};
};

}  // namespace rackpool::image::detail
