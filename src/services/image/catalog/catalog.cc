#include "services/image/catalog/catalog.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "services/image/storage/pool_access.h"

namespace rackpool::image {
namespace {

// `record` is the result of encode_record. Only `load_records` reads the table.
constexpr const char* kImagesSchema = R"(
  CREATE TABLE images (
    tenant BLOB NOT NULL, reference BLOB NOT NULL, manifest_digest BLOB NOT NULL,
    record BLOB NOT NULL);
  CREATE UNIQUE INDEX image_keys ON images (tenant, reference, manifest_digest);)";

// The inverted byte keeps any layer or manifest from having the result as its digest.
Digest hash_text(const std::string& text) {
  Digest digest = registry::compute_digest(to_bytes(text));
  digest.bytes[0] = ~digest.bytes[0];
  return digest;
}

Digest hash_reference(const registry::Reference& reference) {
  return hash_text("reference " + reference.to_string());
}

Digest hash_registry(const ImageRecord& record) {
  return hash_text("registry " + record.reference.repository.registry);
}

Digest hash_repository(const ImageRecord& record) {
  return hash_text("repository " + record.reference.repository.to_string());
}

Digest hash_blob(const ImageRecord& record, const ImageLayer& layer) {
  return hash_text(
      make_name("blob", {record.reference.repository.to_string(), layer.blob.digest.to_hex()}));
}

Digest hash_claim(const Digest& chain_id) { return hash_text("claim " + chain_id.to_hex()); }

const Digest& get_unverified_digest() {
  static const Digest digest = hash_text("unverified");
  return digest;
}

// Returns the digests under which the index holds the record.
std::vector<Digest> list_index_digests(const ImageRecord& record) {
  std::vector digests{hash_repository(record), get_chain_id(record.layers)};
  if (!record.is_retired) {
    digests.insert(digests.end(), {hash_reference(record.reference), record.manifest_digest});
    if (record.keychain != registry::Keychain()) digests.push_back(hash_registry(record));
  }
  for (const ImageLayer& layer : record.layers) {
    digests.insert(digests.end(), {layer.diff_id, layer.chain_id});
    if (!layer.claimed_diff_id) {
      digests.push_back(hash_blob(record, layer));
    } else if (!layer.is_unverified) {
      digests.push_back(*layer.claimed_diff_id);
    }
  }
  if (!record.is_provisional()) return digests;
  for (const ImageLayer& layer : record.list_claimed_layers())
    digests.push_back(hash_claim(layer.chain_id));
  if (record.has_unverified_layer()) digests.push_back(get_unverified_digest());
  return digests;
}

bool has_same_credentials(const ImageRecord& first, const ImageRecord& second) {
  return first.keychain == second.keychain && first.auth_file == second.auth_file;
}

// Whether `record` has credentials that `replacement`, which may be null, lacks.
bool loses_credentials(const ImageRecord& record, const ImageRecord* replacement) {
  const bool has_credentials =
      record.keychain != registry::Keychain() || record.retained_credentials;
  return has_credentials && (replacement == nullptr || record.keychain != replacement->keychain ||
                             record.retained_credentials != replacement->retained_credentials);
}

}  // namespace

Catalog::RecordKey Catalog::make_record_key(const LeaseKey& key) {
  return {key.tenant, key.reference, key.manifest_digest.to_string()};
}

ImageRecord& Catalog::Transaction::update_record(const ImageRecord& record) {
  auto& updated = records[make_record_key(record.make_lease_key())];
  if (!updated) updated = std::make_shared<ImageRecord>(record);
  return *updated;
}

