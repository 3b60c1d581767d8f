#include "core/fabric/transport/native/server_claim.h"

#include "core/base/backoff.h"
#include "core/base/errors.h"

namespace rackpool::native {

using namespace std::chrono_literals;

Result<ServerClaim> ServerClaim::acquire(const Host& host, HostTable& table) {
  RACKPOOL_ASSIGN(index, table.register_host(/*is_service=*/true));
  // This process holds the lock, so every earlier claim of its host has ended.
  for (const HostEntry& record : table.load_hosts()) {
    if (record.claim != 0 && host.get_id().can_confirm(record.id))
      table.store_field(record.index, &HostRecord::claim, 0);
  }
  const auto find_other_claim = [&]() -> std::optional<HostEntry> {
    for (const HostEntry& other : table.load_hosts()) {
      if (other.has_claim() && other.index != index) return other;
    }
    return std::nullopt;
  };
  // Each repetition follows a collision with another host's attempt.
  for (Backoff backoff(host.get_runtime(), 200us, 20ms);; backoff.sleep()) {
    const ServerClaim claim(table, index, host.get_runtime().get_random() | 1);
    if (const std::optional<HostEntry> other = find_other_claim()) {
      return make_error(
          ErrorCode::conflict,
          concatenate("a pool process on another host may still serve the pool. Use --standby, or "
                      "power that host off and run 'rackpool fence --host ",
                      other->get_name(), "'"));
    }
    table.store_field(index, &HostRecord::claim, claim.token_);
    if (RACKPOOL_MUTANT(skip_claim_recheck)) return claim;
    if (!find_other_claim()) {
      if (claim.is_held()) return claim;
      return make_error(ErrorCode::unavailable, "this host's stores do not reach the pool");
    }
    claim.release();
  }
}

bool ServerClaim::is_held() const {
  return std::ranges::any_of(table_->load_hosts(), [this](const HostEntry& host) {
    return host.claim == token_ && host.has_claim();
  });
}

// A token was stored under the lock and is never stored again. So if the lock is free after the
// token was loaded, its process has made its last store.
void end_dead_claims(const Host& host, HostTable& table, std::span<const HostEntry> hosts) {
  for (const HostEntry& record : hosts) {
    if (!record.has_claim()) continue;
    const auto end_claim = [&] {
      table.store_field(record.index, &HostRecord::claim_end_mark, ~record.claim);
    };
    if (RACKPOOL_MUTANT(end_claim_of_other_host) && !host.is_locked(kServerLock)) end_claim();
    if (!host.get_id().can_confirm(record.id)) continue;
    if (RACKPOOL_MUTANT(end_claim_while_locked)) end_claim();
    if (!host.is_locked(kServerLock)) end_claim();
  }
}

}  // namespace rackpool::native
