// The `rackpool` command: parses the global options and dispatches to a subcommand.

#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <iostream>
#include <tuple>

#include "core/base/rack_directory.h"
#include "core/base/standard_descriptors.h"
#include "core/base/units.h"
#include "services/daemon/client.h"
#include "services/daemon/host_record.h"
#include "tools/cli/command.h"
#include "tools/cli/forwarded_commands.h"
#include "tools/rack/process.h"
#include "tools/rack/systemd_unit.h"

namespace rackpool::cli {
namespace {

constexpr std::array kGroupTitles{"Rack", "Values and locks", "Images and containers",
                                  "Faults and benchmarks"};
constexpr const char* kExitCodeHelp =
    "Exit codes: 0 success, 1 other error, 2 usage, 3 not found, 4 node fenced or unavailable,\n"
    "5 pool or index full, 6 corrupt, 7 access denied.";

// Returns the index of the subcommand's name. Every global option takes one value.
std::size_t find_command_index(const std::vector<std::string>& arguments) {
  std::size_t index = 0;
  while (index < arguments.size() && arguments[index].starts_with('-')) {
    index += arguments[index].find('=') == std::string::npos ? 2 : 1;
  }
  return index;
}

// Adds each global option that `parser` does not define itself.
void add_global_options(CLI::App& parser, GlobalOptions& options) {
  const auto add_option = [&](const char* name, const char* type_name, const char* description,
                              const std::function<void(const std::string&)>& store_value) {
    if (parser.get_option_no_throw(name) != nullptr) return;
    parser.add_option_function<std::string>(name, store_value, description)
        ->type_name(type_name)
        ->multi_option_policy(CLI::MultiOptionPolicy::TakeLast)
        ->group("Global options");
  };
  add_option("--rack", "DIRECTORY", "The rack's sockets, logs and mounts (default: $RACKPOOL_RACK)",
             [&](const std::string& directory) {
               if (directory.empty()) throw CLI::ValidationError("--rack", "the path is empty");
               options.rack_directory = directory;
             });
  add_option("--node", "N", "The node that performs the operation (default: 0)",
             [&](const std::string& text) {
               const Result<std::uint32_t> id = parse_integer<std::uint32_t>(text);
               if (!id) throw CLI::ValidationError("--node", id.error().message);
               options.node_id = NodeId{*id};
               options.has_explicit_node = true;
             });
  add_option("--tenant", "NAME", "The tenant (default: default)", [&](const std::string& name) {
    if (name.empty()) throw CLI::ValidationError("--tenant", "the tenant is empty");
    options.tenant = name;
    options.has_explicit_tenant = true;
  });
}

// Adds only `selected_command` unless that is null, because each one adds to the start-up time.
void add_commands(CLI::App& parser, GlobalOptions& options, const Command* selected_command) {
  std::ranges::sort(get_command_entries(), {},
                    [](const CommandEntry& entry) { return std::tie(entry.group, entry.name); });
  for (CommandEntry& entry : get_command_entries()) {
    if (selected_command != nullptr && entry.command.get() != selected_command) continue;
    CLI::App& subcommand = *parser.add_subcommand(entry.name, entry.description);
    subcommand.group(kGroupTitles.at(static_cast<std::size_t>(entry.group)));
    if (entry.command) entry.command->add_options(subcommand);
    add_global_options(subcommand, options);
  }
}

Result<Command*> find_command(const std::string& name) {
  const auto entry = std::ranges::find(get_command_entries(), name, &CommandEntry::name);
  if (entry != get_command_entries().end()) return entry->command.get();
  return make_error(ErrorCode::invalid_argument,
                    concatenate("unknown command '", name, "'; see 'rackpool --help'"));
}

// CLI11 would split an argument of the form "[a,b]", so it never sees a trailing command line.
std::vector<std::string> extract_trailing_arguments(std::vector<std::string>& arguments) {
  const auto separator = std::ranges::find(arguments, "--");
  if (separator == arguments.end()) return {};
  std::vector<std::string> trailing_arguments(separator + 1, arguments.end());
  arguments.erase(separator, arguments.end());
  return trailing_arguments;
}

// CLI11 would take the argument after "--name=" as the option's value, and likewise an option after
// "--tenant", which an empty shell variable has left without its value.
Status check_no_empty_option_value(const std::vector<std::string>& arguments) {
  bool is_tenant_value = false;
  for (const std::string& argument : arguments) {
    if (argument == "--") break;
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1)
      return make_error(ErrorCode::invalid_argument, argument + " has an empty value");
    if (is_tenant_value && argument.starts_with("--")) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate("--tenant has no value before ", argument,
                                    "; for a tenant of that name, give --tenant=", argument));
    }
    is_tenant_value = argument == "--tenant";
  }
  return {};
}

