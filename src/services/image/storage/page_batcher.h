// Inserts a stream of pages in batches. A page waits for no later one: a batch is whatever has
// arrived during the previous insert.
#pragma once

#include "services/image/storage/pool_access.h"
#include "services/support/channel.h"

namespace rackpool::image {

// One thread uses it. The destructor waits until every page is inserted, unless an insert fails.
class PageBatcher {
 public:
  struct Options {
    PlacementHint hint;
    // Other threads call it with each inserted batch, and the `tag` of each of its pages.
    // Optional.
    std::function<Status(std::span<const PageWrite>, std::span<const std::uint64_t>)> on_batch;
    // The pages in memory are at most one batch for each thread, and one more.
    std::size_t max_batch_bytes = 4 << 20;
    unsigned thread_count = 4;
  };

  PageBatcher(PoolAccess& pool, Options options) : pool_(pool), options_(std::move(options)) {}

  // Copies `name` and `page`, which is in the shared namespace. It may return the error of an
  // earlier page.
  [[nodiscard]] Status add_page(std::string_view name, Bytes page, std::uint64_t tag = 0);
  // Returns how many pages the pool has refused.
  [[nodiscard]] Result<std::uint64_t> finish();

 private:
  struct Page {
    std::string name;
    std::vector<std::byte> bytes;
  };
  struct Batch {
    std::vector<Page> pages;
    std::vector<std::uint64_t> tags;
    std::size_t total_bytes = 0;
  };

  // Whether a thread should take `batch_` while `other_count` others are running. Requires
  // `mutex_`.
  [[nodiscard]] bool is_batch_due(unsigned other_count) const;
  void insert_due_batches();
  [[nodiscard]] Result<std::uint64_t> insert_batch(const Batch& batch);

  PoolAccess& pool_;
  const Options options_;
  std::mutex mutex_;
  // Notified when a thread takes `batch_`, and when it ends.
  std::condition_variable condition_;
  Batch batch_;
  unsigned running_count_ = 0;
  // Whether one of the running threads has yet to look at `batch_`.
  bool is_thread_starting_ = false;
  Status status_;
  std::uint64_t refused_count_ = 0;
  WorkerPool workers_{options_.thread_count};
};

}  // namespace rackpool::image
