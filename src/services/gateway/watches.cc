#include "services/gateway/watches.h"

#include <cstring>

#include "core/base/errors.h"
#include "core/base/placeholder.h"
#include "core/node/access.h"

namespace rackpool::gateway {
namespace {

using namespace std::chrono_literals;

// Estimates a node of WatchedKeys.
constexpr std::size_t kWatchOverheadBytes = 96;
// From a placeholder's last WATCH or renewal. It frees those that a dead gateway has not released.
constexpr Duration kPlaceholderTimeToLive = 10s;
// A pass renews the placeholders with less time left. With the next constant, a watch survives an
// outage of 5 s.
constexpr Duration kRenewalTimeToLive = 7s;
constexpr Duration kRenewalPassInterval = 1s;
constexpr std::size_t kRenewalBatchSize = 256;

struct SharedWatch {
  // Never zero.
  std::uint64_t id;
  std::uint64_t watch_count;

  // No publish has the writer 0.
  [[nodiscard]] Version get_version() const { return {0, id}; }
};
static_assert(sizeof(SharedWatch) == Transaction::kPlaceholderBytes);

SharedWatch decode_watch(const Transaction::Value& placeholder) {
  SharedWatch watch{};
  std::memcpy(&watch, placeholder.bytes.data(), std::min(sizeof watch, placeholder.bytes.size()));
  return watch;
}

void put_placeholder(Transaction& transaction, std::string_view key, const SharedWatch& watch,
                     ExpiryTime expiry) {
  std::string bytes(to_text(std::as_bytes(std::span(&watch, 1))));
  transaction.put_value(key,
                        {transaction.keep_bytes(std::move(bytes)), add_placeholder_bit(expiry)});
}

Version find_watched_version(Transaction& transaction, std::string_view key) {
  const std::optional<Transaction::Value> placeholder = transaction.find_placeholder(key);
  return placeholder ? decode_watch(*placeholder).get_version() : transaction.find_version(key);
}

Version register_watch(Transaction& transaction, std::string_view key) {
  const std::optional<Transaction::Value> placeholder = transaction.find_placeholder(key);
  if (transaction.needs_load() || transaction.find_expiry(key))
    return transaction.find_version(key);
  SharedWatch watch = placeholder ? decode_watch(*placeholder)
                                  : SharedWatch{get_system_runtime().get_random() | 1, 0};
  ++watch.watch_count;
  put_placeholder(transaction, key, watch, transaction.compute_expiry(kPlaceholderTimeToLive));
  return watch.get_version();
}

void unregister_watch(Transaction& transaction, std::string_view key, Version version) {
  const std::optional<Transaction::Value> placeholder = transaction.find_placeholder(key);
  if (!placeholder) return;
  SharedWatch watch = decode_watch(*placeholder);
  if (watch.get_version() != version) return;
  if (--watch.watch_count == 0) return transaction.erase_placeholder(key);
  put_placeholder(transaction, key, watch, placeholder->expiry);
}

// Each write is conditional, so it never restores a placeholder that has been replaced or expired.
Status renew_placeholders(TenantStore& store,
                          std::span<const std::pair<std::string, std::uint64_t>> watches) {
  RACKPOOL_ASSIGN(session, store.get_session());
  std::vector<SharedWatch> stored_watches(watches.size());
  std::vector<Lookup> lookups;
  lookups.reserve(watches.size());
  for (std::size_t index = 0; index < watches.size(); ++index) {
    lookups.push_back({store.make_key(watches[index].first),
                       std::as_writable_bytes(std::span(&stored_watches[index], 1))});
  }
  RACKPOOL_TRY(detail::Access::get_snapshot_with_placeholders(*session, lookups));
  RACKPOOL_ASSIGN(expiry, session->compute_expiry(kPlaceholderTimeToLive));
  std::vector<Write> writes;
  for (std::size_t index = 0; index < watches.size(); ++index) {
    const auto& [key, bytes, offset, result] = lookups[index];
    if (!result || !is_placeholder(result->expiry) ||
        stored_watches[index].id != watches[index].second ||
        session->get_time_to_live(remove_placeholder_bit(result->expiry)) >= kRenewalTimeToLive)
      continue;
    writes.emplace_back(Write{key, bytes, result->version}).expiry = add_placeholder_bit(expiry);
  }
  if (writes.empty()) return {};
  Status status = session->put_batch(writes);
  return has_error(status, ErrorCode::conflict) ? Status() : status;
}

}  // namespace

Status add_watch(Client& client, TenantStore& store, std::string_view key) {
  if (client.watched_keys.contains(key)) return {};
  store.report_progress();
  Version version;
  Transaction transaction(store);
  Status status = transaction.run_commands([&] { version = register_watch(transaction, key); });
  client.has_failed_watch |= !status;
  RACKPOOL_TRY(status);
  client.watched_keys.emplace(key, version);
  client.watched_bytes += key.size() + kWatchOverheadBytes;
  return {};
}

bool has_watch_changed(const Client& client, Transaction& transaction) {
  if (client.has_failed_watch) return true;
  bool has_change = false;
  for (const auto& [key, version] : client.watched_keys)
    has_change |= find_watched_version(transaction, key) != version;
  return has_change;
}

// Each failure may take seconds, so the first leaves the other placeholders to their expiry.
void release_watches(Client& client, TenantStore& store) {
  client.watched_bytes = 0;
  client.has_failed_watch = false;
  for (const WatchedKeys::value_type& watch : std::exchange(client.watched_keys, {})) {
    if (watch.second.writer != 0) continue;
    store.report_progress();
    Transaction transaction(store);
    if (!transaction.run_commands(
            [&] { unregister_watch(transaction, watch.first, watch.second); }))
      return;
  }
}

void cancel_watches(Client& client, TenantStore& store) {
  const bool has_watches = client.has_failed_watch || !client.watched_keys.empty();
  release_watches(client, store);
  client.has_failed_watch = has_watches;
}

void WatchRenewer::begin_pass(std::span<const Client* const> clients, TimePoint now) {
  next_pass_time_ = now + kRenewalPassInterval;
  for (const Client* client : clients) {
    for (const auto& [key, version] : client->watched_keys) {
      if (version.writer == 0) pending_watches_.emplace_back(key, version.sequence);
    }
  }
  std::ranges::sort(pending_watches_);
  pending_watches_.erase(std::unique(pending_watches_.begin(), pending_watches_.end()),
                         pending_watches_.end());
}

void WatchRenewer::renew_next_batch(TenantStore& store) {
  const std::size_t watch_count = std::min(pending_watches_.size(), kRenewalBatchSize);
  const Status status = renew_placeholders(store, std::span(pending_watches_).last(watch_count));
  pending_watches_.resize(status ? pending_watches_.size() - watch_count : 0);
  if (has_pending_watches()) return;
  pending_watches_.shrink_to_fit();
  next_pass_time_ = std::chrono::steady_clock::now() + kRenewalPassInterval;
}

}  // namespace rackpool::gateway
