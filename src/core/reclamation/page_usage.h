// Which page segments are coldest in the rack.
//
// Each segment has a word for its last use and one for its protection. They are advisory: no value
// in them can make a read wrong, and an implausible one counts as never used or unprotected.
//
// The ranking is a segmented LRU: segments that were never reused and are not protected go first,
// so a scan evicts only itself. A page that is loaded again soon after its eviction counts as
// reused, which lets a new working set displace an old one. Protection without a use does not
// displace what was used in the last seconds. See journal/decisions/eviction.md.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "core/fabric/port.h"
#include "core/heap/segment_state.h"
#include "core/membership/section_table.h"
#include "core/reclamation/epoch_timeline.h"

namespace rackpool {

// Thread-safe.
class PageUsage {
 public:
  struct Insert {
    PoolRange block;
    std::uint64_t key_hash;
  };

  // `request_flush` must lead to a call of `flush_hits` on another thread.
  PageUsage(Port& port, const Layout& layout, Runtime& runtime, const SectionTable& sections,
            std::function<void()> request_flush);

  // This node has claimed `segment` for pages and has not stored into it yet. The pool has about
  // `page_segment_count` others.
  void initialize_segment(SegmentId segment, std::uint64_t page_segment_count);
  // These pages are about to be published. It updates each segment once.
  void report_inserts(std::span<const Insert> inserts);
  // Loads each usage word at most once per correlation period, and changes it less often. Over a
  // network, it leaves those round trips to `flush_hits`.
  void report_hits(std::span<const SegmentId> segments);
  [[nodiscard]] bool has_pending_hits() const;
  void flush_hits();
  // A lossy set of the positions at which a reader may continue its first pass over loaded bytes.
  void record_first_pass(std::uint64_t position_hash);
  // Removes the position, and returns whether it was in the set.
  [[nodiscard]] bool take_first_pass(std::uint64_t position_hash);
  // With `use_age`, also ranks the segments as used at most that long ago. A `use_age` below
  // kUnusedSegmentAge marks them as reused.
  void protect_segments(std::span<const SegmentId> segments, Duration duration,
                        std::optional<Duration> use_age = {});
  // Until `duration` has passed, the segments rank above all that are not retained.
  void retain_segments(std::span<const SegmentId> segments, Duration duration);
  [[nodiscard]] bool is_retained(const SegmentState& state) const;
  void mark_segment(SegmentId segment);

  // Returns the one of `candidates` to evict first. It reorders them, and there must be some.
  [[nodiscard]] const SegmentState* choose_coldest(std::span<const SegmentState*> candidates) const;

 private:
  [[nodiscard]] std::uint64_t get_epoch() const;
  // Returns the epoch in a word of last use, or 0 if that lies in the future.
  [[nodiscard]] std::uint64_t get_use_epoch(std::uint64_t word) const;
  // Returns false, and changes nothing, if too many hits are pending.
  [[nodiscard]] bool try_defer_hits(std::span<const SegmentId> segments, std::uint64_t epoch);
  void store_hits(std::span<const SegmentId> segments, std::uint64_t epoch);
  // Returns whether the load history records the page in `block`.
  [[nodiscard]] bool is_history_sample(PoolRange block) const;
  // Returns whether the page was last loaded so recently that a cache which evicted its oldest
  // reused segments too would still hold it.
  [[nodiscard]] bool is_reload(std::uint64_t previous_entry, std::uint64_t entry) const;
  // Atomically replaces the word at `offset`, which was seen to be `word`, with `update(word)`.
  template <typename Update>
  void update_word(PoolOffset offset, std::uint64_t word, Update update);
  template <typename Update>
  void update_word(PoolOffset offset, Update update) {
    update_word(offset, port_.load_word(offset), update);
  }
  // The same for usage word `word_index` of each of `segments`, in two round trips without
  // contention.
  template <typename Update>
  void update_words(std::span<const SegmentId> segments, std::size_t word_index, Update update);

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  const SectionTable& sections_;
  EpochTimeline timeline_;
  // The rack refreshes a reused segment's epoch at most this often.
  const std::uint64_t refresh_interval_epochs_;
  // Hits this soon after an insert into the same segment belong to the read that loaded it.
  const std::uint64_t correlation_epochs_;
  std::atomic<std::uint64_t> page_segment_count_{0};
  // Lossy: a segment id under the epoch of its last report.
  std::array<std::atomic<std::uint64_t>, 1024> reports_{};
  std::array<std::atomic<std::uint64_t>, 256> first_passes_{};

  const std::function<void()> request_flush_;
  // No round trip is made under it.
  mutable std::mutex pending_mutex_;
  std::vector<SegmentId> pending_hits_;
  // Of the first of `pending_hits_`, so that a late flush does not turn a first read into a reuse.
  std::uint64_t pending_epoch_ = 0;
};

}  // namespace rackpool
