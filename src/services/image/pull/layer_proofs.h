// The pages that say who may use the pool's copy of a layer.
//
// An origin page records that a blob was fetched from a repository and verified. A tenant may use
// the pool's copy only if the registry has just authorised that tenant for a repository with an
// origin page of the blob. A grant page stands in for an origin page, for one tenant that has
// proved this through another repository, or that has fetched the blob with its credentials for the
// target of a redirect, or from its descriptor's `urls` or `data`. A source page names one
// repository of a registry that has an origin page of the blob, or from which a node is loading it.
//
// If several endpoints answer for a registry, the one that authorised a tenant need not be the one
// that supplied the blob. Each tenant then needs a grant, which it gets for the origin page and one
// byte of the blob.
#pragma once

#include "services/image/catalog/image_record.h"
#include "services/image/format/layer_table.h"
#include "services/image/storage/pool_access.h"

namespace rackpool::image {

// Returns `layer` with the sizes in `table`. Fails with `corrupt` if the image's claims differ.
[[nodiscard]] Result<ImageLayer> verify_layer(const ImageLayer& layer, const LayerTable& table);

// Acts for the tenant and the repository of one record, which must outlive it. Thread-safe.
class LayerProofs {
 public:
  LayerProofs(PoolAccess& pool, const ImageRecord& record, registry::EndpointSet endpoints)
      : pool_(pool), record_(record), endpoints_(std::move(endpoints)) {}

  // Also names the lock for a load from `repository`.
  [[nodiscard]] std::string make_origin_name(const registry::Repository& repository,
                                             const ImageLayer& layer) const;

  // Whether `layer` has an origin at the current endpoints, which a change of settings replaces.
  [[nodiscard]] bool has_origin(const ImageLayer& layer) const;
  void set_origin(ImageLayer& layer, bool is_from_endpoints) const;

  // Returns each layer as verify_layer does, or nullopt if no origin or grant proves it.
  [[nodiscard]] Result<std::vector<std::optional<ImageLayer>>> find_proofs(
      std::span<const ImageLayer> layers) const;
  // Whether the record's repository has an origin page that find_proofs does not accept.
  [[nodiscard]] Result<bool> has_unproven_origin(const ImageLayer& layer) const;
  // Writes the origin page of a verified layer if it `has_origin`, and a grant unless that
  // suffices. A start index proves nothing about a blob, so its layers get neither.
  [[nodiscard]] Status publish_proof(const ImageLayer& layer) const;
  // Writes a grant, and returns the verified layer, if `source` has an origin page. The caller has
  // checked the tenant's access to `source`.
  [[nodiscard]] Result<std::optional<ImageLayer>> grant_from_source(
      const registry::Repository& source, const ImageLayer& layer) const;

  // Returns the repository of the source page, unless it is absent or names the record's own.
  [[nodiscard]] Result<std::optional<registry::Repository>> find_other_source(
      const ImageLayer& layer) const;
  // Makes the record's repository the source, unless there is one.
  [[nodiscard]] Status offer_source(const ImageLayer& layer) const;
  [[nodiscard]] Status erase_source(const ImageLayer& layer) const;

 private:
  [[nodiscard]] std::string make_grant_name(const ImageLayer& layer) const;
  [[nodiscard]] std::string make_source_name(const ImageLayer& layer) const;

  PoolAccess& pool_;
  const ImageRecord& record_;
  const registry::EndpointSet endpoints_;
};

}  // namespace rackpool::image
