#pragma once

#include <rackpool/result.h>

#include <cstdlib>
#include <iostream>
#include <type_traits>

// Returns the value of `result`, or prints its error and exits. A service would handle `fenced` by
// opening a new session, as in rejoin.cc.
template <typename T>
T exit_on_error(rackpool::Result<T> result) {
  if (!result) {
    std::cerr << "error: " << result.error().describe() << '\n';
    std::exit(1);
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}
