#include "services/gateway/request_parser.h"

#include <fmt/format.h>

#include <charconv>
#include <utility>

namespace rackpool::gateway {
namespace {

using State = RequestParser::State;

// Beyond these limits, which are those of Redis, a request is malformed.
constexpr std::int64_t kMaxArrayLength = INT32_MAX;
constexpr std::int64_t kMaxBulkLength = 512 << 20;
constexpr std::size_t kMaxInlineBytes = 64 << 10;
// A type, a sign, 19 digits and a carriage return.
constexpr std::size_t kMaxHeaderBytes = 22;
constexpr std::string_view kTerminator = "\r\n";
constexpr std::string_view kSpaces = " \t\r\n\v\f";

bool is_digit(char character) { return character >= '0' && character <= '9'; }

// `text` follows a backslash inside double quotes, and is not empty.
char take_escape(std::string_view& text) {
  if (unsigned char byte = 0;
      text.size() >= 3 && text[0] == 'x' &&
      std::from_chars(&text[1], text.data() + 3, byte, 16).ptr == text.data() + 3) {
    text.remove_prefix(3);
    return static_cast<char>(byte);
  }
  const char character = text[0];
  text.remove_prefix(1);
  const std::size_t index = std::string_view("nrtba").find(character);
  return index == std::string_view::npos ? character : "\n\r\t\b\a"[index];
}

}  // namespace

std::optional<std::int64_t> parse_decimal(std::string_view text) {
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  if ((text.starts_with('0') && text.size() > 1) || text.starts_with("-0")) return std::nullopt;
  return number;
}

[[gnu::cold]] State RequestParser::report_malformed(std::string_view problem) {
  error_ = fmt::format("ERR Protocol error: {}", problem);
  return State::malformed;
}

[[gnu::cold]] State RequestParser::report_oversized(std::string_view subject, std::uint64_t size,
                                                    std::size_t limit, std::size_t position,
                                                    RequestRemainder remainder) {
  error_ = fmt::format("ERR {} is {}, but the limit is {}", subject, size, limit);
  position_ = position;
  remainder_ = remainder;
  return State::oversized;
}

[[gnu::noinline]] State RequestParser::parse_unusual_header(std::string_view input,
                                                            std::size_t& position, char type,
                                                            std::int64_t& number) {
  const std::string_view line = input.substr(position, kMaxHeaderBytes + 1);
  if (line.empty()) return State::incomplete;
  if (line[0] != type) return report_malformed(fmt::format("expected '$', got '{}'", line[0]));
  const std::size_t end = line.find(kTerminator);
  if (end == std::string_view::npos && line.size() <= kMaxHeaderBytes &&
      line.find_first_not_of("-0123456789\r", 1) == std::string_view::npos)
    return State::incomplete;
  const std::optional<std::int64_t> parsed =
      end == std::string_view::npos ? std::nullopt : parse_decimal(line.substr(1, end - 1));
  if (type == '*' && (!parsed || *parsed > kMaxArrayLength))
    return report_malformed("invalid multibulk length");
  if (!parsed || (type == '$' && (*parsed < 0 || *parsed > kMaxBulkLength)))
    return report_malformed("invalid bulk length");
  number = *parsed;
  position += end + kTerminator.size();
  return State::complete;
}

// Most headers have up to three digits.
[[gnu::always_inline]] inline State RequestParser::parse_header(std::string_view input,
                                                                std::size_t& position, char type,
                                                                std::int64_t& number) {
  const char* const line = input.data() + position;
  if (input.size() - position >= 6 && line[0] == type && line[1] != '0' && is_digit(line[1]))
      [[likely]] {
    std::size_t end = 2;
    number = line[1] - '0';
    for (; end < 4 && is_digit(line[end]); ++end) number = number * 10 + (line[end] - '0');
    if (line[end] == '\r' && line[end + 1] == '\n') [[likely]] {
      position += end + kTerminator.size();
      return State::complete;
    }
  }
  // Copies keep the caller's variables in registers.
  std::size_t next_position = position;
  std::int64_t parsed_number = 0;
  const State state = parse_unusual_header(input, next_position, type, parsed_number);
  position = next_position;
  number = parsed_number;
  return state;
}

[[gnu::cold]] void RequestParser::peek_name(std::string_view input, std::size_t position) {
  std::int64_t length = 0;
  if (parse_header(input, position, '$', length) == State::complete &&
      std::cmp_less_equal(length, input.size() - position))
    arguments_.push_back(input.substr(position, length));
}

[[gnu::always_inline]] inline State RequestParser::parse_array(std::string_view input,
                                                               const RequestLimits& limits) {
  std::size_t position = 0;
  std::int64_t length = 0;
  if (const State state = parse_header(input, position, '*', length); state != State::complete)
    return state;
  const auto count = static_cast<std::size_t>(std::max<std::int64_t>(length, 0));
  if (count > limits.max_argument_count) [[unlikely]] {
    peek_name(input, position);
    return report_oversized("the number of arguments", count, limits.max_argument_count, position,
                            {count, 0});
  }
  for (std::size_t index = 0; index < count; ++index) {
    if (const State state = parse_header(input, position, '$', length); state != State::complete)
      return state;
    const auto size = static_cast<std::size_t>(length);
    const std::size_t end = position + size + kTerminator.size();
    if (size > limits.max_argument_bytes || end > limits.max_request_bytes) [[unlikely]] {
      const RequestRemainder remainder{count - index - 1, end - position};
      return size > limits.max_argument_bytes
                 ? report_oversized("the size of an argument in bytes", size,
                                    limits.max_argument_bytes, position, remainder)
                 : report_oversized("the size of the request in bytes so far", end,
                                    limits.max_request_bytes, position, remainder);
    }
    if (end > input.size()) return State::incomplete;
    const char* const argument = input.data() + position;
    if (argument[size] != '\r' || argument[size + 1] != '\n') [[unlikely]] {
      return report_malformed("a bulk string is longer than its length");
    }
    arguments_.emplace_back(argument, size);
    position = end;
  }
  position_ = position;
  return State::complete;
}

bool RequestParser::unquote_word(std::string_view& line) {
  const auto is_word_end = [&] { return line.empty() || kSpaces.find(line[0]) != kSpaces.npos; };
  char quote = 0;
  while (quote != 0 ? !line.empty() : !is_word_end()) {
    char character = line[0];
    line.remove_prefix(1);
    if (quote != 0 && character == quote) return is_word_end();
    if (quote == 0 && (character == '"' || character == '\'')) {
      quote = character;
      continue;
    }
    if (character == '\\' && (quote == '"' ? !line.empty() : quote != 0 && line.starts_with(quote)))
      character = take_escape(line);
    inline_words_.push_back(character);
  }
  return quote == 0;
}

State RequestParser::parse_inline(std::string_view input, const RequestLimits& limits) {
  const std::size_t max_bytes = std::min(kMaxInlineBytes, limits.max_request_bytes);
  const std::size_t end = input.substr(0, max_bytes).find('\n');
  if (end == std::string_view::npos)
    return input.size() < max_bytes ? State::incomplete
                                    : report_malformed("too big inline request");
  inline_words_.clear();
  // The arguments point into it, and no word is longer than its quoted form.
  inline_words_.reserve(end);
  for (std::string_view line = input.substr(0, end);;) {
    line.remove_prefix(std::min(line.find_first_not_of(kSpaces), line.size()));
    if (line.empty()) break;
    const std::size_t start = inline_words_.size();
    if (!unquote_word(line)) return report_malformed("unbalanced quotes in request");
    arguments_.push_back(std::string_view(inline_words_).substr(start));
  }
  position_ = end + 1;
  return State::complete;
}

State RequestParser::parse_request(std::string_view input, const RequestLimits& limits) {
  position_ = 0;
  arguments_.clear();
  if (input.empty()) return State::incomplete;
  is_inline_ = input[0] != '*';
  return is_inline_ ? parse_inline(input, limits) : parse_array(input, limits);
}

State RequestParser::discard_remainder(std::string_view input, RequestRemainder& remainder) {
  for (position_ = 0;;) {
    const std::size_t size = std::min<std::uint64_t>(remainder.bytes, input.size() - position_);
    position_ += size;
    remainder.bytes -= size;
    if (remainder.is_empty()) return State::complete;
    std::int64_t length = 0;
    if (const State state = parse_header(input, position_, '$', length); state != State::complete)
      return state;
    remainder = {remainder.argument_count - 1,
                 static_cast<std::uint64_t>(length) + kTerminator.size()};
  }
}

}  // namespace rackpool::gateway
