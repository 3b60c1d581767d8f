#include "services/mount/prefetch/start_tracer.h"

#include "core/base/parallel.h"
#include "services/image/format/erofs_format.h"
#include "services/mount/prefetch/path_lookup.h"

namespace rackpool::mount {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A pod's main container can start long after its init containers.
constexpr Duration kTreeRecordingDuration = 10min;
constexpr Duration kContainerRecordingDuration = 60s;
constexpr std::size_t kMaxContainerCount = 8;
constexpr Duration kFirstQuietDuration = 25ms;
constexpr Duration kMaxQuietDuration = 2s;
// A container that never pauses has its misses stored after this many quiet durations.
constexpr int kMaxQuietDurationCount = 100;
// Bounds the memory of a recording.
constexpr std::size_t kMaxMissCount = 4 * kMaxTraceRangeCount;
// Bounds the lookups of each start, which run outside the container's cgroup.
constexpr std::size_t kMaxPathListBytes = 1 << 20;

void store_paths(const Prefetcher& prefetcher, const Tree& tree, const ReadTrace& trace) {
  std::vector<std::string> paths;
  // The layer index and the first block of the previous range's file.
  std::optional<std::pair<std::uint32_t, std::uint32_t>> previous_file;
  for (std::size_t list_bytes = 0; const BlockRange& range : trace.replayed_ranges) {
    const image::LayerTree& layer = tree.chain.get_tree().layers[range.layer_index];
    const std::optional<image::FileRecord> file = layer.find_file(range.first_block);
    if (!file) continue;
    const std::pair file_id(range.layer_index, file->first_block);
    if (std::exchange(previous_file, file_id) == file_id) continue;
    std::string path = layer.get_path(*file);
    list_bytes += path.size() + 1;
    if (list_bytes > kMaxPathListBytes) break;
    paths.push_back(std::move(path));
  }
  // Without the list, a container only starts more slowly.
  std::ignore = write_path_list({prefetcher.get_directory(), std::to_string(tree.number)}, paths);
}

}  // namespace

PrefetchRange make_prefetch_range(std::uint64_t layer_number, const image::LayerTree& layer,
                                  const image::FileRecord& file, std::uint32_t first_block,
                                  std::uint32_t block_count) {
  return {std::to_string(layer_number) + layer.get_path(file), first_block - file.first_block,
          block_count};
}

bool prefetch_blocks(Prefetcher& prefetcher, const Tree& tree, std::span<const BlockRange> ranges) {
  std::vector<PrefetchRange> file_ranges;
  for (const auto& [layer_index, first_block, block_count] : ranges) {
    const image::LayerTree& layer = tree.chain.get_tree().layers[layer_index];
    if (const std::optional<image::FileRecord> file = layer.find_file(first_block)) {
      file_ranges.push_back(make_prefetch_range(tree.layer_numbers[layer_index], layer, *file,
                                                first_block, block_count));
    }
  }
  return prefetcher.prefetch_ranges(tree.number, file_ranges);
}

void StartTracer::begin_recording(std::shared_ptr<const Tree> tree,
                                  std::vector<bool> was_layer_cold) {
  if (!prefetcher_.is_available()) return;
  const std::scoped_lock lock(mutex_);
  // A start at the thread limit proceeds without a trace.
  if (!store_thread_.joinable() &&
      !start_thread(store_thread_, std::bind_front(&StartTracer::store_traces, this))) {
    return;
  }
  Recording& recording =
      recordings_[tree->number] = {.tree = tree,
                                   .start = {.was_layer_cold = std::move(was_layer_cold),
                                             .time_s = static_cast<std::uint32_t>(::time(nullptr))},
                                   .end_time = Clock::now() + kTreeRecordingDuration};
  schedule_store(recording, recording.end_time);
  is_recording_ = true;
  if (!tree->chain.is_filling()) {
    replay_workers_.submit_task([this, tree = std::move(tree)] { replay_trace(*tree); });
    return;
  }
  // A replay fetches nothing, so it follows the start pack.
  fill_replay_workers_.submit_task(
      [this, tree = std::move(tree), stop_token = store_thread_.get_stop_token()] {
        tree->chain.wait_for_start_pack(stop_token);
        replay_trace(*tree);
      });
}

