// The last check that a tenant gets only the layers of its own manifest
// (journal/decisions/manifest-check.md).
//
// It trusts only TreeKey::chain_id, which hashes the manifest's diffIDs, and which the registry
// client or containerd has computed. It follows hashes from there to the mounted file systems:
//
//   chain id -> diffIDs -> origin and identity of each table -> UUID in each mount's superblock
//
// A fault in pulling, in the records, in the tables' names or in mounting thus gives `corrupt`.
#pragma once

#include <span>

#include "services/image/store.h"
#include "services/mount/tree_record.h"

namespace rackpool::mount {

// Opens the chain of `key`, and fails unless each of its tables was built from the manifest's
// layer. `stop_token` is as for Store::open_chain.
[[nodiscard]] Result<image::Chain> open_checked_chain(image::Store& store, const TreeKey& key,
                                                      const std::stop_token& stop_token = {});

// Fails unless the overlay of `lower_names` in `layers_directory` would show exactly the layers of
// `chain`, which is from open_checked_chain. It sends no request to the FUSE mount.
[[nodiscard]] Status check_mounted_layers(const image::Chain& chain, const TreeKey& key,
                                          const std::filesystem::path& layers_directory,
                                          std::span<const std::string> lower_names);

}  // namespace rackpool::mount
