// The contents of a start index (docs/formats.md).
//
// Everything here is the signer's claim. The parser guarantees only that it is well formed and
// within the limits, not that it agrees with the image's layers.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "services/image/format/layer_table.h"
#include "services/image/format/limits.h"
#include "services/image/format/table_reader.h"
#include "services/image/start_index/statement.h"
#include "services/image/unpack/span_reader.h"

namespace rackpool::image {

// Uncompressed bytes between the checkpoints of an index's tables, where the layer permits.
inline constexpr std::uint64_t kIndexCheckpointIntervalBytes = 256 << 10;
// The limit of the pages in one frame of a start pack.
inline constexpr std::uint64_t kMaxPackFrameBytes = 1 << 20;
inline constexpr std::uint64_t kMaxPackFrameCount = 1 << 16;

struct IndexedLayer {
  // Of the layer's compressed table, in the tables blob.
  registry::ByteRange table;
  // The size of that table when it is decompressed.
  std::uint64_t table_bytes = 0;
  // In the headers blob: one zstd frame with the bytes of the layer's stream that no extent covers.
  registry::ByteRange headers;
  // In the windows blob, in increasing order without gaps: one zstd frame for each checkpoint of a
  // gzip layer. The span with index `n` > 0 needs `windows[n - 1]`.
  std::vector<registry::ByteRange> windows;
};

// One zstd frame of the start pack, which holds the concatenation of some pages of one layer.
struct PackFrame {
  // In the pack blob.
  registry::ByteRange range;
  std::uint32_t layer_index = 0;
  // Into the pages of that layer's table. `decode_pack_frame` checks them.
  std::vector<std::uint32_t> page_indexes;
};

// Immutable, and thus thread-safe.
struct StartIndex {
  // Fails unless `tables_blob` has the digest of `statement.tables` and describes `layer_count`
  // layers. `limits` are already scaled to the image. It decompresses no layer table.
  [[nodiscard]] static Result<StartIndex> parse(StartIndexStatement statement,
                                                std::string tables_blob, std::size_t layer_count,
                                                const ImageLimits& limits);

  // Returns the table of `layer`, which is at `layer_index` in the manifest, as a table file of
  // `layers[layer_index].table_bytes` bytes. LayerTable::parse accepts it, but it has no windows.
  // Fails unless it is within `limits` and states the diffID and the blob size of `layer`.
  [[nodiscard]] Result<TableBytes> decode_layer_table(std::size_t layer_index,
                                                      const registry::Layer& layer,
                                                      const ImageLimits& limits) const;

  StartIndexStatement statement;
  // One for each layer of the manifest, bottom layer first.
  std::vector<IndexedLayer> layers;
  // In the order of their first use, which is also their order in the blob, without gaps.
  std::vector<PackFrame> pack_frames;
  // As StoredTrace::bytes.
  std::string trace;
  std::string tables_blob;
};

// The following functions accept any bytes, and fail with `corrupt`.

// `frame_bytes` are those of an element of IndexedLayer::windows. The result is not authenticated:
// a wrong window yields pages that do not match their digests.
[[nodiscard]] Status decode_window(Bytes frame_bytes, Window& window);

// Passes each page of `frame` to `sink`, after it has matched its digest in `pages`, which are
// those of the table of layer `frame.layer_index`.
[[nodiscard]] Status decode_pack_frame(const PackFrame& frame, Bytes frame_bytes,
                                       std::span<const PageRecord> pages,
                                       const RecoveredPageSink& sink);

// Fills `page`, which has the size of the page with `page_index`.
using PageSource = std::function<Status(std::uint32_t page_index, MutableBytes page)>;

// Passes the layer's uncompressed stream to `sink`, as `table` describes it, from the pages and
// the bytes of IndexedLayer::headers. An equal diffID proves only that stream. To verify the
// table's entries and pages too, load the stream with `load_layer` and compare the tables.
[[nodiscard]] Status rebuild_stream(const LayerTable& table, Bytes headers_frame,
                                    const PageSource& read_page, const registry::BlobSink& sink);

}  // namespace rackpool::image
