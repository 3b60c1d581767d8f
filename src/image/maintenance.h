// The store's open chains, and the background work for them that is kept off the start path.
#pragma once

#include <condition_variable>
#include <map>
#include <thread>

#include "image/chain_state.h"
#include "image/protector.h"

namespace rackpool::image {

// Thread-safe.
class Maintenance {
 public:
  using ChainPointer = std::shared_ptr<detail::ChainState>;

  explicit Maintenance(Context& context);
  ~Maintenance();

  // Returns null unless the chain is open.
  [[nodiscard]] ChainPointer find_chain(std::string_view tenant, const Digest& chain_id) const;
  // Returns `chain`, or an equal chain that another thread has added first.
  [[nodiscard]] ChainPointer add_chain(const ChainPointer& chain);
  [[nodiscard]] std::vector<ChainPointer> list_chains() const;
  [[nodiscard]] bool has_open_chain(const ImageRecord& record) const;

  // Keeps a tree mapped until the next round, for the open_chain that follows a pull.
  void cache_tree(const std::string& name, const OpenTree& tree);
  [[nodiscard]] std::optional<OpenTree> find_cached_tree(const std::string& name) const;

  // Deletes the removed records that no chain needs, and the tables that no record needs. Does
  // nothing while Context::deletion_mutex is held.
  void delete_unused_files();

  // Starts a round soon.
  void request_round();
  [[nodiscard]] std::uint64_t get_protected_bytes() const {
    return protector_.get_protected_bytes();
  }

 private:
  void run_rounds(const std::stop_token& stop_token);
  void maintain_chains(const std::vector<ChainPointer>& chains);
  // Copies the chain's layer tables from the pool to disk, for refetches after their eviction.
  [[nodiscard]] Status copy_layer_tables(const detail::ChainState& chain);

  Context& context_;
  Protector protector_{context_};
  // Records that were removed before a restart are kept until then, for their chains to reopen.
  const std::chrono::steady_clock::time_point reopen_deadline_;
  std::set<std::uint64_t> inherited_sequences_;

  mutable std::mutex mutex_;
  std::condition_variable_any round_requested_;
  bool is_round_requested_ = false;
  // When the open chains next need their maintenance. A new chain needs it at once.
  std::chrono::steady_clock::time_point chain_due_time_;
  std::map<std::pair<std::string, Digest>, std::weak_ptr<detail::ChainState>> chains_;
  std::map<std::string, OpenTree> cached_trees_;
  std::jthread thread_;
};

}  // namespace rackpool::image
