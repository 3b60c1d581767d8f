// Streaming one layer into pages and a layer table.
//
// Each stage has a thread and a bounded queue, so memory does not grow with the file contents:
//
//   download -+- decompress -+- read the archive, cut pages -- workers: hash and store pages
//             |              +- hash the stream
//             +- hash the blob
//             +- workers: inflate ahead of the decompression stage
#pragma once

#include "services/image/format/limits.h"
#include "services/image/unpack/page_cutter.h"
#include "services/registry/client.h"
#include "services/support/channel.h"

namespace rackpool::image {

// The memory that depends on a layer's contents.
struct LoadMemory {
  // The table's entries, names and attributes.
  std::uint64_t listing_bytes = 0;
  // The table's page and extent records.
  std::uint64_t page_record_bytes = 0;
  std::uint64_t decoder_window_bytes = 0;
};

struct LayerLoadRequest {
  // The digest and size that the blob must have.
  registry::Descriptor blob;
  // Passes the blob to its first argument. Must end soon after a request on its second.
  std::function<Status(const registry::BlobSink&, const std::stop_token&)> stream_blob;
  PageSink store_pages;
  PageBatchLimits batch_limits;
  // An empty file that receives the layer table.
  int table_descriptor = -1;
  std::uint64_t checkpoint_interval_bytes = 0;
  // Whether workers inflate a gzip stream ahead. It takes up to twice the processor time.
  bool inflate_in_parallel = false;
  ImageLimits limits;
  // Called whenever the memory may have grown. An error ends the load. Optional.
  std::function<Status(const LoadMemory&)> check_memory;
  // Called if the blob matches its digest. If it is set, the download continues after an error of
  // another stage, so that the caller can tell an invalid layer from wrong bytes.
  std::function<void()> on_verified_blob;
};

// Completes the table only if the blob matches its digest. The table records the computed diffID.
[[nodiscard]] Status load_layer(const LayerLoadRequest& request, WorkerPool& workers);

}  // namespace rackpool::image
