// The identity of a layer that only a start index describes (journal/decisions/lazy-starts.md).
//
// Invariant: an unverified layer is a different layer than the one that it claims to be. Its
// ImageLayer::diff_id is a provisional id, which hashes the tenant, the repository, the index and
// the contents that the index states. Chain ids, tables, mounts, leases and holders all derive from
// diffIDs, so a provisional layer shares none of them with another tenant or another image.
//
// Only the pages are shared, under the digests of their bytes. page_receipts.h guards those.
#pragma once

#include "services/image/catalog/context.h"
#include "services/image/format/layer_table.h"

namespace rackpool::image {

// `record` has its `start_index_digest`. The verified table of a layer gives the same id as the
// index's table only if both describe the same files.
[[nodiscard]] Digest compute_provisional_id(const ImageRecord& record, const LayerTable& table);

// Returns `layer`, which is an element of `record.layers`, as `table` describes it.
[[nodiscard]] Result<ImageLayer> make_provisional_layer(const ImageRecord& record,
                                                        const ImageLayer& layer,
                                                        const LayerTable& table);

// Returns the ids of the tenant's provisional chains that have turned out to equal the chain
// `chain_id`, and that are still mounted. Each repository and each index has its own.
[[nodiscard]] std::vector<Digest> list_confirmed_trees(Context& context, std::string_view tenant,
                                                       const Digest& chain_id);
// Returns one of those to reuse. A node that maps layers prefers a zero-copy mount.
[[nodiscard]] std::optional<Digest> find_confirmed_tree(Context& context, std::string_view tenant,
                                                        const Digest& chain_id);

// Whether one of `keys` has signed the index of `record`, which is provisional. An earlier process,
// which had other keys, may have written the record.
[[nodiscard]] bool has_trusted_index(const ImageRecord& record, const SignerKeys& keys);

// Names the table on this node's disk that holds the tables blob of the index `index_digest`.
[[nodiscard]] inline std::string make_index_copy_name(const Digest& index_digest) {
  return make_name("index-copy", {index_digest.to_hex()});
}

// Returns a name that only the tenant of `record` uses, for the index `index_digest`.
[[nodiscard]] std::string make_index_name(std::string_view kind, const ImageRecord& record,
                                          const Digest& index_digest);

}  // namespace rackpool::image
