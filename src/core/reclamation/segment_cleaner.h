// Empties a closed segment: moves its values to another segment with their versions, and unlinks
// its pages.
//
// Invariants:
// 1. A cleaner changes slots and retires the segment only inside a read section in which it has
//    seen the segment closed, and then its own claim. The segment cannot have been reused, because
//    that resets the claim, and cannot be until the section ends. Any node may overtake a cleaner.
// 2. A copy is sealed and read back before it is linked, so it is never in this node's fault box.
//    It is compared with a second load of its source, because private memory is in that box too.
// 3. For the same reason, the lists of objects and of slot changes have checksums. A mismatch ends
//    the attempt, so the victim is not retired.
// 4. A segment of values is retired only after a second walk, with other buffers, has found no slot
//    that references it.
// 5. A node takes the last spare segment only if none of its other cleaners has taken a free one
//    for an unfinished victim. If it fails or pauses, the other nodes can thus still clean.
#pragma once

#include <atomic>

#include "core/heap/segment_table.h"
#include "core/index/damage_reporter.h"
#include "core/membership/section_table.h"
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

// Shared by the cleaners of one node.
struct DestinationClaims {
  // The cleaners that are searching for a destination.
  std::atomic<std::uint32_t> pending_count{0};
  // The cleaners that have claimed a free segment in their current attempt.
  std::atomic<std::uint32_t> active_count{0};
};

// One thread uses it at a time.
class SegmentCleaner {
 public:
  // Copies are sealed and linked in batches of about this size. Each wastes up to kSealBytes.
  static constexpr std::uint64_t kBatchBytes = 256 * kSealBytes;

  struct Outcome {
    // The segment, if this node has emptied it and now owns it as retired.
    std::optional<Segment> retired;
    // Whether the attempt failed because no segment had room for the copies, or the pool's file
    // system is full.
    bool needs_destination = false;
    // The bytes of the moved or unlinked objects.
    std::uint64_t removed_bytes = 0;
  };

  // `claims` may be null if the node has no other cleaner.
  SegmentCleaner(Port& port, const Layout& layout, Runtime& runtime, SegmentTable& table,
                 SectionTable& sections, const DamageReporter& damage,
                 DestinationClaims* claims = nullptr);

  // `on_progress` is called between two batches, outside any section, and may end the attempt by
  // returning false.
  [[nodiscard]] Outcome clean_segment(const SegmentState& victim,
                                      const std::function<bool()>& on_progress);

  // The room in the open segment that takes the copies.
  [[nodiscard]] std::uint64_t get_destination_bytes() const;
  [[nodiscard]] bool has_destination() const { return destination_.has_value(); }
  void close_destination();
  // Removes and returns the segments that this cleaner's own changes have made due.
  [[nodiscard]] std::vector<SegmentId> take_due() { return std::exchange(due_, {}); }

 private:
  // Defined by the tests.
  friend struct SegmentCleanerAccess;

  Outcome run_attempt(const SegmentState& victim, const std::function<bool()>& on_progress);
  bool claim_victim(const SegmentState& victim);
  // Returns whether the victim is still closed, claimed by this cleaner and not pinned.
  bool check_claim();
  // Returns how many bytes of `range` it has walked.
  std::uint64_t walk_victim(SegmentWalker& walker, SegmentRange range,
                            const SegmentWalker::Visitor& visit) const;
  // Returns whether a second walk finds `range` without a linked object.
  bool verify_unlinked(SegmentRange range, const std::function<bool()>& on_progress);
  // Each returns whether the victim no longer holds any of the objects.
  bool remove_pending();
  bool move_objects(std::span<const LinkedObject> objects);
  // `checksum` is the sum of the checksums of `changes_`, computed before they were stored.
  bool change_slots(std::uint64_t checksum);
  bool open_destination(std::uint64_t min_bytes);
  bool try_allocate_range(PoolRange range);
  // Loads `objects` into `buffer`, relocated to `begin`. Returns them, padded to kSealBytes.
  Bytes load_copies(std::span<const LinkedObject> objects, PoolOffset begin,
                    std::vector<std::byte>& buffer);
  // Appends `copies` to the destination, which ends at `begin`, seals them, and returns whether
  // they then read back equal to `objects`.
  bool store_copies(std::span<const LinkedObject> objects, PoolOffset begin, Bytes copies);
  bool verify_copies(std::span<const LinkedObject> objects, PoolOffset begin);
  void add_garbage(const Segment& segment, std::uint64_t bytes);

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  SegmentTable& table_;
  const SectionTable& section_table_;
  SectionStack sections_;
  const DamageReporter& damage_;
  DestinationClaims own_claims_;
  DestinationClaims& claims_;
  SegmentWalker walker_;
  SegmentWalker verification_walker_;
  std::optional<Segment> destination_;
  std::optional<SegmentId> last_destination_;
  std::vector<SegmentId> due_;

  // The current attempt.
  Segment victim_{};
  std::uint64_t victim_generation_ = 0;
  std::uint64_t victim_live_bytes_ = 0;
  std::uint64_t max_batch_bytes_ = 0;
  std::uint64_t claim_ = 0;
  // Whether `claims_.active_count` includes this cleaner.
  bool has_claimed_free_ = false;
  Outcome outcome_;
  std::vector<LinkedObject> pending_;

  // Scratch.
  std::vector<std::byte> copies_;
  std::vector<std::byte> expected_copies_;
  std::vector<std::byte> read_back_;
  std::vector<CachedLoad> loads_;
  std::vector<WordOperation> changes_;
};

}  // namespace rackpool
