#include "services/mount/prefetch/read_ahead_recovery.h"

#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "services/image/format/erofs_format.h"
#include "services/mount/prefetch/start_tracer.h"

namespace rackpool::mount {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using image::erofs::kBlockBytes;

// Of each queue. Further failures are not repeated.
constexpr std::size_t kMaxRangeCount = 4 * kMaxTraceRangeCount;
// Failures come in bursts, which share a message and a fetch.
constexpr Duration kMinStepInterval = 2ms;
constexpr Duration kRejoinPollInterval = 100ms;
// A start no longer needs a range that is this old.
constexpr Duration kMaxAge = 2min;
constexpr Duration kMaxFetchTimeout = 10s;
constexpr std::uint32_t kFirstWindowBlockCount = (1 << 20) / kBlockBytes;
constexpr std::uint32_t kMaxFetchBlockCount = (1 << 20) / kBlockBytes;
constexpr std::size_t kMaxLayerTaskCount = 8;
constexpr unsigned kMaxTaskCount = 2 * kMaxLayerTaskCount;

// Extends the last of `ranges` if `range` continues it in the same file.
void append_range(std::deque<FailedRange>& ranges, const FailedRange& range,
                  const image::FileRecord& file) {
  if (!ranges.empty() && range.first_block != file.first_block) {
    FailedRange& last = ranges.back();
    if (last.layer_number == range.layer_number &&
        last.first_block + last.block_count == range.first_block &&
        last.block_count + range.block_count <= kMaxFetchBlockCount) {
      last.block_count += range.block_count;
      return;
    }
  }
  if (ranges.size() < kMaxRangeCount) ranges.push_back(range);
}

// A lookup of an absent page succeeds too.
bool is_pool_reachable(const ServedLayer& layer, const FailedRange& range) {
  const LayerUser& user = layer.get_any_user();
  std::array<std::byte, 1> output{};
  image::Chain::CachedRead read{
      &user.tree->chain,
      {user.layer_index, std::uint64_t{range.first_block} * kBlockBytes, output}};
  image::Chain::read_cached_batch({&read, 1});
  return !read.is_pool_unreachable;
}

}  // namespace

ReadAheadRecovery::ReadAheadRecovery(Prefetcher& prefetcher, const ServedLayers& layers)
    : prefetcher_(prefetcher),
      layers_(layers),
      fetch_timeout_(std::min(layers.get_retry_timeout() / 2, kMaxFetchTimeout)),
      fetch_workers_(kMaxTaskCount) {}

void ReadAheadRecovery::record_failure(const FailedRange& range) {
  const std::scoped_lock lock(mutex_);
  // At the thread limit, a later failure starts the thread.
  if (!thread_.joinable() &&
      !start_thread(thread_, std::bind_front(&ReadAheadRecovery::run_steps, this))) {
    return;
  }
  if (new_ranges_.size() < kMaxRangeCount) new_ranges_.push_back(range);
  if (!std::exchange(has_changed_, true)) state_changed_.notify_one();
}

void ReadAheadRecovery::record_miss(std::uint64_t tree_number, std::uint64_t layer_number,
                                    std::uint32_t block) {
  const std::scoped_lock lock(mutex_);
  const auto entry = absent_ranges_.find(layer_number);
  if (entry == absent_ranges_.end() || !boost::icl::contains(entry->second.blocks, block)) return;
  AbsentRanges& layer = entry->second;
  layer.tree_number = tree_number;
  layer.window_block_count = std::clamp<std::uint64_t>(2 * layer.window_block_count,
                                                       kFirstWindowBlockCount, kMaxTraceBlockCount);
  layer.time = Clock::now();
  if (!std::exchange(has_changed_, true)) state_changed_.notify_one();
}

void ReadAheadRecovery::run_steps(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    sleep_unless_stopped(kMinStepInterval, stop_token);
    std::unique_lock lock(mutex_);
    has_changed_ = false;
    const auto is_old = [now = Clock::now()](const auto& item) {
      return now - item.time >= kMaxAge;
    };
    std::erase_if(unreachable_ranges_, is_old);
    std::erase_if(absent_ranges_, [&](const auto& entry) {
      return entry.second.task_count == 0 && is_old(entry.second);
    });
    discard_new_ranges(lock);
    has_absent_ranges_ = !absent_ranges_.empty();
    repeat_unreachable_ranges(lock);
    for (auto& [number, layer] : absent_ranges_) start_fetches(layer, stop_token);
    state_changed_.wait_for(lock, stop_token,
                            unreachable_ranges_.empty() ? kMaxAge : kRejoinPollInterval,
                            [&] { return has_changed_; });
  }
}

