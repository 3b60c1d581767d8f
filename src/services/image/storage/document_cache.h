// The pool as a cache of manifests and configurations. A pull of a known image then costs one
// request to its registry, where it would otherwise cost two or three in sequence.
#pragma once

#include "services/image/storage/pool_access.h"
#include "services/registry/client.h"

namespace rackpool::image {

// A manifest can name any digest, so each repository has its own documents, and with several
// `endpoints` each tenant. Root documents are always the tenant's own. The cache keeps documents of
// up to kPageBytes, and never waits for a rejoin. `pool` must outlive it.
[[nodiscard]] registry::DocumentCache make_document_cache(PoolAccess& pool,
                                                          const registry::Repository& repository,
                                                          const registry::EndpointSet& endpoints,
                                                          const std::string& tenant);

}  // namespace rackpool::image
