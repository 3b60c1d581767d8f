// rackpool token create, list and revoke.

#include <iostream>

#include "services/gateway/tokens.h"
#include "tools/cli/command.h"
#include "tools/cli/settings_options.h"
#include "tools/cli/table.h"

namespace rackpool::cli {
namespace {

class TokenCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("ACTION", action_, "create prints a password; list prints the tokens' ids")
        ->required()
        ->check(CLI::IsMember({"create", "list", "revoke"}));
    parser.add_option("ID", id_, "The token to revoke (default: all of the tenant's)");
    settings_.add_options(parser, daemon::kInspectScope);
    parser.footer("A Redis client of any node's gateway sends AUTH TENANT PASSWORD.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    if (id_ && action_ != "revoke")
      return make_error(ErrorCode::invalid_argument, "only 'token revoke' takes an ID");
    const auto run_action = [&](Node& node) -> Status {
      RACKPOOL_ASSIGN(session, node.open_session());
      if (action_ == "create") return print_new_token(session, options.tenant);
      if (action_ == "list") return print_token_ids(session, options.tenant);
      return revoke_tokens(session, options.tenant);
    };
    return settings_.modify_pool(options, run_action).map([] { return 0; });
  }

 private:
  static Status print_new_token(Session& session, const std::string& tenant) {
    RACKPOOL_ASSIGN(password, gateway::create_token(session, tenant));
    std::cout << password << '\n';
    return {};
  }

  static Status print_token_ids(Session& session, const std::string& tenant) {
    RACKPOOL_ASSIGN(hashes, gateway::load_tokens(session, tenant));
    for (const gateway::TokenHash& hash : hashes)
      std::cout << gateway::format_token_id(hash) << '\n';
    return {};
  }

  Status revoke_tokens(Session& session, const std::string& tenant) const {
    Status status = gateway::revoke_tokens(session, tenant, id_);
    if (!has_error(status, ErrorCode::not_found)) return status;
    return make_error(ErrorCode::not_found,
                      concatenate("tenant '", escape_text(tenant), "' has no token",
                                  id_ ? " with that id; see 'rackpool token list'" : ""));
  }

  SettingsOptions settings_;
  std::string action_;
  std::optional<std::string> id_;
};

const CommandRegistration<TokenCommand> registration(
    "token", CommandGroup::data, "Create, list or revoke a tenant's passwords for the gateway");

}  // namespace
}  // namespace rackpool::cli
