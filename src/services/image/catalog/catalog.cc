#include "services/image/catalog/catalog.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "core/base/errors.h"
#include "services/image/storage/pool_access.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"

namespace rackpool::image {
namespace {

std::string make_record_name(const ImageRecord& record) {
  return make_name("image", {record.tenant, record.reference.to_string(),
                             record.manifest_digest.to_hex(), record.encode_owner()});
}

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

// Returns the digests under which the index holds the record.
std::vector<Digest> list_index_digests(const ImageRecord& record) {
  std::vector digests{hash_reference(record.reference), hash_repository(record),
                      record.manifest_digest, get_chain_id(record.layers)};
  if (record.keychain != registry::Keychain()) digests.push_back(hash_registry(record));
  for (const ImageLayer& layer : record.layers) {
    digests.insert(digests.end(), {layer.diff_id, layer.chain_id, hash_blob(record, layer)});
  }
  return digests;
}

bool has_same_credentials(const ImageRecord& first, const ImageRecord& second) {
  return first.keychain == second.keychain && first.auth_file == second.auth_file;
}

}  // namespace

Status Catalog::load_records() {
  std::error_code error;
  const std::vector<std::filesystem::path> paths(
      std::filesystem::directory_iterator(directory_, error), {});
  if (error) {
    return make_error(ErrorCode::io_error,
                      concatenate("cannot list ", directory_, ": ", error.message()));
  }
  for (const std::filesystem::path& path : paths) {
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return make_system_error(concatenate("cannot open ", path));
    // The error may be transient, and a start without the record would delete its mounts.
    RACKPOOL_ASSIGN(bytes, daemon::read_descriptor(file.get(), path.native(), SIZE_MAX));
    auto record = decode_record(bytes);
    if (!record || make_record_name(*record) != path.filename()) {
      spdlog::warn("deleting the incomplete or damaged image record {}", path.native());
      std::filesystem::remove(path, error);
      continue;
    }
    last_sequence_ = std::max(last_sequence_, record->sequence);
    inherited_names_.insert(path.filename());
    set_record(path.filename(), std::make_shared<ImageRecord>(*record));
    // Version 0.1.0 stored the credentials of every registry.
    const auto keychain =
        client_.select_credentials(record->reference.repository.registry, record->keychain);
    if (std::exchange(record->keychain, keychain) != keychain) std::ignore = store_record(*record);
  }
  return {};
}

std::uint64_t Catalog::allocate_sequence() {
  const std::lock_guard lock(mutex_);
  return ++last_sequence_;
}

Result<std::shared_ptr<const void>> Catalog::add_record(ImageRecord record) {
  record.keychain =
      client_.select_credentials(record.reference.repository.registry, record.keychain);
  if (record.retained_credentials) record.retained_credentials->keychain = record.keychain;
  const std::string name = make_record_name(record);
  const std::lock_guard lock(mutex_);
  RACKPOOL_TRY(share_credentials(record));
  RACKPOOL_TRY(share_retained_credentials(record, name));
  const auto versions = search_index(record.tenant, hash_reference(record.reference));
  const bool has_moved =
      !versions.empty() && versions[0]->manifest_digest != record.manifest_digest;
  for (const RecordPointer& version : versions) {
    if (has_moved) obsolete_names_.insert(make_record_name(*version));
  }
  const bool is_superseded = has_moved && versions[0]->sequence > record.sequence;
  // The later pull's sequence number may be in memory only.
  if (is_superseded) RACKPOOL_TRY(store_record(*versions[0]));
  if (entries_.contains(name)) {
    const ImageRecord& previous = *entries_[name].record;
    record.sequence = std::max(record.sequence, previous.sequence);
    record.credentials_sequence =
        std::max(record.credentials_sequence, previous.credentials_sequence);
  }
  // A repeated pull changes only the order, which is not worth a write on the start path.
  if (entries_.contains(name) && !entries_[name].record->is_removed && !has_moved) {
    set_record(name, std::make_shared<ImageRecord>(std::move(record)));
  } else {
    RACKPOOL_TRY(store_record(std::move(record)));
  }
  if (is_superseded) obsolete_names_.insert(name);
  return entries_[name].acquire_hold();
}

std::shared_ptr<const void> Catalog::Entry::acquire_hold() {
  std::shared_ptr<const void> pointer = hold.lock();
  if (!pointer) hold = pointer = std::make_shared<char>();
  return pointer;
}

std::shared_ptr<const void> Catalog::hold_record(std::string_view tenant, const Digest& chain_id) {
  const RecordPointer record = find_record(tenant, chain_id);
  if (!record) return nullptr;
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(make_record_name(*record));
  return entry == entries_.end() ? nullptr : entry->second.acquire_hold();
}

Status Catalog::share_credentials(ImageRecord& record) {
  const Digest repository = hash_repository(record);
  const auto latest = search_index(record.tenant, repository, 1);
  if (latest.empty() || has_same_credentials(*latest[0], record)) return {};
  const auto others = search_index(record.tenant, repository);
  const RecordPointer newest = std::ranges::max(others, {}, &ImageRecord::credentials_sequence);
  if (newest->credentials_sequence > record.credentials_sequence) {
    record.keychain = newest->keychain;
    record.auth_file = newest->auth_file;
    record.credentials_sequence = newest->credentials_sequence;
    return {};
  }
  // The latest record is updated last, so that the next pull completes an interrupted update.
  for (auto other = others.rbegin(); other != others.rend(); ++other) {
    ImageRecord updated = **other;
    updated.keychain = record.keychain;
    updated.auth_file = record.auth_file;
    RACKPOOL_TRY(store_record(std::move(updated)));
  }
  return {};
}

Status Catalog::share_retained_credentials(ImageRecord& record, const std::string& name) {
  const auto entry = entries_.find(name);
  const RecordPointer previous = entry == entries_.end() ? nullptr : entry->second.record;
  if (!record.retained_credentials) {
    if (previous && !previous->is_removed)
      record.retained_credentials = previous->retained_credentials;
    return {};
  }
  for (const RecordPointer& other : search_index(record.tenant, hash_repository(record))) {
    if ((other != previous && !other->retained_credentials) ||
        other->retained_credentials == record.retained_credentials) {
      continue;
    }
    ImageRecord updated = *other;
    updated.retained_credentials = record.retained_credentials;
    RACKPOOL_TRY(store_record(std::move(updated)));
  }
  return {};
}

Status Catalog::store_record(ImageRecord record) {
  const std::string name = make_record_name(record);
  // A power loss must not replace a durable record with an empty file.
  const bool is_durable = record.owner != Owner::tag && entries_.contains(name);
  RACKPOOL_TRY(replace_file(directory_ / name, encode_record(record),
                            is_durable ? Durability::power_loss : Durability::process_crash));
  set_record(name, std::make_shared<ImageRecord>(std::move(record)));
  unsynced_names_.insert(name);
  ++change_count_;
  return {};
}

void Catalog::set_record(const std::string& name, const RecordPointer& record) {
  if (const RecordPointer previous = std::exchange(entries_[name].record, record)) {
    for (const Digest& digest : list_index_digests(*previous)) {
      index_.erase({digest, previous->tenant, previous->sequence});
    }
  }
  if (!record) {
    entries_.erase(name);
    return;
  }
  for (const Digest& digest : list_index_digests(*record)) {
    index_.try_emplace({digest, record->tenant, record->sequence}, record);
  }
}

Status Catalog::mark_removed(const ImageRecord& record) {
  const std::string name = make_record_name(record);
  const std::lock_guard lock(mutex_);
  if (!entries_.contains(name)) return {};
  ImageRecord updated = *entries_[name].record;
  updated.is_removed = true;
  obsolete_names_.insert(name);
  return store_record(std::move(updated));
}

bool Catalog::is_obsolete(const ImageRecord& record) const {
  const RecordPointer latest = search_index(record.tenant, hash_reference(record.reference), 1)[0];
  return record.is_removed ||
         (record.owner == Owner::tag && latest->manifest_digest != record.manifest_digest);
}

// The image's own chain needs one record from each repository. A chain of its lower layers needs
// the record only if it has no other.
bool Catalog::is_needed(const ImageRecord& record, const ChainPredicate& is_chain_open) const {
  const Digest chain_id = get_chain_id(record.layers);
  const auto is_replacement = [&](const RecordPointer& other) {
    return other->sequence > record.sequence && get_chain_id(other->layers) == chain_id &&
           other->reference.repository == record.reference.repository;
  };
  return (is_chain_open(record.tenant, chain_id) &&
          std::ranges::none_of(search_index(record.tenant, chain_id), is_replacement)) ||
         std::ranges::any_of(record.layers, [&](const ImageLayer& layer) {
           const auto has_chain = [&](auto& other) { return !!other->find_chain(layer.chain_id); };
           return is_chain_open(record.tenant, layer.chain_id) &&
                  std::ranges::count_if(search_index(record.tenant, layer.chain_id), has_chain) ==
                      1;
         });
}

bool Catalog::delete_obsolete_records(const ChainPredicate& is_chain_open,
                                      bool includes_inherited) {
  const std::lock_guard lock(mutex_);
  if (includes_inherited) obsolete_names_.merge(std::exchange(inherited_names_, {}));
  const std::size_t entry_count = entries_.size();
  std::erase_if(obsolete_names_, [&](const std::string& name) {
    const Entry entry = entries_.at(name);
    if (!is_obsolete(*entry.record)) return true;
    if (!entry.hold.expired() || is_needed(*entry.record, is_chain_open)) return false;
    if (::unlink((directory_ / name).c_str()) != 0 && errno != ENOENT) return false;
    set_record(name, nullptr);
    inherited_names_.erase(name);
    unsynced_names_.insert(name);
    ++change_count_;
    return true;
  });
  return entries_.size() < entry_count;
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
      if (pulled_layer.blob.digest == layer.blob.digest) return pulled_layer;
    }
  }
  return std::nullopt;
}

