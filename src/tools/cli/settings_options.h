#pragma once

#include "rackpool/node.h"
#include "rackpool/pool.h"
#include "services/daemon/settings.h"
#include "services/device/device_status.h"
#include "tools/cli/command.h"
#include "tools/cli/interruptible_node.h"

namespace rackpool::cli {

// --config, and the flags that override that file's settings.
class SettingsOptions {
 public:
  void add_options(CLI::App& parser, daemon::SettingScope scope);
  [[nodiscard]] Result<daemon::Settings> load_settings() const;
  // Empty without --config.
  [[nodiscard]] const std::string& get_settings_file() const { return settings_file_; }
  // Connects to the pool that --pool-address names, or else to the rack's pool.
  [[nodiscard]] Result<Inspector> open_inspector(const GlobalOptions& options) const;
  // Returns nullopt unless that pool has several devices.
  [[nodiscard]] std::optional<device::DeviceSetStatus> query_devices(
      const GlobalOptions& options) const;
  // Joins that pool as an application, for a command that only reads.
  [[nodiscard]] Result<InterruptibleNode> join_rack(const GlobalOptions& options) const;
  // Joins that pool, calls `write_values` and leaves. If that stops the pool, it fails unless the
  // pool has been written to a disk.
  [[nodiscard]] Status modify_pool(const GlobalOptions& options,
                                   const std::function<Status(Node&)>& write_values) const;

 private:
  std::string settings_file_;
  std::map<std::string, std::string> text_by_key_;
};

}  // namespace rackpool::cli
