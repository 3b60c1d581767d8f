// Eviction of whole page segments, coldest in the rack first.
//
// Each segment has a usage word and a protection word in the control region. A node that is short
// of segments ranks them all and marks the coldest; their owners unlink the pages. The words are
// advisory: no value in them can make a read wrong.
#pragma once

#include <atomic>
#include <vector>

#include "node/member.h"

namespace rackpool {

class Evictor final : public PageService {
 public:
  explicit Evictor(Member& member);

  void initialize_segment(SegmentId segment) override;
  void request_eviction() override;
  bool evict_marked_segments(Reclaimer& reclaimer) override;

  // Notes a hit. It reaches the pool at most once per `renew_deadline` and segment.
  void report_hit(SegmentId segment);
  void protect(SegmentId segment, Duration duration);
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
  void mark(std::span<const Candidate> victims);
  // Replaces the word at `offset` with `update(word)`, atomically.
  template <typename Update>
  void update_word(PoolOffset offset, Update update);

  Member& member_;
  std::uint64_t report_interval_epochs_;
  // Lossy: a segment id under the epoch of its last report.
  std::array<std::atomic<std::uint64_t>, 1024> reports_{};
};

[[nodiscard]] inline Evictor& get_evictor(Member& member) {
  return static_cast<Evictor&>(*member.pages);
}

}  // namespace rackpool
