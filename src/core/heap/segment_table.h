// The transitions between the states of core/heap/segment_state.h.
//
// Invariants:
// 1. A segment is closed only after the last commit that could link one of its blocks.
// 2. Objects and fillers cover the sealed prefix without a gap, unless it is unscanned or untiled.
// 3. A segment is reused, reopened, cleaned or taken over without an audit only if its summary
//    confirms its permission word.
// 4. A segment of a published index level is never audited or claimed, whatever its words say.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/fabric/port.h"
#include "core/heap/segment_state.h"

namespace rackpool {

using SegmentSample = std::pmr::vector<SegmentState>;

// Bytes of a segment that hold no linked object any more, or never did.
struct Garbage {
  SegmentId segment;
  std::uint32_t bytes : 31;
  std::uint32_t is_page : 1;
};

// Receives segments that should be cleaned now.
using DueSegmentHandler = std::function<void(std::span<const SegmentId>)>;

// A closed segment with at least this much room is preferred to a free one.
[[nodiscard]] inline std::uint64_t get_long_tail_bytes(const Geometry& geometry) {
  return geometry.get_segment_bytes() / 8;
}

// Thread-safe.
class SegmentTable {
 public:
  // How many segments `load_sample` returns at most.
  static constexpr std::uint64_t kSampleSize = 512;

  SegmentTable(Port& port, const Layout& layout, Runtime& runtime)
      : port_(port), layout_(layout), runtime_(runtime) {}

  // Returns the segments that are neither free, closed nor released to the index, in one round
  // trip.
  [[nodiscard]] std::vector<Segment> load_owned();
  [[nodiscard]] SegmentState load_state(SegmentId id);
  // Returns segments that are spread evenly over the pool, and depend on `seed` alone.
  [[nodiscard]] SegmentSample load_sample(
      std::uint64_t seed, std::pmr::memory_resource* memory = std::pmr::get_default_resource());
  // Reads every segment's words, which no periodic or per-allocation step may do.
  void visit_all(const std::function<void(const SegmentState&)>& visit);

  // Opens a segment that has room for `min_bytes`, with `label`: a closed one with a long tail,
  // else a free one if `may_claim_free`, else any closed one. Returns nullopt if `sample` has none.
  // It marks the segments that it tries as open in `sample`, which can thus serve again. Those
  // of a shard without memory stay free. After `deadline`, the first lost race ends the search.
  [[nodiscard]] std::optional<Segment> open_segment(std::span<SegmentState> sample,
                                                    std::uint8_t label, std::uint64_t min_bytes,
                                                    bool may_claim_free,
                                                    bool is_single_copy = false,
                                                    TimePoint deadline = TimePoint::max());
  // The same for one segment, which must be closed.
  [[nodiscard]] std::optional<Segment> reopen_segment(SegmentId id, std::uint8_t label,
                                                      std::uint64_t min_tail_bytes,
                                                      bool is_single_copy = false);

  // Returns whether the permission changed, and then updates `segment`.
  bool change_permission(Segment& segment, Permission desired);
  [[nodiscard]] WordOperation make_change(const Segment& segment, Permission desired) const;
  // Executes `operations`, whose compare-exchanges change this node's own permissions. One fails
  // only after a stray store, and then detaches the port, so that another node recovers the
  // segment.
  void execute_owned(std::span<WordOperation> operations);
  // Makes each of `segments` this node's and read-only, with the label and the prefix of
  // `change(permission)`, unless its permission has changed. Returns those that it has taken.
  [[nodiscard]] std::vector<Segment> take_ownership(
      std::span<const Segment> segments, const std::function<Permission(Permission)>& change);
  // Gives up owned segments, whose sealed prefixes are final. An unscanned one becomes untiled.
  void close_segments(std::span<const Segment> segments);
  // Extends the sealed prefix of a cleaner's open segment by `bytes`.
  void seal_copies(Segment& segment, std::uint64_t bytes);
  // Binds `destination`, a value segment of this node, to `victim`, or ends its binding.
  void store_victim(SegmentId destination, std::optional<SegmentId> victim);
  [[nodiscard]] std::optional<SegmentId> load_victim(SegmentId destination);
  // Takes a closed segment that no slot references. Fails if its permission has changed.
  bool retire_segment(Segment& segment);
  // Frees an owned segment that neither a slot nor a read section references.
  void free_segment(const Segment& segment);

