#include "registry/text.h"

namespace rackpool::registry {

std::string quote_text(std::string_view text) {
  constexpr std::size_t kMaxQuotedBytes = 200;
  std::string quoted = "\"";
  for (const char character : text.substr(0, kMaxQuotedBytes)) {
    quoted += character >= ' ' && character <= '~' ? character : '?';
  }
  return quoted + (text.size() > kMaxQuotedBytes ? "...\"" : "\"");
}

std::string to_lower(std::string_view text) {
  std::string lower(text);
  for (char& character : lower) {
    if (character >= 'A' && character <= 'Z') character += 'a' - 'A';
  }
  return lower;
}

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  const std::size_t first = text.find_first_not_of(kWhitespace);
  if (first == std::string_view::npos) return {};
  return text.substr(first, text.find_last_not_of(kWhitespace) + 1 - first);
}

}  // namespace rackpool::registry
