#include "core/node/sealing_job.h"

#include "core/membership/lease_timing.h"
#include "core/node/bulk_call.h"

namespace rackpool {
namespace {

// Closing a segment and claiming the next cost more than the put between them. The nodes of a large
// rack pause for up to two leases between remote calls, or wait for the processors of a shared
// host. Over TCP, the rounds of other calls separate a thread's puts. So they keep their segments,
// unless an allocation waits or that could take over two thirds of a tenant's quota. See
// journal/decisions/slow-networks.md and journal/decisions/scheduling-policies.md.
Duration compute_max_idle_timeout(const Port& port, const Layout& layout) {
  const PoolParameters& parameters = layout.parameters;
  const std::uint64_t node_count = layout.get_node_count();
  const std::uint64_t quota_segment_count =
      layout.get_segment_count() * parameters.tenant_quota_percent / 100;
  if (node_count > quota_segment_count * 2 / 3) return Duration::zero();
  if (!is_large_rack(node_count))
    return has_message_loads(port) ? parameters.renew_deadline : Duration::zero();
  return port.has_network_latency() ? 3 * parameters.lease_duration : parameters.renew_deadline;
}

}  // namespace

SealingJob::SealingJob(Port& port, const Layout& layout, Runtime& runtime,
                       const SignalBoard& signals, const Allocator& allocator, Heap& heap,
                       TenantAccounts& accounts, PageUsage& page_usage, SharedCounters& counters)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      signals_(signals),
      allocator_(allocator),
      heap_(heap),
      accounts_(accounts),
      page_usage_(page_usage),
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

void SealingJob::handle_pressure() {
  if (compute_max_idle_timeout(port_, layout_) != Duration::zero()) worker_.wake();
}

Duration SealingJob::get_idle_timeout() const {
  const std::uint64_t tick_count =
      layout_.parameters.lease_duration / layout_.parameters.tick_interval;
  return signals_.was_raised_within(Signal::pressure, tick_count)
             ? Duration::zero()
             : compute_max_idle_timeout(port_, layout_);
}

void SealingJob::seal_heap(bool closes_all) {
  const Heap::SealResult result = heap_.seal(closes_all, runtime_.get_time(), get_idle_timeout());
  append_time_ = result.append_time;
  counters_.freed_block_count.fetch_add(result.discarded_count, std::memory_order_relaxed);
  on_segments_due_(result.due);
  accounts_.flush_accounts();
  page_usage_.flush_hits();
}

Duration SealingJob::run_step() {
  const TimePoint now = runtime_.get_time();
  // Bounded, because a clock that is slow when a sleep begins lengthens all of it.
  Duration max_delay = layout_.parameters.renew_deadline / 2;
  if (RACKPOOL_MUTANT(sleep_until_closing)) max_delay = Duration::max();
  const Duration closing_delay = append_time_
                                     ? std::min(*append_time_ + get_idle_timeout() - now, max_delay)
                                     : Worker::kUntilWoken;
  if (!heap_.needs_sealing() && !accounts_.needs_flush() && !page_usage_.has_pending_hits() &&
      closing_delay > Duration::zero()) {
    next_time_.reset();
    return closing_delay;
  }
  const Duration interval = get_sealing_interval(layout_);
  if (!next_time_) next_time_ = now + interval;
  if (!is_requested_.exchange(false) && now < *next_time_) return *next_time_ - now;
  next_time_ = now + interval;
  port_.register_thread();
  // A busy node would otherwise keep its segments, however long another node waits for one.
  seal_heap(allocator_.should_yield_segments());
  return Duration::zero();
}

}  // namespace rackpool
