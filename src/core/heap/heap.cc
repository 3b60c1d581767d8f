#include "core/heap/heap.h"

#include <algorithm>

#include "core/heap/commit_window.h"

namespace rackpool {
namespace {

// An idle segment is closed after this many sealings, so that others can fill or clean it.
constexpr int kMaxIdleCount = 2;
// Each run of pages would otherwise take a round trip for its window, under the node's mutex.
constexpr std::uint64_t kRunStepCount = 4;

}  // namespace

Heap::OpenSegment* Heap::find_current_segment(Placement placement, std::uint64_t bytes) {
  for (OpenSegment& segment : segments_) {
    if (segment.is_current && segment.placement == placement &&
        segment.cursor + bytes <= layout_.geometry.get_segment_bytes())
      return &segment;
  }
  return nullptr;
}

std::uint64_t Heap::get_tail_bytes(Placement placement) {
  const std::lock_guard lock(segments_mutex_);
  const OpenSegment* const segment = find_current_segment(placement, 0);
  return segment == nullptr ? 0 : layout_.geometry.get_segment_bytes() - segment->cursor;
}

PoolRange Heap::reserve_range(Placement placement, std::uint64_t min_bytes, std::uint64_t max_bytes,
                              std::uint64_t aligned_position) {
  const std::lock_guard lock(segments_mutex_);
  segments_progress_.increment_count();
  OpenSegment* const segment = find_current_segment(placement, min_bytes);
  if (segment == nullptr) return {};
  if (aligned_position != 0) {
    const std::uint64_t padding_bytes = -(segment->cursor + aligned_position) % kSealBytes;
    max_bytes -= kSealBytes - padding_bytes;
  }
  const PoolRange range{
      layout_.get_segment_offset(segment->id) + segment->cursor,
      std::min(max_bytes, layout_.geometry.get_segment_bytes() - segment->cursor)};
  segment->cursor += range.size;
  record_activity();
  if (segment->cursor > segment->window_end) extend_window(*segment);
  return range;
}

void Heap::extend_window(OpenSegment& segment) {
  const bool has_runs = segment.get_kind() == ObjectKind::page && port_.has_network_latency();
  const std::uint64_t step_bytes = CommitWindow::get_step_bytes() * (has_runs ? kRunStepCount : 1);
  const bool is_first = std::exchange(segment.window_end, segment.cursor + step_bytes) == 0;
  if (!CommitWindow::is_used(layout_.geometry)) return;
  const CommitWindow window(layout_.geometry, segment);
  std::array stores{window.make_store(CommitWindow::Bound::end, segment.window_end),
                    window.make_store(CommitWindow::Bound::begin, segment.permission.sealed_bytes)};
  port_.execute(std::span(stores).first(is_first ? 2 : 1));
}

std::optional<std::uint64_t> Heap::find_uncommitted(SegmentId segment) const {
  std::optional<std::uint64_t> first;
  for (const PoolOffset block : report_.uncommitted) {
    if (layout_.get_segment_id(block) == segment)
      first = std::min(first.value_or(kAllOnes), block - layout_.get_segment_offset(segment));
  }
  return first;
}

void Heap::add_segment(const Segment& segment, Placement placement) {
  const std::lock_guard lock(segments_mutex_);
  for (OpenSegment& other : segments_) other.is_current &= other.placement != placement;
  segments_.push_back({segment, segment.permission.sealed_bytes, placement});
  record_activity();
}

void Heap::record_activity() {
  if (!needs_sealing() && !needs_sealing_.exchange(true)) on_activity_();
}

Heap::SealResult Heap::seal(bool closes_all, TimePoint now, Duration idle_timeout) {
  needs_sealing_.store(false);
  const std::vector<OpenSegment> segments = fix_prefixes(closes_all, now, idle_timeout);
  if (!collect_reports()) return {};
  write_fillers();
  SealResult result{.discarded_count = std::exchange(report_.discarded_count, 0)};
  change_permissions(segments, result.due);
  std::ranges::copy(table_.add_garbage(sum_garbage()), std::back_inserter(result.due));
  const std::unique_lock lock = lock_under_lease(segments_mutex_, segments_progress_);
  if (!lock) return {};
  for (const OpenSegment& segment : segments_) {
    if (segment.is_retained(now - idle_timeout)) {
      result.append_time = segment.append_time;
    } else {
      needs_sealing_.store(true);
    }
  }
  return result;
}

// The section also stalls the grace period, so that allocations in the whole rack wait for the
// fence and are not refused.
std::unique_lock<Mutex> Heap::lock_under_lease(Mutex& mutex, const ProgressCounter& progress) {
  const Duration interval = get_sealing_interval(layout_);
  std::unique_lock lock(mutex, interval);
  if (lock) return lock;
  const SectionStack::PacedCall call(sections_, Duration::zero());
  const SectionGuard section(sections_);
  for (std::uint64_t count = progress.get_count();
       !lock.try_lock_for(interval) && port_.is_attached();) {
    const std::uint64_t previous_count = std::exchange(count, progress.get_count());
    if (count != previous_count) sections_.try_renew();
  }
  return lock;
}

std::vector<Heap::OpenSegment> Heap::fix_prefixes(bool closes_all, TimePoint now,
                                                  Duration idle_timeout) {
  const std::unique_lock lock = lock_under_lease(segments_mutex_, segments_progress_);
  if (!lock) return {};
  for (OpenSegment& segment : segments_) {
    const bool is_idle = segment.cursor == segment.permission.sealed_bytes;
    segment.idle_count = is_idle ? segment.idle_count + 1 : 0;
    if (!is_idle) segment.append_time = now;
    if (closes_all ||
        (segment.idle_count >= kMaxIdleCount && !segment.is_retained(now - idle_timeout))) {
      segment.is_current = false;
    }
    const std::uint64_t end = round_up(segment.cursor, kSealBytes);
    report_.add_gap(
        layout_, segment.get_kind(),
        {layout_.get_segment_offset(segment.id) + segment.cursor, end - segment.cursor});
    segment.cursor = end;
  }
  return segments_;
}

// Waiting for one appender after another would add up their round trips, so each wait is followed
// by an attempt on all that remain.
bool Heap::collect_reports() {
  const std::lock_guard list_lock(appenders_mutex_);
  report_.uncommitted.clear();
  orphaned_report_.move_to(report_);
  if (RACKPOOL_MUTANT(seal_during_store)) {
    for (Appender* appender : appenders_) appender->move_report_to(report_);
    return true;
  }
  std::vector<Appender*> remaining = appenders_;
  while (!remaining.empty()) {
    const auto count = std::erase_if(remaining, [&, first = remaining.front()](Appender* appender) {
      std::unique_lock lock(appender->mutex_, std::try_to_lock);
      if (!lock && appender == first) lock = lock_under_lease(first->mutex_, first->progress_);
      if (lock) appender->move_report_to(report_);
      return lock.owns_lock();
    });
    if (count == 0) return false;
  }
  return true;
}

void Heap::write_fillers() {
  if (report_.gaps.empty()) return;
  for (const PoolRange& gap : report_.gaps) {
    const FillerLine line = make_filler_line(gap.offset, gap.size);
    port_.store(gap.offset, std::as_bytes(std::span(line)));
    port_.flush(gap.offset, kLineBytes);
  }
  port_.barrier();
  report_.gaps.clear();
}

std::vector<Garbage> Heap::sum_garbage() {
  // Direct-mapped: a collision only costs another entry.
  std::vector<std::uint32_t> positions(std::bit_ceil(
      std::min<std::size_t>(2 * report_.garbage.size(), layout_.get_segment_count())));
  const auto segment_bytes = static_cast<std::uint32_t>(layout_.geometry.get_segment_bytes());
  std::vector<Garbage> sums;
  for (const Garbage& entry : report_.garbage) {
    std::uint32_t& position = positions[to_integer(entry.segment) & (positions.size() - 1)];
    if (position < sums.size() && sums[position].segment == entry.segment &&
        sums[position].is_page == entry.is_page) {
      sums[position].bytes =
          std::min<std::uint32_t>(std::uint32_t{sums[position].bytes} + entry.bytes, segment_bytes);
    } else {
      position = static_cast<std::uint32_t>(sums.size());
      sums.push_back(entry);
    }
  }
  report_.garbage.clear();
  return sums;
}

void Heap::change_permissions(std::span<const OpenSegment> segments, std::vector<SegmentId>& due) {
  std::vector<Segment> sealed(segments.begin(), segments.end());
  std::vector<WordOperation> changes;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    if (RACKPOOL_MUTANT(skip_sealing) && segments[index].is_current) continue;
    if (segments[index].cursor == segments[index].permission.sealed_bytes) continue;
    RACKPOOL_EVENT(segment_sealed, to_integer(segments[index].id), segments[index].cursor);
    sealed[index].permission.sealed_bytes = segments[index].cursor;
    changes.push_back(table_.make_change(segments[index], sealed[index].permission));
    if (!CommitWindow::is_used(layout_.geometry)) continue;
    const std::uint64_t begin =
        std::min(segments[index].cursor, find_uncommitted(segments[index].id).value_or(kAllOnes));
    changes.push_back(CommitWindow(layout_.geometry, segments[index])
                          .make_store(CommitWindow::Bound::begin, begin));
  }
  table_.execute_owned(changes);

