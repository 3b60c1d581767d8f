// The store's open chains, and the background work that is kept off the start path.
#pragma once

#include <map>
#include <thread>

#include "services/image/image_listing.h"
#include "services/image/protector.h"

namespace rackpool::image {

// Thread-safe.
class Maintenance {
 public:
  using ChainPointer = std::shared_ptr<detail::ChainState>;

  Maintenance(Context& context, Refetcher& refetcher);
  ~Maintenance();

  // Returns null unless the chain is open.
  [[nodiscard]] ChainPointer find_chain(std::string_view tenant, const Digest& chain_id) const;
  // Returns `chain`, or an equal chain that another thread has added first.
  [[nodiscard]] ChainPointer add_chain(const ChainPointer& chain);

  [[nodiscard]] Result<std::vector<ListedImage>> list_images(
      ListScope scope, std::vector<NodeId>* omitted_node_ids = nullptr) const;
  // Updates this node's entries in the rack's list of images.
  [[nodiscard]] Status publish_images();

  // Deletes the obsolete records that no chain needs, and the tables that no record needs.
  void delete_unused_files();
  // Tells the next deletion that a pull may have left tables without a record.
  void report_failed_pull() { has_unused_tables_ = true; }

  [[nodiscard]] std::uint64_t get_protected_bytes() const {
    return protector_.get_protected_bytes();
  }

 private:
  void update_protector();
  void run_steps(const std::stop_token& stop_token);
  [[nodiscard]] bool is_chain_open(std::string_view tenant, const Digest& chain_id) const;
  // Also forgets the closed chains.
  [[nodiscard]] std::vector<ChainPointer> list_chains();

  Context& context_;
  Refetcher& refetcher_;
  Protector protector_{context_};
  // `change_count_`, and whether each chain was idle, when the protector last received the chains.
  std::pair<std::uint64_t, std::vector<bool>> protector_state_;
  // The chains that were open before a restart have until then to reopen.
  const TimePoint reopen_deadline_;
  std::mutex deletion_mutex_;
  std::atomic<bool> has_unused_tables_{true};

  std::mutex publish_mutex_;
  RackList images_;
  std::optional<std::uint64_t> published_change_count_;

  mutable std::mutex mutex_;
  std::map<std::pair<std::string, Digest>, std::weak_ptr<detail::ChainState>> chains_;
  // Increases whenever `chains_` gains or loses a chain.
  std::atomic<std::uint64_t> change_count_{0};
  std::jthread thread_;
};

}  // namespace rackpool::image
