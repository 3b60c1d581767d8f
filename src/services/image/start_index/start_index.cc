#include "services/image/start_index/start_index.h"

#include <xxhash.h>
#include <zstd.h>

#include <cstring>

#include "services/image/start_index/directory_format.h"
#include "services/image/start_index/table_check.h"

namespace rackpool::image {
namespace {

constexpr std::size_t kStreamBlockBytes = 256 << 10;

tl::unexpected<Error> make_damage_error(std::string_view part) {
  return make_error(ErrorCode::corrupt, concatenate("the start index has invalid ", part));
}

// Returns whether `input` decompresses to exactly the size of `output`.
bool decompress_exactly(Bytes input, MutableBytes output) {
  return ::ZSTD_decompress(output.data(), output.size(), input.data(), input.size()) ==
         output.size();
}

// Reads consecutive records. After a read beyond the end, all reads give zeros.
class RecordCursor {
 public:
  explicit RecordCursor(Bytes bytes) : bytes_(bytes) {}

  template <typename Record>
  Record read_record() {
    Record record{};
    if (has_records<Record>(1))
      std::memcpy(&record, take_bytes(sizeof record).data(), sizeof record);
    return record;
  }
  // A negative answer is a read beyond the end.
  template <typename Record>
  bool has_records(std::uint64_t count) {
    is_valid_ = is_valid_ && count <= bytes_.size() / sizeof(Record);
    return is_valid_;
  }
  Bytes take_bytes(std::size_t size) {
    return std::exchange(bytes_, bytes_.subspan(size)).first(size);
  }
  [[nodiscard]] bool has_read_exactly() const { return is_valid_ && bytes_.empty(); }

 private:
  Bytes bytes_;
  bool is_valid_ = true;
};

// Divides a blob into consecutive ranges.
struct RangeCursor {
  registry::ByteRange take_range(std::uint64_t size, std::uint64_t max_size = UINT64_MAX) {
    is_valid =
        is_valid && size > 0 && size <= max_size && is_range_inside(offset, size, blob_bytes);
    return {std::exchange(offset, offset + size), size};
  }

  std::uint64_t blob_bytes = 0;
  std::uint64_t offset = 0;
  bool is_valid = true;
};

// `tables` covers the part of the tables blob before the directory.
Status parse_directory(Bytes directory, RangeCursor tables, std::size_t layer_count,
                       const ImageLimits& limits, StartIndex& index) {
  RecordCursor cursor(directory);
  RangeCursor windows{index.statement.windows.size};
  RangeCursor headers{index.statement.headers.size};
  RangeCursor pack{index.statement.pack.size};
  const auto header = cursor.read_record<DirectoryHeader>();
  if (header.layer_count != layer_count) {
    return make_error(ErrorCode::corrupt, concatenate("the start index has ", header.layer_count,
                                                      " layers, but the image has ", layer_count));
  }
  for (std::uint64_t table_bytes = 0; index.layers.size() < layer_count;) {
    const auto entry = cursor.read_record<LayerEntry>();
    RACKPOOL_TRY(check_table_bytes(entry.table_bytes, limits));
    RACKPOOL_TRY(check_table_bytes(table_bytes += entry.table_bytes, limits));
    IndexedLayer& layer = index.layers.emplace_back(
        tables.take_range(entry.compressed_table_bytes), entry.table_bytes,
        headers.take_range(entry.compressed_headers_bytes, kMaxTablesBlobBytes));
    if (entry.window_count > entry.table_bytes / sizeof(CheckpointRecord) ||
        !cursor.has_records<std::uint32_t>(entry.window_count)) {
      return make_damage_error("window counts");
    }
    layer.windows.resize(entry.window_count);
    for (registry::ByteRange& window : layer.windows)
      window =
          windows.take_range(cursor.read_record<std::uint32_t>(), ZSTD_COMPRESSBOUND(kWindowBytes));
  }
  RACKPOOL_TRY(
      check_limit("the frame count of the start pack", header.frame_count, kMaxPackFrameCount));
  while (index.pack_frames.size() < header.frame_count) {
    const auto entry = cursor.read_record<FrameEntry>();
    if (entry.layer_index >= layer_count || entry.page_count == 0 ||
        entry.page_count > kMaxPackFrameBytes ||
        !cursor.has_records<std::uint32_t>(entry.page_count)) {
      return make_damage_error("pack frames");
    }
    PackFrame& frame = index.pack_frames.emplace_back(
        pack.take_range(entry.compressed_bytes, ZSTD_COMPRESSBOUND(kMaxPackFrameBytes)),
        entry.layer_index, std::vector<std::uint32_t>(entry.page_count));
    for (std::uint32_t& page_index : frame.page_indexes)
      page_index = cursor.read_record<std::uint32_t>();
  }
  RACKPOOL_TRY(check_limit("the size of the trace", header.trace_bytes, kMaxValueBytes));
  if (cursor.has_records<char>(header.trace_bytes)) {
    const Bytes trace = cursor.take_bytes(header.trace_bytes);
    index.trace.assign(reinterpret_cast<const char*>(trace.data()), trace.size());
  }
  const bool is_valid = cursor.has_read_exactly() && tables.is_valid && windows.is_valid &&
                        headers.is_valid && pack.is_valid;
  return is_valid ? Status{} : make_damage_error("sizes in its directory");
}

// Decodes the frame of a layer's tar headers piece by piece.
class HeadersReader {
 public:
  explicit HeadersReader(Bytes frame) : input_{frame.data(), frame.size(), 0} {
    if (!context_) throw std::bad_alloc();
    ::ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, kHeadersWindowLog);
  }

