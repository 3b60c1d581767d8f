#include "image/protector.h"

#include <algorithm>

#include "base/errors.h"

namespace rackpool::image {
namespace {

// Protection outlasts the interval, so that another node can take a chain over without a gap.
constexpr int kProtectedIntervalCount = 3;

}  // namespace

Status Protector::protect_chains(std::span<const std::shared_ptr<detail::ChainState>> chains) {
  previous_locks_ = std::exchange(locks_, {});
  std::map<std::string, TenantBudget> budgets;
  const auto protect_all = [&](Session& session) -> Status {
    if (std::exchange(incarnation_, session.get_incarnation()) != session.get_incarnation()) {
      previous_locks_.clear();
    }
    for (const auto& chain : chains) {
      const std::string& tenant = chain->get_tenant();
      RACKPOOL_ASSIGN(
          is_held,
          hold_lock(session, make_name("protect", {tenant, chain->get_chain_id().to_hex()})));
      if (!is_held) continue;
      if (!budgets.contains(tenant)) budgets[tenant] = create_budget(tenant);
      RACKPOOL_TRY(protect_chain(session, *chain, budgets[tenant]));
    }
    return {};
  };
  Status status = chains.empty() ? Status{} : context_.pool.run_once(protect_all);
  previous_locks_.clear();
  std::uint64_t protected_bytes = 0;
  for (const auto& [tenant, budget] : budgets) protected_bytes += budget.used_bytes;
  protected_bytes_ = protected_bytes;
  return status;
}

Status Protector::protect_chain(Session& session, const detail::ChainState& chain,
                                TenantBudget& budget) {
  // Tables come first: without them, a node that has not seen the image must load it again.
  RACKPOOL_ASSIGN(metadata_pages, list_metadata_pages(chain));
  std::vector<Key> keys;
  for (const auto& [name, size] : metadata_pages) {
    RACKPOOL_ASSIGN(is_charged, charge_bytes(session, budget, size));
    if (!is_charged) break;
    keys.push_back(make_shared_key(name));
  }
  for (const PageRecord& page : chain.get_tree().tree.get_pages()) {
    if (!budget.digests.insert(page.digest).second) continue;
    RACKPOOL_ASSIGN(is_charged, charge_bytes(session, budget, page.size));
    if (!is_charged) break;
    keys.push_back(make_content_key(page.digest));
  }
  const Duration duration = kProtectedIntervalCount * context_.options.protection_interval;
  return page_cache::protect_pages(session, keys, duration).map([](std::size_t) {});
}

Result<std::vector<NamedPage>> Protector::list_metadata_pages(const detail::ChainState& chain) {
  const RecordPointer record =
      context_.catalog.find_record(chain.get_tenant(), chain.get_chain_id());
  if (!record) return {};
  const auto layers = *record->find_chain(chain.get_chain_id());
  RACKPOOL_ASSIGN(pages, context_.tables.list_pages(make_tree_table_name(layers)));
  for (const ImageLayer& layer : layers) {
    for (std::string& name : list_proof_names(*record, layer))
      pages.push_back({std::move(name), 0});
  }
  for (const ImageLayer& layer : layers) {
    RACKPOOL_ASSIGN(table_pages, context_.tables.list_pages(make_layer_table_name(layer)));
    pages.insert(pages.end(), table_pages.begin(), table_pages.end());
  }
  return pages;
}

Protector::TenantBudget Protector::create_budget(const std::string& tenant) const {
  TenantBudget budget;
  for (std::uint64_t unit = 0; unit < kQuotaUnitCount; ++unit) {
    budget.candidate_names.push_back(make_name("quota", {tenant, std::to_string(unit)}));
  }
  std::ranges::partition(budget.candidate_names,
                         [&](const std::string& name) { return !previous_locks_.contains(name); });
  return budget;
}

Result<bool> Protector::charge_bytes(Session& session, TenantBudget& budget, std::uint64_t size) {
  const std::uint64_t quota_bytes = context_.options.protected_quota_bytes;
  while (quota_bytes != 0 &&
         budget.used_bytes + size > budget.held_unit_count * (quota_bytes / kQuotaUnitCount)) {
    if (budget.candidate_names.empty()) return false;
    RACKPOOL_ASSIGN(is_held, hold_lock(session, budget.candidate_names.back()));
    budget.candidate_names.pop_back();
    if (is_held) ++budget.held_unit_count;
  }
  budget.used_bytes += size;
  return true;
}

Result<bool> Protector::hold_lock(Session& session, const std::string& name) {
  if (auto held = previous_locks_.extract(name)) {
    locks_.insert(std::move(held));
    return true;
  }
  auto lock = page_cache::acquire_load_lock(
      session, make_shared_key(name),
      {.timeout = Duration::zero(), .stall_timeout = Duration::max()});
  if (has_error(lock, ErrorCode::timeout)) return false;
  RACKPOOL_TRY(lock);
  locks_.emplace(name, std::move(**lock));
  return true;
}

}  // namespace rackpool::image
