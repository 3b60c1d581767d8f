#include "image/catalog.h"

#include <fcntl.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "image/pool_access.h"

namespace rackpool::image {
namespace {

using nlohmann::json;

std::string make_record_name(const ImageRecord& record) {
  return make_name("image", {record.tenant, record.reference.to_string(),
                             record.manifest_digest.to_hex(), record.pin});
}

// CBOR, because a tenant's name need not be UTF-8.
std::vector<std::uint8_t> encode_record(const ImageRecord& record) {
  json layers = json::array();
  for (const ImageLayer& layer : record.layers) {
    layers.push_back({{"digest", layer.blob.digest.to_string()},
                      {"size", layer.blob.size},
                      {"diff_id", layer.diff_id.to_string()}});
  }
  return json::to_cbor({{"tenant", record.tenant},
                        {"reference", record.reference.to_string()},
                        {"manifest_digest", record.manifest_digest.to_string()},
                        {"layers", layers},
                        {"keychain", record.keychain.serialize()},
                        {"pin", record.pin},
                        {"sequence", record.sequence},
                        {"is_removed", record.is_removed}});
}

std::optional<ImageRecord> read_record(const std::filesystem::path& path) try {
  const auto get_digest = [](const json& text) {
    return Digest::parse(text.get<std::string>()).value();
  };
  const json document = json::from_cbor(std::ifstream(path, std::ios::binary));
  ImageRecord record;
  document.at("tenant").get_to(record.tenant);
  record.reference =
      registry::Reference::parse(document.at("reference").get<std::string>()).value();
  record.manifest_digest = get_digest(document.at("manifest_digest"));
  record.keychain = registry::Keychain::parse(document.at("keychain").get<std::string>()).value();
  document.at("pin").get_to(record.pin);
  document.at("sequence").get_to(record.sequence);
  document.at("is_removed").get_to(record.is_removed);
  for (const json& layer : document.at("layers")) {
    ImageLayer& added = record.layers.emplace_back();
    added.blob.digest = get_digest(layer.at("digest"));
    layer.at("size").get_to(added.blob.size);
    added.diff_id = get_digest(layer.at("diff_id"));
  }
  compute_chain_ids(record.layers);
  return record;
} catch (const json::exception&) {
  return std::nullopt;
} catch (const tl::bad_expected_access<Error>&) {
  return std::nullopt;
}

void sync_file(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file) ::fsync(file.get());
}

}  // namespace

void compute_chain_ids(std::span<ImageLayer> layers) {
  for (std::size_t index = 0; index < layers.size(); ++index) {
    ImageLayer& layer = layers[index];
    layer.chain_id = index == 0
                         ? layer.diff_id
                         : registry::compute_chain_id(layers[index - 1].chain_id, layer.diff_id);
  }
}

Digest get_chain_id(std::span<const ImageLayer> layers) {
  return layers.empty() ? registry::compute_digest({}) : layers.back().chain_id;
}

bool ImageRecord::matches_reference(const registry::Reference& other) const {
  if (reference.repository != other.repository) return false;
  if (!other.digest) return reference.tag == other.tag;
  return other.digest == reference.digest || other.digest == manifest_digest;
}

std::optional<std::span<const ImageLayer>> ImageRecord::find_chain(const Digest& chain_id) const {
  if (get_chain_id(layers) == chain_id) return layers;
  const auto top = std::ranges::find(layers, chain_id, &ImageLayer::chain_id);
  if (top == layers.end()) return std::nullopt;
  return std::span(layers.begin(), top + 1);
}

Catalog::Catalog(std::filesystem::path directory) : directory_(std::move(directory)) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    auto record = read_record(entry.path());
    if (!record || make_record_name(*record) != entry.path().filename()) {
      std::filesystem::remove(entry.path(), error);
      continue;
    }
    last_sequence_ = std::max(last_sequence_, record->sequence);
    records_[entry.path().filename()] = std::make_shared<ImageRecord>(std::move(*record));
  }
}

