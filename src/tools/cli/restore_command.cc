// rackpool restore: accepts a stale or torn pool file as a new pool.

#include <iostream>

#include "rackpool/pool.h"
#include "tools/cli/command.h"

namespace rackpool::cli {
namespace {

class RestoreCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("FILE", path_, "A pool file that no node or pool process uses")->required();
    parser.footer("The pool gets a new id, and fencing tokens above all that it has issued.");
  }

  Result<int> run_command(const GlobalOptions& /*options*/) override {
    RACKPOOL_TRY(restore_pool(path_));
    std::cout << "Restored " << path_.native()
              << " as a new pool. Start it, and run 'rackpool check'\n";
    return 0;
  }

 private:
  std::filesystem::path path_;
};

const CommandRegistration<RestoreCommand> registration(
    "restore", CommandGroup::rack, "Accept an older copy of a pool file as a new pool");

}  // namespace
}  // namespace rackpool::cli
