#include "rackpool/result.h"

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

}  // namespace rackpool
