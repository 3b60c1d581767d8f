// Which pages of an image's provisional layers its tenant may read.
//
// A page's key is the digest of its bytes in the whole rack, and an index can name any digest. So a
// page counts as supplied only after one of these:
//
// 1. The image's repository has sent bytes with its digest, for the tenant's credentials.
// 2. A verified layer of the tenant has it.
//
// The pages form groups: the frames of the start pack, and runs of spans. Once all pages of a group
// are supplied, a receipt in the pool tells the other nodes. Its name has the tenant, the
// repository and the index, and its loss costs only a download.
#pragma once

#include <deque>

#include "services/image/fill/indexed_image.h"

namespace rackpool::image {

// A page of an element of IndexedImage::tables.
struct PageId {
  std::size_t layer_index = 0;
  std::uint32_t page_index = 0;
};

// Thread-safe. `pool` and `image` must outlive it.
class PageReceipts {
 public:
  struct Group {
    // Of its receipt and its load lock.
    std::string name;
    // Of a run of spans: a part of IndexTable::ordered_pages.
    std::span<const std::uint32_t> page_indexes;
    // Indexes into `is_supplied_`.
    std::vector<std::uint32_t> digest_indexes;
    // That many of the first `digest_indexes` are known to be supplied.
    std::atomic<std::size_t> supplied_count{0};
    std::atomic<bool> has_receipt{false};
  };

  PageReceipts(PoolAccess& pool, const ImageRecord& record, const IndexedImage& image);

  // Does not access the pool.
  [[nodiscard]] bool is_supplied(PageId page) const { return is_supplied_[get_digest_index(page)]; }
  // As `is_supplied`, after a lookup of the page's receipts. It never waits for a rejoin.
  [[nodiscard]] bool check_supplied(PageId page);
  // Looks up the receipts of `groups`, and returns whether all exist.
  bool read_receipts(std::span<Group* const> groups);
  void read_all_receipts();

  // The caller has established rule 1 or 2, and has offered the page to the pool.
  // Returns how many receipts the pool has refused.
  [[nodiscard]] Result<std::uint64_t> record_pages(std::span<const PageId> pages);

  // These two return null if the page has no such group.
  [[nodiscard]] Group* find_span_group(PageId page) const;
  [[nodiscard]] Group* find_pack_group(PageId page) const;
  // Returns the bytes of the distinct pages that this node does not know to be supplied.
  [[nodiscard]] std::uint64_t get_missing_bytes() const { return missing_bytes_; }

 private:
  struct PageEntry {
    std::uint32_t digest_index = 0;
    Group* span_group = nullptr;
  };

  [[nodiscard]] std::uint32_t get_digest_index(PageId page) const {
    return pages_.at(page.layer_index).at(page.page_index).digest_index;
  }
  void add_span_groups(const std::string& name, std::size_t layer_index, const IndexTable& table);
  void set_supplied(std::uint32_t digest_index);
  [[nodiscard]] bool is_complete(Group& group);

  PoolAccess& pool_;
  std::deque<Group> groups_;
  // By layer index and page index.
  std::map<std::size_t, std::vector<PageEntry>> pages_;
  // These three have one element for each distinct digest.
  std::vector<std::uint32_t> page_sizes_;
  std::vector<Group*> pack_groups_;
  std::vector<std::atomic<bool>> is_supplied_;
  std::atomic<std::uint64_t> missing_bytes_{0};
};

}  // namespace rackpool::image
