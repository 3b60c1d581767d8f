#include "core/node/sealing_job.h"

#include "core/node/member.h"

namespace rackpool {

SealingJob::SealingJob(Member& member) : member_(member), worker_(member.runtime) {}

void SealingJob::start() {
  worker_.start("pool-sealer", ThreadPriority::recovery, [this] { return run_step(); });
}

void SealingJob::request_sealing() {
  is_requested_.store(true);
  worker_.wake();
}

void SealingJob::seal_heap(bool closes_all) {
  const Heap::SealResult result = member_.heap.seal(closes_all);
  member_.counters->freed_block_count.fetch_add(result.discarded_count, std::memory_order_relaxed);
  member_.cleaning.enqueue_segments(result.due);
}

Duration SealingJob::run_step() {
  if (!member_.heap.needs_sealing()) {
    next_time_.reset();
    return Worker::kUntilWoken;
  }
  const Duration interval = get_sealing_interval(member_.layout);
  const TimePoint now = member_.runtime.get_time();
  if (!next_time_) next_time_ = now + interval;
  if (!is_requested_.exchange(false) && now < *next_time_) return *next_time_ - now;
  next_time_ = now + interval;
  member_.port.register_thread();
  seal_heap(false);
  return Duration::zero();
}

}  // namespace rackpool