  Status read_bytes(MutableBytes bytes) {
    for (ZSTD_outBuffer output{bytes.data(), bytes.size(), 0}; output.pos < output.size;) {
      const std::size_t previous_position = input_.pos + output.pos;
      if (::ZSTD_isError(::ZSTD_decompressStream(context_.get(), &output, &input_)) != 0 ||
          input_.pos + output.pos == previous_position) {
        return make_damage_error("tar headers");
      }
    }
    return {};
  }

 private:
  const std::unique_ptr<ZSTD_DCtx, decltype(&::ZSTD_freeDCtx)> context_{::ZSTD_createDCtx(),
                                                                        ::ZSTD_freeDCtx};
  ZSTD_inBuffer input_;
};

}  // namespace

Result<StartIndex> StartIndex::parse(StartIndexStatement statement, std::string tables_blob,
                                     std::size_t layer_count, const ImageLimits& limits) {
  StartIndex index{.statement = std::move(statement), .tables_blob = std::move(tables_blob)};
  const Bytes blob = to_bytes(index.tables_blob);
  if (registry::compute_digest(blob) != index.statement.tables.digest)
    return make_error(ErrorCode::corrupt, "the start index's tables do not match their digest");
  DirectoryFooter footer;
  if (blob.size() < sizeof footer) return make_damage_error("tables");
  std::memcpy(&footer, blob.last(sizeof footer).data(), sizeof footer);
  const Bytes frames = blob.first(blob.size() - sizeof footer);
  RACKPOOL_TRY(check_limit("the size of the start index's directory", footer.directory_bytes,
                           std::min(kMaxDirectoryBytes, limits.max_table_bytes)));
  std::vector<std::byte> directory(footer.directory_bytes);
  if (footer.compressed_bytes > frames.size() ||
      !decompress_exactly(frames.last(footer.compressed_bytes), directory)) {
    return make_damage_error("bytes in its directory");
  }
  RACKPOOL_TRY(parse_directory(directory, {frames.size() - footer.compressed_bytes}, layer_count,
                               limits, index));
  return index;
}

