// Checks the calls on one lock.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "qualification/torture/checks/report.h"
#include "qualification/torture/checks/timeline.h"

namespace rackpool::torture {

class LockChecker {
 public:
  // Calls are added in the order of their starts.
  //
  // A successful call proves that its token held the lock at some instant of the call. So no
  // successful call may start after one with a greater token has ended: that is both mutual
  // exclusion and the order of the tokens.
  void add_call(const Record& call, const Timeline& timeline, Report& report);

  // Checks that each attempt that timed out before `watermark` overlaps another client's claim.
  // A claim ends when it is released or its incarnation is revoked.
  void advance(Timestamp watermark, const Timeline& timeline, Report& report);

  [[nodiscard]] bool has_undecided_calls() const { return !timeouts_.empty(); }

 private:
  struct Claim {
    Record acquisition;
    Timestamp released_by;
  };
  void check_token(const Record& call, Report& report);
  [[nodiscard]] static Timestamp get_claim_end(const Claim& claim, const Timeline& timeline);

  // Successful calls by their ends, until a call starts after them.
  std::multimap<Timestamp, Record> running_calls_;
  // The ended call with the greatest token.
  std::optional<Record> greatest_ended_call_;
  std::vector<Claim> claims_;
  std::vector<Record> timeouts_;
  // The incarnation of the last holder, if it has not released the lock.
  Incarnation unreleased_holder_ = Incarnation::none;
};

}  // namespace rackpool::torture
