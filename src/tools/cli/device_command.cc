// `rackpool device add` and `rackpool device drain`.

#include <iostream>

#include "services/device/device_changes.h"
#include "tools/cli/command.h"
#include "tools/cli/settings_options.h"
#include "tools/rack/device_launcher.h"

namespace rackpool::cli {
namespace {

void print_progress(const std::string& line) { std::cerr << line << '\n'; }

class DeviceCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("ACTION", action_, "add or drain")
        ->required()
        ->check(CLI::IsMember({"add", "drain"}))
        ->option_text("REQUIRED");
    parser.add_option("DEVICE", device_, "add: its HOST:PORT; drain: its id");
    settings_.add_options(parser, daemon::kInspectScope);
    parser.footer(
        "Actions:\n"
        "  add [HOST:PORT]  Give a running device its share of the pool. Without an address,\n"
        "                   first start one more device on this machine\n"
        "  drain ID         Move everything off a device, which can then be stopped\n"
        "Both continue if the command is interrupted, and can be repeated.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_ASSIGN(settings, settings_.load_settings());
    const PoolLocation location{options.rack_directory, settings.pool_address,
                                settings.credentials_directory};
    if (action_ == "add") {
      if (!device_.empty()) RACKPOOL_TRY(daemon::parse_address(device_));
      RACKPOOL_ASSIGN(id, device_.empty()
                              ? rack::add_local_device({options.rack_directory}, print_progress)
                              : device::add_device(location, device_, print_progress));
      std::cout << "device " << to_integer(id) << " is serving\n";
      return 0;
    }
    const Result<std::uint32_t> id = parse_integer<std::uint32_t>(device_);
    if (!id) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate("'device drain' needs a device's id, not '", device_, "'"));
    }
    RACKPOOL_TRY(device::drain_device(location, DeviceId{*id}, print_progress));
    std::cout << "device " << *id << " is drained, and can be stopped\n";
    return 0;
  }

 private:
  std::string action_;
  std::string device_;
  SettingsOptions settings_;
};

const CommandRegistration<DeviceCommand> registration(
    "device", CommandGroup::rack, "Add a device to a running pool, or drain one");

}  // namespace
}  // namespace rackpool::cli
