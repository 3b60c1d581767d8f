// Gives the heap its next segment, and decides how long an allocation waits for one.
#pragma once

#include <map>
#include <string_view>

#include "core/base/errors.h"
#include "core/heap/heap.h"
#include "core/membership/membership.h"
#include "core/membership/signal_board.h"
#include "core/node/shared_counters.h"
#include "core/node/stall_budget.h"
#include "core/node/waiter_ranks.h"
#include "core/reclamation/space_estimate.h"

namespace rackpool {

struct AllocationRequest {
  ObjectKind kind;
  // Of one block, or of several adjacent ones. At most a segment.
  std::uint64_t bytes;
  // False inside a read section, which would hold back the grace period that the wait depends on.
  bool may_wait;
  // As for Appender::try_append.
  std::uint64_t aligned_position = 0;
  // If set, it receives the segment in place of the heap.
  Segment* claimed_segment = nullptr;
  // As in Placement.
  ShardId shard = kRootShard;
  bool keeps_two_copies = false;
  // If set, a refusal is not counted, because the caller repeats the request with `may_wait`.
  bool will_be_repeated = false;

  [[nodiscard]] Placement get_placement() const { return {kind, shard, keeps_two_copies}; }
};

// Thread-safe.
class Allocator {
 public:
  // Called by allocations that need memory to become free.
  struct Callbacks {
    std::function<void()> request_sealing;
    std::function<void(SpaceDemand)> request_space;
    // Returns whether it has cleaned a segment on the calling thread.
    std::function<bool(TimePoint deadline)> help_cleaning;
  };

  Allocator(Port& port, const Layout& layout, Runtime& runtime, Membership& membership,
            SignalBoard& signals, SegmentTable& table, Heap& heap, PageUsage& page_usage,
            SharedCounters& counters);

  // Must precede the first allocation.
  void connect(Callbacks callbacks) { callbacks_ = std::move(callbacks); }

  // For the agent, after a poll in which Signal::pressure has risen.
  void record_waiters();
  // Whether this node should close its open segments, because other nodes' waiters are overdue.
  [[nodiscard]] bool should_yield_segments() const;

  // Lets this node's values use part of the reserve.
  void begin_import() { is_importing_.store(true); }

  // Returns the error for values of up to `block_bytes` that exceed the byte quota of `tenant`.
  [[nodiscard]] tl::unexpected<Error> refuse_over_quota(std::string_view tenant,
                                                        std::int64_t own_max_bytes,
                                                        std::uint64_t block_bytes);

  // As Appender::try_append, but fails only with `full` or `fenced`. `wait_duration` sums the waits
  // of all appends that share one timeout.
  template <typename Write>
  [[nodiscard]] Status append(Appender& appender, const AllocationRequest& request,
                              const Write& write, Duration& wait_duration) {
    while (!appender.try_append(request.get_placement(), request.bytes, request.aligned_position,
                                write)) {
      // It repeats only if other sessions have filled the new segment, or it has become idle.
      RACKPOOL_TRY(ensure_capacity(request, wait_duration));
    }
    return {};
  }

  // Returns the size of the free tail of the segment that `request` would be appended to now. It
  // waits and fails as `append` does.
  [[nodiscard]] Result<std::uint64_t> provide_tail(const AllocationRequest& request,
                                                   Duration& wait_duration);

  // A draft has no block yet, since that would keep later objects from being sealed. Succeeds if
  // the pool has room for this and the node's other drafts.
  [[nodiscard]] Status add_draft(const AllocationRequest& request);
  void remove_draft(std::uint64_t bytes) { draft_bytes_ -= bytes; }

  // Returns an empty open segment that the heap does not use. It waits and fails as a value does.
  [[nodiscard]] Result<Segment> claim_free_segment();

  // While the locks are held, the heap gets no segment.
  [[nodiscard]] std::vector<std::unique_lock<Mutex>> block_claims();

 private:
  enum class Shortage {
    none,
    // Values are within their limits, and the segments that they leave are not free yet. Or older
    // waiters have precedence, or other nodes write to segments that they will close.
    no_free_segment,
    // Segments are free, but the devices lack their memory until a cleaner frees others.
    no_free_memory,
    // Values are at their limit, but their segments have garbage.
    needs_compaction,
    value_limit,
    // The devices lack memory, and values hold all of it.
    memory_limit,
  };

  // What the rack looked like when a wait last ended in a refusal.
  struct Refusal {
    ObjectKind kind;
    Shortage shortage;
    // Not a time, because other nodes report their unlinks for a number of ticks.
    Epoch epoch;
    std::uint64_t reclamation_count;
  };

