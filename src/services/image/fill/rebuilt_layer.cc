#include "services/image/fill/rebuilt_layer.h"

#include <sys/mman.h>

#include <iterator>
#include <sstream>

#include "services/image/unpack/layer_loader.h"

namespace rackpool::image {
namespace {

constexpr std::size_t kMaxEarlierRecordCount = 4;
// Bounds the memory and the time of `list_earlier_pages`: 64 GiB in full pages.
constexpr std::size_t kMaxEarlierPageCount = 1 << 20;
constexpr unsigned kMaxWorkerCount = 8;

std::string make_latest_layers_name(const ImageRecord& record) {
  return make_name("latest-layers", {record.tenant, record.reference.repository.to_string()});
}

std::vector<std::string> list_earlier_tables(Context& context, const ImageRecord& record) {
  std::string text(kPageBytes, '\0');
  const std::string page_name = make_latest_layers_name(record);
  Lookup lookup{make_shared_key(page_name), std::as_writable_bytes(std::span(text))};
  const bool is_found =
      context.pool.look_up_pages({&lookup, 1}, page_cache::PageAccess::probe) && lookup.result;
  text.resize(is_found ? std::min<std::size_t>(lookup.result->size, text.size()) : 0);
  std::istringstream input(text);
  std::vector<std::string> names(std::istream_iterator<std::string>(input), {});
  for (const auto& other :
       context.catalog.find_repository_records(record, kMaxEarlierRecordCount)) {
    for (const ImageLayer& layer : other->layers) {
      if (!layer.is_unverified) names.push_back(make_layer_table_name(layer));
    }
  }
  return names;
}

// Writes the windows of a gzip layer's checkpoints while its stream passes, and keeps about one of
// the index's checkpoints in each `interval_bytes`.
class CheckpointCollector {
 public:
  CheckpointCollector(const LayerTable& index_table, std::uint64_t interval_bytes,
                      TableWriter& writer)
      : has_windows_(index_table.summary.compression == Compression::gzip), writer_(writer) {
    std::uint64_t previous_offset = 0;
    for (const CheckpointRecord& checkpoint : index_table.checkpoints) {
      if (checkpoint.stream_offset - previous_offset <
          std::max<std::uint64_t>(interval_bytes, kWindowBytes))
        continue;
      previous_offset = checkpoints_.emplace_back(checkpoint).stream_offset;
    }
  }

  Status add_bytes(Bytes bytes) {
    const std::uint64_t begin = std::exchange(offset_, offset_ + bytes.size());
    for (; next_index_ < checkpoints_.size(); ++next_index_) {
      const std::uint64_t window_end = checkpoints_[next_index_].stream_offset;
      const std::uint64_t window_begin = window_end - kWindowBytes;
      const std::uint64_t copy_begin = std::max(begin, window_begin);
      const std::uint64_t copy_end = std::min(offset_, window_end);
      if (has_windows_ && copy_begin < copy_end) {
        std::ranges::copy(bytes.subspan(copy_begin - begin, copy_end - copy_begin),
                          window_.begin() + (copy_begin - window_begin));
      }
      if (offset_ < window_end) break;
      if (has_windows_) RACKPOOL_TRY(writer_.append_records(LayerSection::windows, window_));
    }
    return {};
  }

  [[nodiscard]] std::span<const CheckpointRecord> get_checkpoints() const {
    return std::span(checkpoints_).first(next_index_);
  }