// On a machine that runs some of a rack's nodes, the default is the first of those.
NodeId get_default_node(const daemon::RackLayout& rack) {
  if (const std::optional<NodeId> node_id = daemon::load_host_record(rack).automatic_id)
    return *node_id;
  if (daemon::check_node_exists(rack, NodeId{0}) &&
      !rack::is_process_retired(rack.get_node(NodeId{0})))
    return NodeId{0};
  const std::vector<NodeId> node_ids = rack::list_current_nodes(rack);
  return node_ids.empty() ? NodeId{0} : node_ids.front();
}

// `program_arguments` is the program's name and its arguments, and a null pointer follows it.
Result<int> run_command_line(std::span<char*> program_arguments) {
  std::vector<std::string> arguments(program_arguments.begin() + 1, program_arguments.end());
  // Every argument counts, because a usage error can hide which one is the subcommand.
  for (const CommandEntry& entry : get_command_entries()) {
    if (entry.command && std::ranges::count(arguments, entry.name) != 0 &&
        entry.command->should_discard_messages())
      std::cerr.setstate(std::ios::failbit);
  }
  RACKPOOL_TRY(check_no_empty_option_value(arguments));
  GlobalOptions options;
  CLI::App parser("One page cache and one index for a rack, in a non-coherent memory pool.",
                  "rackpool");
  parser.get_formatter()->column_width(34);
  parser.set_version_flag("--version", "rackpool " RACKPOOL_VERSION);
  parser.require_subcommand(0, 1);
  add_global_options(parser, options);

  Command* command = nullptr;
  std::string help_command = "rackpool";
  if (const std::size_t index = find_command_index(arguments); index < arguments.size()) {
    RACKPOOL_ASSIGN(found_command, find_command(arguments[index]));
    if (found_command == nullptr) {
      const std::filesystem::path program = rack::get_sibling_program(
          arguments[index] == "optimize" ? kOptimizeProgram : kTestingProgram);
      ::execv(program.c_str(), program_arguments.data());
      return make_system_error(concatenate("cannot run ", program));
    }
    command = found_command;
    help_command += " " + arguments[index];
    if (command->accepts_trailing_arguments()) {
      options.trailing_arguments = extract_trailing_arguments(arguments);
    }
  }
  add_commands(parser, options, command);
  parser.footer(kExitCodeHelp);
  try {
    parser.parse(std::vector(arguments.rbegin(), arguments.rend()));
  } catch (const CLI::Success& request) {
    return parser.exit(request);
  } catch (const CLI::ParseError& error) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate(error.what(), "; see '", help_command, " --help'"));
  }
  if (command == nullptr) {
    std::cerr << parser.help();
    return get_exit_code(ErrorCode::invalid_argument);
  }

  options.rack_directory = resolve_rack_directory(options.rack_directory);
  if (!options.has_explicit_node) options.node_id = get_default_node({options.rack_directory});
  return command->run_command(options);
}

}  // namespace
}  // namespace rackpool::cli

int main(int argc, char** argv) {
  ::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit codes of children.
  rackpool::Result<int> exit_code;
  try {
    exit_code = rackpool::reserve_standard_descriptors().and_then(
        [&] { return rackpool::cli::run_command_line({argv, argv + argc}); });
  } catch (const std::exception& error) {
    exit_code = rackpool::make_error(rackpool::ErrorCode::io_error, error.what());
  }
  if (exit_code && !std::cout.flush()) {
    exit_code = rackpool::make_system_error("cannot write to standard output");
  }
  if (exit_code) return *exit_code;
  std::cerr << "rackpool: " << exit_code.error().describe() << '\n';
  return rackpool::cli::get_exit_code(exit_code.error().code);
}
