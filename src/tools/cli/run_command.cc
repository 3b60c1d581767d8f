// rackpool run.

#include "services/container/container.h"
#include "services/daemon/layout.h"
#include "services/mount/layers/layer_mounts.h"
#include "tools/cli/container_arguments.h"
#include "tools/cli/image_request.h"

namespace rackpool::cli {
namespace {

class RunCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    request_.add_options(parser);
    arguments_.add_options(parser);
    parser.add_flag("-t,--tty", has_terminal_, "Give the container a terminal");
    parser.footer(
        "The arguments after -- replace the image's command, and follow its entrypoint.\n"
        "The exit code is the container's. Its writable layer is deleted when it ends.");
  }

  [[nodiscard]] bool accepts_trailing_arguments() const override { return true; }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_TRY(arguments_.check_arguments());
    RACKPOOL_ASSIGN(image, request_.send_request(options, ImageAction::mount_for_container));
    mount::ContainerOptions container =
        arguments_.build_options(image.runtime_config, options.trailing_arguments);
    container.has_terminal = has_terminal_;
    container.tree = mount::TreeLayout::parse_root(image.root_directory);
    container.lower_names = image.lower_names;
    const Result<FileDescriptor> tree_lock = mount::lock_tree(container.tree);
    RACKPOOL_TRY(tree_lock);
    image.connection.reset();
    const auto node = daemon::RackLayout{options.rack_directory}.get_node(options.node_id);
    return mount::run_container(node.get_containers_directory(), container);
  }

 private:
  ImageRequest request_;
  ContainerArguments arguments_;
  bool has_terminal_ = false;
};

const CommandRegistration<RunCommand> registration("run", CommandGroup::images,
                                                   "Run a container from an image in the pool");

}  // namespace
}  // namespace rackpool::cli
