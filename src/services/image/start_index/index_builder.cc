#include "services/image/start_index/index_builder.h"

#include <sys/mman.h>
#include <zstd.h>

#include <map>
#include <set>
#include <thread>

#include "core/base/parallel.h"
#include "services/image/start_index/directory_format.h"

namespace rackpool::image {
namespace {

// Above the default, because an index is compressed once and downloaded often.
constexpr int kCompressionLevel = 9;
// Frames that are compressed concurrently, and so are in memory together.
constexpr std::size_t kBatchFrameCount = 128;
// An empty skippable zstd frame. It ends each blob that is read by range, because some registries
// refuse an empty blob.
constexpr std::array<std::uint32_t, 2> kEndFrame{ZSTD_MAGIC_SKIPPABLE_START, 0};

template <typename Record>
Bytes get_record_bytes(const Record& record) {
  return std::as_bytes(std::span(&record, 1));
}

void append_bytes(std::vector<std::byte>& output, Bytes bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

Result<std::size_t> check_zstd_result(std::size_t code) {
  if (::ZSTD_isError(code) == 0) return code;
  return make_error(ErrorCode::io_error,
                    concatenate("cannot compress: ", ::ZSTD_getErrorName(code)));
}

Result<std::vector<std::byte>> compress_frame(Bytes bytes) {
  std::vector<std::byte> frame(::ZSTD_compressBound(bytes.size()));
  RACKPOOL_ASSIGN(size, check_zstd_result(::ZSTD_compress(frame.data(), frame.size(), bytes.data(),
                                                          bytes.size(), kCompressionLevel)));
  frame.resize(size);
  return frame;
}

class BlobWriter {
 public:
  explicit BlobWriter(const registry::BlobSink& sink) : sink_(sink) {}

  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  Status write_bytes(Bytes bytes) {
    hasher_.update(bytes);
    size_ += bytes.size();
    return sink_(bytes);
  }
  // Writes `make_frame` of each index below `frame_count`, and returns the sizes of those frames.
  template <typename MakeFrame>
  Result<std::vector<std::uint32_t>> write_frames(std::size_t frame_count,
                                                  const MakeFrame& make_frame) {
    std::vector<std::uint32_t> sizes;
    for (std::size_t first = 0; first < frame_count; first += kBatchFrameCount) {
      std::vector<std::vector<std::byte>> frames(std::min(kBatchFrameCount, frame_count - first));
      RACKPOOL_TRY(run_in_parallel(frames.size(), std::thread::hardware_concurrency(),
                                   [&](std::size_t index) {
                                     return make_frame(first + index).map([&](auto frame) {
                                       frames[index] = std::move(frame);
                                     });
                                   }));
      for (const auto& frame : frames) {
        RACKPOOL_TRY(write_bytes(frame));
        sizes.push_back(frame.size());
      }
    }
    return sizes;
  }
  Status finish_blob(Bytes last_bytes, registry::Descriptor& blob) {
    RACKPOOL_TRY(write_bytes(last_bytes));
    blob = {hasher_.finish(), size_};
    return {};
  }

 private:
  const registry::BlobSink& sink_;
  registry::Hasher hasher_;
  std::uint64_t size_ = 0;
};

Result<TableBytes> encode_table_without_windows(const LayerTable& table) {
  const FileDescriptor file(::memfd_create("table", MFD_CLOEXEC));
  if (!file) return make_system_error("cannot create a file in memory");
  TableWriter writer(file.get());
  RACKPOOL_TRY(writer.append_records(LayerSection::checkpoints, table.checkpoints));
  RACKPOOL_TRY(writer.append_records(LayerSection::summary, std::array{table.summary}));
  RACKPOOL_TRY(writer.append_records(LayerSection::entries, table.entries));
  RACKPOOL_TRY(writer.append_records(LayerSection::xattrs, table.shared.xattrs));
  RACKPOOL_TRY(writer.append_records(LayerSection::strings, table.shared.strings));
  RACKPOOL_TRY(writer.append_records(LayerSection::pages, table.shared.pages));
  RACKPOOL_TRY(writer.append_records(LayerSection::extents, table.extents));
  RACKPOOL_TRY(writer.finish());
  RACKPOOL_ASSIGN(reader, TableReader::open(file.get()));
  return reader->read_table();
}

// Writes one frame with the bytes of the layer's stream that no extent covers.
Status write_headers(const LayerInput& layer, BlobWriter& writer) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&::ZSTD_freeCCtx)> context(::ZSTD_createCCtx(),
                                                                       ::ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  ::ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ::ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, kHeadersWindowLog);
  std::vector<std::byte> buffer(::ZSTD_CStreamOutSize());
  const auto compress_bytes = [&](Bytes bytes, ZSTD_EndDirective directive) -> Status {
    for (ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};;) {
      ZSTD_outBuffer output{buffer.data(), buffer.size(), 0};
      RACKPOOL_ASSIGN(pending_bytes, check_zstd_result(::ZSTD_compressStream2(
                                         context.get(), &output, &input, directive)));
      RACKPOOL_TRY(writer.write_bytes(std::span(buffer).first(output.pos)));
      if (directive == ZSTD_e_end ? pending_bytes == 0 : input.pos == input.size) return {};
    }
  };
  std::span<const ExtentRecord> extents = layer.table.extents;
  std::uint64_t offset = 0;
  RACKPOOL_TRY(layer.stream_layer([&](Bytes bytes) -> Status {
    while (!bytes.empty()) {
      const ExtentRecord next = extents.empty() ? ExtentRecord{UINT64_MAX} : extents.front();
      const bool is_header = offset < next.stream_offset;
      const std::uint64_t end = next.stream_offset + (is_header ? 0 : next.length);
      const Bytes part = bytes.first(std::min(end - offset, bytes.size()));
      if (is_header) RACKPOOL_TRY(compress_bytes(part, ZSTD_e_continue));
      bytes = bytes.subspan(part.size());
      offset += part.size();
      if (!is_header && offset == end) extents = extents.subspan(1);
    }
    return {};
  }));
  return compress_bytes({}, ZSTD_e_end);
}

