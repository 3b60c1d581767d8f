// The thread that takes saved objects out of the node's fault box, and reports its garbage, its
// tenants' usage and its deferred page hits. It sleeps while the node has none of these.
#pragma once

#include "core/base/worker.h"
#include "core/heap/heap.h"
#include "core/membership/signal_board.h"
#include "core/node/allocator.h"
#include "core/node/shared_counters.h"
#include "core/quota/tenant_accounts.h"
#include "core/reclamation/page_usage.h"

namespace rackpool {

class SealingJob {
 public:
  SealingJob(Port& port, const Layout& layout, Runtime& runtime, const SignalBoard& signals,
             const Allocator& allocator, Heap& heap, TenantAccounts& accounts,
             PageUsage& page_usage, SharedCounters& counters);

  void start(DueSegmentHandler on_segments_due);
  void stop() { worker_.stop(); }
  // Thread-safe. The heap needs sealing, or the accounts or the page hits a flush.
  void wake() { worker_.wake(); }
  // Thread-safe. Seals without waiting for the end of the interval, which reports the garbage.
  void request_sealing();
  // Thread-safe. Some allocation in the rack waits, so an idle segment must be closed.
  void handle_pressure();
  // For the job's thread, or after `stop`.
  void seal_heap(bool closes_all);

 private:
  Duration run_step();
  // As for Heap::seal.
  [[nodiscard]] Duration get_idle_timeout() const;

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  const SignalBoard& signals_;
  const Allocator& allocator_;
  Heap& heap_;
  TenantAccounts& accounts_;
  PageUsage& page_usage_;
  SharedCounters& counters_;
  DueSegmentHandler on_segments_due_;
  std::atomic<bool> is_requested_{false};
  std::optional<TimePoint> next_time_;
  // Of the latest Heap::SealResult.
  std::optional<TimePoint> append_time_;
  Worker worker_;
};

}  // namespace rackpool
