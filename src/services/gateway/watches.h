// A client's watched keys.
//
// A key with a value is watched by its version. An absent key gets a placeholder (see
// core/base/placeholder.h), which every publish of that key replaces. All watches of the key, on
// any node, share it: it holds a random id and their count, and each rewrite keeps the id.
#pragma once

#include "services/gateway/transaction.h"

namespace rackpool::gateway {

// After a failure, `has_watch_changed` is true until `release_watches`.
[[nodiscard]] Status add_watch(Client& client, TenantStore& store, std::string_view key);
// Reads the watched keys in `transaction`, so that its commit is conditional on the result.
[[nodiscard]] bool has_watch_changed(const Client& client, Transaction& transaction);
// `store` is that of the tenant that has added the watches.
void release_watches(Client& client, TenantStore& store);

}  // namespace rackpool::gateway
