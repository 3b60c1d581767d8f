// Empties a closed segment, the victim: moves its values to a destination segment with their
// versions, and unlinks its pages.
//
// Safety invariants:
// 1. A cleaner changes slots and retires the victim only inside a read section in which it has seen
//    the victim closed, and then its own claim. The victim cannot have been reused, because that
//    resets the claim, and cannot be until the section ends. Any node may overtake a cleaner.
// 2. A copy is sealed and read back before it is linked, so it is never in this node's fault box.
//    It is compared with a second load of its source, because private memory is in that box too.
// 3. For the same reason, the lists of objects and of slot changes have checksums. A mismatch ends
//    the attempt, so the victim is not retired.
// 4. A segment of values is retired only after a second walk, with other buffers, has found no slot
//    that references it.
//
// An interrupted attempt never costs the pool a spare segment, whatever ends it:
// 5. A free segment that becomes a destination is bound to the victim: its SegmentWords name the
//    victim, and the victim gets kVictimLabel, so that it gains no objects.
// 6. All remaining values of the victim are copied, sealed and verified before the first of their
//    slots changes. The binding ends after the last.
// 7. Nobody reopens a bound destination. If no slot references it, it is freed. Otherwise it has
//    every copy, and `resume_cleaning` empties the victim without further space. An index audit
//    tells the two cases apart, and any node may run it.
// 8. A node takes the last spare segment only if it has no other bound destination, so the native
//    quarantine of one node cannot hold the whole reserve.
//
// models/segments.pml checks 1 and 2, and models/cleaning.pml checks 5 to 7. See
// journal/decisions/abortable-cleaning.md.
#pragma once

#include <atomic>

#include "core/heap/segment_table.h"
#include "core/index/damage_reporter.h"
#include "core/membership/section_table.h"
#include "core/reclamation/object_copier.h"
#include "core/reclamation/segment_walker.h"

namespace rackpool {

// Returns for how many epochs before `epoch` the cleaner's `claim` has existed. For a word that is
// no claim, that is most likely a huge number.
[[nodiscard]] inline std::uint64_t get_claim_age(std::uint64_t claim, Epoch epoch) {
  // The claimant's epoch may be slightly ahead of the caller's.
  constexpr std::uint32_t kMaxLeadEpochs = 256;
  const auto age = static_cast<std::uint32_t>(to_integer(epoch) + kMaxLeadEpochs - (claim >> 32));
  return claim == 0 ? kAllOnes : age - std::min(age, kMaxLeadEpochs);
}

// Shared by the cleaners of one node, for invariant 8.
struct DestinationClaims {
  // The cleaners that are searching for a destination.
  std::atomic<std::uint32_t> searching_count{0};
  // The cleaners that have claimed a free segment in their current attempt.
  std::atomic<std::uint32_t> bound_count{0};
};

// One thread uses it at a time.
class SegmentCleaner {
 public:
  // Called between two batches, outside any section. Returning false ends the attempt, but not
  // between two batches of slot changes.
  using ProgressHandler = std::function<bool()>;

  struct Outcome {
    // The victim, if this node has emptied it and now owns it as retired.
    std::optional<Segment> retired;
    // Whether the attempt failed because no segment had room for the copies.
    bool needs_destination = false;
    // Whether `resume_cleaning` has linked every copy that is still current.
    bool has_linked_copies = false;
    // The bytes of the moved or unlinked objects.
    std::uint64_t removed_bytes = 0;
  };

  SegmentCleaner(Port& port, const Layout& layout, Runtime& runtime, SegmentTable& table,
                 SectionTable& sections, const DamageReporter& damage, DestinationClaims& claims);

  [[nodiscard]] Outcome clean_segment(const SegmentState& victim,
                                      const ProgressHandler& on_progress);
  // Links the copies that an interrupted attempt has left in `destination`, which this node owns
  // read-only. It needs no space.
  [[nodiscard]] Outcome resume_cleaning(const SegmentState& victim, SegmentId destination,
                                        const ProgressHandler& on_progress);

  // The room in the open segment that takes the copies.
  [[nodiscard]] std::uint64_t get_destination_bytes() const;
  [[nodiscard]] bool has_destination() const { return destination_.has_value(); }
  void close_destination();
  // Removes and returns the segments that this cleaner's own changes have made due.
  [[nodiscard]] std::vector<SegmentId> take_due() { return std::exchange(due_, {}); }

 private:
  // Defined by the tests.
  friend struct SegmentCleanerAccess;

  // Claims `victim` and lists its linked objects in `objects_`. Retires it if `remove_objects`
  // then returns true.
  Outcome run_attempt(const SegmentState& victim, const ProgressHandler& on_progress,
                      const std::function<bool()>& remove_objects);
  [[nodiscard]] std::uint64_t make_claim() const;
  bool claim_victim(const SegmentState& victim);
  // Returns whether the victim is still closed, claimed by this cleaner and not pinned.
  bool check_claim();
  // Returns how many bytes of the victim it has walked.
  std::uint64_t walk_victim(SegmentWalker& walker, const SegmentWalker::Visitor& visit) const;
  // Fills `objects_`. Fails if a header is damaged, and then hands the victim to an audit.
  bool list_objects(const ProgressHandler& on_progress);
  // Returns whether a second walk finds the victim without a linked object.
  bool verify_unlinked(const ProgressHandler& on_progress);
  bool retire_victim();

  // Each of these three returns whether the victim no longer holds any of the objects.
  bool unlink_pages();
  bool move_values(const ProgressHandler& on_progress);
  // Moves `objects` into the open destination, at their copy positions.
  bool move_to_destination(std::span<const LinkedObject> objects,
                           const ProgressHandler& on_progress);

  // Stores, seals and verifies the copies of `objects`.
  bool write_copies(std::span<const LinkedObject> objects, const ProgressHandler& on_progress);
  bool verify_copies(std::span<const LinkedObject> objects, SegmentId destination);
  // Gives the victim kVictimLabel. It also renews the claim, because an overtaking during the slot
  // changes costs an audit.
  bool freeze_victim();
  bool link_copies(std::span<const LinkedObject> objects, SegmentId destination,
                   const ProgressHandler& on_progress);
  // `checksum` is the sum of the checksums of `changes_`, computed before they were stored.
  bool change_slots(std::uint64_t checksum);
  bool open_destination(std::uint64_t min_bytes);
  void add_garbage(const Segment& segment, std::uint64_t bytes);

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  SegmentTable& table_;
  const SectionTable& section_table_;
  SectionStack sections_;
  const DamageReporter& damage_;
  DestinationClaims& claims_;
  SegmentWalker walker_;
  SegmentWalker verification_walker_;
  ObjectCopier copier_;
  std::optional<Segment> destination_;
  std::optional<SegmentId> last_destination_;
  std::vector<SegmentId> due_;

  // The current attempt.
  Segment victim_{};
  std::uint64_t victim_generation_ = 0;
  std::uint64_t claim_ = 0;
  // Whether `claims_.bound_count` includes this cleaner.
  bool has_claimed_free_ = false;
  Outcome outcome_;
  std::vector<LinkedObject> objects_;
  std::vector<WordOperation> changes_;
};

}  // namespace rackpool
