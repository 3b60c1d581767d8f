#include "services/image/catalog/lease_table.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/base/hash.h"

namespace rackpool::image {
namespace {

// The values of the column `holder`, in the order of Owner. Later holders are not stored.
constexpr std::array<std::string_view, 6> kStoredHolderNames{"tag", "mount_command", "snapshotter",
                                                             "pin", "tree",          "snapshot"};

bool is_stored(const LeaseKey& key) {
  return static_cast<std::size_t>(key.holder) < kStoredHolderNames.size();
}

std::string_view get_holder_name(const LeaseKey& key) {
  return kStoredHolderNames.at(static_cast<std::size_t>(key.holder));
}

std::int64_t compute_checksum(const ImageLease& lease) {
  const LeaseKey& key = lease.key;
  return static_cast<std::int64_t>(hash_text(
      concatenate(key.tenant.size(), ' ', key.tenant, key.chain_id.to_hex(), get_holder_name(key),
                  key.holder_id, ' ', key.reference, ' ', key.manifest_digest.to_hex(),
                  lease.expiry_time == ImageLease::kExpired, lease.holder_data),
      0));
}

std::optional<ImageLease> decode_lease(const SqlRow& row) {
  const auto chain_id = Digest::parse(row.at(1).bytes);
  const auto holder_name = std::ranges::find(kStoredHolderNames, row.at(2).bytes);
  const auto manifest_digest = Digest::parse(row.at(5).bytes);
  if (!chain_id || holder_name == kStoredHolderNames.end() || !manifest_digest) return std::nullopt;
  ImageLease lease{
      .key = {.tenant = row.at(0).bytes,
              .chain_id = *chain_id,
              .reference = row.at(4).bytes,
              .manifest_digest = *manifest_digest,
              .holder = static_cast<Owner>(holder_name - kStoredHolderNames.begin()),
              .holder_id = static_cast<std::uint64_t>(row.at(3).integer)},
      .expiry_time = row.at(6).integer != 0 ? ImageLease::kExpired : ImageLease::kNoExpiry,
      .holder_data = row.at(7).bytes};
  if (compute_checksum(lease) != row.at(8).integer) return std::nullopt;
  return lease;
}

Status write_row(Database& database, const ImageLease& lease) {
  const LeaseKey& key = lease.key;
  RACKPOOL_ASSERT(lease.expiry_time == ImageLease::kExpired ||
                  lease.expiry_time == ImageLease::kNoExpiry);
  return database.execute(
      "REPLACE INTO leases VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
      {key.tenant, key.chain_id.to_string(), get_holder_name(key), key.holder_id, key.reference,
       key.manifest_digest.to_string(), lease.expiry_time == ImageLease::kExpired,
       lease.holder_data, compute_checksum(lease)});
}

Status delete_row(Database& database, const LeaseKey& key) {
  return database.execute(
      "DELETE FROM leases WHERE (tenant, chain_id, holder, holder_id, reference, manifest_digest)"
      " = (?, ?, ?, ?, ?, ?)",
      {key.tenant, key.chain_id.to_string(), get_holder_name(key), key.holder_id, key.reference,
       key.manifest_digest.to_string()});
}

}  // namespace

Result<std::size_t> LeaseTable::load_leases(Database& database) {
  database_ = &database;
  RACKPOOL_ASSIGN(rows, database.query_rows("SELECT * FROM leases"));
  std::size_t damaged_row_count = 0;
  for (const SqlRow& row : rows) {
    if (const auto lease = decode_lease(row)) {
      entries_[lease->key].lease = *lease;
    } else {
      ++damaged_row_count;
    }
  }
  return damaged_row_count;
}

Status LeaseTable::commit_changes(LeaseChanges changes,
                                  const std::function<Status()>& write_other_rows) {
  std::unique_lock lock(mutex_);
  std::erase_if(changes.written_leases, [&](const ImageLease& lease) {
    const auto entry = entries_.find(lease.key);
    return entry != entries_.end() && entry->second.lease == lease;
  });
  std::erase_if(changes.removed_keys, [&](const LeaseKey& key) { return !entries_.contains(key); });
  lock.unlock();
  if (write_other_rows ||
      std::ranges::any_of(changes.written_leases, is_stored, &ImageLease::key) ||
      std::ranges::any_of(changes.removed_keys, is_stored)) {
    RACKPOOL_TRY(database_->run_transaction([&]() -> Status {
      for (const LeaseKey& key : changes.removed_keys) {
        if (is_stored(key)) RACKPOOL_TRY(delete_row(*database_, key));
      }
      for (const ImageLease& lease : changes.written_leases) {
        if (is_stored(lease.key)) RACKPOOL_TRY(write_row(*database_, lease));
      }
      return write_other_rows ? write_other_rows() : Status{};
    }));
  }
  lock.lock();
  for (const LeaseKey& key : changes.removed_keys) entries_.erase(key);
  for (const ImageLease& lease : changes.written_leases) entries_[lease.key].lease = lease;
  return {};
}

std::shared_ptr<const void> LeaseTable::acquire_guard(LeaseKey key) {
  key.holder = Owner::process;
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_.try_emplace(key, Entry{{key}}).first->second;
  std::shared_ptr<const void> guard = entry.guard.lock();
  if (!guard) entry.guard = guard = std::make_shared<char>();
  return guard;
}

bool LeaseTable::is_expired(const Entry& entry) const {
  if (entry.lease.key.holder == Owner::process) return entry.guard.expired();
  return entry.lease.expiry_time != ImageLease::kNoExpiry &&
         clock_.get_time() >= entry.lease.expiry_time;
}

void LeaseTable::erase_expired_leases() {
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_, [&](const auto& entry) {
    return !is_stored(entry.first) && is_expired(entry.second);
  });
}

bool LeaseTable::has_lease(std::string_view tenant, const Digest& chain_id, Owner holder) const {
  const std::lock_guard lock(mutex_);
  for (auto entry = entries_.lower_bound({std::string(tenant), chain_id});
       entry != entries_.end() && entry->first.tenant == tenant &&
       entry->first.chain_id == chain_id;
       ++entry) {
    if (entry->first.holder == holder && !is_expired(entry->second)) return true;
  }
  return false;
}

// No lease on a chain is stored with an expiry.
bool LeaseTable::has_chain_lease(std::string_view tenant, const Digest& chain_id) const {
  return !find_leases({std::string(tenant), chain_id}).empty();
}

std::vector<ImageLease> LeaseTable::find_leases(LeaseKey key) const {
  const auto make_bound = [&](Owner holder, std::uint64_t holder_id) {
    key.holder = holder;
    key.holder_id = holder_id;
    return std::cref(key);
  };
  std::vector<ImageLease> leases;
  const std::lock_guard lock(mutex_);
  const auto end = entries_.upper_bound(make_bound(Owner::process, UINT64_MAX));
  for (auto entry = entries_.lower_bound(make_bound(Owner::tag, 0)); entry != end; ++entry) {
    if (is_stored(entry->first) || !is_expired(entry->second))
      leases.push_back(entry->second.lease);
  }
  return leases;
}

std::vector<ImageLease> LeaseTable::list_leases(Owner holder) const {
  std::vector<ImageLease> leases;
  const std::lock_guard lock(mutex_);
  for (const auto& [key, entry] : entries_) {
    if (key.holder == holder && (is_stored(key) || !is_expired(entry)))
      leases.push_back(entry.lease);
  }
  return leases;
}

}  // namespace rackpool::image
