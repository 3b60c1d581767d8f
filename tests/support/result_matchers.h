// GoogleMock matchers for Result. Each shows the error of a result that does not match.
#pragma once

#include <gmock/gmock.h>

#include "rackpool/result.h"

namespace rackpool {

MATCHER(IsOk, "") {
  if (!arg) *result_listener << to_string(arg.error().code) << ": " << arg.error().message;
  return arg.has_value();
}

MATCHER_P2(FailsWith, code, message_part, "") {
  return !::testing::ExplainMatchResult(IsOk(), arg, result_listener) && arg.error().code == code &&
         arg.error().message.find(message_part) != std::string::npos;
}

inline auto FailsWith(ErrorCode code) {  // NOLINT(readability-identifier-naming): a matcher.
  return FailsWith(code, "");
}

}  // namespace rackpool
