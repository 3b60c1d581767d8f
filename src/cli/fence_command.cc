// rackpool fence.

#include "cli/command.h"
#include "rackpool/pool.h"

namespace rackpool::cli {
namespace {

class FenceCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_flag("--pool-process", is_pool_process_,
                    "The host is that of the pool process, which may then start on any host");
    parser.footer(
        "First power the host off, or unbind it from the device. If it can still write to the "
        "pool, this command lets it destroy other nodes' data.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    if (options.has_explicit_node == is_pool_process_) {
      return make_error(ErrorCode::invalid_argument, "fence needs either --node or --pool-process");
    }
    RACKPOOL_ASSIGN(inspector, Inspector::open({.rack_directory = options.rack_directory}));
    RACKPOOL_TRY(
        inspector.confirm_fence(is_pool_process_ ? std::nullopt : std::optional(options.node_id)));
    return 0;
  }

 private:
  bool is_pool_process_ = false;
};

const CommandRegistration<FenceCommand> fence_registration(
    "fence", CommandGroup::rack, "Confirm that a failed host is cut off from a native pool");

}  // namespace
}  // namespace rackpool::cli
