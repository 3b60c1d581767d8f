// rackpool quota.

#include <iostream>
#include <nlohmann/json.hpp>

#include "core/node/tenant_quotas.h"
#include "tools/cli/command.h"
#include "tools/cli/settings_options.h"
#include "tools/cli/table.h"

namespace rackpool::cli {
namespace {

class QuotaCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    size_option_ = add_size_option(parser, "--size", max_bytes_, "Limit the bytes of its values");
    keys_option_ = add_number_option(parser, "--keys", max_key_count_, "Limit its keys");
    parser.add_flag("--reset", resets_, "Return to the limits of pool.tenant_quota_percent")
        ->excludes(size_option_, keys_option_);
    parser.add_flag("--json", prints_json_, "Print JSON");
    settings_.add_options(parser, daemon::kInspectScope);
    parser.footer("Prints the tenant's usage and limits. A tenant above a limit keeps its values.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    if ((!size_option_->empty() && max_bytes_ == 0) ||
        (!keys_option_->empty() && max_key_count_ == 0))
      return make_error(ErrorCode::invalid_argument, "a limit must be positive; see --reset");
    const auto update_quota = [&](Node& node) -> Status {
      RACKPOOL_ASSIGN(session, node.open_session());
      if (resets_ || max_bytes_ != 0 || max_key_count_ != 0)
        RACKPOOL_TRY(change_limits(session, options.tenant));
      return load_tenant_quota(session, options.tenant).map([this](const TenantQuota& quota) {
        std::cout << (prints_json_ ? format_json(quota) : format_text(quota));
      });
    };
    return settings_.modify_pool(options, update_quota).map([] { return 0; });
  }

 private:
  // A limit that is not given stays as it is.
  Status change_limits(Session& session, const std::string& tenant) {
    RACKPOOL_ASSIGN(quota, load_tenant_quota(session, tenant));
    if (!resets_ && max_bytes_ == 0 && quota.has_own_byte_limit) max_bytes_ = quota.max_bytes;
    if (!resets_ && max_key_count_ == 0 && quota.has_own_key_limit)
      max_key_count_ = quota.max_key_count;
    return set_own_quota(session, tenant, max_bytes_, max_key_count_);
  }

  static std::string format_json(const TenantQuota& quota) {
    const nlohmann::ordered_json json{{"used_bytes", quota.used_bytes},
                                      {"max_bytes", quota.max_bytes},
                                      {"has_own_byte_limit", quota.has_own_byte_limit},
                                      {"key_count", quota.key_count},
                                      {"max_key_count", quota.max_key_count},
                                      {"has_own_key_limit", quota.has_own_key_limit}};
    return json.dump(2) + "\n";
  }

  static std::string format_text(const TenantQuota& quota) {
    return format_table(
        {{"", "USED", "LIMIT", "SET FOR"},
         {"Values", format_size(quota.used_bytes), format_size(quota.max_bytes),
          quota.has_own_byte_limit ? "tenant" : "pool"},
         {"Keys", std::to_string(quota.key_count), std::to_string(quota.max_key_count),
          quota.has_own_key_limit ? "tenant" : "pool"}});
  }

  SettingsOptions settings_;
  CLI::Option* size_option_ = nullptr;
  CLI::Option* keys_option_ = nullptr;
  std::uint64_t max_bytes_ = 0;
  std::uint64_t max_key_count_ = 0;
  bool resets_ = false;
  bool prints_json_ = false;
};

const CommandRegistration<QuotaCommand> registration("quota", CommandGroup::data,
                                                     "Show or change a tenant's quota");

}  // namespace
}  // namespace rackpool::cli
