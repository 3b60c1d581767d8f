#include "core/node/sealing_job.h"

namespace rackpool {

SealingJob::SealingJob(Port& port, const Layout& layout, Runtime& runtime, Heap& heap,
                       SharedCounters& counters)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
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

void SealingJob::seal_heap(bool closes_all) {
  const Heap::SealResult result = heap_.seal(closes_all);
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