Status Catalog::load_records() {
  const std::filesystem::path path = directory_ / kDatabaseName;
  const std::string schema = concatenate(kImagesSchema, LeaseTable::kSchema);
  RACKPOOL_ASSIGN(database, Database::open(path, std::array{schema.c_str()}));
  database_ = std::move(database);
  RACKPOOL_ASSIGN(damaged_lease_count, leases_.load_leases(*database_));
  const Status integrity =
      damaged_lease_count == 0
          ? database_->check_integrity()
          : make_error(ErrorCode::corrupt,
                       concatenate(path.native(), " has ", damaged_lease_count, " damaged leases"));
  has_damaged_leases_ = !integrity;
  if (!integrity) {
    spdlog::error("{}, so this node keeps the images and mounts that it has now",
                  integrity.error().describe());
  }
  // The index has its own pages, so a damaged page of the table fails only the records in it.
  RACKPOOL_ASSIGN(rows, database_->query_rows("SELECT rowid, tenant, reference, manifest_digest "
                                              "FROM images INDEXED BY image_keys"));
  for (const SqlRow& row : rows) {
    const RecordKey key{row.at(1).bytes, row.at(2).bytes, row.at(3).bytes};
    if (Result<ImageRecord> record = read_record(row.at(0).integer, key)) {
      set_record(key, std::make_shared<ImageRecord>(std::move(*record)));
      if (!has_damaged_leases()) deletion_candidates_.insert(key);
    } else {
      spdlog::error("cannot read the record of image {:?} of tenant {:?}; pull or remove it: {}",
                    row.at(2).bytes, row.at(1).bytes, record.error().describe());
      records_[key] = nullptr;
      ++unreadable_record_count_;
    }
  }
  return {};
}

Result<ImageRecord> Catalog::read_record(std::int64_t row_id, const RecordKey& key) const {
  RACKPOOL_ASSIGN(rows,
                  database_->query_rows("SELECT record FROM images WHERE rowid = ?", {row_id}));
  auto record = rows.empty() ? std::nullopt : decode_record(rows[0].at(0).bytes);
  if (record && make_record_key(record->make_lease_key()) == key) return std::move(*record);
  return make_error(ErrorCode::corrupt,
                    concatenate("row ", row_id, " of ", directory_ / kDatabaseName, " is damaged"));
}

std::uint64_t Catalog::allocate_sequence() {
  const std::lock_guard lock(mutex_);
  return ++last_sequence_;
}

Result<std::shared_ptr<const void>> Catalog::add_record(ImageRecord record) {
  const std::string& host = record.reference.repository.registry;
  record.keychain = client_.select_credentials(host, record.keychain);
  if (auto& retained = record.retained_credentials)
    retained->keychain = client_.select_credentials(host, retained->keychain);
  const LeaseKey lease_key = record.make_lease_key(record.owner);
  const RecordKey key = make_record_key(lease_key);

  const std::lock_guard write_lock(write_mutex_);
  const auto entry = records_.find(key);
  const RecordPointer previous = entry == records_.end() ? nullptr : entry->second;
  const bool has_other_layers =
      previous && get_chain_id(previous->layers) != get_chain_id(record.layers);
  if (has_other_layers && previous->is_provisional()) {
    RACKPOOL_TRY(add_retired_record(*previous));
  } else if (has_other_layers && record.is_provisional()) {
    return make_error(ErrorCode::conflict, "another pull has verified the image meanwhile");
  }
  Transaction transaction;
  share_credentials(record, transaction);
  share_retained_credentials(record, previous, transaction);
  record.last_use_time = previous
                             ? previous->last_use_time
                             : std::chrono::floor<std::chrono::seconds>(clock_.get_wall_time());
  if (previous) {
    record.sequence = std::max(record.sequence, previous->sequence);
    record.credentials_sequence =
        std::max(record.credentials_sequence, previous->credentials_sequence);
  }
  const auto latest = search_index(record.tenant, hash_reference(record.reference), 1);
  const bool has_moved = !latest.empty() && latest[0]->manifest_digest != record.manifest_digest;
  const bool is_superseded = has_moved && latest[0]->sequence > record.sequence;
  if (is_superseded) {
    // The later pull's sequence number may be in memory only.
    transaction.update_record(*latest[0]);
  } else if (has_moved) {
    expire_earlier_tags(record, transaction);
  }
  const bool has_new_owner = std::ranges::count(list_owners(record), record.owner) == 0;
  // Only the lease of a tag expires. Any other keeps its `holder_data`.
  if (has_new_owner || record.owner == Owner::tag) {
    const bool is_expired = is_superseded && record.owner == Owner::tag;
    transaction.leases.written_leases.push_back(
        {lease_key, is_expired ? ImageLease::kExpired : ImageLease::kNoExpiry});
  }
  const auto added = std::make_shared<ImageRecord>(std::move(record));
  // A repeated pull changes only the order, which is not worth a write on the start path.
  if (!previous || has_new_owner || has_moved || transaction.records.contains(key) ||
      previous->config_digest != added->config_digest ||
      !std::ranges::equal(previous->layers, added->layers, {}, &ImageLayer::table_name,
                          &ImageLayer::table_name)) {
    transaction.records[key] = added;
  }
  RACKPOOL_TRY(commit_transaction(std::move(transaction)));
  set_record(key, added);
  record_use(*added);
  return leases_.acquire_guard(lease_key);
}