// A frame has pages of one layer, so that a rack which has the layer skips the frame. Its position
// is that of its first page.
std::vector<PackFrame> plan_pack(std::span<const LayerInput> layers,
                                 std::span<const PackPage> pages) {
  struct OpenFrame {
    std::size_t index = 0;
    std::uint64_t size = kMaxPackFrameBytes;
  };
  std::vector<PackFrame> frames;
  std::map<std::uint32_t, OpenFrame> open_frames;
  std::set<std::pair<std::uint32_t, std::uint32_t>> packed_pages;
  for (const auto& [layer_index, page_index] : pages) {
    if (!packed_pages.emplace(layer_index, page_index).second) continue;
    const std::uint32_t size = layers[layer_index].table.shared.pages[page_index].size;
    OpenFrame& frame = open_frames[layer_index];
    if (frame.size + size > kMaxPackFrameBytes) {
      frame = {frames.size(), 0};
      frames.push_back({.layer_index = layer_index});
    }
    frame.size += size;
    frames[frame.index].page_indexes.push_back(page_index);
  }
  return frames;
}

Result<std::vector<std::byte>> compress_pack_frame(const LayerInput& layer,
                                                   const PackFrame& frame) {
  std::vector<std::byte> bytes;
  for (const std::uint32_t page_index : frame.page_indexes) {
    const std::uint32_t size = layer.table.shared.pages[page_index].size;
    bytes.resize(bytes.size() + size);
    RACKPOOL_TRY(layer.read_page(page_index, std::span(bytes).last(size)));
  }
  return compress_frame(bytes);
}

}  // namespace

Result<StartIndexStatement> build_start_index(std::span<const LayerInput> layers,
                                              std::span<const PackPage> pack_pages,
                                              std::string_view trace, const IndexSinks& sinks) {
  BlobWriter tables(sinks.tables);
  BlobWriter windows(sinks.windows);
  BlobWriter headers(sinks.headers);
  BlobWriter pack(sinks.pack);
  const std::vector<PackFrame> frames = plan_pack(layers, pack_pages);
  std::vector<std::byte> directory;
  append_bytes(directory,
               get_record_bytes(DirectoryHeader{layers.size(), frames.size(), trace.size()}));
  for (const LayerInput& layer : layers) {
    RACKPOOL_ASSIGN(table, encode_table_without_windows(layer.table));
    RACKPOOL_ASSIGN(table_frame, compress_frame(table.get_bytes()));
    RACKPOOL_TRY(tables.write_bytes(table_frame));
    const std::uint64_t headers_offset = headers.get_size();
    RACKPOOL_TRY(write_headers(layer, headers));
    const auto compress_window = [&](std::size_t index) {
      return compress_frame(layer.table.windows[index]);
    };
    RACKPOOL_ASSIGN(window_sizes,
                    windows.write_frames(layer.table.windows.size(), compress_window));
    append_bytes(directory, get_record_bytes(LayerEntry{table_frame.size(), table.size,
                                                        headers.get_size() - headers_offset,
                                                        window_sizes.size()}));
    append_bytes(directory, std::as_bytes(std::span(window_sizes)));
  }
  const auto compress_pages = [&](std::size_t index) {
    return compress_pack_frame(layers[frames[index].layer_index], frames[index]);
  };
  RACKPOOL_ASSIGN(frame_sizes, pack.write_frames(frames.size(), compress_pages));
  for (std::size_t index = 0; const PackFrame& frame : frames) {
    append_bytes(directory, get_record_bytes(
                                FrameEntry{frame_sizes[index++], frame.layer_index,
                                           static_cast<std::uint32_t>(frame.page_indexes.size())}));
    append_bytes(directory, std::as_bytes(std::span(frame.page_indexes)));
  }
  append_bytes(directory, to_bytes(trace));
  RACKPOOL_ASSIGN(directory_frame, compress_frame(directory));
  RACKPOOL_TRY(tables.write_bytes(directory_frame));

  StartIndexStatement statement;
  const DirectoryFooter footer{directory_frame.size(), directory.size()};
  RACKPOOL_TRY(tables.finish_blob(get_record_bytes(footer), statement.tables));
  RACKPOOL_TRY(windows.finish_blob(get_record_bytes(kEndFrame), statement.windows));
  RACKPOOL_TRY(headers.finish_blob(get_record_bytes(kEndFrame), statement.headers));
  RACKPOOL_TRY(pack.finish_blob(get_record_bytes(kEndFrame), statement.pack));
  return statement;
}

}  // namespace rackpool::image