void StartTracer::replay_whole_trace(const Tree& tree, const std::stop_token& stop_token) {
  const ReadTrace trace = decode_trace(tree.chain.load_trace().bytes, tree.chain.get_tree());
  tree.chain.record_replay(trace.replayed_ranges.size());
  for (const auto* ranges : {&trace.replayed_ranges, &trace.candidate_ranges}) {
    if (prefetch_blocks(prefetcher_, tree, *ranges))
      replayed_bytes_ += count_blocks(*ranges) * image::erofs::kBlockBytes;
  }
  store_paths(prefetcher_, tree, trace);
  prefetcher_.wait_for_ranges(tree.number, stop_token);
}

void StartTracer::announce_container(std::uint64_t tree_number) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = recordings_.find(tree_number); entry != recordings_.end())
    entry->second.has_container = true;
}

void StartTracer::end_recording(std::uint64_t tree_number) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = recordings_.find(tree_number); entry != recordings_.end()) {
    entry->second.end_time = Clock::now();
    schedule_store(entry->second, entry->second.end_time);
  }
}

void StartTracer::record_misses(const ContainerRoot& root, std::span<const BlockRange> ranges) {
  const std::scoped_lock lock(mutex_);
  const auto entry = recordings_.find(root.tree_number);
  if (entry == recordings_.end()) return;
  Recording& recording = entry->second;
  auto& containers = recording.containers;
  const TimePoint now = Clock::now();
  const std::size_t index =
      std::ranges::find(containers, root.container_hash, &RecordedContainer::hash) -
      containers.begin();
  if (index == kMaxContainerCount || recording.miss_count > kMaxMissCount) return;
  if (index == containers.size()) {
    recording.start.missed_ranges.resize(index + 1);
    containers.push_back({root.container_hash, now + kContainerRecordingDuration});
    recording.has_container = true;
    recording.quiet_duration = kFirstQuietDuration;
  }
  if (now > containers[index].end_time) {
    std::vector<BlockRange>& late_ranges = recording.start.late_ranges;
    if (late_ranges.size() < kMaxMissCount)
      std::ranges::copy(ranges, std::back_inserter(late_ranges));
    return;
  }
  std::ranges::copy(ranges, std::back_inserter(recording.start.missed_ranges[index]));
  recording.miss_count += ranges.size();
  const TimePoint deadline =
      recording.store_deadline.value_or(now + kMaxQuietDurationCount * recording.quiet_duration);
  recording.store_deadline = deadline;
  schedule_store(recording, std::min(deadline, now + recording.quiet_duration));
}

void StartTracer::replay_trace(const Tree& tree) {
  const image::StoredTrace stored = tree.chain.load_trace();
  const auto trace = std::make_shared<ReadTrace>(decode_trace(stored.bytes, tree.chain.get_tree()));
  if (stored.is_inherited) trace->update_time_s = 0;
  auto stored_hash = std::make_shared<std::size_t>(std::hash<std::string>()(stored.bytes));
  std::unique_lock lock(mutex_);
  const auto entry = recordings_.find(tree.number);
  if (entry == recordings_.end()) return;
  entry->second.trace = trace;
  entry->second.stored_hash = std::move(stored_hash);
  const StartObservation start = entry->second.start;
  if (entry->second.store_deadline)
    schedule_store(entry->second, Clock::now() + kFirstQuietDuration);
  lock.unlock();
  const std::vector<BlockRange> ranges = plan_replay(*trace, start);
  tree.chain.record_replay(ranges.size());
  const bool is_sent = prefetch_blocks(prefetcher_, tree, ranges);
  store_paths(prefetcher_, tree, *trace);
  if (is_sent) replayed_bytes_ += count_blocks(ranges) * image::erofs::kBlockBytes;
}

