#include "image/refetcher.h"

#include <sys/statvfs.h>

#include <algorithm>

#include "base/errors.h"
#include "image/page_inserter.h"

namespace rackpool::image {

namespace {

// Tables and the containers' writable layers need the rest of the file system more.
bool has_space_for_spill(int descriptor) {
  struct statvfs status{};
  return ::fstatvfs(descriptor, &status) == 0 && status.f_bavail > status.f_blocks / 10;
}

}  // namespace

Refetcher::Refetcher(Context& context, OpenLayer layer)
    : context_(context),
      layer_(std::move(layer)),
      reader_(layer_.table),
      refetch_times_(reader_.get_span_count()),
      is_spilled_(layer_.table.shared.pages.size()) {}

Status Refetcher::read_page(const Request& request) {
  const auto pages = layer_.table.shared.pages;
  if (request.page_index >= pages.size() ||
      pages[request.page_index].digest != request.expected.digest ||
      !is_range_inside(request.offset, request.output.size(), pages[request.page_index].size)) {
    return make_error(
        ErrorCode::corrupt,
        concatenate("the tree and the layer table disagree on page ", request.page_index));
  }
  const Key key = make_content_key(request.expected.digest);
  const auto span_index = reader_.find_span(request.page_index);
  if (!span_index) {
    const std::vector<std::byte> zeros(pages[request.page_index].size);
    if (registry::compute_digest(zeros) != request.expected.digest) {
      return make_error(ErrorCode::corrupt, "the layer table has a page without a location");
    }
    std::ranges::fill(request.output, std::byte{0});
    return context_.pool.insert_page(key, zeros).map([](bool) {});
  }

  const auto read_loaded_page = [&]() -> Result<bool> {
    if (read_spilled_page(request)) return true;
    return context_.pool.probe_page(key, request.offset, request.output);
  };
  // An earlier miss of the same read may have fetched the page.
  RACKPOOL_ASSIGN(is_loaded, read_loaded_page());
  if (is_loaded) return {};
  return context_.pool.run_single_flight(
      {.name = make_name("span", {request.record.reference.repository.to_string(),
                                  request.layer.blob.digest.to_hex(), std::to_string(*span_index)}),
       .is_loaded = read_loaded_page,
       .load =
           [&](const auto& report_progress) {
             return fetch_span(request, *span_index, report_progress);
           },
       .stall_timeout = context_.options.stall_timeout,
       .stop_token = request.stop_token});
}

Status Refetcher::fetch_span(const Request& request, std::size_t span_index,
                             const std::function<void()>& report_progress) {
  const auto fetch_range = [&](registry::ByteRange range, const registry::BlobSink& sink) {
    const auto forward_bytes = [&](Bytes bytes) {
      report_progress();
      return sink(bytes);
    };
    return context_.client.stream_blob_range(request.record.reference.repository,
                                             request.record.keychain, request.layer.blob, range,
                                             forward_bytes, request.stop_token);
  };
  const bool should_spill = was_refetched_recently(span_index);
  PageInserter inserter(context_.pool);
  const auto store_page = [&](std::uint32_t page_index, Bytes page) -> Status {
    const Key key = make_content_key(layer_.table.shared.pages[page_index].digest);
    if (should_spill) spill_page(page_index, page);
    if (page_index == request.page_index) {
      std::ranges::copy(page.subspan(request.offset, request.output.size()),
                        request.output.begin());
    }
    return inserter.add_page(key.name, page);
  };
  RACKPOOL_TRY(reader_.read_span(span_index, fetch_range, store_page));
  RACKPOOL_ASSIGN(uncached_count, inserter.finish());
  context_.uncached_page_count += uncached_count;
  ++context_.refetch_count;
  const std::lock_guard lock(mutex_);
  refetch_times_[span_index] = std::chrono::steady_clock::now();
  return {};
}

bool Refetcher::was_refetched_recently(std::size_t span_index) {
  const std::lock_guard lock(mutex_);
  const auto time = refetch_times_[span_index];
  return time && std::chrono::steady_clock::now() - *time < kSpillTimeout;
}

void Refetcher::spill_page(std::uint32_t page_index, Bytes page) {
  // The spill file is only a cache, so a failure to write it is not an error.
  const std::lock_guard lock(mutex_);
  if (!spill_file_) {
    auto file = create_unnamed_file(context_.options.directory);
    if (!file) return;
    spill_file_ = std::move(*file);
  }
  if (is_spilled_[page_index] || !has_space_for_spill(spill_file_.get())) return;
  is_spilled_[page_index] =
      write_at_offset(spill_file_.get(), std::uint64_t{page_index} * kPageBytes, page).has_value();
}

bool Refetcher::read_spilled_page(const Request& request) {
  if (const std::lock_guard lock(mutex_); !is_spilled_[request.page_index]) return false;
  const off_t offset = off_t{request.page_index} * kPageBytes + request.offset;
  return ::pread(spill_file_.get(), request.output.data(), request.output.size(), offset) ==
         std::ssize(request.output);
}

}  // namespace rackpool::image
