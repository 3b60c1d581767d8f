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

// Prints `error` and aborts the process. Called when the value of a failed Result is read.
[[noreturn, gnu::cold]] void abort_on_unchecked_result(const Error& error) noexcept;

// A value or an Error. It is a tl::expected whose operator* and operator-> abort the process if it
// holds an Error, instead of returning undefined bytes.
template <typename T>
class Result : public tl::expected<T, Error> {
  using Expected = tl::expected<T, Error>;

 public:
  using Expected::Expected;
  Result() = default;
  Result(const Expected& other) : Expected(other) {}
  Result(Expected&& other) : Expected(std::move(other)) {}

  auto& operator*() & { return *operator->(); }
  auto& operator*() const& { return *operator->(); }
  auto&& operator*() && { return std::move(*operator->()); }

  T* operator->() {
    require_value();
    return Expected::operator->();
  }
  const T* operator->() const {
    require_value();
    return Expected::operator->();
  }

 private:
  void require_value() const {
    if (!this->has_value()) abort_on_unchecked_result(this->error());
  }
};

using Status = Result<void>;

[[nodiscard]] inline tl::unexpected<Error> make_error(ErrorCode code, std::string message = {}) {
  return tl::unexpected(Error{code, std::move(message)});
}

// Returns whether `result` holds an error with `code`.
template <typename T>
[[nodiscard]] bool has_error(const tl::expected<T, Error>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

}  // namespace rackpool

// Lets the functions that are passed to and_then and or_else return a Result.
template <typename T>
struct tl::detail::is_expected_impl<rackpool::Result<T>> : std::true_type {};
