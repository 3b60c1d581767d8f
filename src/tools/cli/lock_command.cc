// rackpool lock: runs a command while the node holds a rack-wide lock for this process.

#include "services/daemon/client.h"
#include "tools/cli/command.h"
#include "tools/cli/supervisor.h"
#include "tools/cli/table.h"

namespace rackpool::cli {
namespace {

class LockCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("NAME", name_, "The lock's name; each tenant has its own locks")->required();
    add_duration_option(parser, "--timeout", timeout_, "Fail if the lock is not free in time");
    parser.footer(
        "rackpool lock NAME -- COMMAND... exits with the code of COMMAND. If the lock is lost, it\n"
        "kills COMMAND and its descendants and exits with 4. COMMAND gets the lock's fencing\n"
        "token in $RACKPOOL_FENCING_TOKEN.");
  }

  [[nodiscard]] bool accepts_trailing_arguments() const override { return true; }

  Result<int> run_command(const GlobalOptions& options) override {
    if (options.trailing_arguments.empty()) {
      return make_error(ErrorCode::invalid_argument,
                        "COMMAND is required: rackpool lock NAME -- COMMAND...");
    }
    RACKPOOL_ASSIGN(client,
                    daemon::Client::connect_to_node({options.rack_directory}, options.node_id));
    RACKPOOL_ASSIGN(grant, client.send_request({{"operation", "lock"},
                                                {"tenant", options.tenant},
                                                {"key", name_},
                                                {"timeout_ns", timeout_.count()}}));
    ::setenv("RACKPOOL_FENCING_TOKEN", grant.at("fencing_token").dump().c_str(), 1);
    LockLease lease(client);
    Result<int> exit_code = supervise_command(options.trailing_arguments, lease);
    if (!has_error(exit_code, ErrorCode::fenced)) return exit_code;
    return make_error(ErrorCode::fenced, concatenate("lock '", escape_text(name_),
                                                     "' was lost while the command ran: ",
                                                     exit_code.error().describe()));
  }

 private:
  std::string name_;
  Duration timeout_ = Duration::max();
};

const CommandRegistration<LockCommand> registration("lock", CommandGroup::data,
                                                    "Run a command under a rack-wide lock");

}  // namespace
}  // namespace rackpool::cli