 private:
  const bool has_windows_;
  TableWriter& writer_;
  std::vector<CheckpointRecord> checkpoints_;
  std::size_t next_index_ = 0;
  std::uint64_t offset_ = 0;
  std::vector<std::byte> window_{kWindowBytes};
};

// Loads the rebuilt stream as an uncompressed layer, so that the bytes alone decide on the result.
Result<OpenLayer> load_rebuilt_stream(Context& context, const ImageRecord& record,
                                      const ImageLayer& layer, PageFetcher& fetcher,
                                      const FetchControl& control, CheckpointCollector& collector) {
  const StartIndex& index = fetcher.get_image().index;
  const LayerTable& index_table = fetcher.get_image().tables.at(layer.index).table;
  std::unique_ptr<LoadLimiter::Permit> permit;
  while (!permit) {
    RACKPOOL_TRY(check_not_stopped(control.stop_token));
    permit = context.load_limiter.wait_for_permit(record.tenant, control.stop_token);
  }
  RACKPOOL_ASSIGN(headers, fetcher.fetch_bytes(index.statement.headers,
                                               index.layers[layer.index].headers, control));
  const auto read_page = [&](std::uint32_t page_index, MutableBytes page) -> Status {
    RACKPOOL_ASSIGN(is_read, fetcher.read_page({layer.index, page_index}, 0, page));
    if (is_read) return {};
    return make_error(ErrorCode::not_found, concatenate("the pool has lost page ", page_index));
  };
  const auto stream_layer = [&](const registry::BlobSink& sink, const std::stop_token&) {
    return rebuild_stream(index_table, to_bytes(headers), read_page, [&](Bytes bytes) -> Status {
      RACKPOOL_TRY(check_not_stopped(control.stop_token));
      control.report_progress();
      return collector.add_bytes(bytes).and_then([&] { return sink(bytes); });
    });
  };
  const ImageLimits limits =
      context.options.limits.scale_to_image(record.sum_distinct_blob_bytes());
  const auto check_memory = [&](const LoadMemory& memory) {
    const std::uint64_t table_bytes = memory.listing_bytes + memory.page_record_bytes;
    return check_table_bytes(table_bytes, limits).and_then([&] {
      return permit->charge_memory(table_bytes + memory.decoder_window_bytes + headers.size());
    });
  };
  const auto store_pages = [&](std::span<const CutPage> pages) {
    std::vector<PageWrite> writes;
    for (const CutPage& page : pages) writes.push_back({make_content_key(page.digest), page.bytes});
    return context.pool.insert_pages(writes, control.report_progress)
        .map([&](std::uint64_t refused_count) { context.uncached_page_count += refused_count; });
  };
  const FileDescriptor file(::memfd_create("table", MFD_CLOEXEC));
  if (!file) return make_system_error("cannot create a memory file");
  WorkerPool workers(std::clamp(std::thread::hardware_concurrency(), 1U, kMaxWorkerCount));
  RACKPOOL_TRY(load_layer({.blob = {layer.diff_id, index_table.summary.stream_bytes},
                           .stream_blob = stream_layer,
                           .store_pages = store_pages,
                           .batch_limits = choose_batch_limits(context, *permit),
                           .table_descriptor = file.get(),
                           .checkpoint_interval_bytes = limits.max_layer_bytes,
                           .limits = limits,
                           .check_memory = check_memory},
                          workers));
  return TableReader::open(file.get()).and_then(OpenLayer::read);
}

}  // namespace

void publish_latest_layers(Context& context, const ImageRecord& record) {
  std::string text;
  for (const ImageLayer& layer : record.layers) text += make_layer_table_name(layer) + '\n';
  // Without the page, another node downloads the next version whole.
  if (!text.empty()) {
    std::ignore =
        context.pool.replace_page(make_shared_key(make_latest_layers_name(record)), to_bytes(text));
  }
}

DigestSet list_earlier_pages(Context& context, const ImageRecord& record) {
  std::set<std::string> seen_names;
  for (const ImageLayer& layer : record.layers) seen_names.insert(make_layer_table_name(layer));
  DigestSet digests;
  for (const std::string& name : list_earlier_tables(context, record)) {
    if (!seen_names.insert(name).second || digests.size() >= kMaxEarlierPageCount) continue;
    const TablePointer table = context.tables.read_table(name).value_or(nullptr);
    if (!table) continue;
    for (const PageRecord& page :
         table->read_section<PageRecord>(LayerSection::pages).value_or(std::vector<PageRecord>())) {
      digests.insert(page.digest);
    }
  }
  return digests;
}

std::string make_rebuilt_table_name(const ImageRecord& record, const ImageLayer& layer) {
  return make_name("rebuilt", {record.tenant, record.reference.repository.to_string(),
                               layer.blob.digest.to_hex(), layer.diff_id.to_hex()});
}

Result<std::vector<std::size_t>> find_absent_layers(Context& context, ImageRecord& record,
                                                    bool is_for_start,
                                                    const std::stop_token& stop_token) {
  const auto find_rebuilt_layer = [&](std::size_t index) {
    ImageLayer layer = record.layers[index];
    layer.table_name = make_rebuilt_table_name(record, layer);
    const auto opened = find_layer_table(context, layer).value_or(std::nullopt);
    if (opened) record.layers[index] = verify_layer(layer, opened->table).value();
    return opened.has_value();
  };
  return LayerProvider(context, record, stop_token, is_for_start)
      .list_absent_layers(find_rebuilt_layer);
}

Status rebuild_layer(Context& context, const ImageRecord& record, const ImageLayer& layer,
                     PageFetcher& fetcher, const FetchControl& control) {
  const LayerTable& index_table = fetcher.get_image().tables.at(layer.index).table;
  const auto write_table = [&](int descriptor) -> Status {
    TableWriter writer(descriptor);
    CheckpointCollector collector(index_table, context.options.checkpoint_interval_bytes, writer);
    RACKPOOL_ASSIGN(loaded,
                    load_rebuilt_stream(context, record, layer, fetcher, control, collector));
    const LayerTable& table = loaded.table;
    // The stream itself could be compressed.
    if (table.summary.diff_id != layer.diff_id)
      return make_error(ErrorCode::corrupt, "the rebuilt stream has another diffID");
    RACKPOOL_TRY(writer.append_records(LayerSection::checkpoints, collector.get_checkpoints()));
    RACKPOOL_TRY(writer.append_records(LayerSection::summary, std::array{index_table.summary}));
    RACKPOOL_TRY(writer.append_records(LayerSection::entries, table.entries));
    RACKPOOL_TRY(writer.append_records(LayerSection::xattrs, table.shared.xattrs));
    RACKPOOL_TRY(writer.append_records(LayerSection::strings, table.shared.strings));
    RACKPOOL_TRY(writer.append_records(LayerSection::pages, table.shared.pages));
    RACKPOOL_TRY(writer.append_records(LayerSection::extents, table.extents));
    return writer.finish();
  };
  const std::string name = make_rebuilt_table_name(record, layer);
  RACKPOOL_ASSIGN(table, context.tables.create_table(name, write_table));
  ++context.rebuilt_layer_count;
  return context.tables.publish_table(name, table);
}

}  // namespace rackpool::image
