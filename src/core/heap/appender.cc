#include <algorithm>

#include "core/heap/heap.h"

namespace rackpool {
namespace {

// A chunk is a fraction of the session's recent bytes, so the remainder that a sealing discards
// is about 2% of them. A block goes into a chunk only if it is a like fraction of that.
constexpr std::uint64_t kChunkDivisor = 32;
constexpr std::uint64_t kMaxChunkBytes = std::uint64_t{64} << 10;

template <typename T>
void move_to_end(std::vector<T>& source, std::vector<T>& destination) {
  destination.insert(destination.end(), source.begin(), source.end());
  source.clear();
}

}  // namespace

void AppendReport::add_gap(const Layout& layout, ObjectKind kind, PoolRange gap) {
  if (gap.size == 0) return;
  gaps.push_back(gap);
  garbage.push_back({layout.get_segment_id(gap.offset), static_cast<std::uint32_t>(gap.size),
                     kind == ObjectKind::page});
}

void AppendReport::move_to(AppendReport& other) {
  move_to_end(gaps, other.gaps);
  move_to_end(garbage, other.garbage);
  other.discarded_count += std::exchange(discarded_count, 0);
}

Appender::Appender(Heap& heap)
    : heap_(heap), max_deferred_bytes_(heap.port_.get_max_commit_bytes()) {
  const std::lock_guard lock(heap_.appenders_mutex_);
  heap_.appenders_.push_back(this);
}

Appender::~Appender() {
  const std::lock_guard lock(heap_.appenders_mutex_);
  std::erase(heap_.appenders_, this);
  end_commits();
  move_report_to(heap_.orphaned_report_);
}

std::optional<PoolOffset> Appender::reserve_bytes(Placement placement, std::uint64_t bytes,
                                                  std::uint64_t aligned_position) {
  progress_.increment_count();
  const ObjectKind kind = placement.kind;
  PoolRange block;
  const bool is_value = kind == ObjectKind::value;
  const std::uint64_t chunk_bytes = std::min(recent_bytes_ / kChunkDivisor, kMaxChunkBytes);
  if (is_value && bytes > chunk_.size &&
      (bytes * kChunkDivisor <= chunk_bytes || RACKPOOL_RARE_PATH(always_reserve_chunks))) {
    RACKPOOL_EVENT(chunk_reserved);
    release_chunk();
    // Equal blocks leave no remainder.
    chunk_ = heap_.reserve_range(kind, bytes, round_up(std::max(chunk_bytes, 3 * bytes), bytes));
  }
  if (is_value && bytes <= chunk_.size) {
    block = {chunk_.offset, bytes};
    chunk_ = {chunk_.offset + bytes, chunk_.size - bytes};
  } else {
    block = heap_.reserve_range(placement, bytes, bytes, aligned_position);
    if (block.size == 0) return std::nullopt;
    if (aligned_position != 0) {
      bytes -= kSealBytes;
      report_.add_gap(heap_.layout_, kind, {block.offset, block.size - bytes});
      block = {block.offset + (block.size - bytes), bytes};
    }
  }
  RACKPOOL_EVENT(block_allocated, to_integer(block.offset), bytes,
                 to_integer(heap_.port_.get_incarnation()));
  if (is_value) recent_bytes_ += bytes;

  std::vector<PoolOffset>& uncommitted = report_.uncommitted;
  if (!is_committing_.load(std::memory_order_relaxed)) uncommitted.clear();
  is_committing_.store(true, std::memory_order_relaxed);
  const Layout& layout = heap_.layout_;
  if (uncommitted.empty() || block.offset < uncommitted.back() ||
      layout.get_segment_id(block.offset) != layout.get_segment_id(uncommitted.back())) {
    uncommitted.push_back(block.offset);
  }
  return block.offset;
}

bool Appender::try_defer_lines(const LineWrite& lines) {
  const std::size_t size = deferred_bytes_.size() + lines.bytes.size();
  if (size > max_deferred_bytes_) return false;
  deferred_bytes_.reserve(max_deferred_bytes_);
  deferred_bytes_.insert(deferred_bytes_.end(), lines.bytes.begin(), lines.bytes.end());
  deferred_writes_.push_back({lines.offset, Bytes(deferred_bytes_).last(lines.bytes.size())});
  may_have_deferred_lines_ = true;
  return true;
}

// A larger reservation would move the deferred lines.
void Appender::begin_bulk_deferral(std::size_t max_bytes) {
  send_deferred_lines();
  max_deferred_bytes_ = max_bytes;
}

std::size_t Appender::end_bulk_deferral() {
  max_deferred_bytes_ = heap_.port_.get_max_commit_bytes();
  const std::lock_guard lock(mutex_);
  const std::size_t size = deferred_bytes_.size();
  if (size <= max_deferred_bytes_) return 0;
  commit_deferred_lines({});
  return size;
}

void Appender::commit(std::span<WordOperation> operations) {
  if (std::exchange(may_have_deferred_lines_, false)) {
    const std::lock_guard lock(mutex_);
    if (!deferred_writes_.empty()) return commit_deferred_lines(operations);
  }
  if (!operations.empty()) heap_.port_.execute_unordered(operations);
}

void Appender::commit_deferred_lines(std::span<WordOperation> operations) {
  progress_.increment_count();
  heap_.port_.commit(deferred_writes_, operations);
  deferred_writes_.clear();
  deferred_bytes_.clear();
}

void Appender::begin_commit() {
  const std::lock_guard lock(mutex_);
  progress_.increment_count();
  if (!is_committing_.exchange(true, std::memory_order_relaxed)) report_.uncommitted.clear();
}

void Appender::discard_blocks(std::span<const Discarded> blocks) {
  // A filler must follow the object that it replaces.
  send_deferred_lines();
  const std::lock_guard lock(mutex_);
  std::vector<FillerLine> fillers;
  std::vector<LineWrite> writes;
  for (const auto& [offset, bytes, kind, is_refused] : blocks) {
    if (is_refused) {
      fillers.reserve(blocks.size());
      fillers.push_back(make_filler_line(offset, bytes));
      fillers.back().back() = get_overwrite_key(offset);
      writes.push_back({offset, std::as_bytes(std::span(fillers.back()))});
    }
    report_.garbage.push_back(
        {heap_.layout_.get_segment_id(offset), bytes, kind == ObjectKind::page});
    if (report_.discarded_count++ == 0) heap_.record_activity();
  }
  if (writes.empty()) return;
  progress_.increment_count();
  heap_.port_.store_and_flush(writes);
  heap_.port_.barrier();
}

void Appender::release_chunk() {
  report_.add_gap(heap_.layout_, ObjectKind::value, std::exchange(chunk_, {}));
}

void Appender::move_report_to(AppendReport& report) {
  if (!deferred_writes_.empty() && !RACKPOOL_MUTANT(seal_past_deferred_lines)) {
    RACKPOOL_EVENT(deferred_lines_sent_by_sealing);
    commit_deferred_lines({});
  }
  release_chunk();
  recent_bytes_ /= 2;
  report_.move_to(report);
  if (RACKPOOL_MUTANT(close_before_commit)) return;
  // Pairs with `end_commits`: the last commit is complete before its segment is closed.
  if (is_committing_.load(std::memory_order_acquire))
    std::ranges::copy(report_.uncommitted, std::back_inserter(report.uncommitted));
}

}  // namespace rackpool
