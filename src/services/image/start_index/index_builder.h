// Writing the blobs of a start index.
#pragma once

#include "services/image/start_index/start_index.h"

namespace rackpool::image {

struct PackPage {
  std::uint32_t layer_index = 0;
  std::uint32_t page_index = 0;
};

// One layer, as `load_layer` has loaded it.
struct LayerInput {
  // With its windows. A test may alter it to forge an index.
  LayerTable table;
  // Called on several threads at once.
  PageSource read_page;
  // Passes the layer's uncompressed stream to its argument.
  std::function<Status(const registry::BlobSink&)> stream_layer;
};

// Each receives the consecutive parts of one blob.
struct IndexSinks {
  registry::BlobSink tables;
  registry::BlobSink windows;
  registry::BlobSink headers;
  registry::BlobSink pack;
};

// `pack_pages` are in the order of their first use; repetitions are dropped. Returns a statement
// in which only the four blobs are set. Equal arguments give equal blobs.
[[nodiscard]] Result<StartIndexStatement> build_start_index(std::span<const LayerInput> layers,
                                                            std::span<const PackPage> pack_pages,
                                                            std::string_view trace,
                                                            const IndexSinks& sinks);

}  // namespace rackpool::image
