// Eviction of whole page segments, coldest in the rack first.
//
// Each segment has a usage word and a protection word in the control region. A node that is short
// of segments ranks them all and marks the coldest; their owners unlink the pages. The words are
// advisory: no value in them can make a read wrong.
//
// The ranking is a segmented LRU: segments that were never reused go first, so a scan evicts only
// itself. A page that is loaded again soon after its eviction counts as reused, which lets a new
// working set displace an old one. See journal/eviction.md.
#pragma once

#include <atomic>
#include <vector>

#include "node/member.h"

namespace rackpool {

class Evictor final : public PageService {
 public:
  explicit Evictor(Member& member);

  void initialize_segment(SegmentId segment) override;
  void request_eviction(bool is_waiting) override;
  bool evict_marked_segments(Reclaimer& reclaimer) override;

  // A page with this key hash is about to be published in `block`.
  void report_insert(const Block& block, std::uint64_t key_hash);
  // Loads the usage word at most once per correlation period, and changes it less often.
  void report_hit(SegmentId segment);
  // A lossy set of the positions at which a reader may continue its first pass over loaded bytes.
  void record_first_pass(std::uint64_t position_hash);
  // Removes the position, and returns whether it was in the set.
  [[nodiscard]] bool take_first_pass(std::uint64_t position_hash);
  void protect_segment(SegmentId segment, Duration duration);
  void mark_all_segments();

 private:
  struct Candidate {
    SegmentId segment;
    std::uint64_t usage;
    bool is_protected;
  };

  [[nodiscard]] PoolOffset get_usage_offset(SegmentId segment) const;
  [[nodiscard]] std::uint64_t get_epoch() const;
  // Returns the page segments, and adds the number of free segments to `free_count`.
  std::vector<Candidate> list_candidates(std::uint64_t& free_count);
  void rank_candidates(std::span<Candidate> candidates) const;
  // Returns whether the load history records the page in `block`.
  [[nodiscard]] bool is_history_sample(const Block& block) const;
  // Returns whether the page was last loaded so recently that a cache which evicted its oldest
  // reused segments too would still hold it.
  [[nodiscard]] bool is_reload(std::uint64_t previous_entry, std::uint64_t entry) const;
  void mark_segments(std::span<const Candidate> victims);
  void unlink_pages(std::span<const PublishedBlock> blocks);
  // Replaces the word at `offset` with `update(word)`, atomically.
  template <typename Update>
  void update_word(PoolOffset offset, Update update);
  // The same for the word of each completed load in `operations`, which it overwrites. Each attempt
  // takes one round trip for all words.
  template <typename Update>
  void update_words(std::span<WordOperation> operations, Update update);

  Member& member_;
  // The rack refreshes a reused segment's epoch at most this often.
  const std::uint64_t refresh_interval_epochs_;
  // Hits this soon after an insert into the same segment belong to the read that loaded it.
  const std::uint64_t correlation_epochs_;
  // From this node's latest ranking.
  std::atomic<std::uint64_t> page_segment_count_{0};
  // Lossy: a segment id under the epoch of its last report.
  std::array<std::atomic<std::uint64_t>, 1024> reports_{};
  std::array<std::atomic<std::uint64_t>, 256> first_passes_{};
};

[[nodiscard]] inline Evictor& get_evictor(Member& member) {
  return static_cast<Evictor&>(*member.pages);
}

}  // namespace rackpool
