// Downloading the pages of an indexed image, from its start pack and from ranges of its layers.
//
// Every request goes to the image's own repository, with its own tenant's credentials. A page
// enters the pool and gets its receipt only after it has matched its digest.
#pragma once

#include "services/image/fill/blob_spool.h"
#include "services/image/fill/fetch_control.h"
#include "services/image/fill/page_receipts.h"
#include "services/image/pull/layer_source.h"
#include "services/image/refetch/page_buffer.h"

namespace rackpool::image {

// Returns the tenant's current credentials for `layer_index` of `record`.
[[nodiscard]] LayerSource find_current_source(const Catalog& catalog, const RecordPointer& record,
                                              std::size_t layer_index);

// Thread-safe. `context` and `page_buffer` must outlive it.
class PageFetcher {
 public:
  PageFetcher(Context& context, PageBuffer& page_buffer, RecordPointer record,
              std::shared_ptr<const IndexedImage> image);

  [[nodiscard]] const IndexedImage& get_image() const { return *image_; }
  [[nodiscard]] PageReceipts& get_receipts() { return receipts_; }
  [[nodiscard]] std::uint64_t get_fetched_bytes() const { return fetched_bytes_; }

  // Records those of the image's pages that are in `tenant_pages` and in the pool. Returns the
  // layers for which that saves enough of the download to rebuild them.
  [[nodiscard]] Result<std::set<std::size_t>> reuse_pages(const DigestSet& tenant_pages);

  // Fills `output` from `offset` and returns true if the page is supplied and at hand.
  [[nodiscard]] Result<bool> read_page(PageId page, std::uint32_t offset, MutableBytes output);

  // Fetches the frames of the start pack that have a page without a receipt. A frame of
  // `rebuilt_layers` that has few such pages is replaced by their spans.
  [[nodiscard]] Status fetch_pack(const std::set<std::size_t>& rebuilt_layers,
                                  const FetchControl& control);
  // Fetches the span group of `page`, which is no hole. With `is_repeated`, the pool has not kept
  // the page, so the node's page buffer gets it too.
  [[nodiscard]] Status fetch_group(PageId page, bool is_repeated, const FetchControl& control);
  // Fetches the pages of `layer_indexes` that are not supplied.
  [[nodiscard]] Status fetch_missing_pages(std::span<const std::size_t> layer_indexes,
                                           const FetchControl& control);
  // Fetches the layer's pages, and its whole blob into `spool`. It shares the connections with the
  // calls for other layers of `absent_indexes`, in proportion to their sizes.
  [[nodiscard]] Status fetch_blob(std::size_t layer_index, BlobSpool& spool,
                                  std::span<const std::size_t> absent_indexes,
                                  const FetchControl& control);
  // Returns a range of one of the index's blobs.
  [[nodiscard]] Result<std::string> fetch_bytes(const registry::Descriptor& blob,
                                                registry::ByteRange range,
                                                const FetchControl& control);

 private:
  using FetchedPageSink = std::function<Status(PageId, Bytes)>;

  // One request for consecutive pages of a layer.
  struct PageRun {
    std::size_t layer_index = 0;
    // As in SpanReader::PageRequest.
    StreamRange range;
    std::uint64_t blob_end = 0;
    // If set, it receives at least the blob's bytes from the run's first span to `blob_end`.
    BlobSpool* spool = nullptr;
    bool is_repeated = false;
  };

  // `pages` is a part of IndexTable::ordered_pages, and not empty.
  [[nodiscard]] PageRun plan_run(std::size_t layer_index,
                                 std::span<const std::uint32_t> pages) const;
  [[nodiscard]] std::vector<PageRun> plan_missing_runs(std::size_t layer_index) const;
  [[nodiscard]] std::vector<PageRun> plan_blob_runs(std::size_t layer_index, BlobSpool& spool,
                                                    std::uint64_t run_bytes) const;
  [[nodiscard]] Status fetch_run(const PageRun& run, const FetchControl& control);
  [[nodiscard]] Status fetch_frames(std::span<const PackFrame> frames, const FetchControl& control);
  [[nodiscard]] Status fetch_range(const registry::Descriptor& blob, registry::ByteRange range,
                                   const registry::BlobSink& sink, const FetchControl& control);
  // Stores the pages that `read_pages` passes to its argument.
  [[nodiscard]] Status store_pages(bool is_repeated,
                                   const std::function<Status(const FetchedPageSink&)>& read_pages);
  void protect_pages(std::span<const PageId> pages);
  [[nodiscard]] Status record_pages(std::span<const PageId> pages);
  [[nodiscard]] const PageRecord& get_page(PageId page) const;

  Context& context_;
  PageBuffer& page_buffer_;
  const RecordPointer record_;
  const std::shared_ptr<const IndexedImage> image_;
  PageReceipts receipts_{context_.pool, *record_, *image_};
  // As LayerProvider::protect_pages chooses it.
  Duration use_age_{};
  std::atomic<std::uint64_t> protected_bytes_{0};
  std::atomic<std::uint64_t> fetched_bytes_{0};
  std::atomic<bool> ignores_ranges_{false};
  // As in LayerSource::try_credentials.
  std::atomic<bool> needs_helper_{false};
};

}  // namespace rackpool::image