Status Catalog::add_record(ImageRecord record) {
  const std::lock_guard lock(mutex_);
  const std::string name = make_record_name(record);
  for (const auto& [other_name, other] : records_) {
    if (other_name != name && other->tenant == record.tenant &&
        other->reference.repository == record.reference.repository &&
        other->keychain != record.keychain) {
      ImageRecord updated = *other;
      updated.keychain = record.keychain;
      RACKPOOL_TRY(store_record(other_name, std::move(updated)));
    }
  }
  record.sequence = ++last_sequence_;
  // A repeated pull changes only the order, which is not worth a write on the start path.
  if (const auto found = records_.find(name); found != records_.end() &&
                                              !found->second->is_removed &&
                                              found->second->keychain == record.keychain) {
    found->second = std::make_shared<ImageRecord>(std::move(record));
    return {};
  }
  return store_record(name, std::move(record));
}

Status Catalog::store_record(const std::string& name, ImageRecord record) {
  const std::filesystem::path temporary_path = directory_ / "incomplete";
  const FileDescriptor file(
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file) return make_system_error(concatenate("cannot create ", temporary_path));
  const std::vector<std::uint8_t> bytes = encode_record(record);
  RACKPOOL_TRY(write_at_offset(file.get(), 0, std::as_bytes(std::span(bytes))));
  // A pinned record is durable, and a power loss must not replace it with an empty file.
  if (!record.pin.empty() && records_.contains(name) && ::fdatasync(file.get()) != 0) {
    return make_system_error(concatenate("cannot synchronise ", temporary_path));
  }
  if (std::rename(temporary_path.c_str(), (directory_ / name).c_str()) != 0) {
    return make_system_error(concatenate("cannot rename ", temporary_path));
  }
  records_[name] = std::make_shared<ImageRecord>(std::move(record));
  unsynced_names_.insert(name);
  return {};
}

Result<bool> Catalog::mark_removed(std::string_view tenant,
                                   const std::function<bool(const ImageRecord&)>& matches) {
  const std::lock_guard lock(mutex_);
  bool is_found = false;
  for (const auto& [name, record] : records_) {
    if (record->is_removed || record->tenant != tenant || !matches(*record)) continue;
    ImageRecord updated = *record;
    updated.is_removed = true;
    RACKPOOL_TRY(store_record(name, std::move(updated)));
    is_found = true;
  }
  return is_found;
}

void Catalog::delete_removed_records(const std::function<bool(const ImageRecord&)>& is_needed) {
  const std::lock_guard lock(mutex_);
  std::erase_if(records_, [&](const auto& entry) {
    return entry.second->is_removed && !is_needed(*entry.second) &&
           ::unlink((directory_ / entry.first).c_str()) == 0;
  });
}

RecordPointer Catalog::find_record(std::string_view tenant, const Digest& chain_id) const {
  const std::lock_guard lock(mutex_);
  RecordPointer latest;
  for (const auto& [name, record] : records_) {
    if (record->tenant == tenant && (!latest || record->sequence > latest->sequence) &&
        record->find_chain(chain_id)) {
      latest = record;
    }
  }
  return latest;
}

std::vector<RecordPointer> Catalog::list_records() const {
  std::vector<RecordPointer> records;
  const std::lock_guard lock(mutex_);
  records.reserve(records_.size());
  for (const auto& [name, record] : records_) records.push_back(record);
  std::ranges::sort(records, {}, &ImageRecord::sequence);
  return records;
}

void Catalog::sync_records() {
  const std::lock_guard sync_lock(sync_mutex_);
  std::set<std::string> names;
  {
    const std::lock_guard lock(mutex_);
    names.swap(unsynced_names_);
  }
  for (const std::string& name : names) sync_file(directory_ / name);
  if (!names.empty()) sync_file(directory_);
}

}  // namespace rackpool::image
