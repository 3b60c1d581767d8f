// Keeps a call that other nodes interrupt repeatedly from getting its own node fenced.
#pragma once

#include "core/base/errors.h"
#include "core/layout/layout.h"
#include "core/membership/section_table.h"

namespace rackpool {

// Each attempt of a call runs in a new or renewed read section. Only a section that retains
// references cannot be renewed, so only there do the retries have a timeout.
class RetryLimit {
 public:
  RetryLimit(Runtime& runtime, const Layout& layout, SectionStack& sections)
      : runtime_(runtime), layout_(layout), sections_(sections) {}

  [[nodiscard]] static Duration get_timeout(const Layout& layout) {
    return layout.parameters.renew_deadline / 8;
  }
  [[nodiscard]] static tl::unexpected<Error> make_timeout_error(Duration timeout) {
    return make_error(ErrorCode::timeout,
                      concatenate("the call had no effect, because other operations on its keys "
                                  "interrupted each attempt for ",
                                  timeout / std::chrono::milliseconds(1), " ms"));
  }

  // Call it between two attempts. The timeout counts from the first call.
  [[nodiscard]] bool allows_retry() {
    if (sections_.try_renew()) return true;
    const TimePoint now = runtime_.get_time();
    deadline_ = std::min(deadline_, now + get_timeout(layout_));
    return now < deadline_;
  }

 private:
  Runtime& runtime_;
  const Layout& layout_;
  SectionStack& sections_;
  TimePoint deadline_ = TimePoint::max();
};

// Bounds the contended attempts at a lock that a caller makes although it may not wait. The lock
// may be free, but a slow node loses each race against a node that keeps acquiring it.
class ContentionLimit {
 public:
  ContentionLimit(Runtime& runtime, const Layout& layout) : runtime_(runtime), layout_(layout) {}

  // Call it after each such attempt.
  [[nodiscard]] bool allows_retry() {
    constexpr int kMinAttemptCount = 8;
    const TimePoint now = runtime_.get_time();
    deadline_ = std::min(deadline_, now + RetryLimit::get_timeout(layout_));
    return ++attempt_count_ < kMinAttemptCount || now < deadline_;
  }

 private:
  Runtime& runtime_;
  const Layout& layout_;
  int attempt_count_ = 0;
  TimePoint deadline_ = TimePoint::max();
};

}  // namespace rackpool
