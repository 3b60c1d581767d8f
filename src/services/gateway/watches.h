// A client's watched keys.
//
// A key with a value is watched by its version. An absent key gets a placeholder (see
// core/base/placeholder.h), which every publish of that key replaces. All watches of the key, on
// any node, share it: it holds a random id and their count, and each rewrite keeps the id.
// It expires unless the tenant's WatchRenewer extends it, and its watches then count as changed.
#pragma once

#include "services/gateway/transaction.h"

namespace rackpool::gateway {

// So many watches share their round trips.
inline constexpr std::size_t kWatchBatchSize = 256;

// After a failure, `has_watch_changed` is true until `release_watches`.
[[nodiscard]] Status add_watches(Client& client, TenantStore& store, Arguments keys);
// Reads the watched keys in `transaction`, so that its commit is conditional on the result.
[[nodiscard]] bool has_watch_changed(const Client& client, Transaction& transaction);
// Leaves the client's placeholders to their expiry, unless other watches share them.
void stop_renewals(Client& client);
// `store` is that of the tenant that has added the watches.
void release_watches(Client& client, TenantStore& store);
// Releases the watches. If there were any, `has_watch_changed` is true until `release_watches`.
void cancel_watches(Client& client, TenantStore& store);

// Extends the placeholders of `watches`, whose keys are distinct, if they
// expire soon. It never restores one that has been replaced or has expired.
[[nodiscard]] Status renew_placeholders(Session& session, std::string_view tenant,
                                        std::span<const WatchGroup::Watch* const> watches);

}  // namespace rackpool::gateway
