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
