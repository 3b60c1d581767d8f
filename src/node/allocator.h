// The allocation policy: when a node may claim a segment, and how long it waits for one.
#pragma once

#include <string_view>

#include "heap/thread_cache.h"
#include "node/segment_prefaulter.h"
#include "rackpool/result.h"

namespace rackpool {

struct Member;

struct AllocationRequest {
  ObjectKind kind;
  SizeClass size_class;
  std::string_view tenant;
  // False inside a read section, which would hold back the grace period that the wait depends on.
  bool may_wait;
};

// Thread-safe.
class Allocator {
 public:
  explicit Allocator(Member& member);

  // Returns a draft, or fails with `full` or `fenced`.
  [[nodiscard]] Result<Block> allocate(ThreadCache& cache, const AllocationRequest& request);
  // Frees a draft that was never committed. Its stores and their flush happen together, so it has
  // no dirty line.
  void release(const Block& block);

 private:
  enum class Shortage { none, no_free_segment, value_limit, tenant_quota };

  // What the rack looked like when a wait last ended in a refusal.
  struct Refusal {
    ObjectKind kind;
    Shortage shortage;
    TimePoint time;
    std::uint64_t signal_sum;
  };

  std::optional<Block> take_block(ThreadCache& cache, const AllocationRequest& request);
  Result<Block> allocate_with_claim(ThreadCache& cache, const AllocationRequest& request);
  // Sleeps until the next attempt is due, and returns how long it asked to sleep.
  Duration back_off(Duration attempt_duration);
  Shortage claim_segment(const AllocationRequest& request);
  Shortage check_value_limits(std::string_view tenant, bool is_claimed);
  std::uint64_t load_signal_sum();
  bool repeats_refusal(ObjectKind kind, Shortage shortage);
  tl::unexpected<Error> refuse_allocation(const AllocationRequest& request, Shortage shortage);

  Member& member_;
  SegmentPrefaulter prefaulter_;
  // How long an allocation waits after the last sign that memory may become free.
  Duration quiet_timeout_;
  // One thread claims at a time, so that a node's threads do not each take a segment.
  Mutex claim_mutex_;
  std::uint64_t value_claim_count_ = 0;
  std::uint64_t next_report_claim_count_ = 1;
  std::optional<Refusal> last_refusal_;
};

}  // namespace rackpool
