// A client's watched keys.
//
// A key with a value is watched by its version. An absent key gets a placeholder (see
// core/base/placeholder.h), which every publish of that key replaces. All watches of the key, on
// any node, share it: it holds a random id and their count, and each rewrite keeps the id.
// It expires unless a WatchRenewer extends it, and its watches then count as changed.
#pragma once

#include "services/gateway/transaction.h"

namespace rackpool::gateway {

// After a failure, `has_watch_changed` is true until `release_watches`.
[[nodiscard]] Status add_watches(Client& client, TenantStore& store, Arguments keys);
// Reads the watched keys in `transaction`, so that its commit is conditional on the result.
[[nodiscard]] bool has_watch_changed(const Client& client, Transaction& transaction);
// `store` is that of the tenant that has added the watches.
void release_watches(Client& client, TenantStore& store);
// Releases the watches. If there were any, `has_watch_changed` is true until `release_watches`.
void cancel_watches(Client& client, TenantStore& store);

// Extends the placeholders of one event loop's clients, in passes that consist of short batches.
class WatchRenewer {
 public:
  [[nodiscard]] bool has_pending_watches() const { return !pending_watches_.empty(); }
  [[nodiscard]] bool is_pass_due(TimePoint now) const {
    return !has_pending_watches() && now >= next_pass_time_;
  }
  // `clients` need not outlive the call.
  void begin_pass(std::span<const Client* const> clients, TimePoint now);
  // A failure ends the pass, and the next one repeats the work.
  void renew_next_batch(TenantStore& store);

 private:
  // Each is a key and the id of its placeholder.
  std::vector<std::pair<std::string, std::uint64_t>> pending_watches_;
  TimePoint next_pass_time_{};
};

}  // namespace rackpool::gateway
