// One pass over the index, in steps, after a failure or damage. Nothing waits for it.
//
// It makes this node's unscanned segments fit for cleaning: afterwards, each slot that references
// one is committed, and the header of its object leads back to it. It also corrects the garbage
// counts of all segments, since a failed node may have unlinked blocks without reporting them.
#pragma once

#include "core/heap/segment_table.h"
#include "core/index/damage_reporter.h"
#include "core/reclamation/segment_walker.h"

namespace rackpool {

// One thread uses it at a time. It needs read sections only for markers, because this node owns
// every segment whose bytes it reads.
class IndexAudit {
 public:
  struct Findings {
    std::vector<SegmentId> due;
    std::vector<BoundDestination> bound_destinations;
  };

  IndexAudit(Port& port, const Layout& layout, SegmentTable& table, SectionTable& sections,
             const DamageReporter& damage);

  // Returns whether every value that was written before the audit began is now sealed. The scan
  // should wait for that, since it counts only blocks in sealed prefixes. Tails that it does not
  // wait for become uncertain.
  [[nodiscard]] bool poll_open_segments();
  // Scans the next part of the index, and returns whether that was the last.
  [[nodiscard]] bool scan_next_part();
  // Closes the unscanned segments, except for bound destinations that have linked copies, and
  // corrects the counts.
  [[nodiscard]] Findings finish_audit();

 private:
  // The first three are from the start of the audit.
  struct Tally {
    std::uint32_t generation = 0;
    std::uint32_t sealed_bytes = 0;
    std::uint32_t garbage_bytes = 0;
    // Of the blocks in the sealed prefix that the scan has seen linked.
    std::uint32_t linked_bytes = 0;
    ObjectKind kind = ObjectKind::value;
    bool is_unscanned = false;
    // A cleaner could not find a page of an untiled segment whose single copy is lost later.
    bool drops_pages = false;
    // Whether blocks past `sealed_bytes` may have been unlinked before the audit began.
    bool has_unsealed_blocks = false;
    // Whether a cleaner may link blocks of the sealed prefix after the scan has passed their slots.
    bool may_gain_links = false;
  };

  // A segment's unreported garbage is at least `min_bytes` and at most `max_bytes`.
  struct Correction {
    std::uint64_t min_bytes = 0;
    std::uint64_t max_bytes = 0;
  };

  struct AwaitedSegment : Segment {
    int change_count = 0;
  };

  void count_slot(PoolOffset offset, Slot slot);
  void verify_headers();
  [[nodiscard]] Correction compute_correction(const SegmentState& state);
  [[nodiscard]] Tally& get_tally(SegmentId id);

  Port& port_;
  const Layout& layout_;
  SegmentTable& table_;
  SectionStack sections_;
  const DamageReporter& damage_;
  std::vector<Segment> unscanned_;
  std::vector<AwaitedSegment> awaited_;
  // By segment id.
  std::vector<Tally> tallies_;
  std::uint64_t next_bucket_ = 0;
  // Committed slots that reference unscanned segments, and whose headers are not verified yet.
  std::vector<SlotReference> unverified_;
  std::vector<WordOperation> repairs_;
  std::vector<std::byte> headers_;
};

}  // namespace rackpool
