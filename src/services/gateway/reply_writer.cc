#include "services/gateway/reply_writer.h"

#include <fmt/format.h>

namespace rackpool::gateway {

void ReplyWriter::add_line(char type, std::string_view text) {
  add_raw({&type, 1});
  std::ranges::transform(text, output_.extend(text.size()).begin(), [](char character) {
    return static_cast<std::byte>(character == '\r' || character == '\n' ? ' ' : character);
  });
  add_raw("\r\n");
}

// Clients repeat a command after TRYAGAIN, so only an error without an effect has that code.
void ReplyWriter::add_error(const Error& error) {
  switch (error.code) {
    case ErrorCode::fenced:
    case ErrorCode::unavailable:
    case ErrorCode::timeout:
      return add_error(fmt::format("TRYAGAIN {}: {}", to_string(error.code), error.describe()));
    case ErrorCode::outcome_unknown:
      return add_error(fmt::format("UNKNOWN outcome unknown: {}", error.describe()));
    case ErrorCode::full:
      return add_error(fmt::format("OOM {}", error.describe()));
    case ErrorCode::corrupt:
      return add_error(fmt::format("CORRUPT {}", error.describe()));
    default:
      return add_error(fmt::format("ERR {}", error.describe()));
  }
}

}  // namespace rackpool::gateway
