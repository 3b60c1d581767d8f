// The latest pages that neither the pool nor the disk can keep. Without them, a node in that
// state would fetch a whole span for each page that it reads.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "services/image/format/table_format.h"

namespace rackpool::image {

// Thread-safe.
class PageBuffer {
 public:
  void add_page(const Digest& digest, Bytes page) {
    const std::lock_guard lock(mutex_);
    if (pages_.try_emplace(digest, page.begin(), page.end()).second) digests_.push_back(digest);
    if (digests_.size() <= kMaxPageCount) return;
    pages_.erase(digests_.front());
    digests_.pop_front();
  }

  // Returns no bytes if the page is absent.
  [[nodiscard]] std::vector<std::byte> find_page(const Digest& digest) const {
    const std::lock_guard lock(mutex_);
    const auto entry = pages_.find(digest);
    return entry == pages_.end() ? std::vector<std::byte>() : entry->second;
  }

  void erase_pages() {
    const std::lock_guard lock(mutex_);
    pages_.clear();
    digests_.clear();
  }

 private:
  // 32 spans of the default size.
  static constexpr std::size_t kMaxPageCount = (256 << 20) / kPageBytes;

  mutable std::mutex mutex_;
  std::map<Digest, std::vector<std::byte>> pages_;
  // The keys of `pages_`, oldest first.
  std::deque<Digest> digests_;
};

}  // namespace rackpool::image
