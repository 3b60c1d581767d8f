#include "registry/json_document.h"

#include "base/errors.h"
#include "registry/text.h"

namespace rackpool::registry {
namespace {

// Runs before the parser, which would allocate about 50 bytes for each opening bracket.
bool exceeds_max_depth(std::string_view text) {
  std::ptrdiff_t depth = 0;
  bool is_in_string = false;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      index += character == '\\';
    } else if (character == '[' || character == '{') {
      if (++depth > std::ptrdiff_t{kMaxJsonDepth}) return true;
    } else if (character == ']' || character == '}') {
      --depth;
    }
  }
  return false;
}

}  // namespace

Result<Json> parse_json_object(std::string_view text, std::string_view description) {
  if (exceeds_max_depth(text)) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate(description, " nests deeper than ", kMaxJsonDepth, " levels"));
  }
  Json document = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!document.is_object()) {
    return make_error(ErrorCode::corrupt,
                      concatenate(description, " is not a valid JSON object in UTF-8"));
  }
  return document;
}

const Json& get_member(const Json& object, std::string_view name) {
  static const Json null;
  if (!object.is_object()) return null;
  if (const auto member = object.find(name); member != object.end()) return *member;
  const std::string lower_name = to_lower(name);
  for (auto member = object.begin(); member != object.end(); ++member) {
    if (member.key().size() == name.size() && to_lower(member.key()) == lower_name) return *member;
  }
  return null;
}

std::string get_string_member(const Json& object, std::string_view name) {
  const Json& member = get_member(object, name);
  return member.is_string() ? member.get<std::string>() : std::string();
}

}  // namespace rackpool::registry
