// Records when each incarnation was detached and revoked, and checks P3 and P6 against that:
// nothing takes effect after a revocation or outside the issuer's fault box, and a call succeeds
// only if its incarnation was attached when it began.
#pragma once

#include <unordered_map>

#include "simulator/checkers/linearizability.h"
#include "simulator/engine/simulated_pool.h"

namespace rackpool::simulation {

// One call of the public API.
struct Call {
  const char* name;
  Incarnation incarnation;
  LogicalTime invoked;
};

class FenceChecker final : public PoolObserver {
 public:
  FenceChecker(Scheduler& scheduler, SimulatedPool& pool, Recorder& recorder);

  [[nodiscard]] LogicalTime advance_time() { return ++time_; }
  // Both return kNever if that has not happened.
  [[nodiscard]] LogicalTime get_detachment_time(Incarnation incarnation) const;
  [[nodiscard]] LogicalTime get_revocation_time(Incarnation incarnation) const;
  [[nodiscard]] bool is_attached(Incarnation incarnation) const {
    return get_detachment_time(incarnation) == kNever;
  }
  [[nodiscard]] bool is_revoked(Incarnation incarnation) const {
    return get_revocation_time(incarnation) != kNever;
  }

  // Every store of the current task is a wild store.
  void mark_task_wild() { pool_.mark_task_wild(); }
  [[nodiscard]] bool is_task_wild() const { return pool_.is_store_wild(); }

  [[nodiscard]] Call begin_call(const char* name, Incarnation incarnation) {
    scheduler_.get_current_task().progress_time = scheduler_.get_time();
    return {name, incarnation, advance_time()};
  }
  // `allowed_errors` lists what the call may return apart from `fenced`. `output` is what a read
  // must zero when it is fenced.
  template <typename T>
  void check_result(const Call& call, const Result<T>& result,
                    std::initializer_list<ErrorCode> allowed_errors, Bytes output = {}) {
    check_error(call, result ? nullptr : &result.error(), allowed_errors, output);
  }

  void handle_port_change(Incarnation incarnation, PortState state, Incarnation actor) override;
  void handle_denial(Incarnation issuer, PoolOffset offset) override;
  void handle_word_change(Incarnation issuer, const WordOperation& operation,
                          std::uint64_t previous, std::uint64_t current) override;
  void handle_line_change(Incarnation issuer, PoolOffset offset, Bytes line) override;

 private:
  struct Lifetime {
    LogicalTime detached = kNever;
    LogicalTime revoked = kNever;
  };

  void check_error(const Call& call, const Error* error,
                   std::initializer_list<ErrorCode> allowed_errors, Bytes output);
  void check_issuer(Incarnation issuer, PoolOffset offset);

  Scheduler& scheduler_;
  SimulatedPool& pool_;
  Recorder& recorder_;
  std::unordered_map<Incarnation, Lifetime> lifetimes_;
  LogicalTime time_ = 0;
};

}  // namespace rackpool::simulation
