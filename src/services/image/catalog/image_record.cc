#include "services/image/catalog/image_record.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "core/base/hash.h"

namespace rackpool::image {

using nlohmann::json;

namespace {

std::string encode_document(const json& document) {
  std::string bytes;
  json::to_cbor(document, bytes);
  return bytes;
}

}  // namespace

void compute_chain_ids(std::span<ImageLayer> layers) {
  for (std::size_t index = 0; index < layers.size(); ++index) {
    ImageLayer& layer = layers[index];
    layer.index = index;
    layer.chain_id = index == 0
                         ? layer.diff_id
                         : registry::compute_chain_id(layers[index - 1].chain_id, layer.diff_id);
  }
}

Digest get_chain_id(std::span<const ImageLayer> layers) {
  return layers.empty() ? registry::compute_digest({}) : layers.back().chain_id;
}

std::optional<std::span<const ImageLayer>> ImageRecord::find_chain(const Digest& chain_id) const {
  if (get_chain_id(layers) == chain_id) return layers;
  const auto top = std::ranges::find(layers, chain_id, &ImageLayer::chain_id);
  if (top == layers.end()) return std::nullopt;
  return std::span(layers.begin(), top + 1);
}

bool ImageRecord::has_unverified_layer() const {
  return std::ranges::any_of(layers, &ImageLayer::is_unverified);
}

std::vector<ImageLayer> ImageRecord::list_claimed_layers() const {
  std::vector<ImageLayer> claimed_layers = layers;
  if (!is_provisional()) return claimed_layers;
  for (ImageLayer& layer : claimed_layers) {
    if (layer.claimed_diff_id) layer = {.blob = layer.blob, .diff_id = *layer.claimed_diff_id};
  }
  compute_chain_ids(claimed_layers);
  return claimed_layers;
}

Digest ImageRecord::get_claimed_chain_id() const {
  return is_provisional() ? get_chain_id(list_claimed_layers()) : get_chain_id(layers);
}

// With the claimed chain id, the leases of a provisional record also name its verified successor.
LeaseKey ImageRecord::make_lease_key(Owner holder) const {
  return {tenant, get_claimed_chain_id(), reference.to_string(), manifest_digest, holder};
}

std::uint64_t ImageRecord::sum_compressed_bytes() const {
  std::uint64_t size = 0;
  for (const ImageLayer& layer : layers) size += layer.blob.size;
  return size;
}

std::uint64_t ImageRecord::sum_distinct_blob_bytes() const {
  std::set<registry::ContentDigest> digests;
  std::uint64_t size = 0;
  for (const ImageLayer& layer : layers) {
    if (digests.insert(layer.blob.digest).second) size += layer.blob.size;
  }
  return size;
}

// CBOR, because a tenant's name need not be UTF-8.
std::string encode_record(const ImageRecord& record) {
  json layers = json::array();
  for (const ImageLayer& layer : record.layers) {
    layers.push_back({{"digest", layer.blob.digest.to_string()},
                      {"size", layer.blob.size},
                      {"urls", layer.blob.urls},
                      {"data", layer.blob.data ? *layer.blob.data : ""},
                      {"diff_id", layer.diff_id.to_string()},
                      {"size_bytes", layer.size_bytes},
                      {"page_count", layer.page_count},
                      {"has_origin", layer.has_origin},
                      {"origin_endpoints", layer.origin_endpoints}});
    if (!layer.table_name.empty()) layers.back()["table_name"] = layer.table_name;
    if (const auto& file = layer.blob.raw_file) {
      layers.back()["raw_file"] = {
          {"path", file->path}, {"digest", file->digest.to_string()}, {"size", file->size}};
    }
    if (layer.claimed_diff_id) {
      layers.back()["claimed_diff_id"] = layer.claimed_diff_id->to_string();
      layers.back()["is_unverified"] = layer.is_unverified;
    }
  }
  json document{{"tenant", record.tenant},
                {"reference", record.reference.to_string()},
                {"manifest_digest", record.manifest_digest.to_string()},
                {"layers", std::move(layers)},
                {"keychain", record.keychain.serialize()},
                {"auth_file", record.auth_file.native()},
                {"sequence", record.sequence},
                {"last_use_time_s", record.last_use_time.time_since_epoch().count()}};
  if (record.config_digest) document["config_digest"] = record.config_digest->to_string();
  if (record.start_index_digest) {
    document["start_index_digest"] = record.start_index_digest->to_string();
    document["start_index_statement"] = record.start_index_statement;
    document["start_index_signature"] = record.start_index_signature;
    document["is_retired"] = record.is_retired;
  }
  if (const auto& retained = record.retained_credentials) {
    document["retained_keychain"] = retained->keychain.serialize();
    document["retained_auth_file"] = retained->auth_file.native();
  }
  const std::uint64_t checksum = hash_text(encode_document(document), 0);
  document["checksum"] = checksum;
  return encode_document(document);
}

// The members with a default can be absent from a migrated record.
std::optional<ImageRecord> decode_record(std::string_view bytes) try {
  const auto get_digest = [](const json& text) {
    return Digest::parse(text.get<std::string>()).value();
  };
  json document = json::from_cbor(bytes);
  const json checksum = document.at("checksum");
  document.erase("checksum");
  if (checksum != hash_text(encode_document(document), 0)) return std::nullopt;
  ImageRecord record;
  document.at("tenant").get_to(record.tenant);
  record.reference =
      registry::Reference::parse(document.at("reference").get<std::string>(), /*is_expanded=*/true)
          .value();
  record.manifest_digest = get_digest(document.at("manifest_digest"));
  record.keychain = registry::Keychain::parse(document.at("keychain").get<std::string>()).value();
  record.auth_file = document.value("auth_file", "");
  if (document.contains("retained_keychain")) {
    record.retained_credentials = PullCredentials{
        registry::Keychain::parse(document.at("retained_keychain").get<std::string>()).value(),
        document.value("retained_auth_file", "")};
  }
  if (document.contains("config_digest")) {
    record.config_digest =
        registry::ContentDigest::parse(document.at("config_digest").get<std::string>()).value();
  }
  if (document.contains("start_index_digest"))
    record.start_index_digest = get_digest(document.at("start_index_digest"));
  record.start_index_statement = document.value("start_index_statement", "");
  record.start_index_signature = document.value("start_index_signature", "");
  record.is_retired = document.value("is_retired", false);
  record.last_use_time += std::chrono::seconds(document.value("last_use_time_s", std::int64_t{0}));
  document.at("sequence").get_to(record.sequence);
  for (const json& layer : document.at("layers")) {
    ImageLayer& added = record.layers.emplace_back();
    added.blob.digest =
        registry::ContentDigest::parse(layer.at("digest").get<std::string>()).value();
    layer.at("size").get_to(added.blob.size);
    added.blob.urls = layer.value("urls", added.blob.urls);
    if (std::string data = layer.value("data", "");
        !data.empty() && data.size() == added.blob.size) {
      added.blob.data = std::make_shared<const std::string>(std::move(data));
    }
    if (const auto file = layer.find("raw_file"); file != layer.end()) {
      added.blob.raw_file = std::make_shared<const registry::RawFile>(registry::RawFile{
          file->at("path"),
          registry::ContentDigest::parse(file->at("digest").get<std::string>()).value(),
          file->at("size")});
    }
    added.diff_id = get_digest(layer.at("diff_id"));
    added.size_bytes = layer.value("size_bytes", added.size_bytes);
    added.page_count = layer.value("page_count", added.page_count);
    // Without `origin_endpoints`, a mirror may have supplied the blob.
    added.has_origin = layer.value("has_origin", false) && layer.contains("origin_endpoints");
    added.origin_endpoints = layer.value("origin_endpoints", "");
    added.table_name = layer.value("table_name", "");
    if (layer.contains("claimed_diff_id"))
      added.claimed_diff_id = get_digest(layer.at("claimed_diff_id"));
    added.is_unverified = layer.value("is_unverified", false);
  }
  compute_chain_ids(record.layers);
  return record;
} catch (const json::exception&) {
  return std::nullopt;
} catch (const tl::bad_expected_access<Error>&) {
  return std::nullopt;
}

}  // namespace rackpool::image
