// Where a tenant can fetch a layer again, and with which credentials.
#pragma once

#include <atomic>

#include "services/image/catalog/catalog.h"
#include "services/image/pull/layer_provider.h"

namespace rackpool::image {

struct LayerSource {
  RecordPointer record;
  // An element of `record->layers`.
  const ImageLayer* layer = nullptr;
  // The tenant's latest pull with credentials from the same registry, or null.
  RecordPointer latest_record;
  // Of any of the tenant's records with this blob in the same repository.
  std::optional<PullCredentials> retained_credentials;

  // Names the blob in its repository.
  [[nodiscard]] std::string get_name() const;
  // Returns those of `record`, `retained_credentials`, and those of `latest_record`.
  [[nodiscard]] std::vector<PullCredentials> list_credentials() const;
  // Changes when the tenant may have other credentials than before.
  [[nodiscard]] std::size_t hash_credentials() const;
  // Calls `attempt` with each of the tenant's credentials until one is not denied: those that the
  // authentication file holds now, and then those of the pull, for each of `list_credentials`.
  // Credential helpers can block, so they follow the others, unless `needs_helper` is set. The call
  // sets it if only a helper's credentials work. If the registry denies all credentials, it tries
  // without any. `stop_token` cancels a helper.
  [[nodiscard]] Status try_credentials(
      const registry::Client& client, std::atomic<bool>& needs_helper,
      const std::function<Status(const registry::Keychain&)>& attempt,
      const std::stop_token& stop_token = {}) const;
};

// Returns `first_tenant`, and then each other tenant that has a record with the layer, by name.
// Only a pull that has verified the layer writes such a record.
[[nodiscard]] std::vector<std::string> list_layer_holders(const Catalog& catalog,
                                                          const Digest& diff_id,
                                                          const std::string& first_tenant);

// Returns one source for each repository and blob from which `tenant` has the layer on this node.
// Nodes with the same images return the same order, so that their fetches meet at one load lock.
[[nodiscard]] std::vector<LayerSource> list_layer_sources(const Catalog& catalog,
                                                          std::string_view tenant,
                                                          const Digest& diff_id);

// As LayerProvider::open_layer, for a `record` whose credentials may have expired. A download tries
// the credentials of `record`'s source, and then the tenant's other sources of `layer`.
[[nodiscard]] Result<OpenLayer> open_pulled_layer(Context& context, const ImageRecord& record,
                                                  const ImageLayer& layer,
                                                  const std::stop_token& stop_token);

}  // namespace rackpool::image