Result<TableBytes> StartIndex::decode_layer_table(std::size_t layer_index,
                                                  const registry::Layer& layer,
                                                  const ImageLimits& limits) const {
  const IndexedLayer& indexed = layers[layer_index];
  RACKPOOL_TRY(check_table_bytes(indexed.table_bytes, limits));
  const std::shared_ptr<std::byte[]> data(new std::byte[indexed.table_bytes]);
  const MutableBytes bytes(data.get(), indexed.table_bytes);
  if (!decompress_exactly(to_bytes(tables_blob).subspan(indexed.table.offset, indexed.table.length),
                          bytes))
    return make_damage_error("bytes in a layer table");
  RACKPOOL_ASSIGN(table, LayerTable::parse(bytes));
  std::uint64_t checksum = 0;
  std::memcpy(&checksum, bytes.last(sizeof checksum).data(), sizeof checksum);
  const bool is_gzip = table.summary.compression == Compression::gzip;
  if (checksum != ::XXH3_64bits(bytes.data(), bytes.size() - sizeof checksum) ||
      !table.windows.empty() ||
      indexed.windows.size() != (is_gzip ? table.checkpoints.size() : 0)) {
    return make_damage_error("windows or checksums in a layer table");
  }
  if (table.summary.diff_id != layer.diff_id || table.summary.blob_bytes != layer.blob.size) {
    return make_error(ErrorCode::corrupt, concatenate("the start index's table of layer ",
                                                      layer_index, " describes another layer"));
  }
  RACKPOOL_TRY(check_foreign_table(table, limits));
  return TableBytes{data, bytes.size()};
}

Status decode_window(Bytes frame_bytes, Window& window) {
  return decompress_exactly(frame_bytes, window) ? Status{}
                                                 : make_damage_error("bytes in a window");
}

Status decode_pack_frame(const PackFrame& frame, Bytes frame_bytes,
                         std::span<const PageRecord> pages, const RecoveredPageSink& sink) {
  std::uint64_t size = 0;
  for (const std::uint32_t page_index : frame.page_indexes) {
    if (page_index >= pages.size()) return make_damage_error("page indexes in its pack");
    size += pages[page_index].size;
  }
  if (size > kMaxPackFrameBytes) return make_damage_error("frame sizes in its pack");
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(size);
  if (!decompress_exactly(frame_bytes, {buffer.get(), size}))
    return make_damage_error("bytes in its pack");
  RecordCursor cursor({buffer.get(), size});
  for (const std::uint32_t page_index : frame.page_indexes) {
    const Bytes page = cursor.take_bytes(pages[page_index].size);
    if (registry::compute_digest(page) != pages[page_index].digest) {
      return make_error(ErrorCode::corrupt,
                        concatenate("digest mismatch: the start pack has other bytes for page ",
                                    page_index, " than the layer's table states"));
    }
    RACKPOOL_TRY(sink(page_index, page));
  }
  return {};
}

Status rebuild_stream(const LayerTable& table, Bytes headers_frame, const PageSource& read_page,
                      const registry::BlobSink& sink) {
  HeadersReader headers(headers_frame);
  std::vector<std::byte> buffer(kStreamBlockBytes);
  std::uint64_t stream_offset = 0;
  const auto copy_headers = [&](std::uint64_t end_offset) -> Status {
    while (stream_offset < end_offset) {
      const MutableBytes part =
          std::span(buffer).first(std::min(end_offset - stream_offset, buffer.size()));
      RACKPOOL_TRY(headers.read_bytes(part));
      RACKPOOL_TRY(sink(part));
      stream_offset += part.size();
    }
    return {};
  };
  // The page of the small files has its own buffer, because its extents lie between those of
  // others.
  struct BufferedPage {
    std::optional<std::uint32_t> index;
    std::vector<std::byte> bytes;
  };
  std::array<BufferedPage, 2> buffered_pages;
  for (const ExtentRecord& extent : table.extents) {
    RACKPOOL_TRY(copy_headers(extent.stream_offset));
    const std::uint32_t page_bytes = table.shared.pages[extent.page_index].size;
    BufferedPage& page = buffered_pages[extent.length < page_bytes ? 1 : 0];
    if (std::exchange(page.index, extent.page_index) != extent.page_index) {
      page.bytes.resize(page_bytes);
      RACKPOOL_TRY(read_page(extent.page_index, page.bytes));
    }
    RACKPOOL_TRY(sink(std::span(page.bytes).subspan(extent.page_offset, extent.length)));
    stream_offset += extent.length;
  }
  return copy_headers(table.summary.stream_bytes);
}

}  // namespace rackpool::image
