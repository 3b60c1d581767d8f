// The open segments of one incarnation: one for each Placement in use, and full ones until their
// last commit has ended. Sessions append to them, and one thread seals them.
//
// Invariants:
// 1. A block is reserved, and stored and flushed or deferred, under its appender's mutex. Deferred
//    lines are sent under it too. `seal` takes every such mutex after it has fixed the new
//    prefixes, and sends the deferred lines, so no store is outstanding below them.
// 2. A segment stays open while an appender lists a block of it as uncommitted.
// 3. A session that stalls with one of these mutexes gets its node fenced, as if it had stalled in
//    a read section. Nothing could be sealed or reclaimed otherwise.
//
// Lock order: the list of appenders, an appender, the segments.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/heap/progress_counter.h"
#include "core/heap/segment_table.h"
#include "core/membership/section_table.h"

namespace rackpool {

// An object is sealed by the first sealing that begins after its flush. The promise is 100 ms, so
// this leaves twice as long again for the sealing itself.
[[nodiscard]] inline Duration get_sealing_interval(const Layout& layout) {
  return std::min<Duration>(layout.parameters.renew_deadline / 10, std::chrono::milliseconds(32));
}

class Heap;

// The blocks that share an open segment. Pages with a `shard` go there if possible, and have a
// single copy unless `keeps_two_copies`.
struct Placement {
  Placement(ObjectKind kind, ShardId shard = kRootShard, bool keeps_two_copies = false)
      : kind(kind), shard(shard), keeps_two_copies(keeps_two_copies) {}

  ObjectKind kind;
  ShardId shard;
  bool keeps_two_copies;

  [[nodiscard]] bool is_single_copy() const { return shard != kRootShard && !keeps_two_copies; }
  friend auto operator<=>(const Placement&, const Placement&) = default;
};

// What appenders have left for the sealing thread.
struct AppendReport {
  // Reserved ranges that got no object.
  std::vector<PoolRange> gaps;
  std::vector<Garbage> garbage;
  // Blocks that may still be linked: at least the first such block of each segment.
  std::vector<PoolOffset> uncommitted;
  std::uint64_t discarded_count = 0;

  void add_gap(const Layout& layout, ObjectKind kind, PoolRange gap);
  // Moves all but `uncommitted`.
  void move_to(AppendReport& other);
};

// A session's access to the heap. One thread uses it at a time.
class Appender {
 public:
  struct Discarded {
    PoolOffset offset;
    std::uint32_t bytes;
    ObjectKind kind;
    // Whether it holds the object of one of the current commits, which has failed.
    bool is_refused;
  };

  explicit Appender(Heap& heap);
  Appender(const Appender&) = delete;
  ~Appender();

  // Reserves `bytes` for one block or for several adjacent ones, and calls `write(offset)`, which
  // must store and flush or defer each of them without waiting for anything else. Returns nullopt
  // if the heap needs another segment. Unless `aligned_position` is zero, that byte of the block
  // lands on a multiple of kSealBytes, and `bytes` includes kSealBytes for the padding.
  template <typename Write>
  [[nodiscard]] std::optional<PoolOffset> try_append(Placement placement, std::uint64_t bytes,
                                                     std::uint64_t aligned_position,
                                                     const Write& write) {
    const std::lock_guard lock(mutex_);
    const std::optional<PoolOffset> offset = reserve_bytes(placement, bytes, aligned_position);
    if (offset) write(*offset);
    return offset;
  }
  // For `write`. Copies `lines`, which then share the round trip of the next `commit`. Returns
  // false if they exceed what the port's commit carries.
  [[nodiscard]] bool try_defer_lines(const LineWrite& lines);
  // As Port::commit, with the deferred lines. Until this call or `send_deferred_lines`, no word may
  // reference their blocks.
  void commit(std::span<WordOperation> operations);
  void send_deferred_lines() {
    if (may_have_deferred_lines_) commit({});
  }
  // Between these two, it defers up to `max_bytes`, so that many appends share one round trip. The
  // second sends the lines, unless the port's commit carries them all, and returns the sent bytes.
  void begin_bulk_deferral(std::size_t max_bytes);
  [[nodiscard]] std::size_t end_bulk_deferral();
  // A `write` that takes many round trips must increment it between them.
  [[nodiscard]] ProgressCounter& get_progress() { return progress_; }
  // Announces a commit that appends nothing, so that the node does not leave before its garbage is
  // counted.
  void begin_commit();
  // Counts blocks as garbage: they were unlinked, or will never be linked. A refused one becomes a
  // filler, even if it is sealed, so that `restore` cannot take it for a saved value.
  void discard_blocks(std::span<const Discarded> blocks);
  // Declares that no block which was appended so far will be linked later.
  void end_commits() {
    send_deferred_lines();
    is_committing_.store(false, std::memory_order_release);
  }

 private:
  friend class Heap;

  std::optional<PoolOffset> reserve_bytes(Placement placement, std::uint64_t bytes,
                                          std::uint64_t aligned_position);
  void release_chunk();
  void commit_deferred_lines(std::span<WordOperation> operations);
  void move_report_to(AppendReport& report);