  // One search for a segment.
  struct Attempt {
    AllocationRequest request;
    // As in core/node/waiter_ranks.h.
    int rank;
    TimePoint deadline;
  };
  struct FailedAttempt {
    Attempt attempt;
    // The value of `attempt_count_` that it has set.
    std::uint64_t number;
    Shortage shortage;
    Duration duration;
  };

  SpaceEstimate estimate_space(std::uint64_t seed) { return {layout_, table_, seed}; }
  // `wait_duration` sums the waits of one allocation, which share one timeout.
  Status ensure_capacity(AllocationRequest request, Duration& wait_duration);
  // Sleeps until the next attempt is due, for at most `timeout`, and returns the duration of the
  // requested sleep and of the wait for admission.
  Duration back_off(Duration attempt_duration, int rank, Duration timeout);
  // Returns nullopt if it has opened a segment. `attempt_count` is that of `attempt_count_` before
  // the caller waited for `claim_mutex_`.
  std::optional<FailedAttempt> run_attempt(const Attempt& attempt, std::uint64_t attempt_count);
  // Makes one attempt for pages with a shard, beside those for other shards. Returns whether the
  // heap has room for `request`.
  bool try_open_shard_segment(const AllocationRequest& request);
  Shortage open_segment(const Attempt& attempt);
  Shortage open_sampled_segment(const Attempt& attempt, SpaceEstimate& estimate);
  void request_space(const AllocationRequest& request, bool is_waiting);
  // The number of the rack's waiters to which `attempt` must leave a segment.
  [[nodiscard]] std::uint64_t count_older_waiters(const Attempt& attempt) const;
  // Returns whether another node has opened or written to a segment of `sample` since the previous
  // call, and has left room for `bytes`.
  bool detect_peer_writes(std::span<const SegmentState> sample, std::uint64_t bytes);
  Shortage add_segment(const AllocationRequest& request, const Segment& segment);
  // Returns why the request may not take a free segment, or `none`. `needed_count` is 0 if
  // `estimate` already shows that segment as taken, and otherwise 1.
  Shortage check_limits(const AllocationRequest& request, const SpaceEstimate& estimate,
                        int needed_count);
  bool repeats_refusal(const std::optional<Refusal>& refusal, ObjectKind kind, Shortage shortage);
  // `reason` starts the message, unless the size of the block is the cause.
  tl::unexpected<Error> refuse_allocation(std::uint64_t block_bytes,
                                          std::string_view reason = "the pool is full");

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  Membership& membership_;
  SignalBoard& signals_;
  SegmentTable& table_;
  Heap& heap_;
  PageUsage& page_usage_;
  SharedCounters& counters_;
  Callbacks callbacks_;
  // How long an allocation waits after the last sign that memory may become free.
  Duration no_progress_timeout_;
  std::atomic<bool> is_importing_{false};
  std::atomic<std::uint64_t> draft_bytes_{0};
  // By shard, modulo their number. `try_open_shard_segment` holds one for its round trips, instead
  // of `claim_mutex_`, which follows them in the lock order.
  std::array<Mutex, 32> shard_claim_mutexes_;
  // One thread claims at a time, so that a node's threads do not each take a segment.
  Mutex claim_mutex_;
  // Until then, the node neither closes nor yields the value segment that its latest search found.
  std::atomic<TimePoint> time_slice_end_{};
  // By rank: the epoch of the latest poll that showed a waiter of at least that rank, or 0.
  std::array<std::atomic<Epoch>, kWaiterRankCount> waiter_epochs_{};
  // Incremented under `claim_mutex_`, when an attempt begins.
  std::atomic<std::uint64_t> attempt_count_{0};
  // The latest attempt, unless it has succeeded.
  std::optional<FailedAttempt> failed_attempt_;
  // The value segments that had room at the latest `detect_peer_writes`, sorted by id.
  std::vector<Segment> partial_segments_;
  // The segment that the heap got last, and may have closed for idleness.
  std::map<Placement, std::optional<SegmentId>> last_segments_;
  // In a large pool, a few claims change too little to need a new estimate for each.
  const std::uint64_t max_estimate_reuse_count_;
  std::optional<SpaceEstimate> estimate_;
  TimePoint estimate_time_{};
  std::uint64_t estimate_reuse_count_ = 0;
  std::optional<Refusal> last_refusal_;
  StallBudget stall_budget_{layout_.parameters.renew_deadline / 4};
  // SpaceEstimate::is_fragmented at the latest attempt that found no segment.
  std::atomic<bool> is_fragmented_{false};
  // Whether that attempt has found free segments without memory.
  std::atomic<bool> lacks_memory_{false};
};

}  // namespace rackpool
