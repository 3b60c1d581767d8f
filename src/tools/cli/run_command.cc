// rackpool run.

#include <iomanip>

#include "services/container/container.h"
#include "services/daemon/layout.h"
#include "services/mount/layers/layer_mounts.h"
#include "tools/cli/command.h"
#include "tools/cli/image_request.h"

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

class RunCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    request_.add_options(parser);
    parser.add_option("--entrypoint", entrypoint_, "Replace the image's entrypoint and command")
        ->type_name("PROGRAM");
    parser.add_option("-e,--env", environment_, "Set an environment variable")
        ->type_name("NAME=VALUE")
        ->allow_extra_args(false);
    parser.add_option("-v,--volume", volumes_, "Bind-mount a file or directory of the host")
        ->type_name("HOST_PATH:CONTAINER_PATH[:ro]")
        ->allow_extra_args(false);
    parser.add_option("-u,--user", user_, "Replace the image's user")->type_name("USER[:GROUP]");
    parser.add_option("-w,--workdir", working_directory_, "Replace the image's working directory")
        ->type_name("DIRECTORY");
    parser.add_flag("-t,--tty", container_.has_terminal, "Give the container a terminal");
    parser.add_flag("--net-host", container_.has_host_network, "Share the host's network");
    parser.footer(
        "The arguments after -- replace the image's command, and follow its entrypoint.\n"
        "The exit code is the container's. Its writable layer is deleted when it ends.");
  }

  [[nodiscard]] bool accepts_trailing_arguments() const override { return true; }

  Result<int> run_command(const GlobalOptions& options) override {
    for (const std::string& text : volumes_) {
      RACKPOOL_ASSIGN(volume, parse_volume(text));
      container_.volumes.push_back(std::move(volume));
    }
    if (::geteuid() != 0) {
      return make_error(ErrorCode::access_denied, "running a container needs root");
    }
    RACKPOOL_ASSIGN(image, request_.send_request(options, ImageAction::mount_for_container));
    container_.tree = mount::TreeLayout::parse_root(image.root_directory);
    container_.lower_names = image.lower_names;
    const Result<FileDescriptor> tree_lock = mount::lock_tree(container_.tree);
    RACKPOOL_TRY(tree_lock);
    image.connection.reset();
    apply_image_config(image.runtime_config, options.trailing_arguments);
    const auto node = daemon::RackLayout{options.rack_directory}.get_node(options.node_id);
    return mount::run_container(node.get_containers_directory(), container_);
  }

 private:
  void apply_image_config(registry::RuntimeConfig config, const std::vector<std::string>& command) {
    if (entrypoint_) {
      config.entrypoint = {*entrypoint_};
      config.command.clear();
    }
    // As for containerd, one empty string means no entrypoint.
    if (config.entrypoint != std::vector<std::string>{""}) container_.arguments = config.entrypoint;
    std::ranges::copy(command.empty() ? config.command : command,
                      std::back_inserter(container_.arguments));
    for (const std::string& entry : config.environment) {
      // As for containerd, a name without a value unsets the variable.
      if (entry.find('=') == std::string::npos) {
        std::erase_if(container_.environment,
                      [&](const std::string& other) { return other.starts_with(entry + '='); });
      } else {
        container_.environment.push_back(entry);
      }
    }
    std::ranges::copy(environment_, std::back_inserter(container_.environment));
    container_.user = user_.value_or(config.user);
    container_.working_directory = working_directory_.value_or(config.working_directory);
  }

  ImageRequest request_;
  std::optional<std::string> entrypoint_;
  std::optional<std::string> user_;
  std::optional<std::string> working_directory_;
  std::vector<std::string> environment_;
  std::vector<std::string> volumes_;
  mount::ContainerOptions container_;
};

const CommandRegistration<RunCommand> registration("run", CommandGroup::images,
                                                   "Run a container from an image in the pool");

}  // namespace
}  // namespace rackpool::cli
