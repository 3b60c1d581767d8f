// rackpool put, get, ttl and erase.

#include <iomanip>
#include <iostream>

#include "core/base/units.h"
#include "services/daemon/client.h"
#include "services/support/files.h"
#include "tools/cli/command.h"
#include "tools/cli/parallel_sessions.h"
#include "tools/cli/settings_options.h"
#include "tools/cli/table.h"

namespace rackpool::cli {
namespace {

class KeyCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("KEY", key_, "Up to 1 KiB; each tenant has its own keys")->required();
  }

 protected:
  Result<daemon::Message> send_request(const GlobalOptions& options,
                                       daemon::Message request) const {
    request["tenant"] = options.tenant;
    request["key"] = key_;
    auto result = daemon::call_node({options.rack_directory}, options.node_id, request);
    if (!has_error(result, ErrorCode::not_found)) return result;
    return make_error(ErrorCode::not_found,
                      concatenate("key '", escape_text(key_), "' not found for tenant '",
                                  escape_text(options.tenant), "'"));
  }

 private:
  std::string key_;
};

class PutCommand : public KeyCommand {
 public:
  void add_options(CLI::App& parser) override {
    KeyCommand::add_options(parser);
    parser.add_option("--ttl", time_to_live_, "Expire the value after this duration, such as 90s")
        ->type_name("DURATION");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    daemon::Message request{{"operation", "put"}};
    if (time_to_live_) {
      RACKPOOL_ASSIGN(duration, parse_duration(*time_to_live_));
      request["time_to_live_ns"] = duration.count();
    }
    RACKPOOL_ASSIGN(value, daemon::read_descriptor(STDIN_FILENO, "standard input", kMaxValueBytes));
    if (value.size() > kMaxValueBytes) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate("the value exceeds the limit of ", kMaxValueBytes, " bytes"));
    }
    request["value"] = std::move(value);
    RACKPOOL_TRY(send_request(options, std::move(request)));
    return 0;
  }

 private:
  std::optional<std::string> time_to_live_;
};

class TimeToLiveCommand : public KeyCommand {
 public:
  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_ASSIGN(result, send_request(options, {{"operation", "ttl"}}));
    if (result.contains("time_to_live_ns")) {
      const std::chrono::duration<double> duration =
          Duration(result.at("time_to_live_ns").get<std::int64_t>());
      std::cout << std::fixed << std::setprecision(3) << duration.count() << '\n';
    } else {
      std::cout << "never\n";
    }
    return 0;
  }
};

class GetCommand : public KeyCommand {
 public:
  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_ASSIGN(result, send_request(options, {{"operation", "get"}}));
    std::cout << result.at("value").get_ref<const std::string&>();
    return 0;
  }
};

class EraseCommand : public KeyCommand {
 public:
  void add_options(CLI::App& parser) override {
    KeyCommand::add_options(parser);
    key_option_ = parser.get_option("KEY")->required(false);
    parser.add_flag("--all", erases_all_, "Erase every value of the tenant")->excludes(key_option_);
  }

  Result<int> run_command(const GlobalOptions& options) override {
    if (erases_all_) return erase_all_values(options);
    if (key_option_->empty())
      return make_error(ErrorCode::invalid_argument, "KEY is required without --all");
    RACKPOOL_TRY(send_request(options, {{"operation", "erase"}}));
    return 0;
  }

 private:
  static Result<int> erase_all_values(const GlobalOptions& options) {
    const auto erase_part = [&](SessionThread& thread) {
      return thread.scan_part({.tenant = options.tenant}, [&](const ScanEntry& entry) {
        const Status status = thread.session.erase(entry.key);
        return has_error(status, ErrorCode::not_found) ? Status() : status;
      });
    };
    RACKPOOL_TRY(SettingsOptions().modify_pool(
        options, [&](Node& node) { return run_parallel_sessions(node, erase_part); }));
    return 0;
  }

  CLI::Option* key_option_ = nullptr;
  bool erases_all_ = false;
};

const CommandRegistration<PutCommand> put_registration("put", CommandGroup::data,
                                                       "Save standard input as a key's value");
const CommandRegistration<GetCommand> get_registration("get", CommandGroup::data,
                                                       "Write a key's value to standard output");
const CommandRegistration<TimeToLiveCommand> ttl_registration(
    "ttl", CommandGroup::data, "Print the seconds until a key's value expires");
const CommandRegistration<EraseCommand> erase_registration("erase", CommandGroup::data,
                                                           "Remove a key");

}  // namespace
}  // namespace rackpool::cli
