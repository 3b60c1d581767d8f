// The segments that one incarnation owns, and the state of every block in them.
//
// Invariants:
// 1. All block state is private, so no other node's damage can cause a double allocation.
// 2. A segment is writable while its drafts are stored. None that holds another incarnation's
//    published objects is ever writable.
// 3. Only the reclaimer's thread retires blocks or removes segments, so the handle of a published
//    block stays valid on that thread.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "heap/segment_table.h"
#include "heap/slab_allocator.h"
#include "membership/node_record.h"

namespace rackpool {

struct SegmentSummary {
  SegmentId id;
  // Without retired blocks.
  std::uint64_t used_bytes;
  std::uint64_t peak_bytes;
  Epoch last_use_epoch;
  bool is_writable;
  bool is_draining;
  bool has_slabs;
};

// A block that the index references, as recovery found it.
struct AdoptedBlock {
  PoolOffset offset;
  PoolOffset slot;
  SizeClass size_class;
};

// Thread-safe.
class Heap {
 public:
  Heap(Port& port, const Layout& layout, SegmentTable& table);

  // Takes over a segment that SegmentTable::claim returned.
  void add_empty_segment(SegmentId id, ObjectKind kind);
  // Takes over a sealed segment. It is not released before `end_grace_period`.
  void add_adopted_segment(SegmentId id, ObjectKind kind, std::vector<AdoptedBlock> blocks);

  // Appends up to `count` drafts for values to `blocks`, from the segments already owned.
  void allocate_values(SizeClass size_class, std::size_t count, std::vector<Block>& blocks);
  [[nodiscard]] std::optional<Block> allocate_page(SizeClass size_class);
  // Ends a draft whose flushes are complete and that `slot` now references. Returns whether the
  // block may already be unlinked again.
  [[nodiscard]] static bool mark_published(const Block& block, PoolOffset slot);
  // Frees drafts that were never committed and have no dirty line, or retired blocks whose grace
  // period has ended.
  void release(std::span<const Block> blocks);

  // The rest is for the reclaimer's thread, unless it is const.

  // Appends the published blocks that start at `offsets`, which are untrusted.
  void find_hinted_blocks(std::span<const PoolOffset> offsets, std::vector<PublishedBlock>& blocks);
  [[nodiscard]] std::vector<PublishedBlock> list_published_blocks(SegmentId id);
  // Retires those of `blocks` that are still published, and removes the others from it.
  void retire(std::vector<Block>& blocks);
  void end_grace_period(SegmentId id);

  // A merge fills one newly claimed segment with drafts for adopted values, and seals it
  // permanently before it publishes any. `is_full` says that the rest of the segment is an unusable
  // remainder.
  void add_merge_segment(SegmentId id);
  [[nodiscard]] std::optional<Block> append_to_merge_segment(SegmentId id, SizeClass size_class);
  void seal_merge_segment(SegmentId id, bool is_full);

  // Stops allocation from a segment. Fails if it has drafts.
  [[nodiscard]] bool begin_drain(SegmentId id);
  void cancel_drain(SegmentId id);
  // Abandons a sealed segment with its objects, for another node to adopt. Fails if some of its
  // blocks are in a grace period.
  [[nodiscard]] bool abandon_segment(SegmentId id);
  // Returns empty segments to the pool: those that are idle or draining, or all of them.
  void release_empty_segments(bool includes_recently_used);
  // Seals each segment that has no draft and no allocation since the previous call.
  void seal_idle_segments(Epoch epoch);

  [[nodiscard]] std::vector<SegmentSummary> list_segments(ObjectKind kind) const;
  // Returns up to `count` published values, each chosen with a probability that is proportional to
  // its size. Off the reclaimer's thread, only their offsets and size classes stay valid.
  [[nodiscard]] std::vector<Block> sample_values(std::size_t count, std::uint64_t seed) const;
  // The page counts are zero.
  [[nodiscard]] NodeStatistics get_statistics() const;

 private:
  OwnedSegment& create_segment(SegmentId id, ObjectKind kind);
  // These two return the change of permission, which the caller executes before it unlocks. It
  // fails only on a detached port, where nothing has any effect.
  [[nodiscard]] WordOperation remove_segment(OwnedSegment& segment, Permission next_permission);
  [[nodiscard]] WordOperation set_writable(OwnedSegment& segment, bool is_writable);
  void stop_allocation(OwnedSegment& segment);
  std::optional<Block> append_block(OwnedSegment& segment, SizeClass size_class);
  void begin_draft(const Block& block);
  [[nodiscard]] Permission get_permission(const OwnedSegment& segment) const;
  [[nodiscard]] OwnedSegment* find_segment(PoolOffset offset) const;
  [[nodiscard]] std::optional<Block> find_block(PoolOffset offset) const;

  Port& port_;
  const Layout& layout_;
  SegmentTable& table_;

  mutable Mutex mutex_;
  // By segment id. It is empty until the node owns a segment.
  std::vector<std::unique_ptr<OwnedSegment>> segments_;
  std::set<SegmentId> owned_ids_;
  // Segments that were empty at some time since the last `release_empty_segments`.
  std::set<SegmentId> empty_candidates_;
  SlabAllocator slabs_;
  // The segment that new pages are appended to.
  OwnedSegment* page_segment_ = nullptr;
};

}  // namespace rackpool