  Heap& heap_;
  // Only the session uses these two.
  std::size_t max_deferred_bytes_;
  // The sealing thread may have sent the lines.
  bool may_have_deferred_lines_ = false;
  // Guards all below. The sealing thread is the only other that takes it.
  Mutex mutex_;
  ProgressCounter progress_;
  // Reserved for small values, so that a busy session seldom takes the heap's mutex.
  PoolRange chunk_;
  // The bytes of values that were appended lately. Each sealing halves it.
  std::uint64_t recent_bytes_ = 0;
  // The elements of `deferred_writes_` point into `deferred_bytes_`, which never reallocates.
  std::vector<LineWrite> deferred_writes_;
  std::vector<std::byte> deferred_bytes_;
  // Its `uncommitted` counts only while `is_committing_`, which is cleared without the mutex.
  AppendReport report_;
  std::atomic<bool> is_committing_{false};
};

// Thread-safe unless stated.
class Heap {
 public:
  struct SealResult {
    // Segments that should be cleaned now.
    std::vector<SegmentId> due;
    std::uint64_t discarded_count = 0;
    // Set if the value segment stays open for `idle_timeout` after this time.
    std::optional<TimePoint> append_time;
  };

  // `on_activity` is called when `needs_sealing` becomes true, and must not block.
  Heap(Port& port, const Layout& layout, SegmentTable& table, SectionTable& sections,
       std::function<void()> on_activity)
      : port_(port),
        layout_(layout),
        table_(table),
        on_activity_(std::move(on_activity)),
        sections_(sections, sections.claim_slot()) {}

  // Returns the unreserved bytes of the current segment of `placement`, or 0 if it has none.
  [[nodiscard]] std::uint64_t get_tail_bytes(Placement placement);
  [[nodiscard]] bool has_capacity(Placement placement, std::uint64_t bytes) {
    return get_tail_bytes(placement) >= bytes;
  }
  // The bytes of the runs of pages that the node's sessions are writing.
  [[nodiscard]] std::atomic<std::uint64_t>& get_page_bytes_in_flight() {
    return page_bytes_in_flight_;
  }
  // Appends the objects of `placement`, which has the segment's kind, to `segment` from now on.
  void add_segment(const Segment& segment, Placement placement);

  [[nodiscard]] bool needs_sealing() const { return needs_sealing_.load(); }
  // Seals all that is written, reports the garbage, and closes the segments that are full or idle,
  // or all of them. The value segment stays open for `idle_timeout` after its last append, and
  // needs no sealing meanwhile. One thread calls it at a time.
  [[nodiscard]] SealResult seal(bool closes_all, TimePoint now, Duration idle_timeout);
  // Calls `action(is_settled)` while no session can append or begin a commit. The heap is settled
  // if it has no open segment, no unreported garbage and no commit in progress. If the port is
  // detached, `action(false)` may run beside a stalled session. It must not overlap `seal`.
  void run_exclusively(const std::function<void(bool is_settled)>& action);

 private:
  friend class Appender;

  struct OpenSegment : Segment {
    // The end of the reserved bytes.
    std::uint64_t cursor;
    Placement placement;
    // The end of the CommitWindow, or 0 before the first block.
    std::uint64_t window_end = 0;
    // The number of consecutive sealings that found nothing appended.
    int idle_count = 0;
    // Of the latest sealing that found something appended.
    std::optional<TimePoint> append_time;
    // Cleared for good once the segment takes no more blocks.
    bool is_current = true;

    [[nodiscard]] bool is_retained(TimePoint min_append_time) const {
      return is_current && get_kind() == ObjectKind::value && append_time > min_append_time;
    }
  };

  OpenSegment* find_current_segment(Placement placement, std::uint64_t bytes);
  // Reserves from `min_bytes` to `max_bytes`, or returns an empty range. With an
  // `aligned_position`, as for `try_append`, it omits the padding that is not needed.
  PoolRange reserve_range(Placement placement, std::uint64_t min_bytes, std::uint64_t max_bytes,
                          std::uint64_t aligned_position = 0);
  void extend_window(OpenSegment& segment);
  // Returns the position of the first block of `segment` that `report_` lists as uncommitted.
  [[nodiscard]] std::optional<std::uint64_t> find_uncommitted(SegmentId segment) const;
  void record_activity();
  // Locks `mutex`, whose holders increment `progress`. The result owns no mutex if the port was
  // detached during the wait. Sealing thread only.
  std::unique_lock<Mutex> lock_under_lease(Mutex& mutex, const ProgressCounter& progress);
  // Rounds each cursor up to the next sealed prefix, and returns copies of the segments.
  std::vector<OpenSegment> fix_prefixes(bool closes_all, TimePoint now, Duration idle_timeout);
  // Returns false if the port was detached before it had every report.
  [[nodiscard]] bool collect_reports();
  void write_fillers();
  // Returns the garbage of `report_`, with one entry per segment and kind.
  std::vector<Garbage> sum_garbage();
  void change_permissions(std::span<const OpenSegment> segments, std::vector<SegmentId>& due);

  Port& port_;
  const Layout& layout_;
  SegmentTable& table_;
  std::function<void()> on_activity_;
  std::atomic<bool> needs_sealing_{false};
  std::atomic<std::uint64_t> page_bytes_in_flight_{0};

  alignas(kLineBytes) Mutex segments_mutex_;
  ProgressCounter segments_progress_;
  std::vector<OpenSegment> segments_;

  alignas(kLineBytes) Mutex appenders_mutex_;
  std::vector<Appender*> appenders_;
  // That of destroyed appenders.
  AppendReport orphaned_report_;

  // Sealing thread only.
  SectionStack sections_;
  AppendReport report_;
};

}  // namespace rackpool
