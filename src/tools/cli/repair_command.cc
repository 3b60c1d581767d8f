// rackpool repair: gives up the values whose keys the pool can no longer tell.

#include <iostream>

#include "core/node/access.h"
#include "tools/cli/command.h"
#include "tools/cli/settings_options.h"

namespace rackpool::cli {
namespace {

class RepairCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    settings_.add_options(parser, daemon::kInspectScope);
    parser.footer(
        "It affects all tenants. The keys of those values then read as absent instead of corrupt.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    const auto erase_slots = [](Node& node) -> Status {
      RACKPOOL_ASSIGN(session, node.open_session());
      RACKPOOL_ASSIGN(erased_count, detail::Access::erase_damaged_slots(session));
      std::cout << "Erased " << erased_count << " damaged index slots\n";
      return {};
    };
    RACKPOOL_TRY(settings_.modify_pool(options, erase_slots));
    return 0;
  }

 private:
  SettingsOptions settings_;
};

const CommandRegistration<RepairCommand> registration(
    "repair", CommandGroup::rack, "Erase the damaged values whose keys are unknown");

}  // namespace
}  // namespace rackpool::cli
