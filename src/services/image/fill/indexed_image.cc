#include "services/image/fill/indexed_image.h"

#include <spdlog/spdlog.h>

#include "core/base/parallel.h"
#include "services/image/fill/fetch_control.h"
#include "services/image/fill/provisional_layer.h"
#include "services/image/start_index/discovery.h"

namespace rackpool::image {
namespace {

// Of the blob. A miss downloads its span from the start.
constexpr std::uint64_t kMaxSpanBlobBytes = 8 << 20;
constexpr std::uint64_t kMaxSingleSpanBlobBytes = 1 << 20;
constexpr std::size_t kDecoderThreadCount = 8;
// A table, and the readers and receipts that are derived from it.
constexpr std::uint64_t kMemoryPerTableByte = 4;

bool has_small_spans(const SpanReader& reader) {
  const std::uint64_t max_bytes =
      reader.get_span_count() == 1 ? kMaxSingleSpanBlobBytes : kMaxSpanBlobBytes;
  for (std::size_t index = 0; index < reader.get_span_count(); ++index) {
    const std::uint64_t bit_count = reader.get_span_start(index + 1).blob_bit_offset -
                                    reader.get_span_start(index).blob_bit_offset;
    if (bit_count / 8 > max_bytes) return false;
  }
  return true;
}

class IndexOpener {
 public:
  IndexOpener(Context& context, const IndexRequest& request, const FetchControl& control)
      : context_(context), request_(request), control_(control) {}

  Result<std::shared_ptr<const IndexedImage>> open_image() {
    const StartIndexSearch search = find_statement();
    for (const std::string& cause : search.causes) report_ignored_index(context_, record_, cause);
    if (!search.statement) return nullptr;

    const auto image = std::make_shared<IndexedImage>();
    image->memory_charge =
        std::make_unique<MemoryBudget::Charge>(request_.memory_budget, record_.tenant);
    std::uint64_t memory_bytes = search.statement->tables.size;
    RACKPOOL_TRY(image->memory_charge->charge_memory(memory_bytes));
    RACKPOOL_ASSIGN(tables_blob, load_tables_blob(*search.statement, image->fetched_bytes));
    RACKPOOL_ASSIGN(index, StartIndex::parse(*search.statement, std::move(tables_blob),
                                             record_.layers.size(), limits_));
    image->index = std::move(index);
    for (const std::size_t layer_index : request_.layer_indexes)
      memory_bytes += kMemoryPerTableByte * image->index.layers[layer_index].table_bytes;
    RACKPOOL_TRY(image->memory_charge->charge_memory(memory_bytes));
    RACKPOOL_TRY(decode_tables(*image));
    return image->tables.empty() ? nullptr : image;
  }

 private:
  [[nodiscard]] StartIndexSearch find_statement() const {
    const SignerKeys& keys = context_.options.signer_keys;
    const registry::Repository& repository = record_.reference.repository;
    if (record_.start_index_statement.empty()) {
      return find_start_index(context_.client, keys, repository, record_.keychain,
                              record_.manifest_digest, control_.stop_token, request_.is_excluded);
    }
    auto statement = verify_statement(record_.start_index_statement, record_.start_index_signature,
                                      keys, repository, record_.manifest_digest);
    if (!statement) return {.causes = {statement.error().describe()}};
    return {.statement = std::move(*statement)};
  }

  Status decode_tables(IndexedImage& image) const {
    std::mutex mutex;
    const auto decode_table = [&](std::size_t step) -> Status {
      const ImageLayer& layer = record_.layers[request_.layer_indexes[step]];
      RACKPOOL_ASSIGN(
          bytes, image.index.decode_layer_table(layer.index, {layer.blob, layer.diff_id}, limits_));
      RACKPOOL_ASSIGN(table, LayerTable::parse(bytes.get_bytes()));
      IndexTable decoded(bytes, table);
      const std::lock_guard lock(mutex);
      if (has_small_spans(decoded.reader)) image.tables.emplace(layer.index, std::move(decoded));
      return {};
    };
    return run_in_parallel(request_.layer_indexes.size(), kDecoderThreadCount, decode_table);
  }

