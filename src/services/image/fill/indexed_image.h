// An image's start index, opened for the layers that the pool lacks.
#pragma once

#include <map>

#include "services/image/catalog/context.h"
#include "services/image/start_index/start_index.h"

namespace rackpool::image {

// One layer, as the index states it.
struct IndexTable {
  IndexTable(TableBytes table_bytes, const LayerTable& parsed_table);

  TableBytes bytes;
  // Points into `bytes`.
  LayerTable table;
  SpanReader reader{table};
  // The indexes of the pages that are not holes, by the stream offset of their first byte.
  std::vector<std::uint32_t> ordered_pages;
};

// Immutable, and thus thread-safe.
struct IndexedImage {
  StartIndex index;
  // By layer index. It omits a layer whose blob cannot be entered in the middle, such as one large
  // zstd frame, because an ordinary load of it is faster than any miss.
  std::map<std::size_t, IndexTable> tables;
  std::unique_ptr<MemoryBudget::Charge> memory_charge;
  // What its opening has downloaded.
  std::uint64_t fetched_bytes = 0;
};

struct IndexRequest {
  // Has the manifest's layers. If it has a statement, the registry is not asked for one.
  const ImageRecord& record;
  std::span<const std::size_t> layer_indexes;
  MemoryBudget& memory_budget;
  // As for find_start_index.
  std::function<bool(const Digest&)> is_excluded;
  std::stop_token stop_token;
};

// Logs and counts why a pull of `record` does without an index.
void report_ignored_index(Context& context, const ImageRecord& record, std::string_view cause);

// Copies the tables blob of `index` to this node's disk, unless it is there. After a restart,
// `open_indexed_image` then needs neither the pool's copy nor the registry.
[[nodiscard]] Status store_index_copy(Context& context, const StartIndex& index);

// Returns null, and logs the causes, if the image has no usable index. The rack downloads an
// index's tables once for a tenant. It gives up after StoreOptions::stall_timeout without progress.
[[nodiscard]] std::shared_ptr<const IndexedImage> open_indexed_image(Context& context,
                                                                     const IndexRequest& request);

}  // namespace rackpool::image
