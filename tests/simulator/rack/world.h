// The engine, the pool and the checkers of one run.
#pragma once

#include <deque>

#include "core/base/runtime.h"
#include "simulator/checkers/block_checker.h"
#include "simulator/checkers/deadline_checker.h"
#include "simulator/checkers/lock_checker.h"
#include "simulator/checkers/page_checker.h"
#include "simulator/checkers/pin_checker.h"
#include "simulator/checkers/value_checker.h"
#include "simulator/rack/configuration.h"

namespace rackpool::simulation {

struct World {
  // `trace_stream` may be null.
  World(const Configuration& configuration, std::ostream* trace_stream);
  ~World();

  // The count of segments or nodes that a growing pool has now. It takes no step.
  [[nodiscard]] std::uint32_t get_stored_size(SizeWord kind) const;
  // Adds to every replica of the counter at `offset`, in one step.
  void add_to_counter(PoolOffset offset, std::uint64_t addend);

  [[nodiscard]] Duration get_timeout() const { return 10 * configuration.pool.lease_duration; }
  // Polls `condition` until it holds. After the timeout, reports a violation of `checker`
  // with the text that `description` returns.
  void wait_until(const std::function<bool()>& condition, const char* checker,
                  const std::function<std::string()>& description);

  // Runs Inspector::check, which must find no problem without damage, even while nodes write.
  void check_consistency();
  // Both reflect the pool's memory now.
  [[nodiscard]] const IndexLevels& get_levels() const { return *layout.levels; }
  [[nodiscard]] std::vector<PoolOffset> list_index_slots() const;

  // Whether an atomic publish has run for three quarters of its timeout, by a time during `call`.
  // Only such a publish may cancel an export.
  [[nodiscard]] bool has_urgent_publish(const Call& call);

  struct AtomicPublish {
    Incarnation incarnation;
    // The publisher's clock may be skewed, so it measures both times.
    Runtime* runtime;
    TimePoint start_time;
    std::optional<TimePoint> end_time;
    LogicalTime returned = kNever;
  };

  const Configuration configuration;
  Random random;
  Scheduler scheduler;
  Recorder recorder;
  StepPolicy policy;
  const Layout layout;
  SimulatedPool pool;
  FenceChecker fences;
  ValueChecker values;
  LockChecker locks;
  PageChecker pages;
  DeadlineChecker deadlines;
  BlockChecker blocks;
  PinChecker pins{pool, recorder, layout};
  // Null with one device.
  std::unique_ptr<ShardedPool> devices;
  // Whether a client has seen the group's token, which then exists for ever.
  bool has_token = false;
  std::deque<AtomicPublish> atomic_publishes;
};

}  // namespace rackpool::simulation