  // The pool's copy consists of pages of kPageBytes. StartIndex::parse checks every copy.
  Result<std::string> load_tables_blob(const StartIndexStatement& statement,
                                       std::uint64_t& fetched_bytes) {
    if (const auto table = context_.tables.find_on_disk(make_index_copy_name(statement.digest))) {
      if (const auto copy = table->read_section<char>(LayerSection::strings))
        return std::string(copy->begin(), copy->end());
    }
    const std::string name = make_index_name("start-index", record_, statement.digest);
    std::string blob(statement.tables.size, '\0');
    const MutableBytes bytes = std::as_writable_bytes(std::span(blob));
    std::vector<std::string> page_names;
    for (std::size_t offset = 0; offset < blob.size(); offset += kPageBytes)
      page_names.push_back(concatenate(name, '/', offset / kPageBytes));
    const auto get_page = [&](std::size_t index) {
      const MutableBytes rest = bytes.subspan(index * kPageBytes);
      return rest.first(std::min<std::size_t>(rest.size(), kPageBytes));
    };
    const auto read_from_pool = [&]() -> Result<bool> {
      std::vector<Lookup> lookups;
      lookups.reserve(page_names.size());
      for (const std::string& page_name : page_names)
        lookups.push_back({make_shared_key(page_name), get_page(lookups.size())});
      RACKPOOL_TRY(context_.pool.look_up_pages(lookups, page_cache::PageAccess::probe));
      return std::ranges::all_of(lookups, is_page_hit) &&
             registry::compute_digest(bytes) == statement.tables.digest;
    };
    const auto download = [&](const std::function<void()>& report_progress) -> Status {
      MutableBytes rest = bytes;
      const auto append_bytes = [&](Bytes part) {
        std::ranges::copy(part, rest.begin());
        rest = rest.subspan(part.size());
        fetched_bytes += part.size();
        control_.report_progress();
        report_progress();
        return Status{};
      };
      RACKPOOL_TRY(context_.report_index_blob_status(
          record_, context_.client.stream_blob(
                       record_.reference.repository, record_.keychain, statement.tables,
                       context_.count_registry_bytes(record_, append_bytes), control_.stop_token,
                       /*retries_mirrors=*/false)));
      std::vector<PageWrite> writes;
      writes.reserve(page_names.size());
      for (std::size_t index = 0; index < page_names.size(); ++index)
        writes.push_back({make_shared_key(page_names[index]), get_page(index)});
      RACKPOOL_ASSIGN(refused_count, context_.pool.insert_pages(writes, report_progress));
      context_.uncached_page_count += refused_count;
      return {};
    };
    RACKPOOL_TRY(
        context_.pool.run_single_flight({.name = name,
                                         .is_loaded = read_from_pool,
                                         .load = download,
                                         .stall_timeout = context_.options.stall_timeout / 4,
                                         .stop_token = control_.stop_token,
                                         .on_holder_progress = control_.report_progress}));
    return blob;
  }

  Context& context_;
  const IndexRequest& request_;
  const ImageRecord& record_ = request_.record;
  const ImageLimits limits_ =
      context_.options.limits.scale_to_image(record_.sum_distinct_blob_bytes());
  const FetchControl& control_;
};

}  // namespace

IndexTable::IndexTable(TableBytes table_bytes, const LayerTable& parsed_table)
    : bytes(std::move(table_bytes)), table(parsed_table) {
  for (const ExtentRecord& extent : table.extents) {
    if (reader.get_page_range(extent.page_index).begin == extent.stream_offset)
      ordered_pages.push_back(extent.page_index);
  }
}

void report_ignored_index(Context& context, const ImageRecord& record, std::string_view cause) {
  ++context.ignored_index_count;
  spdlog::warn("ignored a start index of {} for tenant {:?}: {:?}", record.reference.to_string(),
               record.tenant, cause);
}

Status store_index_copy(Context& context, const StartIndex& index) {
  const std::string name = make_index_copy_name(index.statement.digest);
  if (context.tables.find_on_disk(name)) return {};
  const auto write_table = [&](int descriptor) -> Status {
    TableWriter writer(descriptor);
    RACKPOOL_TRY(writer.append_records(LayerSection::strings, index.tables_blob));
    return writer.finish();
  };
  return context.tables.create_table(name, write_table).map([](const TablePointer&) {});
}

std::shared_ptr<const IndexedImage> open_indexed_image(Context& context,
                                                       const IndexRequest& request) {
  std::shared_ptr<const IndexedImage> image;
  const auto open_image = [&](const FetchControl& control) {
    return IndexOpener(context, request, control).open_image().map([&](auto opened) {
      image = std::move(opened);
    });
  };
  const Status status = run_with_stall_timeout(context.options.stall_timeout,
                                               {[] {}, request.stop_token}, open_image);
  if (!status && !request.stop_token.stop_requested())
    report_ignored_index(context, request.record, status.error().describe());
  return image;
}

}  // namespace rackpool::image
