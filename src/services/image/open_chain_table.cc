#include "services/image/open_chain_table.h"

namespace rackpool::image {

ChainPointer OpenChainTable::find_chain(std::string_view tenant, const Digest& chain_id) const {
  const std::lock_guard lock(mutex_);
  const auto found = chains_.find({std::string(tenant), chain_id});
  return found == chains_.end() ? nullptr : found->second.lock();
}

bool OpenChainTable::is_chain_open(std::string_view tenant, const Digest& chain_id) const {
  const std::lock_guard lock(mutex_);
  const auto found = chains_.find({std::string(tenant), chain_id});
  return found != chains_.end() && !found->second.expired();
}

ChainPointer OpenChainTable::add_chain(const ChainPointer& chain) {
  const std::lock_guard lock(mutex_);
  auto& entry = chains_[{chain->get_tenant(), chain->get_chain_id()}];
  if (ChainPointer existing = entry.lock()) return existing;
  entry = chain;
  ++change_count_;
  return chain;
}

std::vector<ChainPointer> OpenChainTable::list_chains() const {
  std::vector<ChainPointer> chains;
  const std::lock_guard lock(mutex_);
  for (const auto& [key, entry] : chains_) {
    if (ChainPointer chain = entry.lock()) chains.push_back(std::move(chain));
  }
  return chains;
}

std::uint64_t OpenChainTable::count_changes() {
  const std::lock_guard lock(mutex_);
  change_count_ += std::erase_if(chains_, [](const auto& entry) { return entry.second.expired(); });
  return change_count_;
}

}  // namespace rackpool::image
