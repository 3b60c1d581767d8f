#include "services/gateway/watches.h"

#include <cstring>

#include "core/base/backoff.h"
#include "core/base/errors.h"
#include "core/base/placeholder.h"
#include "core/node/batch_calls.h"
#include "services/gateway/command.h"

namespace rackpool::gateway {
namespace {

using namespace std::chrono_literals;

// Estimates a node of WatchedKeys, and a WatchGroup::Watch.
constexpr std::size_t kWatchOverheadBytes = 160;
// Estimates a WatchGroup and the pointers to it.
constexpr std::size_t kGroupOverheadBytes = 160;
// From a placeholder's last WATCH or renewal. It frees those that a dead gateway has not released.
constexpr Duration kPlaceholderTimeToLive = 10s;
// A pass renews the placeholders with less time left. With a pass in each second, a watch survives
// an outage of 5 s.
constexpr Duration kRenewalTimeToLive = 7s;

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

Version find_watched_version(Transaction& transaction, std::string_view key) {
  const std::optional<Transaction::Value> placeholder = transaction.find_placeholder(key);
  return placeholder ? decode_watch(*placeholder).get_version() : transaction.find_version(key);
}

// The work on one watched key.
struct WatchUpdate {
  std::string_view key;
  // What the watch compares.
  Version version;
  // The bytes of the key's placeholder, as loaded and then as written.
  SharedWatch watch{};
  bool is_done = false;
};

// What a WatchUpdate writes, on the condition that its key is unchanged.
struct Change {
  enum class Kind { none, put, erase };

  Kind kind = Kind::none;
  // Of a put, without kPlaceholderBit. `never` stands for kPlaceholderTimeToLive from now.
  ExpiryTime expiry = ExpiryTime::never;
};

// Receives the update, and its key's value or placeholder, which has the version kAbsent if there
// is none.
using PlanChange = std::function<Change(WatchUpdate&, const ValueInfo&)>;

// Makes one attempt at each of `updates` that is not done, in the round trips of one. A conflict is
// no error.
Status attempt_updates(Session& session, std::string_view tenant, std::span<WatchUpdate> updates,
                       const PlanChange& plan) {
  std::vector<WatchUpdate*> pending_updates;
  std::vector<Lookup> lookups;
  for (WatchUpdate& update : updates) {
    if (update.is_done) continue;
    pending_updates.push_back(&update);
    lookups.push_back({{tenant, update.key}, std::as_writable_bytes(std::span(&update.watch, 1))});
  }
  RACKPOOL_TRY(look_up_with_placeholders(session, lookups));
  struct Writes {
    std::vector<Write> writes;
    std::vector<WatchUpdate*> updates;
  } puts, erases;
  ExpiryConverter converter;
  Status status;
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    const auto& [key, bytes, offset, result] = lookups[index];
    if (!result && !has_error(result, ErrorCode::not_found)) {
      status = tl::unexpected(result.error());
      continue;
    }
    const ValueInfo info = result.value_or(ValueInfo{.version = kAbsent});
    Change change = plan(*pending_updates[index], info);
    pending_updates[index]->is_done = change.kind == Change::Kind::none;
    if (change.kind == Change::Kind::none) continue;
    if (change.kind == Change::Kind::put && change.expiry == ExpiryTime::never) {
      RACKPOOL_ASSIGN(expiry, converter.compute_expiry(session, kPlaceholderTimeToLive));
      change.expiry = expiry;
    }
    Writes& batch = change.kind == Change::Kind::put ? puts : erases;
    batch.writes.push_back({key, bytes, info.version, {}, add_placeholder_bit(change.expiry)});
    batch.updates.push_back(pending_updates[index]);
  }
  // Each write has its own result.
  if (!puts.writes.empty()) std::ignore = session.put_batch(puts.writes);
  erase_values(session, erases.writes);
  for (const Writes* batch : {&puts, &erases}) {
    for (std::size_t index = 0; index < batch->writes.size(); ++index) {
      const Result<Version>& result = batch->writes[index].result;
      batch->updates[index]->is_done = result.has_value();
      if (!result && !has_error(result, ErrorCode::conflict) &&
          !has_error(result, ErrorCode::not_found))
        status = tl::unexpected(result.error());
    }
  }
  return status;
}

// Repeats that until all of at most kWatchBatchSize `updates`, whose keys are distinct, are done.
Status complete_updates(TenantStore& store, std::span<WatchUpdate> updates,
                        const PlanChange& plan) {
  constexpr int kImmediateRetryCount = 4;
  RACKPOOL_ASSIGN(session, store.get_session());
  Runtime& runtime = get_system_runtime();
  Backoff backoff(runtime, 4us, 1ms);
  const TimePoint deadline = runtime.get_time() + kRetryTimeout;
  for (int attempt_count = 1;; ++attempt_count) {
    RACKPOOL_TRY(attempt_updates(*session, store.get_tenant().name, updates, plan));
    if (std::ranges::all_of(updates, &WatchUpdate::is_done)) return {};
    if (attempt_count <= kImmediateRetryCount) continue;
    if (runtime.get_time() >= deadline) return make_conflict_error();
    backoff.sleep();
  }
}

bool has_own_placeholder(const WatchUpdate& update, const ValueInfo& info) {
  return is_placeholder(info.expiry) && update.watch.get_version() == update.version;
}

Change plan_registration(WatchUpdate& update, const ValueInfo& info) {
  if (info.version == kAbsent) {
    update.watch = {get_system_runtime().get_random() | 1, 0};
  } else if (!is_placeholder(info.expiry)) {
    update.version = info.version;
    return {};
  }
  ++update.watch.watch_count;
  update.version = update.watch.get_version();
  return {Change::Kind::put};
}

Change plan_release(WatchUpdate& update, const ValueInfo& info) {
  if (!has_own_placeholder(update, info)) return {};
  if (--update.watch.watch_count == 0) return {Change::Kind::erase};
  return {Change::Kind::put, remove_placeholder_bit(info.expiry)};
}

void record_watches(Client& client, TenantStore& store, std::span<const WatchUpdate> updates) {
  const auto group = std::make_shared<WatchGroup>();
  group->watches.reserve(updates.size());
  for (const WatchUpdate& update : updates) {
    if (update.is_done) group->watches.push_back({std::string(update.key), update.version});
  }
  if (group->watches.empty()) return;
  client.watch_groups.push_back(group);
  for (const auto& [key, version] : group->watches) {
    client.watched_keys.emplace(key, version);
    client.watched_bytes += key.size() + kWatchOverheadBytes;
  }
  client.watched_bytes += kGroupOverheadBytes;
  if (std::ranges::none_of(group->watches, &WatchGroup::Watch::has_placeholder)) return;
  Tenant& tenant = store.get_tenant();
  (client.watched_keys.size() <= kWatchBatchSize ? tenant.watch_renewer : tenant.bulk_watch_renewer)
      .add_group(store.get_node(), group);
}

}  // namespace

