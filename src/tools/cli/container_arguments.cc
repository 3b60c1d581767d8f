#include "tools/cli/container_arguments.h"

#include <unistd.h>

#include <iomanip>

namespace rackpool::cli {
namespace {

// Parses HOST_PATH:CONTAINER_PATH[:ro|:rw]. Only HOST_PATH may contain a colon.
Result<mount::Volume> parse_volume(std::string_view text) {
  const bool is_read_only = text.ends_with(":ro");
  const std::string_view paths =
      is_read_only || text.ends_with(":rw") ? text.substr(0, text.size() - 3) : text;
  const std::size_t colon = paths.rfind(':');
  if (colon == std::string_view::npos || !paths.substr(colon).starts_with(":/")) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("--volume ", std::quoted(text), " is not HOST_PATH:/CONTAINER_PATH[:ro]"));
  }
  std::error_code error;
  auto host_path = std::filesystem::canonical(paths.substr(0, colon), error);
  if (error) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("--volume ", std::quoted(text), ": ", error.message()));
  }
  return mount::Volume{std::move(host_path), paths.substr(colon + 1), is_read_only};
}

}  // namespace

void ContainerArguments::add_options(CLI::App& parser) {
  parser.add_option("--entrypoint", entrypoint_, "Replace the image's entrypoint and command")
      ->type_name("PROGRAM");
  parser.add_option("-e,--env", environment_, "Set an environment variable")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
  parser.add_option("-v,--volume", volume_texts_, "Bind-mount a file or directory of the host")
      ->type_name("HOST_PATH:CONTAINER_PATH[:ro]")
      ->allow_extra_args(false);
  parser.add_option("-u,--user", user_, "Replace the image's user")->type_name("USER[:GROUP]");
  parser.add_option("-w,--workdir", working_directory_, "Replace the image's working directory")
      ->type_name("DIRECTORY");
  parser.add_flag("--net-host", has_host_network_, "Share the host's network");
}

Status ContainerArguments::check_arguments() {
  for (const std::string& text : volume_texts_) {
    RACKPOOL_ASSIGN(volume, parse_volume(text));
    volumes_.push_back(std::move(volume));
  }
  if (::geteuid() != 0) {
    return make_error(ErrorCode::access_denied, "running a container needs root");
  }
  return {};
}

mount::ContainerOptions ContainerArguments::build_options(
    registry::RuntimeConfig config, const std::vector<std::string>& command) const {
  mount::ContainerOptions container{.volumes = volumes_, .has_host_network = has_host_network_};
  if (entrypoint_) {
    config.entrypoint = {*entrypoint_};
    config.command.clear();
  }
  // As for containerd, one empty string means no entrypoint.
  if (config.entrypoint != std::vector<std::string>{""}) container.arguments = config.entrypoint;
  std::ranges::copy(command.empty() ? config.command : command,
                    std::back_inserter(container.arguments));
  for (const std::string& entry : config.environment) {
    // As for containerd, a name without a value unsets the variable.
    if (entry.find('=') == std::string::npos) {
      std::erase_if(container.environment,
                    [&](const std::string& other) { return other.starts_with(entry + '='); });
    } else {
      container.environment.push_back(entry);
    }
  }
  std::ranges::copy(environment_, std::back_inserter(container.environment));
  container.user = user_.value_or(config.user);
  container.working_directory = working_directory_.value_or(config.working_directory);
  return container;
}

}  // namespace rackpool::cli
