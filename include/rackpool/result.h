// Errors as values. No function of the library throws, apart from std::bad_alloc.
#pragma once

#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace rackpool {

enum class ErrorCode {
  invalid_argument = 1,
  not_found,
  // A conditional write found another version.
  conflict,
  // The incarnation is fenced and the operation had no effect. Open a new session.
  fenced,
  // The incarnation was fenced during a write, which took effect once or never.
  outcome_unknown,
  // The pool or the node cannot be reached.
  unavailable,
  timeout,
  // The pool, the index, a lock table or the tenant's quota is full.
  full,
  corrupt,
  access_denied,
  io_error,
};

// Returns the enumerator's name, for example "not_found".
[[nodiscard]] std::string_view to_string(ErrorCode code);

struct Error {
  ErrorCode code;
  // Names the cause. Empty where the code says everything, as for a lookup's not_found.
  std::string message;

  // Returns the message, or the name of the code if the message is empty.
  [[nodiscard]] std::string describe() const;
};

template <typename T>
using Result = tl::expected<T, Error>;
using Status = Result<void>;

[[nodiscard]] inline tl::unexpected<Error> make_error(ErrorCode code, std::string message = {}) {
  return tl::unexpected(Error{code, std::move(message)});
}

// Returns whether `result` holds an error with `code`.
template <typename T>
[[nodiscard]] bool has_error(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

}  // namespace rackpool
