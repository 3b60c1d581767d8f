// The chains that are open in a store. The table itself keeps none open.
#pragma once

#include <map>
#include <tuple>

#include "services/image/chain_state.h"

namespace rackpool::image {

using ChainPointer = std::shared_ptr<detail::ChainState>;

// Thread-safe.
class OpenChainTable {
 public:
  // Returns null unless the chain is open.
  [[nodiscard]] ChainPointer find_chain(std::string_view tenant, const Digest& chain_id) const;
  [[nodiscard]] bool is_chain_open(std::string_view tenant, const Digest& chain_id) const;
  // Returns `chain`, or an equal chain that another thread has added first.
  [[nodiscard]] ChainPointer add_chain(const ChainPointer& chain);
  [[nodiscard]] std::vector<ChainPointer> list_chains() const;
  // Erases the closed chains, and returns how often the table has gained or lost a chain.
  [[nodiscard]] std::uint64_t count_changes();

 private:
  mutable std::mutex mutex_;
  // By tenant and chain id.
  std::map<std::tuple<std::string, Digest>, std::weak_ptr<detail::ChainState>> chains_;
  std::uint64_t change_count_ = 0;
};

}  // namespace rackpool::image
