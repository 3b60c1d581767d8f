#include "tools/cli/command.h"

namespace rackpool::cli {
namespace {

template <typename Value>
CLI::Option* add_parsed_option(CLI::App& parser, const std::string& name, Value& target,
                               Result<Value> (*parse)(std::string_view),
                               const std::string& description) {
  const auto store_value = [name, parse, &target](const std::string& text) {
    const Result<Value> value = parse(text);
    if (!value) throw CLI::ValidationError(name, value.error().describe());
    target = *value;
  };
  return parser.add_option_function<std::string>(name, store_value, description);
}

}  // namespace

std::vector<CommandEntry>& get_command_entries() {
  static std::vector<CommandEntry> entries;
  return entries;
}

CLI::Option* add_size_option(CLI::App& parser, const std::string& name, std::uint64_t& target,
                             const std::string& description) {
  return add_parsed_option(parser, name, target, parse_size, description)->type_name("SIZE");
}

CLI::Option* add_duration_option(CLI::App& parser, const std::string& name, Duration& target,
                                 const std::string& description) {
  return add_parsed_option(parser, name, target, parse_duration, description)
      ->type_name("DURATION");
}

int get_exit_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::invalid_argument:
      return 2;
    case ErrorCode::not_found:
      return 3;
    case ErrorCode::fenced:
    case ErrorCode::outcome_unknown:
    case ErrorCode::unavailable:
      return 4;
    case ErrorCode::full:
      return 5;
    case ErrorCode::corrupt:
      return 6;
    case ErrorCode::access_denied:
      return 7;
    case ErrorCode::conflict:
    case ErrorCode::timeout:
    case ErrorCode::io_error:
      break;
  }
  return 1;
}

}  // namespace rackpool::cli
