#include "services/image/pull/layer_proofs.h"

#include <cstring>

#include "core/base/errors.h"

namespace rackpool::image {
namespace {

// The contents of an origin page or a grant page.
struct Proof {
  Digest diff_id;
  std::uint64_t blob_bytes = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t page_count = 0;
};

// The contents of a source page.
using SourcePath = std::array<char, 256>;

template <typename T>
MutableBytes get_object_bytes(T& object) {
  return std::as_writable_bytes(std::span(&object, 1));
}

Result<ImageLayer> apply_proof(ImageLayer layer, const Proof& proof) {
  if (proof.blob_bytes != layer.blob.size) {
    return make_error(
        ErrorCode::corrupt,
        concatenate("size mismatch: the manifest claims ", layer.blob.size, " bytes, but blob ",
                    layer.blob.digest.to_string(), " has ", proof.blob_bytes));
  }
  if (const Digest diff_id = layer.claimed_diff_id.value_or(layer.diff_id);
      proof.diff_id != diff_id) {
    return make_error(
        ErrorCode::corrupt,
        concatenate("diffID mismatch: the image claims ", diff_id.to_string(), ", but blob ",
                    layer.blob.digest.to_string(), " decompresses to ", proof.diff_id.to_string()));
  }
  layer.size_bytes = proof.size_bytes;
  layer.page_count = proof.page_count;
  return layer;
}

}  // namespace

Result<ImageLayer> verify_layer(const ImageLayer& layer, const LayerTable& table) {
  Proof proof{table.summary.diff_id, table.summary.blob_bytes, 0, table.shared.pages.size()};
  for (const PageRecord& page : table.shared.pages) proof.size_bytes += page.size;
  return apply_proof(layer, proof);
}

std::string LayerProofs::make_origin_name(const registry::Repository& repository,
                                          const ImageLayer& layer) const {
  return make_name("origin3",
                   {repository.to_string() + endpoints_.name_suffix, layer.blob.digest.to_hex()});
}

bool LayerProofs::has_origin(const ImageLayer& layer) const {
  return layer.has_origin && layer.origin_endpoints == endpoints_.name_suffix;
}

void LayerProofs::set_origin(ImageLayer& layer, bool is_from_endpoints) const {
  layer.has_origin = is_from_endpoints;
  layer.origin_endpoints = endpoints_.name_suffix;
}

std::string LayerProofs::make_grant_name(const ImageLayer& layer) const {
  return make_name("grant2", {record_.tenant, record_.reference.repository.to_string(),
                              layer.blob.digest.to_hex()});
}

std::string LayerProofs::make_source_name(const ImageLayer& layer) const {
  return make_name("source", {record_.reference.repository.registry, layer.blob.digest.to_hex()});
}

Result<std::vector<std::optional<ImageLayer>>> LayerProofs::find_proofs(
    std::span<const ImageLayer> layers) const {
  // Each layer's origin, and then its grant.
  std::vector<std::string> names;
  for (const ImageLayer& layer : layers) {
    names.push_back(make_origin_name(record_.reference.repository, layer));
    names.push_back(make_grant_name(layer));
  }
  std::vector<Proof> proofs(names.size());
  std::vector<Lookup> lookups(names.size());
  for (std::size_t index = 0; index < names.size(); ++index) {
    lookups[index] = {make_shared_key(names[index]), get_object_bytes(proofs[index])};
  }
  RACKPOOL_TRY(pool_.look_up_pages(lookups, page_cache::PageAccess::probe));
  std::vector<std::optional<ImageLayer>> proven_layers(layers.size());
  for (std::size_t index = 0; index < names.size(); ++index) {
    const bool is_origin = index % 2 == 0;
    if (is_origin && endpoints_.has_several) continue;
    if (!is_page_hit(lookups[index]) || proven_layers[index / 2]) continue;
    RACKPOOL_ASSIGN(layer, apply_proof(layers[index / 2], proofs[index]));
    set_origin(layer, is_page_hit(lookups[index - index % 2]));
    proven_layers[index / 2] = layer;
  }
  return proven_layers;
}

Result<bool> LayerProofs::has_unproven_origin(const ImageLayer& layer) const {
  if (!endpoints_.has_several) return false;
  Proof proof;
  return pool_.probe_page(make_shared_key(make_origin_name(record_.reference.repository, layer)), 0,
                          get_object_bytes(proof));
}

Status LayerProofs::publish_proof(const ImageLayer& layer) const {
  if (layer.is_from_start_index()) return {};
  Proof proof{layer.diff_id, layer.blob.size, layer.size_bytes, layer.page_count};
  const auto write_page = [&](const std::string& name) {
    return pool_.replace_page(make_shared_key(name), get_object_bytes(proof));
  };
  if (!has_origin(layer) || endpoints_.has_several)
    RACKPOOL_TRY(write_page(make_grant_name(layer)));
  if (!has_origin(layer)) return {};
  RACKPOOL_TRY(write_page(make_origin_name(record_.reference.repository, layer)));
  return offer_source(layer);
}

Result<std::optional<ImageLayer>> LayerProofs::grant_from_source(const registry::Repository& source,
                                                                 const ImageLayer& layer) const {
  Proof proof;
  RACKPOOL_ASSIGN(is_present, pool_.probe_page(make_shared_key(make_origin_name(source, layer)), 0,
                                               get_object_bytes(proof)));
  if (!is_present) return std::nullopt;
  RACKPOOL_ASSIGN(verified, apply_proof(layer, proof));
  set_origin(verified, source == record_.reference.repository);
  RACKPOOL_TRY(publish_proof(verified));
  return verified;
}

Result<std::optional<registry::Repository>> LayerProofs::find_other_source(
    const ImageLayer& layer) const {
  SourcePath path{};
  RACKPOOL_ASSIGN(is_present, pool_.probe_page(make_shared_key(make_source_name(layer)), 0,
                                               get_object_bytes(path)));
  registry::Repository source{record_.reference.repository.registry,
                              {path.data(), ::strnlen(path.data(), path.size())}};
  if (!is_present || source == record_.reference.repository) return std::nullopt;
  return source;
}

Status LayerProofs::offer_source(const ImageLayer& layer) const {
  SourcePath path{};
  record_.reference.repository.path.copy(path.data(), path.size());
  return pool_.insert_page(make_shared_key(make_source_name(layer)), get_object_bytes(path))
      .map([](bool) {});
}

Status LayerProofs::erase_source(const ImageLayer& layer) const {
  return pool_.erase_page(make_shared_key(make_source_name(layer)));
}

}  // namespace rackpool::image