  for (std::size_t index = 0; index < segments.size(); ++index) {
    const Segment& segment = sealed[index];
    const bool is_closing = !segments[index].is_current && !find_uncommitted(segment.id);
    const bool is_marked = !is_closing && segment.get_kind() == ObjectKind::page &&
                           table_.load_state(segment.id).is_marked();
    {
      const std::unique_lock lock = lock_under_lease(segments_mutex_, segments_progress_);
      if (!lock) return;
      const auto open = std::ranges::find(segments_, segment.id, &OpenSegment::id);
      open->permission = segment.permission;
      if (!RACKPOOL_MUTANT(ignore_eviction_mark)) open->is_current &= !is_marked;
      if (!is_closing) continue;
      segments_.erase(open);
    }
    table_.close_segments({&segment, 1});
    if (table_.load_state(segment.id).is_due(layout_.geometry.get_segment_bytes()))
      due.push_back(segment.id);
  }
}

void Heap::run_exclusively(const std::function<void(bool is_settled)>& action) {
  const std::lock_guard list_lock(appenders_mutex_);
  std::vector<std::unique_lock<Mutex>> locks;
  bool is_committing = false;
  for (Appender* appender : appenders_) {
    if (!locks.emplace_back(lock_under_lease(appender->mutex_, appender->progress_)))
      return action(false);
    is_committing |= appender->is_committing_.load();
  }
  action(!is_committing && !needs_sealing());
}

}  // namespace rackpool
