#pragma once

#include <stdexcept>
#include <type_traits>

#include "core/base/errors.h"

namespace rackpool {

// Returns the value of `result`, or throws its error, which fails the test or the benchmark.
template <typename T>
T get_or_throw(Result<T> result) {
  if (!result) {
    throw std::runtime_error(
        concatenate(to_string(result.error().code), ": ", result.error().describe()));
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace rackpool
