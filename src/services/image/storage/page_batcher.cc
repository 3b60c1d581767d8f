#include "services/image/storage/page_batcher.h"

#include <algorithm>

#include "core/base/errors.h"

namespace rackpool::image {

Status PageBatcher::add_page(std::string_view name, Bytes page, std::uint64_t tag) {
  std::string name_copy(name);
  std::vector page_copy(page.begin(), page.end());
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] { return !status_ || batch_.total_bytes < options_.max_batch_bytes; });
  RACKPOOL_TRY(status_);
  batch_.pages.push_back({std::move(name_copy), std::move(page_copy)});
  batch_.tags.push_back(tag);
  batch_.total_bytes += page.size();
  if (is_thread_starting_ || running_count_ == options_.thread_count ||
      !is_batch_due(running_count_)) {
    return {};
  }
  std::future<Status> task = workers_.submit_task([this] { insert_due_batches(); });
  // A task that has a thread waits for `mutex_`.
  if (task.wait_for(Duration::zero()) == std::future_status::ready) return status_ = task.get();
  ++running_count_;
  is_thread_starting_ = true;
  return {};
}

bool PageBatcher::is_batch_due(unsigned other_count) const {
  return status_ && !batch_.pages.empty() &&
         (other_count == 0 || batch_.total_bytes >= options_.max_batch_bytes / 2);
}

void PageBatcher::insert_due_batches() {
  std::unique_lock lock(mutex_);
  is_thread_starting_ = false;
  while (is_batch_due(running_count_ - 1)) {
    const Batch batch = std::exchange(batch_, {});
    lock.unlock();
    condition_.notify_all();
    const Result<std::uint64_t> refused_count =
        catch_exceptions([&] { return insert_batch(batch); });
    lock.lock();
    refused_count_ += refused_count.value_or(0);
    if (status_ && !refused_count) status_ = tl::unexpected(refused_count.error());
  }
  --running_count_;
  condition_.notify_all();
}

Result<std::uint64_t> PageBatcher::insert_batch(const Batch& batch) {
  std::vector<PageWrite> writes;
  writes.reserve(batch.pages.size());
  for (const auto& [name, bytes] : batch.pages)
    writes.push_back({make_shared_key(name), bytes, options_.hint});
  RACKPOOL_ASSIGN(refused_count, pool_.insert_pages(writes));
  if (options_.on_batch) RACKPOOL_TRY(options_.on_batch(writes, batch.tags));
  return refused_count;
}

Result<std::uint64_t> PageBatcher::finish() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] { return running_count_ == 0; });
  return status_.map([&] { return refused_count_; });
}

}  // namespace rackpool::image
