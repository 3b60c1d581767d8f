// rackpool containerd-config.

#include <iostream>

#include "services/daemon/client.h"
#include "tools/cli/command.h"
#include "tools/rack/containerd_config.h"
#include "tools/rack/node_id.h"

namespace rackpool::cli {
namespace {

class ContainerdConfigCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    CLI::Option* const merge_option =
        parser.add_option("--merge", base_file_, "Keep the other settings of this config.toml")
            ->type_name("FILE");
    parser
        .add_option("--containerd-version", version_text_,
                    "Such as 2.1 (default: the version of the containerd in PATH)")
        ->type_name("VERSION");
    parser.add_flag("--kubelet", is_for_kubelet_, "Print only the kubelet's configuration")
        ->excludes(merge_option);
  }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_TRY(daemon::check_node_exists({options.rack_directory}, options.node_id));
    // The default directory may be a link under /run, which a reboot removes.
    const daemon::RackLayout rack{std::filesystem::weakly_canonical(options.rack_directory)};
    if (is_for_kubelet_) {
      std::cout << rack::format_kubelet_config(rack::get_stable_node_layout(rack, options.node_id));
      return 0;
    }
    RACKPOOL_ASSIGN(version, version_text_.empty() ? rack::query_containerd_version()
                                                   : rack::parse_containerd_version(version_text_));
    RACKPOOL_ASSIGN(text,
                    rack::format_containerd_config(rack, options.node_id, version, base_file_));
    std::cout << text;
    return 0;
  }

 private:
  std::string base_file_;
  std::string version_text_;
  bool is_for_kubelet_ = false;
};

const CommandRegistration<ContainerdConfigCommand> registration(
    "containerd-config", CommandGroup::rack, "Print this node's containerd and kubelet settings");

}  // namespace
}  // namespace rackpool::cli