std::vector<RecordPointer> Catalog::list_records() const {
  std::vector<RecordPointer> records;
  {
    const std::lock_guard lock(mutex_);
    records.reserve(entries_.size());
    for (const auto& [name, entry] : entries_) records.push_back(entry.record);
  }
  std::ranges::sort(records, {}, &ImageRecord::sequence);
  return records;
}

Status Catalog::sync_records() {
  const std::lock_guard sync_lock(sync_mutex_);
  std::unique_lock lock(mutex_);
  for (; !unwritten_names_.empty(); unwritten_names_.erase(unwritten_names_.begin())) {
    const auto entry = entries_.find(*unwritten_names_.begin());
    if (entry == entries_.end()) continue;
    // The name is in `unsynced_names_` too, so its fsync follows, outside `mutex_`.
    RACKPOOL_TRY(replace_file(directory_ / entry->first, encode_record(*entry->second.record),
                              Durability::process_crash));
  }
  std::set<std::string> names = std::exchange(unsynced_names_, {});
  if (names.empty()) return {};
  lock.unlock();
  const auto sync_files = [&] {
    for (const std::string& name : names) {
      Status status = sync_file(directory_ / name);
      if (status || has_error(status, ErrorCode::not_found)) continue;
      const std::lock_guard failure_lock(mutex_);
      unwritten_names_.insert(name);
      if (std::has_single_bit(++sync_failure_count_))
        spdlog::warn("an image record will be written again: {}", status.error().describe());
      return status;
    }
    return sync_file(directory_);
  };
  Status status = sync_files();
  lock.lock();
  if (!status) unsynced_names_.merge(names);
  return status;
}

}  // namespace rackpool::image
