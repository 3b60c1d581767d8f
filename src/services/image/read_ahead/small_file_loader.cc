#include "services/image/read_ahead/small_file_loader.h"

#include <algorithm>

#include "core/base/cgroup_limit.h"
#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/page_cache/page_batch.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A batch waits for this much credit, and takes no more.
constexpr std::uint64_t kBatchBytes = 4 << 20;
// The loaded pages take at most this fraction of the memory that the machine or the cgroup has
// left.
constexpr std::uint64_t kAvailableMemoryDivisor = 16;
// The load pauses once the program has read no small file for this long.
constexpr Duration kActiveDuration = 500ms;
// After this long, the next read begins a new burst.
constexpr Duration kBurstTimeout = 10s;

}  // namespace

std::vector<SmallFilePage> list_small_file_pages(const FileTree& tree) {
  // The bytes and the count of each page's files, by its layer index and page index.
  std::unordered_map<std::uint64_t, std::pair<std::uint64_t, std::uint32_t>> totals;
  for (const std::uint32_t layer_index : tree.list_mounted_layers()) {
    // A prediction can do without the files of a damaged table.
    for (const FileRecord& file :
         tree.layers[layer_index].read_files().value_or(std::vector<FileRecord>())) {
      if (file.size == 0 || file.size > kPageBytes) continue;
      auto& [bytes, count] = totals[std::uint64_t{file.layer_index} << 32 | file.first_page];
      bytes += file.size;
      ++count;
    }
  }
  std::vector<SmallFilePage> pages;
  pages.reserve(totals.size());
  for (const auto& [key, total] : totals) {
    pages.push_back({static_cast<std::uint32_t>(key >> 32), static_cast<std::uint32_t>(key),
                     static_cast<std::uint32_t>(total.first / total.second)});
  }
  std::ranges::sort(pages, {}, [](const SmallFilePage& page) {
    return std::tuple(page.bytes_per_file, page.layer_index, page.page_index);
  });
  return pages;
}

void SmallFileProgress::record_replay(std::size_t range_count) {
  const std::scoped_lock lock(mutex_);
  min_miss_count_ = std::max(kMinMissCount, range_count / 4);
}

void SmallFileLoader::record_read(SmallFileProgress& progress, const FileTree& tree,
                                  bool has_taken_round_trip, std::size_t link_bytes) {
  const TimePoint now = Clock::now();
  std::unique_lock lock(progress.mutex_);
  SmallFileProgress::Burst& burst = progress.burst_;
  if (now - std::exchange(progress.read_time_, now) > kBurstTimeout && progress.task_count_ == 0)
    burst = {};
  burst.miss_count += has_taken_round_trip ? 1 : 0;
  const bool has_begun = burst.miss_count >= progress.min_miss_count_;
  // The rest is left to the predictions of misses.
  if (has_taken_round_trip || has_begun) burst.credit_bytes += link_bytes / 2;
  if (!has_begun || burst.has_ended || burst.credit_bytes < kBatchBytes ||
      progress.task_count_ >= (burst.pages ? kMaxTaskCount : 1)) {
    return;
  }
  ++progress.task_count_;
  ++task_count_;
  lock.unlock();
  const auto end_task = [this, state = progress.shared_from_this()](bool has_failed) {
    const std::scoped_lock task_lock(state->mutex_);
    state->burst_.has_ended |= has_failed;
    --state->task_count_;
    --task_count_;
  };
  std::future<Status> task = workers_.submit_task([this, &progress, tree, end_task] {
    end_task(!catch_exceptions([&] { run_task(progress, tree); }));
  });
  // At the thread limit, the task has failed without running.
  if (task.wait_for(0s) == std::future_status::ready && !task.get()) end_task(true);
}

void SmallFileLoader::run_task(SmallFileProgress& progress, const FileTree& tree) {
  std::unique_lock lock(progress.mutex_);
  SmallFileProgress::Burst& burst = progress.burst_;
  if (!burst.pages) {
    lock.unlock();
    auto pages = std::make_unique<const std::vector<SmallFilePage>>(list_small_file_pages(tree));
    // The batches in flight, with their overhead, still fit the buffer.
    const std::uint64_t max_bytes = std::min<std::uint64_t>(
        ReadAheadBuffer::kCapacityBytes[static_cast<std::size_t>(PredictionKind::small_file)] -
            (kMaxTaskCount + 1) * kBatchBytes,
        read_available_memory_bytes(MemoryHeadroom::full) / kAvailableMemoryDivisor);
    lock.lock();
    burst.pages = std::move(pages);
    burst.max_bytes = max_bytes;
  }
  while (!burst.has_ended && burst.credit_bytes >= kBatchBytes &&
         Clock::now() - progress.read_time_ < kActiveDuration) {
    const std::vector<PageRecord> pages = take_pages(progress, tree);
    lock.unlock();
    const Status status = load_pages(pages);
    lock.lock();
    // A fenced node continues after its rejoin, with the credit of later reads.
    if (!status) burst.credit_bytes = 0;
  }
  if (burst.has_ended) burst.pages = std::make_unique<const std::vector<SmallFilePage>>();
}

std::vector<PageRecord> SmallFileLoader::take_pages(SmallFileProgress& progress,
                                                    const FileTree& tree) {
  SmallFileProgress::Burst& burst = progress.burst_;
  std::vector<PageRecord> pages;
  std::uint64_t total_bytes = 0;
  // The buffer would make room by removing the pages with the smallest files.
  const bool has_space = buffer_.get_used_bytes(PredictionKind::small_file) < burst.max_bytes;
  while (has_space && burst.next_index < burst.pages->size() &&
         total_bytes + kPageBytes <= kBatchBytes && pages.size() < page_cache::kMaxLargeBatchSize) {
    const SmallFilePage& page = (*burst.pages)[burst.next_index++];
    const Result<PageRecord> record = tree.read_page(page.layer_index, page.page_index);
    if (!record || record->size > kPageBytes || buffer_.has_page(record->digest)) continue;
    pages.push_back(*record);
    total_bytes += record->size;
  }
  burst.credit_bytes -= total_bytes;
  burst.has_ended = pages.empty();
  return pages;
}

Status SmallFileLoader::load_pages(std::span<const PageRecord> pages) {
  if (pages.empty()) return {};
  std::vector<std::unique_ptr<std::byte[]>> outputs;
  std::vector<Lookup> lookups;
  for (const PageRecord& page : pages) {
    // The zeroing takes the page faults, outside the read section.
    outputs.push_back(std::make_unique<std::byte[]>(page.size));
    lookups.push_back({make_content_key(page.digest), {outputs.back().get(), page.size}});
  }
  RACKPOOL_TRY(pool_.run_once([&](Session& session) {
    return page_cache::read_pages_in_bulk(session, lookups, page_cache::PageAccess::probe)
        .map([](std::size_t) {});
  }));
  for (std::size_t index = 0; index < pages.size(); ++index) {
    if (!is_page_hit(lookups[index])) continue;
    buffer_.add_page(pages[index], PredictionKind::small_file, std::move(outputs[index]));
    loaded_bytes_ += pages[index].size;
  }
  return {};
}

}  // namespace rackpool::image
