// Protecting the pages of open chains from eviction, within each tenant's rack-wide quota.
//
// One node of those that have a chain open protects it: the one that holds the chain's load lock.
// A tenant's quota is divided into kQuotaUnitCount load locks, and a node protects only as many
// bytes as it holds units for. A fence frees a node's locks, so no counter can leak.
#pragma once

#include <atomic>
#include <map>

#include "image/chain_state.h"

namespace rackpool::image {

inline constexpr std::uint64_t kQuotaUnitCount = 64;

// Only `get_protected_bytes` is thread-safe.
class Protector {
 public:
  explicit Protector(Context& context) : context_(context) {}

  // Protects `chains` for a few protection intervals, and releases all other chains.
  [[nodiscard]] Status protect_chains(std::span<const std::shared_ptr<detail::ChainState>> chains);
  [[nodiscard]] std::uint64_t get_protected_bytes() const { return protected_bytes_; }

 private:
  struct TenantBudget {
    std::uint64_t used_bytes = 0;
    std::uint64_t held_unit_count = 0;
    // Units not yet considered in this round. Those that this node held are last.
    std::vector<std::string> candidate_names;
    // Pages that several of the tenant's chains share count once.
    DigestSet digests;
  };

  [[nodiscard]] Status protect_chain(Session& session, const detail::ChainState& chain,
                                     TenantBudget& budget);
  [[nodiscard]] Result<std::vector<NamedPage>> list_metadata_pages(const detail::ChainState& chain);
  [[nodiscard]] TenantBudget create_budget(const std::string& tenant) const;
  // Adds `size` to the budget, unless the tenant's quota is exhausted.
  [[nodiscard]] Result<bool> charge_bytes(Session& session, TenantBudget& budget,
                                          std::uint64_t size);
  // Keeps or takes the lock for this round, unless another node holds it.
  [[nodiscard]] Result<bool> hold_lock(Session& session, const std::string& name);

  Context& context_;
  Incarnation incarnation_ = Incarnation::none;
  std::map<std::string, LoadLock> locks_;
  // The locks of the previous round that this round has not needed yet.
  std::map<std::string, LoadLock> previous_locks_;
  std::atomic<std::uint64_t> protected_bytes_{0};
};

}  // namespace rackpool::image
