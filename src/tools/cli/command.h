// What a subcommand implements. Each one is defined in a `*_command.cc` or `*_commands.cc` file and
// registers itself:
//
//   const CommandRegistration<GetCommand> registration("get", CommandGroup::data, "Print a value");
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "core/base/errors.h"
#include "core/base/units.h"
#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::cli {

// The options that every command accepts, before or after its name.
struct GlobalOptions {
  // Absolute.
  std::filesystem::path rack_directory;
  NodeId node_id{};
  bool has_explicit_node = false;
  std::string tenant = "default";
  bool has_explicit_tenant = false;
  // The arguments after `--`, unchanged, if the command accepts them.
  std::vector<std::string> trailing_arguments;
};

class Command {
 public:
  virtual ~Command() = default;

  // Whether a message on standard error could damage a file. Called before the parsing.
  [[nodiscard]] virtual bool should_discard_messages() const { return false; }
  virtual void add_options(CLI::App& /*parser*/) {}
  // Whether the arguments after `--` are a command line to run, and not positional arguments.
  [[nodiscard]] virtual bool accepts_trailing_arguments() const { return false; }
  // Returns the process's exit code. An error is printed, and its code selects the exit code.
  [[nodiscard]] virtual Result<int> run_command(const GlobalOptions& options) = 0;
};

// The sections of `rackpool --help`.
enum class CommandGroup { rack, data, images, testing };

struct CommandEntry {
  std::string name;
  CommandGroup group;
  std::string description;
  // Null for a command of forwarded_commands.h that this program lacks.
  std::unique_ptr<Command> command;
};

[[nodiscard]] std::vector<CommandEntry>& get_command_entries();

template <typename CommandType>
struct CommandRegistration {
  CommandRegistration(const char* name, CommandGroup group, const char* description) {
    get_command_entries().push_back({name, group, description, std::make_unique<CommandType>()});
  }
};

// Options whose values carry units, such as 8GiB and 250ms. `target` must outlive the parse.
CLI::Option* add_size_option(CLI::App& parser, const std::string& name, std::uint64_t& target,
                             const std::string& description);
CLI::Option* add_duration_option(CLI::App& parser, const std::string& name, Duration& target,
                                 const std::string& description);

// A decimal number. CLI11's own conversion reads the integer "010" as 8 and "" as 0.
template <typename Number>
CLI::Option* add_number_option(CLI::App& parser, const std::string& name, Number& target,
                               const std::string& description) {
  CLI::Option* const option = parser.add_option(name, target, description)->type_name("N");
  if constexpr (std::is_integral_v<Number>) {
    option->transform([](const std::string& text) {
      const Result<Number> number = parse_integer<Number>(text);
      if (!number) throw CLI::ValidationError(number.error().message);
      return std::to_string(*number);
    });
  }
  return option;
}

// 1 other error, 2 usage, 3 not found, 4 fenced or unavailable, 5 full, 6 corrupt, 7 access denied.
[[nodiscard]] int get_exit_code(ErrorCode code);

}  // namespace rackpool::cli