void Catalog::record_use(std::string_view tenant, const Digest& chain_id) {
  for (const RecordPointer& record : find_records(tenant, chain_id)) {
    if (get_chain_id(record->layers) == chain_id) record_use(*record);
  }
}

// Each write also publishes the node's list of images again.
void Catalog::record_use(const ImageRecord& record) {
  const auto now = std::chrono::floor<std::chrono::seconds>(clock_.get_wall_time());
  if (std::chrono::abs(now - record.last_use_time) < std::chrono::minutes(1)) return;
  const std::lock_guard lock(mutex_);
  unwritten_uses_[make_record_key(record.make_lease_key())] = now;
}

Status Catalog::write_uses() {
  std::unique_lock lock(mutex_);
  const auto uses = std::exchange(unwritten_uses_, {});
  lock.unlock();
  if (uses.empty()) return {};
  const std::lock_guard write_lock(write_mutex_);
  Transaction transaction;
  for (const auto& [key, time] : uses) {
    if (const auto entry = records_.find(key); entry != records_.end() && entry->second)
      transaction.update_record(*entry->second).last_use_time = time;
  }
  return commit_transaction(std::move(transaction));
}

Status Catalog::add_retired_record(ImageRecord record) {
  if (!std::exchange(record.is_retired, true)) {
    record.manifest_digest = hash_text("retired " + get_chain_id(record.layers).to_hex());
    record.sequence = allocate_sequence();
  }
  // An earlier fill of the same index may have confirmed the chain.
  if (const auto entry = records_.find(make_record_key(record.make_lease_key()));
      entry != records_.end() && entry->second && !entry->second->has_unverified_layer() &&
      record.has_unverified_layer()) {
    return {};
  }
  Transaction transaction;
  transaction.update_record(record);
  RACKPOOL_TRY(commit_transaction(std::move(transaction)));
  deletion_candidates_.insert(make_record_key(record.make_lease_key()));
  return {};
}

// The retired record is committed first, so that an open chain has a record at every moment.
Status Catalog::resolve_provisional_chain(
    std::string_view tenant, const Digest& chain_id,
    const std::optional<std::vector<ImageLayer>>& verified_layers, bool is_confirmed) {
  const std::lock_guard write_lock(write_mutex_);
  for (const RecordPointer& record : search_index(tenant, chain_id)) {
    if (!record->has_unverified_layer() || (record->is_retired && !is_confirmed)) continue;
    ImageRecord retired = *record;
    for (ImageLayer& layer : retired.layers) {
      if (!is_confirmed || !layer.is_unverified) continue;
      layer.is_unverified = false;
      layer.table_name = get_checked(verified_layers).at(layer.index).table_name;
    }
    RACKPOOL_TRY(add_retired_record(std::move(retired)));
    if (record->is_retired) continue;
    Transaction transaction;
    if (verified_layers) {
      ImageRecord& verified = transaction.update_record(*record);
      verified.layers = *verified_layers;
      verified.start_index_digest.reset();
    } else {
      transaction.records[make_record_key(record->make_lease_key())] = nullptr;
      for (const ImageLease& lease : leases_.find_leases(record->make_lease_key()))
        transaction.leases.removed_keys.push_back(lease.key);
    }
    RACKPOOL_TRY(commit_transaction(std::move(transaction)));
  }
  return {};
}

