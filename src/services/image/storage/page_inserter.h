// Inserting a sequence of pages from several threads, so that their round trips overlap.
#pragma once

#include "core/base/errors.h"
#include "services/image/storage/pool_access.h"
#include "services/support/channel.h"

namespace rackpool::image {

// Not thread-safe.
class PageInserter {
 public:
  explicit PageInserter(PoolAccess& pool, PlacementHint hint = {}) : pool_(pool), hint_(hint) {}

  // Copies `name` and `page`. The page is in the shared namespace. If the pool refuses it, another
  // thread passes it to `on_refusal`, which is optional.
  [[nodiscard]] Status add_page(std::string_view name, Bytes page,
                                std::function<void(Bytes, InsertOutcome)> on_refusal = {}) {
    pending_.push_back(workers_.submit_task([this, name = std::string(name),
                                             bytes = std::vector(page.begin(), page.end()),
                                             on_refusal = std::move(on_refusal)] {
      auto outcome = pool_.try_insert_page(make_shared_key(name), bytes, hint_);
      if (outcome && *outcome != InsertOutcome::stored && on_refusal) on_refusal(bytes, *outcome);
      return outcome;
    }));
    return wait_for_pages(2 * kThreadCount);
  }

  // Returns how many pages did not fit in the pool.
  [[nodiscard]] Result<std::uint64_t> finish() {
    return wait_for_pages(0).map([&] { return uncached_count_; });
  }

 private:
  static constexpr unsigned kThreadCount = 8;

  Status wait_for_pages(std::size_t max_pending_count) {
    for (; pending_.size() > max_pending_count; pending_.pop_front()) {
      RACKPOOL_ASSIGN(outcome, pending_.front().get());
      if (outcome != InsertOutcome::stored) ++uncached_count_;
    }
    return {};
  }

  PoolAccess& pool_;
  const PlacementHint hint_;
  std::deque<std::future<Result<InsertOutcome>>> pending_;
  std::uint64_t uncached_count_ = 0;
  WorkerPool workers_{kThreadCount};
};

}  // namespace rackpool::image