void StartTracer::schedule_store(Recording& recording, TimePoint time) {
  recording.store_time = std::min(time, recording.end_time);
  if (recording.store_time >= next_store_time_) return;
  next_store_time_ = recording.store_time;
  store_time_changed_.notify_one();
}

void StartTracer::store_traces(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    const TimePoint wake_time = next_store_time_;
    if (store_time_changed_.wait_until(lock, stop_token, wake_time,
                                       [&] { return next_store_time_ != wake_time; })) {
      continue;
    }
    // After a failure, the next first start records the same misses again.
    std::ignore = catch_exceptions([&] {
      std::vector<Recording> recordings = take_due_recordings();
      lock.unlock();
      for (Recording& recording : recordings) {
        if (recording.store_deadline) store_misses(recording);
        if (recording.has_ended) store_sample_result(recording);
      }
    });
  }
}

std::vector<StartTracer::Recording> StartTracer::take_due_recordings() {
  std::vector<Recording> due_recordings;
  const TimePoint now = Clock::now();
  for (auto& [number, recording] : recordings_) {
    if (now < recording.store_time) continue;
    recording.store_time = recording.end_time;
    recording.has_ended = now >= recording.end_time;
    if (!recording.trace || !recording.has_container) continue;
    if (!recording.has_ended && !recording.store_deadline) continue;
    due_recordings.push_back(recording);
    recording.store_deadline.reset();
    recording.quiet_duration = std::min(2 * recording.quiet_duration, kMaxQuietDuration);
  }
  std::erase_if(recordings_, [&](const auto& entry) { return now >= entry.second.end_time; });
  is_recording_ = !recordings_.empty();
  next_store_time_ = TimePoint::max();
  for (const auto& [number, recording] : recordings_) {
    next_store_time_ = std::min(next_store_time_, recording.store_time);
  }
  return due_recordings;
}

void StartTracer::store_misses(Recording& recording) {
  const image::Chain& chain = recording.tree->chain;
  const image::FileTree& files = chain.get_tree();
  StartObservation& start = recording.start;
  start.speculative_ranges = find_speculative_ranges(start, files);
  for (const std::uint32_t index : files.list_mounted_layers()) {
    start.image_block_count += image::erofs::count_blocks(files.layers[index].get_image_bytes());
  }
  const std::optional<ReadTrace> updated = update_trace(*recording.trace, start);
  if (!updated) return;
  store_paths(prefetcher_, *recording.tree, *updated);
  // `updated` would undo what other starts have stored since the replay, so it must add more.
  const image::StoredTrace current = chain.load_trace();
  if (!current.is_inherited && std::hash<std::string>()(current.bytes) != *recording.stored_hash &&
      count_blocks(updated->replayed_ranges) <=
          count_blocks(recording.trace->replayed_ranges) +
              count_blocks(decode_trace(current.bytes, files).replayed_ranges)) {
    return;
  }
  const std::string bytes = encode_trace(*updated, files);
  if (!chain.store_trace(bytes)) return;
  *recording.stored_hash = std::hash<std::string>()(bytes);
  ++stored_trace_count_;
}

// Unlike the misses, the result applies to the current trace, whichever start has stored that.
void StartTracer::store_sample_result(const Recording& recording) {
  const image::Chain& chain = recording.tree->chain;
  const image::StoredTrace stored = chain.load_trace();
  ReadTrace current = decode_trace(stored.bytes, chain.get_tree());
  if (stored.is_inherited) current.update_time_s = 0;
  const std::optional<ReadTrace> updated =
      remove_unused_sample(std::move(current), *recording.trace, recording.start);
  if (updated && chain.store_trace(encode_trace(*updated, chain.get_tree()))) ++stored_trace_count_;
}

}  // namespace rackpool::mount
