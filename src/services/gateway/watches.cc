#include "services/gateway/watches.h"

#include <cstring>

#include "core/base/errors.h"
#include "core/base/placeholder.h"

namespace rackpool::gateway {
namespace {

// Estimates a node of WatchedKeys.
constexpr std::size_t kWatchOverheadBytes = 96;
// From a placeholder's last WATCH. It frees those whose watches a dead gateway has not released.
constexpr Duration kPlaceholderTimeToLive = std::chrono::hours(1);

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

}  // namespace

Status add_watch(Client& client, TenantStore& store, std::string_view key) {
  if (client.watched_keys.contains(key)) return {};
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
    Transaction transaction(store);
    if (!transaction.run_commands(
            [&] { unregister_watch(transaction, watch.first, watch.second); }))
      return;
  }
}

}  // namespace rackpool::gateway