void Catalog::expire_earlier_tags(const ImageRecord& record, Transaction& transaction) const {
  for (const RecordPointer& other : search_index(record.tenant, hash_reference(record.reference))) {
    if (other->manifest_digest != record.manifest_digest &&
        std::ranges::count(list_owners(*other), Owner::tag) != 0) {
      transaction.leases.written_leases.push_back(
          {other->make_lease_key(Owner::tag), ImageLease::kExpired});
    }
  }
}

void Catalog::share_credentials(ImageRecord& record, Transaction& transaction) const {
  const Digest repository = hash_repository(record);
  const auto latest = search_index(record.tenant, repository, 1);
  if (latest.empty() || has_same_credentials(*latest[0], record)) return;
  const auto others = search_index(record.tenant, repository);
  const RecordPointer newest = std::ranges::max(others, {}, &ImageRecord::credentials_sequence);
  if (newest->credentials_sequence > record.credentials_sequence) {
    record.keychain = newest->keychain;
    record.auth_file = newest->auth_file;
    record.credentials_sequence = newest->credentials_sequence;
    return;
  }
  for (const RecordPointer& other : others) {
    ImageRecord& updated = transaction.update_record(*other);
    updated.keychain = record.keychain;
    updated.auth_file = record.auth_file;
  }
}

void Catalog::share_retained_credentials(ImageRecord& record, const RecordPointer& previous,
                                         Transaction& transaction) const {
  if (!record.retained_credentials) {
    if (previous && std::ranges::count(list_owners(*previous), Owner::snapshotter) != 0)
      record.retained_credentials = previous->retained_credentials;
    return;
  }
  for (const RecordPointer& other : search_index(record.tenant, hash_repository(record))) {
    if ((other == previous || other->retained_credentials) &&
        other->retained_credentials != record.retained_credentials) {
      transaction.update_record(*other).retained_credentials = record.retained_credentials;
    }
  }
}

Status Catalog::release_images(std::span<const LeaseKey> keys) {
  const std::lock_guard write_lock(write_mutex_);
  Transaction transaction;
  for (const LeaseKey& key : keys) {
    transaction.leases.removed_keys.push_back(key);
    const auto entry = records_.find(make_record_key(key));
    if (entry == records_.end()) continue;
    const bool has_other_lease =
        std::ranges::any_of(leases_.find_leases(key), [&](const ImageLease& lease) {
          return lease.key.holder != Owner::process && std::ranges::count(keys, lease.key) == 0;
        });
    if (!entry->second) {
      if (!has_other_lease) transaction.records[entry->first] = nullptr;
    } else if (has_other_lease && key.holder == Owner::snapshotter &&
               entry->second->retained_credentials) {
      transaction.update_record(*entry->second).retained_credentials.reset();
    }
  }
  return commit_transaction(std::move(transaction));
}

std::shared_ptr<const void> Catalog::guard_chain(std::string_view tenant, const Digest& chain_id) {
  const std::lock_guard write_lock(write_mutex_);
  return leases_.acquire_guard({std::string(tenant), chain_id});
}

bool Catalog::delete_unleased_records() {
  leases_.erase_expired_leases();
  const std::lock_guard write_lock(write_mutex_);
  bool has_deleted = false;
  for (const RecordKey& key : std::exchange(deletion_candidates_, {})) {
    const auto entry = records_.find(key);
    if (entry == records_.end() || !entry->second) continue;
    Transaction transaction{{{key, nullptr}}};
    bool is_guarded = false;
    bool is_leased = false;
    for (const ImageLease& lease : leases_.find_leases(entry->second->make_lease_key())) {
      is_guarded |= lease.key.holder == Owner::process;
      is_leased |= lease.key.holder != Owner::process && lease.expiry_time == ImageLease::kNoExpiry;
      transaction.leases.removed_keys.push_back(lease.key);
    }
    if (is_leased) continue;
    if (is_guarded || is_needed_by_chain(*entry->second) ||
        !commit_transaction(std::move(transaction))) {
      deletion_candidates_.insert(key);
    } else {
      has_deleted = true;
    }
  }
  return has_deleted;
}

