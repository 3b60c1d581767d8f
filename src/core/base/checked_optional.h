#pragma once

#include <utility>

#include "core/base/errors.h"

namespace rackpool {

// Returns the value of an optional that an invariant keeps non-empty, and otherwise aborts.
// clang-tidy refuses `*optional` unless a check in the same function precedes it.
template <typename Optional>
[[nodiscard]] decltype(auto) get_checked(Optional&& optional, const char* file = __builtin_FILE(),
                                         int line = __builtin_LINE()) {
  if (!optional.has_value()) fail_assertion("the optional has a value", file, line);
  return *std::forward<Optional>(optional);
}

}  // namespace rackpool
