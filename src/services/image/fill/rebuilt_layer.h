// Layers that differ little from those which the tenant has. Only their missing pages are
// downloaded, and their diffID is computed from the pool's pages and the index's tar headers.
//
// That proves the layer's files, but nothing about its blob. So its table has a name of its own,
// for one tenant and repository, and no origin page is written. The table's existence is the proof.
#pragma once

#include "services/image/fill/page_fetcher.h"

namespace rackpool::image {

// Stores in the pool which layers the tenant has last pulled from the repository of `record`. They
// are all verified.
void publish_latest_layers(Context& context, const ImageRecord& record);
// Returns the pages of the tenant's verified layers from the repository of `record`, other than the
// layers of `record` itself: those of its latest pulls on this node and in the rack.
[[nodiscard]] DigestSet list_earlier_pages(Context& context, const ImageRecord& record);

[[nodiscard]] std::string make_rebuilt_table_name(const ImageRecord& record,
                                                  const ImageLayer& layer);
// Replaces each layer of `record` that any node has rebuilt, and returns the indexes of the other
// layers that the pool lacks. `is_for_start` is as in PullRequest.
[[nodiscard]] Result<std::vector<std::size_t>> find_absent_layers(
    Context& context, ImageRecord& record, bool is_for_start, const std::stop_token& stop_token);

// Stores the table of `layer`, an element of `record.layers` whose pages `fetcher` has fetched.
// Fails with `corrupt` unless they have the layer's diffID.
[[nodiscard]] Status rebuild_layer(Context& context, const ImageRecord& record,
                                   const ImageLayer& layer, PageFetcher& fetcher,
                                   const FetchControl& control);

}  // namespace rackpool::image
