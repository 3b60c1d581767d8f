// Bounds how long one read section spends on round trips that a batch cannot share, such as those
// that verify a bucket or follow a fingerprint collision. The caller defers its remaining keys.
#pragma once

#include "core/base/runtime.h"
#include "core/fabric/port.h"
#include "core/layout/layout.h"

namespace rackpool {

class SectionBudget {
 public:
  SectionBudget(const Port& port, const Layout& layout, Runtime& runtime)
      : port_(port), runtime_(runtime), timeout_(layout.parameters.renew_deadline / 8) {}

  // Call it at the start of each section.
  void reset_timer() { deadline_ = TimePoint::max(); }
  // Call it before such round trips. The time counts from the first call.
  void start_timer() {
    if (deadline_ == TimePoint::max() && !port_.is_direct())
      deadline_ = runtime_.get_time() + timeout_;
  }
  [[nodiscard]] bool is_exhausted() const {
    return deadline_ != TimePoint::max() && runtime_.get_time() >= deadline_;
  }

 private:
  const Port& port_;
  Runtime& runtime_;
  Duration timeout_;
  TimePoint deadline_ = TimePoint::max();
};

}  // namespace rackpool