void ReadAheadRecovery::discard_new_ranges(std::unique_lock<std::mutex>& lock) {
  const std::deque<FailedRange> new_ranges = std::exchange(new_ranges_, {});
  lock.unlock();
  std::vector<std::pair<FailedRange, image::FileRecord>> file_ranges;
  std::vector<PrefetchRange> discarded_ranges;
  for (const FailedRange& range : new_ranges) {
    const std::shared_ptr<const ServedLayer> layer = layers_.find_layer(range.layer_number);
    const auto file = layer ? layer->get_tree().find_file(range.first_block) : std::nullopt;
    if (!file) continue;
    file_ranges.emplace_back(range, *file);
    discarded_ranges.push_back(make_prefetch_range(range.layer_number, layer->get_tree(), *file,
                                                   range.first_block, range.block_count));
  }
  prefetcher_.discard_ranges(discarded_ranges);
  lock.lock();
  for (const auto& [range, file] : file_ranges) {
    if (range.was_pool_unreachable) {
      append_range(unreachable_ranges_, range, file);
      continue;
    }
    AbsentRanges& layer = absent_ranges_[range.layer_number];
    const auto blocks = BlockSet::interval_type::right_open(range.first_block,
                                                            range.first_block + range.block_count);
    if (boost::icl::contains(layer.blocks, blocks)) continue;
    layer.blocks += blocks;
    layer.time = range.time;
    append_range(layer.ranges, range, file);
  }
}

// Only this thread uses `unreachable_ranges_`.
void ReadAheadRecovery::repeat_unreachable_ranges(std::unique_lock<std::mutex>& lock) {
  lock.unlock();
  while (!unreachable_ranges_.empty()) {
    const FailedRange& range = unreachable_ranges_.front();
    const std::shared_ptr<const ServedLayer> layer = layers_.find_layer(range.layer_number);
    if (layer) {
      if (is_pool_reachable(*layer, range)) prefetch_ranges(std::exchange(unreachable_ranges_, {}));
      break;
    }
    unreachable_ranges_.pop_front();
  }
  lock.lock();
}

void ReadAheadRecovery::start_fetches(AbsentRanges& layer, const std::stop_token& stop_token) {
  while (!layer.ranges.empty() && layer.task_count < kMaxLayerTaskCount &&
         layer.fetched_block_count < layer.window_block_count) {
    const FailedRange range = layer.ranges.front();
    layer.ranges.pop_front();
    layer.fetched_block_count += range.block_count;
    const auto fetch = [this, tree_number = layer.tree_number, range,
                        stop_token]() -> Result<bool> {
      return fetch_range(tree_number, range, stop_token);
    };
    const std::future<Status> task = fetch_workers_.submit_task([this, &layer, fetch] {
      const bool is_fetched = catch_exceptions(fetch).value_or(false);
      const std::scoped_lock lock(mutex_);
      --layer.task_count;
      if (!is_fetched) layer.window_block_count = layer.fetched_block_count = 0;
      has_changed_ = true;
      state_changed_.notify_one();
    });
    // The task needs `mutex_`, so it has ended only if the pool has no thread to run it.
    if (task.wait_for(0s) != std::future_status::ready) ++layer.task_count;
  }
}

bool ReadAheadRecovery::fetch_range(std::uint64_t tree_number, const FailedRange& range,
                                    const std::stop_token& stop_token) {
  const std::shared_ptr<const ServedLayer> layer = layers_.find_layer(range.layer_number);
  const LayerUser* const user = layer ? layer->find_user(tree_number) : nullptr;
  // A fill downloads the whole layer in its own order.
  if (user == nullptr || user->tree->chain.is_filling()) return false;
  const TimePoint start_time = Clock::now();
  const auto is_needed = [&] {
    return !stop_token.stop_requested() && Clock::now() - start_time < fetch_timeout_ &&
           layers_.find_layer(range.layer_number) != nullptr;
  };
  std::vector<std::byte> output(std::size_t{range.block_count} * kBlockBytes);
  const std::uint64_t offset = std::uint64_t{range.first_block} * kBlockBytes;
  if (!is_needed() ||
      !user->tree->chain.read({user->layer_index, offset, output}, start_time, is_needed)) {
    return false;
  }
  prefetch_ranges({range});
  return true;
}

void ReadAheadRecovery::prefetch_ranges(const std::deque<FailedRange>& ranges) {
  // By tree number. Each keeps the order of its failures, which is that of its trace.
  std::map<std::uint64_t, std::pair<std::shared_ptr<const Tree>, std::vector<BlockRange>>> trees;
  for (const FailedRange& range : ranges) {
    const std::shared_ptr<const ServedLayer> layer = layers_.find_layer(range.layer_number);
    if (!layer) continue;
    const LayerUser& user = layer->users.back();
    auto& [tree, block_ranges] = trees[user.tree->number];
    tree = user.tree;
    block_ranges.push_back({user.layer_index, range.first_block, range.block_count});
  }
  for (const auto& [number, entry] : trees)
    prefetch_blocks(prefetcher_, *entry.first, entry.second);
}

}  // namespace rackpool::mount
