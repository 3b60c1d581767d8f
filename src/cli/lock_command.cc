// rackpool lock: runs a command while the node holds a rack-wide lock for this process.

#include "base/units.h"
#include "cli/command.h"
#include "cli/supervisor.h"
#include "cli/table.h"
#include "daemon/client.h"

namespace rackpool::cli {
namespace {

// The daemon sends heartbeats while it holds the lock, and an error when it has lost it.
Status receive_heartbeat(daemon::Client& client, bool is_readable) {
  if (is_readable) return client.receive_result_if_ready().map([](auto&&) {});
  return make_error(ErrorCode::unavailable, concatenate("the node has not responded for ",
                                                        format_duration(daemon::kSilenceTimeout)));
}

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
    Status hold_status;
    const auto is_held = [&](bool is_readable) {
      hold_status = receive_heartbeat(client, is_readable);
      return hold_status.has_value();
    };
    // The supervisor inherits the connection, so the lock outlasts the command's processes.
    RACKPOOL_ASSIGN(exit_code,
                    supervise_command(options.trailing_arguments,
                                      {client.get_descriptor(), daemon::kSilenceTimeout, is_held}));
    if (hold_status)
      hold_status = client.send_request({{"operation", "unlock"}}).map([](auto&&) {});
    if (hold_status) return exit_code;
    return make_error(ErrorCode::fenced, concatenate("lock '", escape_text(name_),
                                                     "' was lost while the command ran: ",
                                                     hold_status.error().describe()));
  }

 private:
  std::string name_;
  Duration timeout_ = Duration::max();
};

const CommandRegistration<LockCommand> registration("lock", CommandGroup::data,
                                                    "Run a command under a rack-wide lock");

}  // namespace
}  // namespace rackpool::cli
