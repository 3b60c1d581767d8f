// Assertions and error propagation.
#pragma once

#include <locale>
#include <sstream>
#include <string>

#include "rackpool/result.h"

namespace rackpool {

[[noreturn]] void fail_assertion(const char* condition, const char* file, int line);

// Joins the stream representations of `parts`. It ignores the program's locale, which may group the
// digits of a process id in a path.
template <typename... Parts>
[[nodiscard]] std::string concatenate(const Parts&... parts) {
  std::ostringstream stream;
  stream.imbue(std::locale::classic());
  (stream << ... << parts);
  return std::move(stream).str();
}

// Returns an error with the message "`operation`: strerror(errno)". The code is `not_found`,
// `access_denied` or `io_error`, according to errno.
[[nodiscard]] tl::unexpected<Error> make_system_error(std::string_view operation);

}  // namespace rackpool

// Checks one of this process's own invariants, in every build. Never use it on pool bytes.
#define RACKPOOL_ASSERT(condition)                   \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::rackpool::fail_assertion(#condition, __FILE__, __LINE__))

// Returns the error of `expression`, a Result, from the enclosing function.
#define RACKPOOL_TRY(expression)                                      \
  do {                                                                \
    if (auto&& try_result = (expression); !try_result) [[unlikely]] { \
      return ::tl::unexpected(std::move(try_result.error()));         \
    }                                                                 \
  } while (false)

// Declares `name` as the value of `expression`, a Result, or returns its error.
// NOLINTBEGIN(bugprone-macro-parentheses): `name` is a declarator.
#define RACKPOOL_ASSIGN(name, expression)                      \
  auto name##_result = (expression);                           \
  if (!name##_result) [[unlikely]] {                           \
    return ::tl::unexpected(std::move(name##_result.error())); \
  }                                                            \
  auto& name = *name##_result
// NOLINTEND(bugprone-macro-parentheses)