bool Catalog::is_chain_leased(std::string_view tenant, const Digest& chain_id) const {
  const auto is_leased_tree = [&](const RecordPointer& record) {
    return !record->has_unverified_layer() && record->get_claimed_chain_id() == chain_id &&
           leases_.has_chain_lease(tenant, get_chain_id(record->layers));
  };
  return leases_.has_chain_lease(tenant, chain_id) ||
         std::ranges::any_of(search_index(tenant, hash_claim(chain_id)), is_leased_tree);
}

// The image's own chain needs one record from each repository. A chain of its lower layers needs
// the record only if it has no other.
bool Catalog::is_needed_by_chain(const ImageRecord& record) const {
  const Digest chain_id = get_chain_id(record.layers);
  const auto is_replacement = [&](const RecordPointer& other) {
    return other->sequence > record.sequence && get_chain_id(other->layers) == chain_id &&
           other->reference.repository == record.reference.repository &&
           (record.has_unverified_layer() || !other->has_unverified_layer());
  };
  return (is_chain_leased(record.tenant, chain_id) &&
          std::ranges::none_of(search_index(record.tenant, chain_id), is_replacement)) ||
         std::ranges::any_of(record.layers, [&](const ImageLayer& layer) {
           const auto has_chain = [&](auto& other) { return !!other->find_chain(layer.chain_id); };
           return leases_.has_chain_lease(record.tenant, layer.chain_id) &&
                  std::ranges::count_if(search_index(record.tenant, layer.chain_id), has_chain) ==
                      1;
         });
}

Status Catalog::commit_transaction(Transaction transaction) {
  std::function<Status()> write_rows = [&]() -> Status {
    for (const auto& [key, record] : transaction.records) {
      const auto& [tenant, reference, manifest_digest] = key;
      RACKPOOL_TRY(
          record ? database_->execute("REPLACE INTO images VALUES (?, ?, ?, ?)",
                                      {tenant, reference, manifest_digest, encode_record(*record)})
                 : database_->execute(
                       "DELETE FROM images WHERE (tenant, reference, manifest_digest) = (?, ?, ?)",
                       {tenant, reference, manifest_digest}));
    }
    return {};
  };
  if (transaction.records.empty()) write_rows = nullptr;
  RACKPOOL_TRY(leases_.commit_changes(transaction.leases, write_rows));
  for (const auto& [key, record] : transaction.records) {
    if (const auto entry = records_.find(key); entry != records_.end()) {
      if (!entry->second) --unreadable_record_count_;
      if (!entry->second || loses_credentials(*entry->second, record.get()))
        has_deleted_credentials_ = true;
    }
    set_record(key, record);
  }
  for (const LeaseKey& key : transaction.leases.removed_keys)
    deletion_candidates_.insert(make_record_key(key));
  for (const ImageLease& lease : transaction.leases.written_leases) {
    if (lease.expiry_time == ImageLease::kExpired)
      deletion_candidates_.insert(make_record_key(lease.key));
  }
  if (write_rows || !transaction.leases.removed_keys.empty()) ++change_count_;
  return {};
}

Status Catalog::purge_credentials() {
  const std::lock_guard lock(purge_mutex_);
  if (!has_deleted_credentials_.exchange(false)) return {};
  Status status = database_->purge_deleted_rows();
  if (!status) has_deleted_credentials_ = true;
  return status;
}

