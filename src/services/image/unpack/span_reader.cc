#include "services/image/unpack/span_reader.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "core/base/errors.h"
#include "services/image/decode/decoder.h"

namespace rackpool::image {
namespace {

constexpr std::size_t kOutputBlockBytes = 256 << 10;
// How far the first request reaches into the next span, for the last pages of this one. Each
// further request is twice as long as the previous addition.
constexpr std::uint64_t kOverlapBytes = 80 << 10;
// A pack and one page of a large file. Only the table of a start index can state more.
constexpr std::size_t kMaxOpenPageCount = 2;

}  // namespace

// Copies the extents of a span's pages out of the stream.
class SpanReader::PageAssembler {
 public:
  PageAssembler(const SpanReader& reader, StreamRange range, std::uint64_t stream_offset,
                const RecoveredPageSink& sink)
      : reader_(reader),
        extents_(reader.table_.extents),
        sink_(sink),
        stream_offset_(stream_offset) {
    const auto find_extent = [&](std::uint64_t offset) -> std::size_t {
      return std::ranges::lower_bound(extents_, offset, {}, &ExtentRecord::stream_offset) -
             extents_.begin();
    };
    span_.first = next_extent_ = find_extent(range.begin);
    span_.end = find_extent(range.end);
  }

  [[nodiscard]] bool is_done() const { return next_extent_ >= span_.end && open_pages_.empty(); }

  Status add_bytes(Bytes bytes) {
    const std::uint64_t start = std::exchange(stream_offset_, stream_offset_ + bytes.size());
    for (; !is_done() && extents_[next_extent_].stream_offset < stream_offset_; ++next_extent_) {
      const ExtentRecord& extent = extents_[next_extent_];
      const ExtentRange page_extents = reader_.extents_by_page_[extent.page_index];
      if (page_extents.first < span_.first || page_extents.first >= span_.end) continue;
      const PageRecord& record = reader_.table_.shared.pages[extent.page_index];
      auto& page = open_pages_.try_emplace(extent.page_index, record.size).first->second;
      if (open_pages_.size() > kMaxOpenPageCount)
        return make_error(ErrorCode::corrupt, "the layer table interleaves more than two pages");
      const std::uint64_t extent_end = extent.stream_offset + extent.length;
      const std::uint64_t copy_start = std::max(start, extent.stream_offset);
      std::memcpy(&page[extent.page_offset + (copy_start - extent.stream_offset)],
                  &bytes[copy_start - start], std::min(extent_end, stream_offset_) - copy_start);
      if (extent_end > stream_offset_) break;
      if (next_extent_ + 1 < page_extents.end) continue;
      if (registry::compute_digest(page) != record.digest) {
        return make_error(ErrorCode::corrupt,
                          concatenate("digest mismatch: the registry sent other bytes for page ",
                                      extent.page_index, " than when the layer was loaded"));
      }
      RACKPOOL_TRY(sink_(extent.page_index, page));
      open_pages_.erase(extent.page_index);
    }
    return {};
  }

 private:
  const SpanReader& reader_;
  const std::span<const ExtentRecord> extents_;
  const RecoveredPageSink& sink_;
  // The extents that start inside the span.
  ExtentRange span_;
  std::size_t next_extent_ = 0;
  std::uint64_t stream_offset_;
  std::map<std::uint32_t, std::vector<std::byte>> open_pages_;
};

SpanReader::SpanReader(const LayerTable& table)
    : table_(table), extents_by_page_(table.shared.pages.size()) {
  for (std::size_t index = 0; index < table.extents.size(); ++index) {
    ExtentRange& range = extents_by_page_[table.extents[index].page_index];
    if (range.end == 0) range.first = index;
    range.end = index + 1;
  }
}

std::uint64_t SpanReader::get_span_bytes(std::size_t span_index) const {
  return get_span_start(span_index + 1).stream_offset - get_span_start(span_index).stream_offset;
}

CheckpointRecord SpanReader::get_span_start(std::size_t span_index) const {
  if (span_index == 0) return {};
  if (span_index < get_span_count()) return table_.checkpoints[span_index - 1];
  return {table_.summary.blob_bytes * 8, table_.summary.stream_bytes};
}

StreamRange SpanReader::get_page_range(std::uint32_t page_index) const {
  const ExtentRange range = extents_by_page_[page_index];
  if (range.end == 0) return {};
  const ExtentRecord& last = table_.extents[range.end - 1];
  return {table_.extents[range.first].stream_offset, last.stream_offset + last.length};
}

std::size_t SpanReader::find_span_at(std::uint64_t stream_offset) const {
  return std::ranges::upper_bound(table_.checkpoints, stream_offset, {},
                                  &CheckpointRecord::stream_offset) -
         table_.checkpoints.begin();
}

std::optional<std::size_t> SpanReader::find_span(std::uint32_t page_index) const {
  const StreamRange range = get_page_range(page_index);
  if (range.end == 0) return std::nullopt;
  return find_span_at(range.begin);
}

Status SpanReader::read_span(std::size_t span_index, const RangeSource& source,
                             const RecoveredPageSink& sink,
                             const std::function<Status(std::uint64_t)>& check_memory) const {
  const CheckpointRecord end = get_span_start(span_index + 1);
  const auto get_window = [&] {
    return span_index > 0 && !table_.windows.empty() ? Bytes(table_.windows[span_index - 1])
                                                     : Bytes();
  };
  return read_pages({.range = {get_span_start(span_index).stream_offset, end.stream_offset},
                     .blob_end = end.blob_bit_offset / 8 + kOverlapBytes,
                     .get_window = get_window},
                    source, sink, check_memory);
}

Status SpanReader::read_pages(const PageRequest& request, const RangeSource& source,
                              const RecoveredPageSink& sink,
                              const std::function<Status(std::uint64_t)>& check_memory) const {
  BufferPool buffers(kOutputBlockBytes);
  DecoderOptions options{.buffers = &buffers,
                         .start = get_span_start(find_span_at(request.range.begin))};
  PageAssembler assembler(*this, request.range, options.start.stream_offset, sink);
  std::unique_ptr<Decoder> decoder;
  std::uint64_t output_bytes = 0;
  options.on_output = [&](const Block& block) -> Status {
    // The window occupies memory only as far as it has been written.
    output_bytes += block.size;
    if (check_memory) {
      RACKPOOL_TRY(check_memory(std::min(decoder->get_window_bytes(), output_bytes)));
    }
    return assembler.add_bytes(block.get_bytes());
  };
  const auto decode_bytes = [&](Bytes bytes) -> Status {
    if (bytes.empty() || assembler.is_done()) return {};
    if (!decoder) {
      RACKPOOL_ASSIGN(window, request.get_window());
      options.start_window = window;
      decoder = create_decoder(table_.summary.compression, options);
    }
    return decoder->decode(bytes);
  };

  const std::uint64_t blob_bytes = table_.summary.blob_bytes;
  std::uint64_t offset = options.start.blob_bit_offset / 8;
  std::uint64_t end = std::max(request.blob_end, offset + 1);
  for (std::uint64_t overlap = 2 * kOverlapBytes; !assembler.is_done(); overlap *= 2) {
    if (offset == blob_bytes) {
      return make_error(ErrorCode::corrupt, "the blob ends before the last page of its table");
    }
    end = std::min(end, blob_bytes);
    RACKPOOL_TRY(source({offset, end - offset}, decode_bytes));
    if (decoder) RACKPOOL_TRY(decoder->flush_output());
    offset = std::exchange(end, end + overlap);
  }
  return {};
}

}  // namespace rackpool::image
