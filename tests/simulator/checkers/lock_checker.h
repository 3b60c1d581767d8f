// Checks locks from what clients saw: one unrevoked holder at a time, rising tokens, and no refusal
// of a lock that nobody held or requested (P4: a revoked holder's lock is free).
#pragma once

#include "simulator/checkers/fence_checker.h"

namespace rackpool::simulation {

class LockChecker {
 public:
  // One request, from its call until its unlock.
  struct Request {
    std::uint32_t lock_index;
    std::size_t request_index;
  };

  LockChecker(Recorder& recorder, FenceChecker& fences) : recorder_(recorder), fences_(fences) {}

  [[nodiscard]] Request begin_acquire(const Call& call, std::uint32_t lock_index);
  // `token` is the fencing token, or the error of the call.
  void finish_acquire(const Call& call, const Request& request, const Result<std::uint64_t>& token);
  void begin_unlock(const Request& request);
  void finish_unlock(const Request& request);

 private:
  struct Interval {
    Incarnation incarnation;
    LogicalTime invoked;
    LogicalTime acquired = kNever;
    LogicalTime unlock_invoked = kNever;
    // When the request failed or its unlock returned.
    LogicalTime ended = kNever;
    std::uint64_t token = 0;
  };

  Interval& get_interval(const Request& request) {
    return locks_[request.lock_index][request.request_index];
  }
  void check_acquisition(const Request& request);
  void check_refusal(const Request& request);

  Recorder& recorder_;
  FenceChecker& fences_;
  std::vector<std::vector<Interval>> locks_;
};

}  // namespace rackpool::simulation
