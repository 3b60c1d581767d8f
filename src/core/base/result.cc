#include "rackpool/result.h"

#include <cstdio>
#include <cstdlib>

namespace rackpool {

std::string_view to_string(ErrorCode code) {
  switch (code) {
    case ErrorCode::invalid_argument:
      return "invalid_argument";
    case ErrorCode::not_found:
      return "not_found";
    case ErrorCode::conflict:
      return "conflict";
    case ErrorCode::fenced:
      return "fenced";
    case ErrorCode::outcome_unknown:
      return "outcome_unknown";
    case ErrorCode::unavailable:
      return "unavailable";
    case ErrorCode::timeout:
      return "timeout";
    case ErrorCode::full:
      return "full";
    case ErrorCode::corrupt:
      return "corrupt";
    case ErrorCode::access_denied:
      return "access_denied";
    case ErrorCode::io_error:
      return "io_error";
  }
  return "unknown";
}

std::string Error::describe() const {
  return message.empty() ? std::string(to_string(code)) : message;
}

void abort_on_unchecked_result(const Error& error) noexcept {
  std::fprintf(stderr, "rackpool: read the value of a Result that holds the error: %s\n",
               error.describe().c_str());
  std::abort();
}

}  // namespace rackpool