void Catalog::set_record(const RecordKey& key, const RecordPointer& record) {
  const std::lock_guard lock(mutex_);
  if (const RecordPointer previous = std::exchange(records_[key], record)) {
    for (const Digest& digest : list_index_digests(*previous)) {
      index_.erase({digest, previous->tenant, previous->sequence});
    }
  }
  if (!record) {
    records_.erase(key);
    return;
  }
  last_sequence_ = std::max(last_sequence_, record->sequence);
  for (const Digest& digest : list_index_digests(*record)) {
    index_.try_emplace({digest, record->tenant, record->sequence}, record);
  }
}

std::vector<Owner> Catalog::list_owners(const ImageRecord& record) const {
  std::vector<Owner> owners;
  for (const ImageLease& lease : leases_.find_leases(record.make_lease_key())) {
    if (lease.key.holder != Owner::process) owners.push_back(lease.key.holder);
  }
  return owners;
}

std::vector<RecordPointer> Catalog::search_index(std::string_view tenant, const Digest& digest,
                                                 std::size_t max_count) const {
  std::vector<RecordPointer> records;
  const auto end = index_.upper_bound({digest, tenant, 0});
  for (auto entry = index_.lower_bound({digest, tenant, UINT64_MAX});
       entry != end && records.size() < max_count; ++entry) {
    records.push_back(entry->second);
  }
  return records;
}

std::vector<RecordPointer> Catalog::find_records(std::string_view tenant, const Digest& digest,
                                                 std::size_t max_count) const {
  const std::lock_guard lock(mutex_);
  return search_index(tenant, digest, max_count);
}

std::vector<RecordPointer> Catalog::find_records(std::string_view tenant,
                                                 const registry::Reference& reference) const {
  return find_records(tenant, hash_reference(reference));
}

std::vector<RecordPointer> Catalog::find_layer_records(const Digest& digest) const {
  std::vector<RecordPointer> records;
  const std::lock_guard lock(mutex_);
  for (auto entry = std::make_reverse_iterator(index_.upper_bound({digest, "", 0}));
       entry != index_.rend() && std::get<Digest>(entry->first) == digest; ++entry) {
    records.push_back(entry->second);
  }
  std::ranges::sort(records, std::greater(), &ImageRecord::sequence);
  return records;
}

std::vector<RecordPointer> Catalog::find_provisional_records(const Digest& chain_id) const {
  return find_layer_records(hash_claim(chain_id));
}

std::vector<RecordPointer> Catalog::list_unverified_records() const {
  return find_layer_records(get_unverified_digest());
}

std::vector<RecordPointer> Catalog::find_repository_records(const ImageRecord& record,
                                                            std::size_t max_count) const {
  return find_records(record.tenant, hash_repository(record), max_count);
}

RecordPointer Catalog::find_record(std::string_view tenant, const Digest& chain_id) const {
  // The chain id of a bottom layer is its diffID, which another image may have higher up.
  for (const std::size_t max_count : {std::size_t{1}, SIZE_MAX}) {
    for (const RecordPointer& record : find_records(tenant, chain_id, max_count)) {
      if (record->find_chain(chain_id)) return record;
    }
  }
  return nullptr;
}

RecordPointer Catalog::find_latest_of_registry(const ImageRecord& record) const {
  const auto records = find_records(record.tenant, hash_registry(record), 1);
  return records.empty() ? nullptr : records[0];
}

std::optional<ImageLayer> Catalog::find_pulled_layer(const ImageRecord& record,
                                                     const ImageLayer& layer) const {
  for (const RecordPointer& pulled : find_records(record.tenant, hash_blob(record, layer), 1)) {
    for (const ImageLayer& pulled_layer : pulled->layers) {
      if (pulled_layer.blob.digest == layer.blob.digest && !pulled_layer.claimed_diff_id)
        return pulled_layer;
    }
  }
  return std::nullopt;
}

std::vector<RecordPointer> Catalog::list_records() const {
  std::vector<RecordPointer> records;
  {
    const std::lock_guard lock(mutex_);
    records.reserve(records_.size());
    for (const auto& [key, record] : records_) {
      if (record) records.push_back(record);
    }
  }
  std::ranges::sort(records, {}, &ImageRecord::sequence);
  return records;
}

}  // namespace rackpool::image
