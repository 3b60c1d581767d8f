// Serving the pages of one layer that the pool has evicted or that are damaged.
//
// A miss refetches the page's whole span into the pool. If the pool cannot keep a span, every read
// would refetch it again. So a span that this node refetches twice in a short time is also written
// to a spill file on the node's disk, which is deleted when it is idle.
#pragma once

#include <chrono>
#include <mutex>

#include "image/layer_provider.h"
#include "image/span_reader.h"

namespace rackpool::image {

// How long a refetch counts as recent, and how long an unused refetcher is kept.
inline constexpr Duration kSpillTimeout = std::chrono::seconds(60);

// Thread-safe.
class Refetcher {
 public:
  Refetcher(Context& context, OpenLayer layer);

  // Fills `output` from `offset` of the page, with the repository and credentials of `record`.
  // `expected` is the chain's record of that page.
  struct Request {
    const ImageRecord& record;
    const ImageLayer& layer;
    std::uint32_t page_index;
    const PageRecord& expected;
    std::uint32_t offset;
    MutableBytes output;
    std::stop_token stop_token;
  };
  [[nodiscard]] Status read_page(const Request& request);

 private:
  [[nodiscard]] Status fetch_span(const Request& request, std::size_t span_index,
                                  const std::function<void()>& report_progress);
  [[nodiscard]] bool was_refetched_recently(std::size_t span_index);
  void spill_page(std::uint32_t page_index, Bytes page);
  [[nodiscard]] bool read_spilled_page(const Request& request);

  Context& context_;
  const OpenLayer layer_;
  const SpanReader reader_;

  std::mutex mutex_;
  std::vector<std::optional<TimePoint>> refetch_times_;
  // A sparse file with page i at offset i * kPageBytes. Set at most once.
  FileDescriptor spill_file_;
  std::vector<bool> is_spilled_;
};

}  // namespace rackpool::image
