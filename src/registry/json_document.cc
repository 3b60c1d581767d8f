#include "registry/json_document.h"

#include <set>
#include <vector>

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

// Stops the parser at the first duplicate. Deeper objects, such as labels, are maps in Go, whose
// keys may differ in letter case only.
class DuplicateNameFinder : public nlohmann::detail::json_sax_acceptor<Json> {
 public:
  bool start_object(std::size_t /*size*/) {
    open_objects_.emplace_back();
    return true;
  }
  bool end_object() {
    open_objects_.pop_back();
    return true;
  }
  bool key(const std::string& name) {
    last_name_ = name;
    return open_objects_.size() > 2 || open_objects_.back().insert(fold_name(name)).second;
  }
  [[nodiscard]] const std::string& get_last_name() const { return last_name_; }

 private:
  // The folded names of each object, outermost first.
  std::vector<std::set<std::string>> open_objects_;
  std::string last_name_;
};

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

Status check_unique_names(std::string_view text, std::string_view description) {
  DuplicateNameFinder finder;
  if (Json::sax_parse(text, &finder)) return {};
  return make_error(ErrorCode::corrupt,
                    concatenate(description, " has the member ", quote_text(finder.get_last_name()),
                                " twice, apart from letter case"));
}

const Json& get_member(const Json& object, std::string_view name) {
  static const Json null;
  if (!object.is_object()) return null;
  if (const auto member = object.find(name); member != object.end()) return *member;
  const std::string folded_name = fold_name(name);
  for (auto member = object.begin(); member != object.end(); ++member) {
    if (fold_name(member.key()) == folded_name) return *member;
  }
  return null;
}

std::string get_string_member(const Json& object, std::string_view name) {
  const Json& member = get_member(object, name);
  return member.is_string() ? member.get<std::string>() : std::string();
}

}  // namespace rackpool::registry
