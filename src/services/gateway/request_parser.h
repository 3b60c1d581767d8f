// Splits the bytes that a Redis client sends into requests: arrays of bulk strings, or inline
// lines.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rackpool/types.h"

namespace rackpool::gateway {

// The command's name, and its arguments.
using Arguments = std::span<const std::string_view>;

struct RequestLimits {
  std::size_t max_argument_count;
  std::size_t max_argument_bytes;
  std::size_t max_request_bytes;
};
// The largest request holds an MSET of kMaxAtomicWriteCount values of the largest size.
inline constexpr RequestLimits kTenantLimits{1 << 16, kMaxValueBytes,
                                             (kMaxAtomicWriteCount + 1) * kMaxValueBytes};
inline constexpr RequestLimits kUnauthenticatedLimits{16, 4 << 10, 16 << 10};

// The part of an oversized request that has yet to be discarded.
struct RequestRemainder {
  std::uint64_t argument_count = 0;
  // Of the current argument, with its terminator. They precede the other arguments.
  std::uint64_t bytes = 0;

  [[nodiscard]] bool is_empty() const { return argument_count == 0 && bytes == 0; }
};

// Accepts what Redis does: an optional minus sign and digits without a leading zero, in range.
[[nodiscard]] std::optional<std::int64_t> parse_decimal(std::string_view text);

// It keeps no state between calls, so one object serves many connections. The results of a call are
// valid until the next one.
class RequestParser {
 public:
  enum class State {
    complete,
    incomplete,
    // The request exceeds a limit. The connection can continue after its remainder.
    oversized,
    // The start of the next request is unknown.
    malformed,
  };

  // Parses the request at the start of `input`.
  [[nodiscard]] State parse_request(std::string_view input, const RequestLimits& limits);
  // Advances `remainder` over the start of `input`. Returns `complete` once it is empty.
  [[nodiscard]] State discard_remainder(std::string_view input, RequestRemainder& remainder);

  // The bytes of `input` that the caller may drop.
  [[nodiscard]] std::size_t get_consumed_bytes() const { return position_; }
  // Of a complete request. There are none for a blank line or an empty array. An oversized request
  // has its name, if that has arrived.
  [[nodiscard]] Arguments get_arguments() const { return arguments_; }
  // If not, the arguments point into `input`, and outlive the next call.
  [[nodiscard]] bool is_inline() const { return is_inline_; }
  // Of an oversized request.
  [[nodiscard]] const RequestRemainder& get_remainder() const { return remainder_; }
  // Of an oversized or malformed request.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  State parse_array(std::string_view input, const RequestLimits& limits);
  // Adds the bulk string at `position` to the arguments, if it is complete.
  void peek_name(std::string_view input, std::size_t position);
  // Parses the line at `position`: `type` and a number. Advances `position` if it is complete.
  State parse_header(std::string_view input, std::size_t& position, char type,
                     std::int64_t& number);
  State parse_unusual_header(std::string_view input, std::size_t& position, char type,
                             std::int64_t& number);
  State parse_inline(std::string_view input, const RequestLimits& limits);
  // Appends the word at the start of `line` to `inline_words_`, and removes it from `line`.
  bool unquote_word(std::string_view& line);
  State report_malformed(std::string_view problem);
  State report_oversized(std::string_view subject, std::uint64_t size, std::size_t limit,
                         std::size_t position, RequestRemainder remainder);

  std::size_t position_ = 0;
  std::vector<std::string_view> arguments_;
  bool is_inline_ = false;
  std::string inline_words_;
  RequestRemainder remainder_;
  std::string error_;
};

}  // namespace rackpool::gateway