Status add_watches(Client& client, TenantStore& store, Arguments keys) {
  std::vector<std::string_view> new_keys = list_distinct_keys(keys);
  std::erase_if(new_keys, [&](std::string_view key) { return client.watched_keys.contains(key); });
  for (std::size_t first = 0; first < new_keys.size(); first += kWatchBatchSize) {
    std::vector<WatchUpdate> updates;
    for (std::size_t index = first; index < std::min(first + kWatchBatchSize, new_keys.size());
         ++index)
      updates.push_back({new_keys[index]});
    Status status = complete_updates(store, updates, plan_registration);
    record_watches(client, store, updates);
    client.update_buffer_charge();
    if (status && first + kWatchBatchSize < new_keys.size() &&
        store.get_tenant().buffer_bytes.is_exceeded())
      status = make_share_error();
    client.has_failed_watch |= !status;
    RACKPOOL_TRY(status);
  }
  return {};
}

bool has_watch_changed(const Client& client, Transaction& transaction) {
  if (client.has_failed_watch) return true;
  bool has_change = false;
  for (const auto& [key, version] : client.watched_keys)
    has_change |= find_watched_version(transaction, key) != version;
  return has_change;
}

void stop_renewals(Client& client) {
  for (const auto& group : client.watch_groups) group->needs_renewal = false;
}

// Each failure may take seconds, so the first leaves the other placeholders to their expiry.
void release_watches(Client& client, TenantStore& store) {
  stop_renewals(client);
  const auto groups = std::exchange(client.watch_groups, {});
  client.watched_bytes = 0;
  client.has_failed_watch = false;
  const WatchedKeys watched_keys = std::exchange(client.watched_keys, {});
  for (auto watch = watched_keys.begin(); watch != watched_keys.end();) {
    std::vector<WatchUpdate> updates;
    for (; watch != watched_keys.end() && updates.size() < kWatchBatchSize; ++watch) {
      if (watch->second.writer == 0) updates.push_back({watch->first, watch->second});
    }
    if (updates.empty()) return;
    if (!complete_updates(store, updates, plan_release)) return;
  }
}

void cancel_watches(Client& client, TenantStore& store) {
  const bool has_watches = client.has_failed_watch || !client.watched_keys.empty();
  release_watches(client, store);
  client.has_failed_watch = has_watches;
}

Status renew_placeholders(Session& session, std::string_view tenant,
                          std::span<const WatchGroup::Watch* const> watches) {
  std::vector<WatchUpdate> updates;
  updates.reserve(watches.size());
  for (const WatchGroup::Watch* watch : watches) updates.push_back({watch->key, watch->version});
  return attempt_updates(session, tenant, updates, [&](WatchUpdate& update, const ValueInfo& info) {
    const bool is_due =
        has_own_placeholder(update, info) &&
        session.get_time_to_live(remove_placeholder_bit(info.expiry)) < kRenewalTimeToLive;
    return Change{is_due ? Change::Kind::put : Change::Kind::none};
  });
}

}  // namespace rackpool::gateway
