// rackpool up, down, pool, node, format, leave and credentials.

#include <iostream>

#include "core/base/units.h"
#include "core/fabric/transport/tcp/credentials.h"
#include "core/node/node_ids.h"
#include "services/daemon/client.h"
#include "services/daemon/pool_status.h"
#include "tools/cli/settings_options.h"
#include "tools/rack/kept_pool.h"
#include "tools/rack/launcher.h"
#include "tools/rack/pool_selection.h"
#include "tools/rack/teardown.h"

namespace rackpool::cli {
namespace {

class UpCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    settings_.add_options(parser, daemon::kUpScope);
    parser.add_flag("--supervise", is_supervised_, "Restart each process that dies, until 'down'");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_ASSIGN(settings, settings_.load_settings());
    RACKPOOL_TRY(rack::start_rack({options.rack_directory}, settings));
    if (is_supervised_) RACKPOOL_TRY(rack::start_supervisor({options.rack_directory}));
    RACKPOOL_ASSIGN(status, daemon::load_pool_status({.rack_directory = options.rack_directory}));
    std::cout << "The rack in " << options.rack_directory.native()
              << " is up: " << status.options.node_count
              << (status.options.node_count == 1 ? " node" : " nodes") << ", "
              << format_size(status.capacity_bytes) << " pool\n";
    return 0;
  }

 private:
  SettingsOptions settings_;
  bool is_supervised_ = false;
};

// Only `up --supervise` runs it, so the help omits it.
class SuperviseCommand : public Command {
 public:
  void add_options(CLI::App& parser) override { parser.group(""); }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_TRY(rack::run_supervisor({options.rack_directory}));
    return 0;
  }
};

// Only rackpool-pool-snapshot.service runs it, so the help omits it.
class SavePoolCommand : public Command {
 public:
  void add_options(CLI::App& parser) override { parser.group(""); }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_TRY(rack::save_pool_of_dead_process({options.rack_directory}));
    return 0;
  }
};

class DownCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_flag("--purge", removes_snapshots_,
                    "Also delete containerd's snapshots, with its containers' writable layers");
    parser.add_flag("--force", is_forced_,
                    "Kill the containers that containerd runs on the rack, instead of refusing");
    parser.add_flag("--keep-pool", keeps_pool_,
                    "Keep a pool in memory, with its values, for the next 'up'");
    add_duration_option(parser, "--reap-timeout", reap_timeout_,
                        "How long to wait for init to reap the ended processes (default: 3s)");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    const daemon::RackLayout rack{options.rack_directory};
    const auto policy =
        removes_snapshots_ ? rack::SnapshotPolicy::remove : rack::SnapshotPolicy::keep;
    RACKPOOL_ASSIGN(was_up,
                    rack::stop_rack(rack, {policy, reap_timeout_, is_forced_, keeps_pool_}));
    std::cout << (was_up ? "Removed the rack in " : "No rack is up in ") << rack.directory.native()
              << '\n';
    if (was_up && keeps_pool_) std::cout << "Kept the pool for the next rack\n";
    if (rack::has_kept_snapshots(rack)) {
      std::cout << "Kept containerd's snapshots for the next rack; --purge deletes them\n";
    }
    return 0;
  }

 private:
  bool removes_snapshots_ = false;
  bool is_forced_ = false;
  bool keeps_pool_ = false;
  Duration reap_timeout_ = std::chrono::seconds(3);
};

// Starts one process of a rack that spans several machines.
template <daemon::SettingScope kScope>
class ProcessCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    settings_.add_options(parser, kScope);
    parser.add_flag("--detach", is_detached_, "Run in the background, and return once it is ready");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_ASSIGN(settings, settings_.load_settings());
    if (options.has_explicit_node) {
      settings.node_id = static_cast<std::uint32_t>(options.node_id);
      settings.explicit_keys.insert("node.id");
    }
    const auto mode = is_detached_ ? rack::StartMode::detached : rack::StartMode::foreground;
    const std::string id_file = options.has_explicit_node ? "" : settings_.get_settings_file();
    RACKPOOL_TRY(kScope == daemon::kPoolScope
                     ? rack::start_pool_process({options.rack_directory}, settings, mode)
                     : rack::start_node({options.rack_directory}, settings, mode, id_file));
    return 0;
  }

 private:
  SettingsOptions settings_;
  bool is_detached_ = false;
};

class FormatCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    settings_.add_options(parser, daemon::kPoolScope);
    parser.footer("No container on any host may still map an earlier pool of the device.");
  }

  Result<int> run_command(const GlobalOptions& options) override {
    RACKPOOL_ASSIGN(settings, settings_.load_settings());
    RACKPOOL_TRY(rack::format_device({options.rack_directory}, settings));
    std::cout << "Formatted " << settings.pool_file.native() << '\n';
    return 0;
  }

 private:
  SettingsOptions settings_;
};

class LeaveCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_flag("--release", releases_id_,
                    "Also free the node's id for another host. With --node, it works on any host");
    settings_.add_options(parser, daemon::kInspectScope);
  }

  Result<int> run_command(const GlobalOptions& options) override {
    const daemon::RackLayout rack{options.rack_directory};
    const Status existence = daemon::check_node_exists(rack, options.node_id);
    if (!releases_id_ || !options.has_explicit_node) RACKPOOL_TRY(existence);
    if (existence) RACKPOOL_TRY(rack::stop_node(rack, options.node_id));
    if (releases_id_) {
      RACKPOOL_TRY(settings_.modify_pool(options, [&](Node& node) {
        return node.open_session().and_then(
            [&](Session session) { return release_node_id(session, options.node_id); });
      }));
    }
    if (existence) RACKPOOL_TRY(rack::persist_unused_pool(rack));
    return 0;
  }

 private:
  SettingsOptions settings_;
  bool releases_id_ = false;
};

class CredentialsCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("DIRECTORY", directory_, "Where to write ca.pem, pool.pem and node.pem")
        ->required();
    parser.footer("The pool process needs ca.pem and pool.pem; a node needs ca.pem and node.pem.");
  }

  Result<int> run_command(const GlobalOptions& /*options*/) override {
    RACKPOOL_TRY(create_credentials(directory_));
    return 0;
  }

 private:
  std::string directory_;
};

const CommandRegistration<CredentialsCommand> credentials_registration(
    "credentials", CommandGroup::rack, "Create the TLS credentials of a rack on several machines");
const CommandRegistration<UpCommand> up_registration(
    "up", CommandGroup::rack, "Create a pool and start all its nodes on this machine");
const CommandRegistration<SuperviseCommand> supervise_registration(
    rack::kSuperviseCommand, CommandGroup::rack, "The background process of 'up --supervise'");
const CommandRegistration<SavePoolCommand> save_pool_registration(
    "save-pool", CommandGroup::rack, "Save the pool of a pool process that has died");
const CommandRegistration<DownCommand> down_registration(
    "down", CommandGroup::rack, "Stop the rack's processes and containers, and remove its pool");
const CommandRegistration<ProcessCommand<daemon::kPoolScope>> pool_registration(
    "pool", CommandGroup::rack, "Run only the pool process, for nodes on other machines");
const CommandRegistration<ProcessCommand<daemon::kNodeScope>> node_registration(
    "node", CommandGroup::rack, "Run only one node, which joins an existing pool");
const CommandRegistration<FormatCommand> format_registration("format", CommandGroup::rack,
                                                             "Create a pool on a blank DAX device");
const CommandRegistration<LeaveCommand> leave_registration(
    "leave", CommandGroup::rack, "Stop one node without delaying the others");

}  // namespace
}  // namespace rackpool::cli
