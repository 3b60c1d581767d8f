#include "services/gateway/glob.h"

#include <algorithm>
#include <optional>

namespace rackpool::gateway {
namespace {

char take_character(std::string_view& pattern) {
  const char character = pattern[0];
  pattern.remove_prefix(1);
  return character;
}

// `pattern` follows an opening bracket. A set without a closing one extends to the end.
bool take_set(std::string_view& pattern, char character) {
  const bool is_negated = pattern.starts_with('^');
  if (is_negated) pattern.remove_prefix(1);
  bool is_member = false;
  while (!pattern.empty()) {
    const char first = take_character(pattern);
    if (first == ']') break;
    if (first == '\\' && !pattern.empty()) {
      is_member |= take_character(pattern) == character;
    } else if (pattern.size() >= 2 && pattern[0] == '-') {
      const char last = pattern[1];
      pattern.remove_prefix(2);
      is_member |= character >= std::min(first, last) && character <= std::max(first, last);
    } else {
      is_member |= first == character;
    }
  }
  return is_member != is_negated;
}

// Removes the first element of `pattern`, which is no star, and returns whether it matches.
bool take_element(std::string_view& pattern, char character) {
  const char first = take_character(pattern);
  if (first == '[') return take_set(pattern, character);
  if (first == '\\' && !pattern.empty()) return take_character(pattern) == character;
  return first == '?' || first == character;
}

}  // namespace

// After a mismatch, only the last star needs to take one more character.
bool matches_glob(std::string_view pattern, std::string_view text) {
  std::optional<std::string_view> pattern_after_star;
  std::string_view text_after_star;
  while (!text.empty()) {
    if (pattern.starts_with('*')) {
      pattern.remove_prefix(1);
      pattern_after_star = pattern;
      text_after_star = text;
    } else if (!pattern.empty() && take_element(pattern, text[0])) {
      text.remove_prefix(1);
    } else if (pattern_after_star) {
      text_after_star.remove_prefix(1);
      pattern = *pattern_after_star;
      text = text_after_star;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

}  // namespace rackpool::gateway
