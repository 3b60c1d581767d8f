#include "core/node/sealing_job.h"

#include "core/membership/lease_timing.h"

namespace rackpool {

SealingJob::SealingJob(Port& port, const Layout& layout, Runtime& runtime,
                       const SignalBoard& signals, Heap& heap, SharedCounters& counters)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      signals_(signals),
      heap_(heap),
      counters_(counters),
      worker_(runtime) {}

void SealingJob::start(DueSegmentHandler on_segments_due) {
  on_segments_due_ = std::move(on_segments_due);
  worker_.start("pool-sealer", ThreadPriority::recovery, [this] { return run_step(); });
}

void SealingJob::request_sealing() {
  is_requested_.store(true);
  worker_.wake();
}

// Closing a segment and claiming the next take more round trips than the put between them, and the
// nodes of a large remote rack pause for up to two leases between calls. So they keep their
// segments, unless an allocation waits or that could take over two thirds of a tenant's quota. See
// journal/slow-networks.md.
int SealingJob::compute_extra_idle_count() const {
  const PoolParameters& parameters = layout_.parameters;
  const std::uint64_t quota_segment_count =
      layout_.geometry.segment_count * parameters.tenant_quota_percent / 100;
  if (!LeaseTiming(parameters, port_.has_network_latency()).defers_renewal ||
      parameters.node_count > quota_segment_count * 2 / 3 ||
      signals_.was_raised_within(Signal::pressure,
                                 parameters.lease_duration / parameters.tick_interval)) {
    return 0;
  }
  return static_cast<int>(3 * parameters.lease_duration / get_sealing_interval(layout_));
}

void SealingJob::seal_heap(bool closes_all) {
  const Heap::SealResult result = heap_.seal(closes_all, compute_extra_idle_count());
  counters_.freed_block_count.fetch_add(result.discarded_count, std::memory_order_relaxed);
  on_segments_due_(result.due);
}

Duration SealingJob::run_step() {
  if (!heap_.needs_sealing()) {
    next_time_.reset();
    return Worker::kUntilWoken;
  }
  const Duration interval = get_sealing_interval(layout_);
  const TimePoint now = runtime_.get_time();
  if (!next_time_) next_time_ = now + interval;
  if (!is_requested_.exchange(false) && now < *next_time_) return *next_time_ - now;
  next_time_ = now + interval;
  port_.register_thread();
  seal_heap(false);
  return Duration::zero();
}

}  // namespace rackpool
