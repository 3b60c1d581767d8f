#include "services/mount/prefetch/start_tracer.h"

#include "core/base/waiting.h"
#include "services/image/format/erofs_format.h"

namespace rackpool::mount {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration kRecordingDuration = 60s;
constexpr Duration kPollInterval = 25ms;
constexpr Duration kFirstQuietDuration = 25ms;
// A container that never pauses has its misses stored after this many quiet durations.
constexpr int kMaxQuietDurationCount = 100;
// A trace that covers most of a start is updated at most this often, however many nodes start the
// image, because each update leaves a dead page in the pool.
constexpr std::uint64_t kMinUpdateIntervalSeconds = 10;
constexpr std::uint64_t kReplayedBlocksPerMiss = 4;
// Bounds the memory of a recording.
constexpr std::size_t kMaxMissCount = 4 * kMaxTraceRangeCount;

}  // namespace

void prefetch_blocks(Prefetcher& prefetcher, const Tree& tree, std::span<const BlockRange> ranges) {
  std::vector<PrefetchRange> file_ranges;
  for (const auto& [layer_index, first_block, block_count] : ranges) {
    const image::LayerTree& layer = tree.chain.get_tree().layers[layer_index];
    if (const image::FileRecord* file = layer.find_file(first_block)) {
      file_ranges.push_back({std::to_string(tree.number) + layer.get_path(*file),
                             first_block - file->first_block, block_count});
    }
  }
  prefetcher.prefetch_ranges(file_ranges);
}

void StartTracer::begin_start(std::shared_ptr<const Tree> tree, std::vector<bool> was_layer_cold) {
  const std::scoped_lock lock(mutex_);
  recordings_[tree->number] = {.tree = tree,
                               .start = {.was_layer_cold = std::move(was_layer_cold),
                                         .time_s = static_cast<std::uint64_t>(::time(nullptr))},
                               .end_time = Clock::now() + kRecordingDuration,
                               .quiet_duration = kFirstQuietDuration};
  is_recording_ = true;
  replay_workers_.submit_task([this, tree = std::move(tree)] { replay_trace(*tree); });
  if (!store_thread_.joinable()) {
    store_thread_ = std::jthread(std::bind_front(&StartTracer::store_traces, this));
  }
  recording_added_.notify_one();
}

void StartTracer::cancel_recording(std::uint64_t tree_number) {
  const std::scoped_lock lock(mutex_);
  recordings_.erase(tree_number);
  is_recording_ = !recordings_.empty();
}

void StartTracer::record_misses(const ContainerRoot& root, std::span<const BlockRange> ranges) {
  const std::scoped_lock lock(mutex_);
  const auto entry = recordings_.find(root.tree_number);
  if (entry == recordings_.end()) return;
  Recording& recording = entry->second;
  std::vector<BlockRange>& missed_ranges = recording.start.missed_ranges;
  // A later container misses only what the first did not read, which is no part of every start.
  if (!recording.container_hash) recording.container_hash = root.container_hash;
  if (recording.container_hash != root.container_hash || missed_ranges.size() > kMaxMissCount) {
    return;
  }
  missed_ranges.insert(missed_ranges.end(), ranges.begin(), ranges.end());
  recording.last_miss_time = Clock::now();
  if (!recording.store_deadline) {
    recording.store_deadline = Clock::now() + kMaxQuietDurationCount * recording.quiet_duration;
  }
}

void StartTracer::replay_trace(const Tree& tree) {
  const image::StoredTrace stored = tree.chain.load_trace();
  ReadTrace trace = decode_trace(stored.bytes, tree.chain.get_tree());
  if (stored.is_inherited) trace.update_time_s = 0;
  prefetch_blocks(prefetcher_, tree, trace.replayed_ranges);
  replayed_bytes_ += count_blocks(trace.replayed_ranges) * image::erofs::kBlockBytes;
  const std::scoped_lock lock(mutex_);
  if (const auto entry = recordings_.find(tree.number); entry != recordings_.end()) {
    entry->second.trace = std::make_shared<const ReadTrace>(std::move(trace));
  }
}

void StartTracer::store_traces(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    sleep_unless_stopped(kPollInterval, stop_token);
    std::unique_lock lock(mutex_);
    recording_added_.wait(lock, stop_token, [&] { return !recordings_.empty(); });
    std::vector<Recording> recordings = take_due_recordings();
    lock.unlock();
    for (Recording& recording : recordings) store_trace(recording);
  }
}

std::vector<StartTracer::Recording> StartTracer::take_due_recordings() {
  std::vector<Recording> due_recordings;
  const TimePoint now = Clock::now();
  for (auto& [number, recording] : recordings_) {
    if (recording.trace && recording.store_deadline &&
        now >= std::min({*recording.store_deadline, recording.end_time,
                         recording.last_miss_time + recording.quiet_duration})) {
      due_recordings.push_back(recording);
      recording.store_deadline.reset();
      recording.quiet_duration *= 2;
    }
  }
  std::erase_if(recordings_, [&](const auto& entry) { return now >= entry.second.end_time; });
  is_recording_ = !recordings_.empty();
  return due_recordings;
}

void StartTracer::store_trace(Recording& recording) {
  const ReadTrace& trace = *recording.trace;
  if (recording.start.time_s - trace.update_time_s < kMinUpdateIntervalSeconds &&
      count_blocks(recording.start.missed_ranges) * kReplayedBlocksPerMiss <
          count_blocks(trace.replayed_ranges)) {
    return;
  }
  const image::Chain& chain = recording.tree->chain;
  recording.start.speculative_ranges =
      find_speculative_ranges(recording.start.missed_ranges, chain.get_tree());
  // After a failure, the next first start records the same misses again.
  if (chain.store_trace(encode_trace(update_trace(trace, recording.start), chain.get_tree()))) {
    ++stored_trace_count_;
  }
}

}  // namespace rackpool::mount