  // Makes an open segment of this node one that holds buckets. This node still owns it.
  void seal_for_index(Segment& segment);
  // Gives up such segments, whose level is published.
  void release_to_index(std::span<const Segment> segments);
  // Restores each damaged permission word of the known levels' segments.
  void repair_index_permissions();

  // Returns whether the summary confirms `state`, a closed segment's. Otherwise it also calls
  // `request_audit`. The summary must have been loaded after the permission word.
  [[nodiscard]] bool confirm_summary(const SegmentState& state);
  // Takes ownership of revoked nodes' segments. Returns those that are retired or are unbound
  // destinations, and calls `request_audit` for the others.
  [[nodiscard]] std::vector<Segment> take_over_orphans(std::span<const Segment> orphans);
  // Takes ownership of `segments` as unscanned, but returns those of a known level to the index.
  void request_audit(std::span<const Segment> segments);
  [[nodiscard]] bool has_unscanned() const { return has_unscanned_.load(); }
  // Removes and returns the segments that `request_audit` has taken.
  [[nodiscard]] std::vector<Segment> take_unscanned();

  // Adds to the garbage counts in one round trip, and returns the segments that this made due.
  std::vector<SegmentId> add_garbage(std::span<const Garbage> garbage);
  // The same for the uncertain bytes of value segments.
  std::vector<SegmentId> add_uncertain_bytes(std::vector<Garbage> entries);
  // Sets the garbage counts of owned segments to zero.
  void reset_garbage(std::span<const Segment> segments);

  // `field_position` is an offsetof in SegmentWords.
  [[nodiscard]] PoolOffset get_word_offset(SegmentId id, std::size_t field_position) const {
    return layout_.segment_words + to_integer(id) * sizeof(SegmentWords) + field_position;
  }

 private:
  struct Claim {
    std::optional<Segment> segment;
    // The segment is free, but the head of its shard has no memory for it.
    bool lacks_memory = false;
  };

  // Returns the segments of each of `groups`. A group is one line of permission words.
  SegmentSample load_groups(std::span<const std::uint64_t> groups,
                            std::pmr::memory_resource* memory);
  std::optional<Segment> claim_free(std::span<SegmentState> sample, std::uint8_t label,
                                    bool is_single_copy, TimePoint deadline);
  std::optional<Segment> reopen_any(std::span<SegmentState> sample, std::uint8_t label,
                                    std::uint64_t min_tail_bytes, bool is_single_copy,
                                    TimePoint deadline);
  // Follows a lost race. In one round trip, it marks each segment of `sample` as open that other
  // nodes have taken since. After `deadline`, it marks all that could still be tried.
  void exclude_taken_segments(std::span<SegmentState> sample, TimePoint deadline);
  // Control words accept only atomics. Returns, for each of `segments`, the addition that changes
  // its word at `field_position` to `get_word(segment, current_word)`.
  std::vector<WordOperation> make_stores(
      std::span<const Segment> segments, std::size_t field_position,
      const std::function<std::uint64_t(const Segment&, std::uint64_t)>& get_word);
  [[nodiscard]] WordOperation make_summary_addition(SegmentId id, SegmentSummary addend) const;
  std::vector<WordOperation> load_fields(std::span<const Segment> segments,
                                         std::size_t field_position);
  Claim try_claim(SegmentId id, std::uint8_t label, bool is_single_copy = false);
  // If a known level has `segment`, gives it the permission of the index and returns true.
  bool return_to_index(Segment segment);

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  Mutex unscanned_mutex_;
  std::vector<Segment> unscanned_;
  std::atomic<bool> has_unscanned_{false};
};

}  // namespace rackpool
