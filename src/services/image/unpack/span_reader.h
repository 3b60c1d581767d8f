// Recovering pages from a range of a layer's blob.
//
// The checkpoints divide a layer's stream into spans. A page belongs to the span in which its first
// byte lies, and may extend a little beyond it.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "services/image/format/layer_table.h"
#include "services/registry/client.h"

namespace rackpool::image {

// Passes the bytes of a range of the blob to the sink.
using RangeSource = std::function<Status(registry::ByteRange, const registry::BlobSink&)>;
// Receives a page that matches its digest.
using RecoveredPageSink = std::function<Status(std::uint32_t page_index, Bytes page)>;

// Offsets in a layer's uncompressed stream.
struct StreamRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// The table's bytes must outlive the reader. Thread-safe.
class SpanReader {
 public:
  explicit SpanReader(const LayerTable& table);

  [[nodiscard]] std::size_t get_span_count() const { return table_.checkpoints.size() + 1; }
  // Returns the size of the span in the uncompressed stream.
  [[nodiscard]] std::uint64_t get_span_bytes(std::size_t span_index) const;
  // Returns nullopt for a page of zeros that lies wholly in a hole of a sparse file.
  [[nodiscard]] std::optional<std::size_t> find_span(std::uint32_t page_index) const;
  // Passes every page of the span to `sink`. Fails with `corrupt` if one has another digest.
  // `check_memory`, if set, receives the size of the decoder's window; an error ends the call.
  [[nodiscard]] Status read_span(
      std::size_t span_index, const RangeSource& source, const RecoveredPageSink& sink,
      const std::function<Status(std::uint64_t)>& check_memory = {}) const;

  // Returns the offsets from the first byte of the page to its last, which are equal for a hole.
  [[nodiscard]] StreamRange get_page_range(std::uint32_t page_index) const;
  [[nodiscard]] std::size_t find_span_at(std::uint64_t stream_offset) const;
  // Returns the checkpoint at which the span starts. That of `get_span_count` is the layer's end.
  [[nodiscard]] CheckpointRecord get_span_start(std::size_t span_index) const;

  struct PageRequest {
    // Selects the pages whose first byte lies in it.
    StreamRange range;
    // The blob offset at which the first request ends. Further ones follow if a page needs them.
    std::uint64_t blob_end = 0;
    // Returns the window of the span of `range.begin`. It is called once the first bytes are there.
    std::function<Result<Bytes>()> get_window;
  };
  // As `read_span`, for any consecutive pages.
  [[nodiscard]] Status read_pages(
      const PageRequest& request, const RangeSource& source, const RecoveredPageSink& sink,
      const std::function<Status(std::uint64_t)>& check_memory = {}) const;

 private:
  class PageAssembler;

  // Indexes into the table's extents.
  struct ExtentRange {
    std::size_t first = 0;
    std::size_t end = 0;
  };

  const LayerTable table_;
  std::vector<ExtentRange> extents_by_page_;
};

}  // namespace rackpool::image
