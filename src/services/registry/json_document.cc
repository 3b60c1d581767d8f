#include "services/registry/json_document.h"

#include <boost/locale/utf.hpp>
#include <charconv>

#include "core/base/errors.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

// An index's `manifests`, an entry of it, and that entry's `platform` are levels 2 to 4.
constexpr int kUsableLevelCount = 4;

// Returns the length of the character that `text` starts with, or 0 if that is not valid UTF-8.
std::size_t measure_character(std::string_view text) {
  namespace utf = boost::locale::utf;
  const char* end = text.begin();
  const utf::code_point character = utf::utf_traits<char>::decode(end, text.end());
  return utf::is_valid_codepoint(character) ? end - text.begin() : 0;
}

// Returns the length of the escape that `text` starts with, or 0 for an unpaired surrogate.
std::size_t measure_escape(std::string_view text) {
  const auto is_surrogate = [&](std::size_t offset, std::string_view second_digits) {
    const std::string escape = to_lower(text.substr(std::min(offset, text.size()), 4));
    return escape.starts_with("\\ud") && second_digits.find(escape[3]) != std::string::npos;
  };
  if (is_surrogate(0, "89ab") && is_surrogate(6, "cdef")) return 8;
  return is_surrogate(0, "89abcdef") ? 0 : 2;
}

// Replaces what Go accepts and nlohmann's parser refuses: invalid characters in strings, and
// numbers beyond the range of a double.
std::string repair_text(std::string_view text) {
  constexpr std::string_view kReplacement = "\uFFFD";
  std::string repaired;
  for (bool is_in_string = false; !text.empty();) {
    const char first = text.front();
    std::size_t length = 0;
    if (!is_in_string && first >= '0' && first <= '9') {
      double number = 0;
      const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
      length = end - text.begin();
      repaired += error == std::errc() ? text.substr(0, length) : "1e308";
    } else {
      is_in_string ^= first == '"';
      length = first == '\\' ? measure_escape(text) : measure_character(text);
      repaired += length == 0 ? kReplacement : text.substr(0, length);
      if (length == 0) length = first == '\\' ? std::string_view("\\ud800").size() : 1;
    }
    text.remove_prefix(std::min(length, text.size()));
  }
  return repaired;
}

// Unicode folds two characters outside ASCII to ASCII letters: the long s and the Kelvin sign.
std::string fold_name(std::string_view name) {
  constexpr std::string_view kLongS = "\u017F";
  constexpr std::string_view kKelvinSign = "\u212A";
  std::string folded;
  while (!name.empty()) {
    const bool is_long_s = name.starts_with(kLongS);
    const bool is_kelvin_sign = name.starts_with(kKelvinSign);
    folded += is_long_s ? 's' : is_kelvin_sign ? 'k' : name.front();
    name.remove_prefix(is_long_s ? kLongS.size() : is_kelvin_sign ? kKelvinSign.size() : 1);
  }
  return to_lower(folded);
}

// Builds a document that keeps repeated members, in their order: each name gets its sequence number
// as a prefix of kPrefixBytes.
class NumberingParser : public nlohmann::detail::json_sax_dom_parser<Json> {
 public:
  static constexpr std::size_t kPrefixBytes = 10;

  explicit NumberingParser(Json& document) : json_sax_dom_parser(document, false) {}

  bool key(const std::string& name) {
    std::string numbered_name = std::to_string(next_number_++) + fold_name(name);
    return json_sax_dom_parser::key(numbered_name);
  }
  bool start_object(std::size_t size) {
    return enter_level() && json_sax_dom_parser::start_object(size);
  }
  bool start_array(std::size_t size) {
    return enter_level() && json_sax_dom_parser::start_array(size);
  }
  bool end_object() {
    --depth_;
    return json_sax_dom_parser::end_object();
  }
  bool end_array() {
    --depth_;
    return json_sax_dom_parser::end_array();
  }
  [[nodiscard]] bool is_too_deep() const { return depth_ > kMaxJsonDepth; }

 private:
  bool enter_level() { return ++depth_ <= kMaxJsonDepth; }

  std::uint64_t next_number_ = 1'000'000'000;
  std::size_t depth_ = 0;
};

// Moves `source`, from NumberingParser, into `target`. In Go, null resets only an array.
// NOLINTNEXTLINE(misc-no-recursion): `level_count` bounds the depth.
void merge_value(Json& target, Json& source, int level_count) {
  if (!source.is_structured()) {
    if (!source.is_null() || target.is_array()) target = std::move(source);
    return;
  }
  if (source.is_array() || !target.is_object()) target = Json(source.type());
  if (level_count < 0) return;
  for (auto item = source.begin(); item != source.end(); ++item) {
    merge_value(source.is_array() ? target.emplace_back()
                                  : target[item.key().substr(NumberingParser::kPrefixBytes)],
                *item, level_count - 1);
  }
}

}  // namespace

Result<Json> parse_json_object(std::string_view text, std::string_view description) {
  Json numbered_document;
  NumberingParser parser(numbered_document);
  const bool is_valid = Json::sax_parse(repair_text(text), &parser);
  if (parser.is_too_deep()) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate(description, " nests deeper than ", kMaxJsonDepth, " levels"));
  }
  if (!is_valid || !numbered_document.is_object()) {
    return make_error(ErrorCode::corrupt, concatenate(description, " is not a valid JSON object"));
  }
  Json document;
  merge_value(document, numbered_document, kUsableLevelCount);
  return document;
}

const Json& get_member(const Json& object, std::string_view name) {
  static const Json null;
  const auto member = object.find(to_lower(name));
  return member == object.end() ? null : *member;
}

std::string get_string_member(const Json& object, std::string_view name) {
  const Json& member = get_member(object, name);
  return member.is_string() ? member.get<std::string>() : std::string();
}

}  // namespace rackpool::registry
