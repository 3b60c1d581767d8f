#include "services/image/fill/page_fetcher.h"

#include <spdlog/spdlog.h>

#include <future>
#include <numeric>

#include "core/base/parallel.h"
#include "services/image/pull/layer_provider.h"
#include "services/image/storage/page_batcher.h"

namespace rackpool::image {
namespace {

// At 50 ms and 80 MB/s for each, this many connections fill a link of 1.25 GB/s.
constexpr unsigned kMaxConnectionCount = 32;
// Each connection's thread also decodes, so more of them would slow the container down.
constexpr unsigned kConnectionsPerCore = 4;
// Small, so that the pages of the pack arrive about in the order of their use.
constexpr std::uint64_t kPackRequestBytes = 2 << 20;
constexpr std::uint64_t kMinRunBytes = 1 << 20;
constexpr std::uint64_t kMaxRunBytes = 8 << 20;
// Each connection inserts one batch of pages while it decodes the next.
constexpr std::size_t kInsertBatchBytes = 2 << 20;
// Added to the estimate of where a page ends in the blob. A short request costs a round trip.
constexpr std::uint64_t kEstimateMarginBytes = 16 << 10;
// A layer is rebuilt if that downloads at most this share of its blob. A full download has the
// advantage that its proof serves other tenants and repositories.
constexpr double kMaxRebuildShare = 0.75;

unsigned get_max_connection_count() {
  return std::clamp(kConnectionsPerCore * std::thread::hardware_concurrency(), kConnectionsPerCore,
                    kMaxConnectionCount);
}

// Runs the steps on one connection each. The first failure cancels the others, and is returned.
Status run_downloads(std::size_t step_count, const FetchControl& control,
                     const std::function<Status(std::size_t, const FetchControl&)>& run_step,
                     unsigned thread_count = get_max_connection_count()) {
  CombinedStopSource stop_source(control.stop_token, {});
  const FetchControl step_control{control.report_progress, stop_source.get_token()};
  std::atomic_flag has_failed;
  return run_in_parallel(step_count, thread_count, [&](std::size_t step) {
    Status status = check_not_stopped(step_control.stop_token).and_then([&] {
      return run_step(step, step_control);
    });
    if (status || has_failed.test_and_set()) return Status{};
    stop_source.request_stop();
    return status;
  });
}

std::uint64_t get_blob_offset(const SpanReader& reader, std::size_t span_index) {
  return reader.get_span_start(span_index).blob_bit_offset / 8;
}

// Returns a blob offset up to which the decoder probably needs input to reach `stream_offset`.
std::uint64_t estimate_blob_end(const SpanReader& reader, std::uint64_t stream_offset) {
  const std::size_t span_index = reader.find_span_at(stream_offset - 1);
  const double share = 1.0 * (stream_offset - reader.get_span_start(span_index).stream_offset) /
                       reader.get_span_bytes(span_index);
  const std::uint64_t begin = get_blob_offset(reader, span_index);
  const std::uint64_t size = get_blob_offset(reader, span_index + 1) - begin;
  const auto estimate = static_cast<std::uint64_t>(1.25 * share * size) + kEstimateMarginBytes;
  // The decoder reads a few bytes ahead of its output.
  return begin + std::min(estimate, size + 64);
}

}  // namespace

LayerSource find_current_source(const Catalog& catalog, const RecordPointer& record,
                                std::size_t layer_index) {
  // The catalog gives all of a tenant's records of a repository its latest credentials.
  RecordPointer current = catalog.find_record(record->tenant, get_chain_id(record->layers));
  if (!current || current->reference.repository != record->reference.repository) current = record;
  return {current, &current->layers.at(layer_index), catalog.find_latest_of_registry(*current),
          current->retained_credentials};
}

PageFetcher::PageFetcher(Context& context, PageBuffer& page_buffer, RecordPointer record,
                         std::shared_ptr<const IndexedImage> image)
    : context_(context),
      page_buffer_(page_buffer),
      record_(std::move(record)),
      image_(std::move(image)) {
  if (receipts_.get_missing_bytes() > context_.pool.get_properties().capacity_bytes / 2)
    use_age_ = kUnreadImageUseAge;
}

const PageRecord& PageFetcher::get_page(PageId page) const {
  return image_->tables.at(page.layer_index).table.shared.pages[page.page_index];
}

Result<std::set<std::size_t>> PageFetcher::reuse_pages(const DigestSet& tenant_pages) {
  std::set<std::size_t> rebuilt_layers;
  if (tenant_pages.empty()) return rebuilt_layers;
  for (const auto& [layer_index, table] : image_->tables) {
    std::vector<std::uint32_t> page_indexes;
    std::vector<PageRecord> pages;
    for (const std::uint32_t page_index : table.ordered_pages) {
      const PageRecord& page = table.table.shared.pages[page_index];
      if (!tenant_pages.contains(page.digest)) continue;
      page_indexes.push_back(page_index);
      pages.push_back(page);
    }
    RACKPOOL_ASSIGN(is_resident, context_.pool.find_resident_pages(pages));
    std::vector<PageId> resident_pages;
    for (std::size_t index = 0; index < pages.size(); ++index) {
      if (is_resident[index]) resident_pages.push_back({layer_index, page_indexes[index]});
    }
    protect_pages(resident_pages);
    RACKPOOL_TRY(record_pages(resident_pages));
    std::uint64_t download_bytes = 0;
    for (const PageRun& run : plan_missing_runs(layer_index)) {
      download_bytes +=
          run.blob_end - get_blob_offset(table.reader, table.reader.find_span_at(run.range.begin));
    }
    if (download_bytes <= kMaxRebuildShare * table.table.summary.blob_bytes)
      rebuilt_layers.insert(layer_index);
  }
  return rebuilt_layers;
}

Result<bool> PageFetcher::read_page(PageId page, std::uint32_t offset, MutableBytes output) {
  const PageRecord& record = get_page(page);
  if (!is_range_inside(offset, output.size(), record.size))
    return make_error(ErrorCode::corrupt, concatenate("a read exceeds page ", page.page_index));
  if (receipts_.check_supplied(page)) {
    RACKPOOL_ASSIGN(is_pooled,
                    context_.pool.probe_page(make_content_key(record.digest), offset, output));
    if (is_pooled) return true;
    if (const auto bytes = page_buffer_.find_page(record.digest); bytes.size() == record.size) {
      std::copy_n(bytes.begin() + offset, output.size(), output.begin());
      return true;
    }
  }
  if (receipts_.find_span_group(page) != nullptr) return false;
  // Every tenant has the zeros of a hole.
  const std::vector<std::byte> zeros(record.size);
  if (registry::compute_digest(zeros) != record.digest) return false;
  RACKPOOL_TRY(store_pages(/*is_repeated=*/false,
                           [&](const FetchedPageSink& sink) { return sink(page, zeros); }));
  std::ranges::fill(output, std::byte{0});
  return true;
}

Status PageFetcher::store_pages(bool is_repeated,
                                const std::function<Status(const FetchedPageSink&)>& read_pages) {
  const auto finish_batch = [&](std::span<const PageWrite> writes,
                                std::span<const std::uint64_t> tags) {
    std::vector<PageId> pages;
    std::vector<PageId> stored_pages;
    for (std::size_t index = 0; index < writes.size(); ++index) {
      const PageWrite& write = writes[index];
      const PageId page =
          pages.emplace_back(tags[index] >> 32, static_cast<std::uint32_t>(tags[index]));
      if (write.result) stored_pages.push_back(page);
      if (!write.result || is_repeated) page_buffer_.add_page(get_page(page).digest, write.bytes);
    }
    context_.uncached_page_count += pages.size() - stored_pages.size();
    protect_pages(stored_pages);
    return record_pages(pages);
  };
  PageBatcher batcher(
      context_.pool,
      {.on_batch = finish_batch, .max_batch_bytes = kInsertBatchBytes, .thread_count = 1});
  RACKPOOL_TRY(read_pages([&](PageId page, Bytes bytes) {
    return batcher.add_page(make_content_key(get_page(page).digest).name, bytes,
                            page.layer_index << 32 | page.page_index);
  }));
  return batcher.finish().map([](std::uint64_t) {});
}

Status PageFetcher::record_pages(std::span<const PageId> pages) {
  RACKPOOL_ASSIGN(refused_count, receipts_.record_pages(pages));
  context_.uncached_page_count += refused_count;
  return {};
}

// Until the protector has the chain, the fill would count as a scan and evict its own pages.
void PageFetcher::protect_pages(std::span<const PageId> pages) {
  const std::uint64_t quota_bytes = context_.get_protected_quota_bytes();
  std::vector<Key> keys;
  for (const PageId page : pages) {
    const PageRecord& record = get_page(page);
    if (DigestHash()(record.digest) % kProtectionSamplePeriod != 0) continue;
    const std::uint64_t total_bytes = protected_bytes_ += record.size;
    if (quota_bytes != 0 && total_bytes * kProtectionSamplePeriod > quota_bytes) break;
    keys.push_back(make_content_key(record.digest));
  }
  if (keys.empty()) return;
  if (const auto count =
          context_.pool.protect_pages(keys, context_.options.protection_interval, use_age_);
      !count) {
    spdlog::debug("cannot protect {} pages of a fill: {}", keys.size(), count.error().describe());
  }
}

Status PageFetcher::fetch_range(const registry::Descriptor& blob, registry::ByteRange range,
                                const registry::BlobSink& sink, const FetchControl& control) {
  // Each request would otherwise download the blob from its start.
  const auto check_ranges = [&]() -> Status {
    if (!ignores_ranges_) return {};
    return make_error(ErrorCode::unavailable, "the registry ignores range requests");
  };
  RACKPOOL_TRY(check_ranges());
  // An attempt with other credentials continues after the bytes that the sink has.
  const auto forward_bytes = [&](Bytes bytes) -> Status {
    if (bytes.empty()) ignores_ranges_ = true;
    RACKPOOL_TRY(check_ranges());
    control.report_progress();
    fetched_bytes_ += bytes.size();
    range = {range.offset + bytes.size(), range.length - bytes.size()};
    return sink(bytes);
  };
  const auto attempt = [&](const registry::Keychain& keychain) {
    registry::EndpointSelection selection;
    const Status status = context_.client.stream_blob_range(
        record_->reference.repository, keychain, blob, range,
        context_.count_registry_bytes(*record_, forward_bytes), control.stop_token,
        /*retries_mirrors=*/false, &selection);
    const bool is_layer = std::ranges::any_of(
        record_->layers, [&](const ImageLayer& layer) { return layer.blob.digest == blob.digest; });
    return is_layer ? context_.report_blob_status(*record_, selection, status)
                    : context_.report_index_blob_status(*record_, status);
  };
  return find_current_source(context_.catalog, record_, image_->tables.begin()->first)
      .try_credentials(context_.client, needs_helper_, attempt, control.stop_token);
}

Result<std::string> PageFetcher::fetch_bytes(const registry::Descriptor& blob,
                                             registry::ByteRange range,
                                             const FetchControl& control) {
  MemoryBudget::Charge charge(context_.refetch_memory_budget, record_->tenant);
  RACKPOOL_TRY(charge.charge_memory(range.length));
  std::string text;
  const auto append_bytes = [&](Bytes bytes) {
    text.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    return Status{};
  };
  RACKPOOL_TRY(fetch_range(blob, range, append_bytes, control));
  return text;
}

Status PageFetcher::fetch_pack(const std::set<std::size_t>& rebuilt_layers,
                               const FetchControl& control) {
  receipts_.read_all_receipts();
  // The pages to take from their spans, which a rebuild needs for their neighbours anyway.
  std::map<std::size_t, std::set<std::uint64_t>> page_offsets_by_layer;
  const auto is_needed = [&](const PackFrame& frame) {
    const auto table = image_->tables.find(frame.layer_index);
    if (table == image_->tables.end()) return false;
    std::vector<std::uint64_t> offsets;
    for (const std::uint32_t page_index : frame.page_indexes) {
      if (page_index < table->second.table.shared.pages.size() &&
          !receipts_.is_supplied({frame.layer_index, page_index})) {
        offsets.push_back(table->second.reader.get_page_range(page_index).begin);
      }
    }
    if (!rebuilt_layers.contains(frame.layer_index) ||
        2 * offsets.size() > frame.page_indexes.size())
      return !offsets.empty();
    page_offsets_by_layer[frame.layer_index].insert(offsets.begin(), offsets.end());
    return false;
  };
  std::vector<std::span<const PackFrame>> requests;
  for (const PackFrame& frame : image_->index.pack_frames) {
    if (!is_needed(frame)) continue;
    if (requests.empty() || &requests.back().back() + 1 != &frame ||
        frame.range.offset - requests.back().front().range.offset >= kPackRequestBytes) {
      requests.emplace_back(&frame, 0);
    }
    requests.back() = {requests.back().data(), requests.back().size() + 1};
  }
  std::vector<PageRun> runs;
  for (const auto& [layer_index, offsets] : page_offsets_by_layer) {
    for (const PageRun& run : plan_missing_runs(layer_index)) {
      if (offsets.lower_bound(run.range.begin) != offsets.lower_bound(run.range.end))
        runs.push_back(run);
    }
  }
  const auto fetch_step = [&](std::size_t step, const FetchControl& own) {
    return step < requests.size() ? fetch_frames(requests[step], own)
                                  : fetch_run(runs[step - requests.size()], own);
  };
  return run_downloads(requests.size() + runs.size(), control, fetch_step);
}

Status PageFetcher::fetch_frames(std::span<const PackFrame> frames, const FetchControl& control) {
  const std::uint64_t offset = frames.front().range.offset;
  const std::uint64_t length = frames.back().range.offset + frames.back().range.length - offset;
  std::vector<std::byte> frame_bytes;
  const auto decode_frames = [&](const FetchedPageSink& sink, Bytes bytes) -> Status {
    while (!bytes.empty()) {
      const PackFrame& frame = frames.front();
      const Bytes part =
          bytes.first(std::min(bytes.size(), frame.range.length - frame_bytes.size()));
      frame_bytes.insert(frame_bytes.end(), part.begin(), part.end());
      bytes = bytes.subspan(part.size());
      if (frame_bytes.size() < frame.range.length) break;
      RACKPOOL_TRY(decode_pack_frame(frame, frame_bytes,
                                     image_->tables.at(frame.layer_index).table.shared.pages,
                                     [&](std::uint32_t page_index, Bytes page) {
                                       return sink({frame.layer_index, page_index}, page);
                                     }));
      frame_bytes.clear();
      frames = frames.subspan(1);
    }
    return {};
  };
  return store_pages(/*is_repeated=*/false, [&](const FetchedPageSink& sink) {
    return fetch_range(image_->index.statement.pack, {offset, length},
                       std::bind_front(decode_frames, std::cref(sink)), control);
  });
}

PageFetcher::PageRun PageFetcher::plan_run(std::size_t layer_index,
                                           std::span<const std::uint32_t> pages) const {
  const SpanReader& reader = image_->tables.at(layer_index).reader;
  std::uint64_t stream_end = 0;
  for (const std::uint32_t page_index : pages)
    stream_end = std::max(stream_end, reader.get_page_range(page_index).end);
  return {
      layer_index,
      {reader.get_page_range(pages.front()).begin, reader.get_page_range(pages.back()).begin + 1},
      estimate_blob_end(reader, stream_end)};
}

std::vector<PageFetcher::PageRun> PageFetcher::plan_missing_runs(std::size_t layer_index) const {
  const IndexTable& table = image_->tables.at(layer_index);
  std::vector<PageRun> runs;
  std::uint64_t run_offset = 0;
  for (const std::uint32_t& page_index : table.ordered_pages) {
    if (receipts_.is_supplied({layer_index, page_index})) continue;
    const PageRun run = plan_run(layer_index, {&page_index, 1});
    const std::uint64_t offset =
        get_blob_offset(table.reader, table.reader.find_span_at(run.range.begin));
    // A gap of the margin's size costs about as much as the next run's window.
    if (runs.empty() || offset > runs.back().blob_end + kEstimateMarginBytes ||
        offset - run_offset > kMaxRunBytes) {
      runs.push_back(run);
      run_offset = offset;
    }
    runs.back().range.end = run.range.end;
    runs.back().blob_end = std::max(runs.back().blob_end, run.blob_end);
  }
  return runs;
}

std::vector<PageFetcher::PageRun> PageFetcher::plan_blob_runs(std::size_t layer_index,
                                                              BlobSpool& spool,
                                                              std::uint64_t run_bytes) const {
  const IndexTable& table = image_->tables.at(layer_index);
  const SpanReader& reader = table.reader;
  const auto get_page_offset = [&](std::uint32_t index) {
    return reader.get_page_range(index).begin;
  };
  std::vector<PageRun> runs;
  std::span<const std::uint32_t> pages = table.ordered_pages;
  for (std::size_t first = 0, end = 1; end <= reader.get_span_count(); ++end) {
    const std::uint64_t blob_end = get_blob_offset(reader, end);
    if (blob_end - get_blob_offset(reader, first) < run_bytes && end < reader.get_span_count())
      continue;
    const StreamRange range{reader.get_span_start(std::exchange(first, end)).stream_offset,
                            reader.get_span_start(end).stream_offset};
    const std::size_t page_count =
        std::ranges::lower_bound(pages, range.end, {}, get_page_offset) - pages.begin();
    const std::uint64_t page_end =
        page_count == 0 ? 0 : plan_run(layer_index, pages.first(page_count)).blob_end;
    runs.push_back({layer_index, range, std::max(blob_end, page_end), &spool});
    pages = pages.subspan(page_count);
  }
  return runs;
}

Status PageFetcher::fetch_group(PageId page, bool is_repeated, const FetchControl& control) {
  PageReceipts::Group* const group = receipts_.find_span_group(page);
  // Most neighbours of a rebuilt layer's page are there already.
  const auto is_skipped = [&](std::uint32_t index) {
    return !is_repeated && index != page.page_index &&
           receipts_.is_supplied({page.layer_index, index});
  };
  std::span<const std::uint32_t> pages = group->page_indexes;
  while (is_skipped(pages.front())) pages = pages.subspan(1);
  while (is_skipped(pages.back())) pages = pages.first(pages.size() - 1);
  PageRun run = plan_run(page.layer_index, pages);
  run.is_repeated = is_repeated;
  const auto fetch = [&](const std::function<void()>& report_progress) {
    const auto report_both = [&] {
      report_progress();
      control.report_progress();
    };
    ++context_.index_miss_count;
    return fetch_run(run, {report_both, control.stop_token});
  };
  return context_.pool.run_single_flight(
      {.name = group->name,
       .is_loaded = [&] { return !is_repeated && receipts_.read_receipts({&group, 1}); },
       .load = fetch,
       .stall_timeout = context_.options.stall_timeout,
       .stop_token = control.stop_token,
       .on_holder_progress = control.report_progress});
}

Status PageFetcher::fetch_missing_pages(std::span<const std::size_t> layer_indexes,
                                        const FetchControl& control) {
  receipts_.read_all_receipts();
  std::vector<PageRun> runs;
  for (const std::size_t layer_index : layer_indexes)
    std::ranges::copy(plan_missing_runs(layer_index), std::back_inserter(runs));
  return run_downloads(runs.size(), control, [&](std::size_t step, const FetchControl& own) {
    return fetch_run(runs[step], own);
  });
}

Status PageFetcher::fetch_blob(std::size_t layer_index, BlobSpool& spool,
                               std::span<const std::size_t> absent_indexes,
                               const FetchControl& control) {
  const auto blob_bytes = static_cast<double>(record_->layers[layer_index].blob.size);
  std::vector<double> sizes;
  for (const std::size_t index : absent_indexes)
    sizes.push_back(static_cast<double>(record_->layers[index].blob.size));
  // No layers that load at the same time have more bytes than the largest ones.
  std::ranges::sort(sizes, std::greater());
  sizes.resize(std::min<std::size_t>(sizes.size(), kMaxConcurrentLayerCount));
  const double total_bytes = std::max({std::reduce(sizes.begin(), sizes.end()), blob_bytes, 1.0});
  const auto connection_count =
      1 + static_cast<unsigned>(blob_bytes / total_bytes *
                                static_cast<double>(get_max_connection_count() - sizes.size()));
  // With several runs for each connection, all of them end at about the same time.
  const std::uint64_t run_bytes =
      std::clamp(static_cast<std::uint64_t>(total_bytes / (4 * kMaxConnectionCount)), kMinRunBytes,
                 kMaxRunBytes);
  const std::vector<PageRun> runs = plan_blob_runs(layer_index, spool, run_bytes);
  return run_downloads(
      runs.size(), control,
      [&](std::size_t step, const FetchControl& own) { return fetch_run(runs[step], own); },
      connection_count);
}

Status PageFetcher::fetch_run(const PageRun& run, const FetchControl& control) {
  const SpanReader& reader = image_->tables.at(run.layer_index).reader;
  const registry::Descriptor& blob = record_->layers[run.layer_index].blob;
  const std::vector<registry::ByteRange>& windows = image_->index.layers[run.layer_index].windows;
  const std::size_t span_index = reader.find_span_at(run.range.begin);

  // The window and the span are requested at the same time. Only the span counts as progress,
  // because each attempt during an outage of the layer gets the window again.
  CombinedStopSource window_stop_source(control.stop_token, {});
  std::future<Result<std::string>> window_frame;
  if (span_index > 0 && span_index <= windows.size()) {
    window_frame = std::async([&] {
      return fetch_bytes(image_->index.statement.windows, windows[span_index - 1],
                         {[] {}, window_stop_source.get_token()});
    });
  }
  const auto window = std::make_unique_for_overwrite<Window>();
  const auto get_window = [&]() -> Result<Bytes> {
    if (!window_frame.valid()) return Bytes();
    RACKPOOL_ASSIGN(frame, window_frame.get());
    return decode_window(to_bytes(frame), *window).map([&] { return Bytes(*window); });
  };

  std::uint64_t blob_offset = get_blob_offset(reader, span_index);
  const auto fetch_blob_range = [&](registry::ByteRange range, const registry::BlobSink& sink) {
    const auto spool_and_forward = [&](Bytes bytes) {
      if (run.spool != nullptr) run.spool->write_bytes(blob_offset, bytes);
      blob_offset += bytes.size();
      return sink(bytes);
    };
    return fetch_range(blob, range, spool_and_forward, control);
  };
  MemoryBudget::Charge charge(context_.refetch_memory_budget, record_->tenant);
  const auto charge_memory = [&](std::uint64_t size) {
    return check_not_stopped(control.stop_token).and_then([&] {
      return charge.charge_memory(size);
    });
  };
  Status status = store_pages(run.is_repeated, [&](const FetchedPageSink& sink) {
    return reader.read_pages(
        {run.range, run.blob_end, get_window}, fetch_blob_range,
        [&](std::uint32_t page_index, Bytes page) {
          return sink({run.layer_index, page_index}, page);
        },
        charge_memory);
  });
  window_stop_source.request_stop();
  // The reader requests nothing for a run without pages.
  const std::uint64_t blob_end = std::min(run.blob_end, blob.size);
  if (!status || run.spool == nullptr || blob_offset >= blob_end) return status;
  return fetch_blob_range({blob_offset, blob_end - blob_offset}, [](Bytes) { return Status{}; });
}

}  // namespace rackpool::image
