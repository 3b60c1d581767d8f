#include "tools/rack/launcher.h"

#include <sys/stat.h>
#include <sys/wait.h>

#include <fstream>
#include <iostream>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/parallel.h"
#include "core/node/access.h"
#include "core/pool/attached_nodes.h"
#include "services/daemon/client.h"
#include "services/daemon/host_record.h"
#include "services/daemon/pool_status.h"
#include "services/support/files.h"
#include "tools/rack/device_launcher.h"
#include "tools/rack/device_memory.h"
#include "tools/rack/existing_pool.h"
#include "tools/rack/listen_address.h"
#include "tools/rack/node_id.h"
#include "tools/rack/pool_conversion.h"
#include "tools/rack/pool_selection.h"
#include "tools/rack/process.h"
#include "tools/rack/rack_files.h"
#include "tools/rack/readiness.h"
#include "tools/rack/systemd_unit.h"
#include "tools/rack/teardown.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;
using daemon::describe_node;
using daemon::ProcessLayout;
using daemon::RackLayout;
using daemon::Settings;

constexpr Duration kRestartInterval = std::chrono::seconds(1);
constexpr std::string_view kListeningPrefix = "listening on ";

std::vector<std::string> make_node_arguments(const RackLayout& rack, NodeId node_id) {
  return {get_sibling_program("rackpool-node"), rack.directory,
          std::to_string(static_cast<std::uint32_t>(node_id))};
}

daemon::JoinState query_join_state(const RackLayout& rack, NodeId node_id) {
  const auto reply = daemon::call_node(rack, node_id, {{"operation", "get_join_state"}});
  return reply ? reply->at("state").get<daemon::JoinState>() : daemon::JoinState::joining;
}

// Waits until each node has reached `ready_state` or a later one.
Status spawn_nodes(const RackLayout& rack, std::span<const NodeId> node_ids,
                   daemon::JoinState ready_state = daemon::JoinState::pool_unreachable) {
  raise_descriptor_limit();
  std::vector<Process> processes;
  for (const NodeId node_id : node_ids) {
    RACKPOOL_ASSIGN(process, Process::spawn_detached(rack.get_node(node_id),
                                                     make_node_arguments(rack, node_id)));
    processes.push_back(std::move(process));
  }
  for (std::size_t index = 0; index < node_ids.size(); ++index) {
    const NodeId node_id = node_ids[index];
    daemon::JoinState state{};
    RACKPOOL_TRY(
        wait_until_ready(rack, processes[index], rack.get_node(node_id), describe_node(node_id),
                         [&] { return (state = query_join_state(rack, node_id)) >= ready_state; }));
    if (state == daemon::JoinState::joined) continue;
    std::cerr << "rackpool: warning: " << describe_node(node_id)
              << " cannot reach the pool, and reads images from their registries until it can\n";
  }
  return {};
}

std::vector<std::string> make_pool_arguments(const RackLayout& rack, const Settings& settings) {
  std::vector<std::string> arguments{get_sibling_program("rackpool-pool"), "--pool-file",
                                     rack.directory / "pool"};
  if (settings.is_native()) return arguments;
  arguments.insert(arguments.end(), {"--listen", settings.listen_address});
  if (!settings.credentials_directory.empty()) {
    arguments.insert(arguments.end(), {"--credentials", settings.credentials_directory});
  }
  if (settings.pool_thread_count != 0) {
    arguments.insert(arguments.end(), {"--threads", std::to_string(settings.pool_thread_count)});
  }
  return arguments;
}

// A process in the foreground fails only after its address has been published.
Status check_can_serve(const RackLayout& rack, const Settings& settings) {
  if (settings.is_native()) return {};
  const fs::path file = settings.pool_file.empty() ? rack.directory / "pool" : settings.pool_file;
  RACKPOOL_TRY(check_pool_is_unused(file));
  return check_can_listen(settings.listen_address);
}

// Uses TLS on loopback too. A container in the host's network has uid 0 and CAP_NET_RAW, so it
// could open or capture a plaintext connection.
Status create_pool_process_files(RackChange& change, Settings& settings) {
  const ProcessLayout layout = change.get_rack().get_pool_process();
  const bool has_own_credentials = !settings.is_native() && settings.credentials_directory.empty();
  if (has_own_credentials) settings.credentials_directory = layout.get_credentials_directory();
  RACKPOOL_TRY(change.create_process_files(layout, settings));
  return has_own_credentials ? provide_credentials(settings.credentials_directory) : Status{};
}

Status record_pool_process(const RackLayout& rack, const Settings& settings) {
  RACKPOOL_TRY(daemon::save_settings(rack.get_pool_process().get_settings_file(), settings));
  if (settings.is_native()) return {};
  return publish_pool_address(rack, settings.listen_address, settings.credentials_directory);
}

// Records the port that the process chose, so that a restarted one listens on the same address.
Status spawn_pool_process(const RackLayout& rack, Settings settings) {
  const ProcessLayout layout = rack.get_pool_process();
  std::ofstream(layout.get_log_file(), std::ios::app) << "starting\n";
  RACKPOOL_ASSIGN(process, Process::spawn_detached(layout, make_pool_arguments(rack, settings)));
  RACKPOOL_TRY(wait_until_ready(rack, process, layout, "the pool process", [&] {
    std::ifstream log(layout.get_log_file());
    std::string address;
    for (std::string line; std::getline(log, line) && !log.eof();) {
      if (line == "starting") address.clear();
      if (line.starts_with(kListeningPrefix)) address = line.substr(kListeningPrefix.size());
    }
    if (!address.empty() && !settings.is_native()) settings.listen_address = address;
    return !address.empty();
  }));
  return record_pool_process(rack, settings);
}

// Nodes on one machine cannot share a port, so node N uses the given port plus N, or the socket
// PATH.N.
Result<std::string> get_node_address(const std::string& first_address, std::uint32_t node_id) {
  if (first_address == daemon::kMetricsDisabled || node_id == 0) return first_address;
  if (gateway::is_socket_path(first_address)) return concatenate(first_address, ".", node_id);
  RACKPOOL_ASSIGN(address, daemon::parse_address(first_address));
  return concatenate(address.host, ":", address.port == 0 ? 0 : address.port + node_id);
}

// `settings` are those of node 0.
Status create_node_files(RackChange& change, Settings settings, NodeId node_id) {
  settings.node_id = static_cast<std::uint32_t>(node_id);
  RACKPOOL_ASSIGN(metrics_address, get_node_address(settings.metrics_address, settings.node_id));
  settings.metrics_address = metrics_address;
  for (std::string& address : settings.gateway.addresses) {
    RACKPOOL_ASSIGN(node_address, get_node_address(address, settings.node_id));
    address = node_address;
  }
  return change.create_process_files(change.get_rack().get_node(node_id), settings);
}

// A pool stores the faults of its links, which would otherwise outlast the rack that got them. If
// the pool cannot be reached, the nodes report that.
void heal_all_links(const RackLayout& rack) {
  Result<Inspector> inspector = Inspector::open({rack.directory});
  if (!inspector) return;
  for (const NodeId id :
       detail::Access::list_node_ids(*inspector).value_or(std::vector<NodeId>())) {
    if (!inspector->inject_fault(id, LinkFault::heal)) return;
  }
}

// Returns the options of the pool, which determine the node count.
Result<PoolOptions> start_single_device(RackChange& change, Settings& settings) {
  const RackLayout& rack = change.get_rack();
  const bool needs_pool_process = settings.transport != daemon::Transport::file;
  if (needs_pool_process) {
    if (settings.listen_address.empty()) settings.listen_address = "127.0.0.1:0";
    RACKPOOL_TRY(check_listen_settings(settings));
  }
  // An existing pool is refused here if it is damaged.
  RACKPOOL_ASSIGN(options, provide_pool(change, settings));
  RACKPOOL_TRY(check_pool_matches(rack, settings, options));
  RACKPOOL_TRY(publish_pool(rack, settings));
  if (needs_pool_process) {
    RACKPOOL_TRY(create_pool_process_files(change, settings));
    RACKPOOL_TRY(spawn_pool_process(rack, settings));
  }
  return options;
}

Status start_all_processes(RackChange& change, Settings settings) {
  const RackLayout& rack = change.get_rack();
  if (change.had_processes()) {
    return make_error(
        ErrorCode::conflict,
        concatenate("a rack already exists in ", rack.directory.native(),
                    "; 'rackpool fault restart --all' restarts its nodes, and "
                    "'rackpool down --keep-pool' stops it without deleting its pool"));
  }
  if (change.is_new_rack() && has_single_device_pool(rack) && settings.pool_file.empty()) {
    return make_error(ErrorCode::conflict,
                      concatenate((rack.directory / "pool").native(), " already exists"));
  }
  RACKPOOL_TRY(resolve_device_settings(rack, settings, /*reads_address_list=*/false));
  const bool had_device_pool = find_device_pool(rack).has_value();
  RACKPOOL_ASSIGN(options, settings.device_count == 1 ? start_single_device(change, settings)
                                                      : launch_all_devices(change, settings));
  if (had_device_pool) RACKPOOL_TRY(check_pool_matches(rack, settings, options));
  if (!change.has_created_pool()) heal_all_links(rack);
  // The settings file may be that of a rack on several machines.
  settings.pool_address.clear();
  // These nodes claim no ids, so that a pool outlives their rack without any.
  ::unlink(rack.get_host_file().c_str());
  ::unlink(rack.get_automatic_directory_link().c_str());
  std::vector<NodeId> node_ids;
  for (std::uint32_t id = 0; id < options.node_count; ++id)
    RACKPOOL_TRY(create_node_files(change, settings, node_ids.emplace_back(NodeId{id})));
  RACKPOOL_TRY(daemon::write_private_file(rack.get_node(NodeId{0}).get_up_marker_file(), ""));
  return spawn_nodes(rack, node_ids, daemon::JoinState::joined);
}

Status launch_pool_process(RackChange& change, Settings settings, StartMode mode) {
  const RackLayout& rack = change.get_rack();
  const ProcessLayout layout = rack.get_pool_process();
  RACKPOOL_TRY(check_not_running(layout, "the pool process"));
  if (!settings.is_native()) settings.transport = daemon::Transport::tcp;
  RACKPOOL_ASSIGN(options, provide_pool(change, settings));
  if (const Status status = check_pool_matches(rack, settings, options); !status) {
    // An edited settings file must not keep a running rack's pool process from restarting.
    if (!has_pool_process(rack) || !is_current_pool(rack, settings)) return status;
    std::cerr << "rackpool: warning: " << status.error().message << '\n';
    settings.transport = options.is_native ? daemon::Transport::native : daemon::Transport::tcp;
  }
  RACKPOOL_TRY(check_can_serve(rack, settings));
  RACKPOOL_TRY(publish_pool(rack, settings));
  RACKPOOL_TRY(create_pool_process_files(change, settings));
  if (mode == StartMode::detached) return spawn_pool_process(rack, settings);
  RACKPOOL_TRY(record_pool_process(rack, settings));
  return replace_this_process(layout, make_pool_arguments(rack, settings));
}

Status launch_node(RackChange& change, const Settings& settings, StartMode mode,
                   const std::optional<PoolStatus>& remote_status, const fs::path& id_file) {
  const RackLayout& rack = change.get_rack();
  const NodeId node_id{settings.node_id};
  RACKPOOL_TRY(check_not_running(rack.get_node(node_id), describe_node(node_id)));
  RACKPOOL_TRY(settings.pool_address.empty() ? select_local_pool(rack, settings)
                                             : select_remote_pool(rack, settings, remote_status));
  RACKPOOL_TRY(change.create_process_files(rack.get_node(node_id), settings));
  if (settings.explicit_keys.contains("node.id")) record_explicit_id(rack, node_id);
  if (mode == StartMode::detached)
    return spawn_nodes(rack, {&node_id, 1}).map([&] { record_id_file(rack, node_id, id_file); });
  record_id_file(rack, node_id, id_file);
  return replace_this_process(rack.get_node(node_id), make_node_arguments(rack, node_id));
}

// Calls `start` under the rack's lock, and rolls its changes back if it fails.
Status change_rack(const RackLayout& rack, const std::function<Status(RackChange&)>& start) {
  RACKPOOL_ASSIGN(change, RackChange::begin(rack));
  Status status = catch_exceptions([&] { return start(change); });
  if (!status) change.roll_back();
  return status;
}

// Unless `has_id`, the node takes a free one. It clears `has_id` if the node finds that its
// automatic id is no longer its own.
Status start_node_with_id(const RackLayout& rack, Settings settings, StartMode mode,
                          const fs::path& id_file, bool& has_id) {
  // Outside the lock, because a silent pool process delays it by seconds.
  Result<std::optional<PoolStatus>> remote_status;
  if (!settings.pool_address.empty()) remote_status = check_node_settings(rack, settings);
  RACKPOOL_TRY(remote_status);
  const PoolLocation location{rack.directory, settings.pool_address,
                              settings.credentials_directory};
  return change_rack(rack, [&](RackChange& change) -> Status {
    if (has_id) {
      const bool is_automatic = !settings.explicit_keys.contains("node.id");
      if (const NodeId node_id{settings.node_id}; is_automatic) {
        RACKPOOL_TRY(assign_automatic_directory(rack, node_id, node_id));
        record_automatic_id(rack, node_id);
      } else {
        release_automatic_directory(rack, node_id);
      }
      Status status = launch_node(change, settings, mode, *remote_status, id_file);
      has_id = !is_automatic || find_automatic_id(rack);
      return status;
    }
    if (settings.pool_address.empty()) RACKPOOL_TRY(select_local_pool(rack, settings));
    const bool had_token = daemon::load_host_record(rack).token != 0;
    const std::optional<NodeId> previous_id = find_automatic_id(rack);
    RACKPOOL_ASSIGN(node_id, claim_automatic_id(rack, location, mode == StartMode::detached));
    settings.node_id = static_cast<std::uint32_t>(node_id);
    Status status = assign_automatic_directory(rack, node_id, previous_id.value_or(node_id));
    if (status) status = launch_node(change, settings, mode, *remote_status, id_file);
    // The rollback deletes a new token. An earlier one finds the id again.
    if (!status && !had_token) release_own_id(location, node_id);
    return status;
  });
}

Status restart_if_dead(const RackLayout& rack, const ProcessLayout& layout,
                       const std::vector<std::string>& arguments) {
  if (!has_process_died(layout)) return {};
  // Another command may be about to start the process.
  const Result<FileDescriptor> lock = lock_rack(rack);
  if (!lock) return tl::unexpected(lock.error());
  if (!has_process_died(layout)) return {};
  std::ofstream(layout.get_log_file(), std::ios::app) << "the process has died; restarting it\n";
  RACKPOOL_TRY(Process::spawn_detached(layout, arguments));
  return {};
}

// With its log, an added node that has joined and then failed would count as one that has left.
Status undo_incomplete_starts(const RackLayout& rack, std::span<const NodeId> node_ids) {
  for (const NodeId node_id : node_ids) {
    if (query_join_state(rack, node_id) == daemon::JoinState::joined) continue;
    const ProcessLayout layout = rack.get_node(node_id);
    RACKPOOL_TRY(terminate_processes({&layout, 1}));
    if (::unlink(layout.get_log_file().c_str()) != 0 && errno != ENOENT)
      return make_system_error(concatenate("cannot delete ", layout.get_log_file()));
  }
  return {};
}

void restart_dead_processes(const RackLayout& rack) {
  const auto log_error = [](const Error& error) { std::cerr << error.describe() << '\n'; };
  if (const ProcessLayout layout = rack.get_pool_process(); has_process_died(layout)) {
    daemon::load_settings(layout.get_settings_file())
        .and_then([&](const Settings& settings) {
          return restart_if_dead(rack, layout, make_pool_arguments(rack, settings));
        })
        .or_else(log_error);
  }
  for (const std::uint32_t id : list_local_devices(rack))
    restart_if_dead(rack, rack.get_device(id), make_device_arguments(rack, id)).or_else(log_error);
  for (const NodeId node_id : list_local_nodes(rack)) {
    restart_if_dead(rack, rack.get_node(node_id), make_node_arguments(rack, node_id))
        .or_else(log_error);
  }
}

}  // namespace

Status start_supervisor(const RackLayout& rack) {
  Result<FileDescriptor> lock = lock_rack(rack);
  RACKPOOL_TRY(lock);
  RACKPOOL_TRY(daemon::write_private_file(rack.get_supervisor().get_lock_file(), ""));
  RACKPOOL_TRY(Process::spawn_detached(
      rack.get_supervisor(),
      {get_sibling_program("rackpool"), "--rack", rack.directory, kSuperviseCommand}));
  return {};
}

Status run_supervisor(const RackLayout& rack) {
  // Closing a descriptor of the file would release its lock.
  const fs::path lock_file = rack.get_supervisor().get_lock_file();
  struct stat initial = {};
  if (::stat(lock_file.c_str(), &initial) != 0) return make_system_error(lock_file.native());
  for (struct stat current = {};
       ::stat(lock_file.c_str(), &current) == 0 && current.st_ino == initial.st_ino;) {
    while (::waitpid(-1, nullptr, WNOHANG) > 0) {
    }
    std::ignore = catch_exceptions([&] { restart_dead_processes(rack); });
    std::this_thread::sleep_for(kRestartInterval);
  }
  return {};
}

Status start_rack(const RackLayout& rack, const Settings& settings) {
  return change_rack(rack,
                     [&](RackChange& change) { return start_all_processes(change, settings); });
}

Status start_added_nodes(const RackLayout& rack, const StartObserver& report_progress) {
  // Few enough that their starts take no lease's share of the processors.
  constexpr std::size_t kBatchNodeCount = 8;
  const ProcessLayout first_node = rack.get_node(NodeId{0});
  if (!fs::exists(first_node.get_up_marker_file())) return {};
  RACKPOOL_ASSIGN(change, RackChange::begin(rack));
  RACKPOOL_ASSIGN(settings, daemon::load_settings(first_node.get_settings_file()));
  RACKPOOL_ASSIGN(status, daemon::load_pool_status({.rack_directory = rack.directory}));
  std::vector<NodeId> node_ids;
  for (const NodeStatus& node : std::span(status.nodes).first(status.options.node_count)) {
    const ProcessLayout layout = rack.get_node(node.id);
    // A migrated pool's added ids may have belonged to applications.
    if (node.state == NodeState::live || find_process_id(layout) ||
        (node.incarnation != Incarnation::none && fs::exists(layout.get_log_file()))) {
      continue;
    }
    RACKPOOL_TRY(create_node_files(change, settings, node_ids.emplace_back(node.id)));
  }
  for (std::size_t first = 0; first < node_ids.size(); first += kBatchNodeCount) {
    report_progress(first, node_ids.size());
    const std::size_t count = std::min(kBatchNodeCount, node_ids.size() - first);
    const std::span batch = std::span(node_ids).subspan(first, count);
    if (Status result = spawn_nodes(rack, batch, daemon::JoinState::joined); !result) {
      RACKPOOL_TRY(undo_incomplete_starts(rack, batch));
      return result;
    }
  }
  return {};
}

Status restart_nodes(const RackLayout& rack, std::span<const NodeId> node_ids) {
  for (const NodeId node_id : node_ids) RACKPOOL_TRY(daemon::check_node_exists(rack, node_id));
  std::vector<ProcessLayout> layouts;
  std::vector<NodeId> detached_ids;
  for (const NodeId node_id : node_ids) {
    if (has_unit(rack.get_node(node_id))) {
      RACKPOOL_TRY(restart_in_unit(rack.get_node(node_id), describe_node(node_id), [&] {
        return query_join_state(rack, node_id) >= daemon::JoinState::pool_unreachable;
      }));
    } else {
      layouts.push_back(rack.get_node(node_id));
      detached_ids.push_back(node_id);
    }
  }
  Result<FileDescriptor> lock = lock_rack(rack, LOCK_SH);
  RACKPOOL_TRY(lock);
  RACKPOOL_TRY(kill_processes(layouts));
  // Release 0.3.0 has made no link to the directory.
  if (const std::optional<NodeId> id = find_automatic_id(rack);
      id && std::ranges::count(detached_ids, *id) != 0) {
    RACKPOOL_TRY(assign_automatic_directory(rack, *id, *id));
  }
  return spawn_nodes(rack, detached_ids);
}

Status restart_pool_process(const RackLayout& rack) {
  if (const auto device_ids = list_local_devices(rack); !device_ids.empty())
    return restart_devices(rack, device_ids);
  const ProcessLayout layout = rack.get_pool_process();
  if (has_unit(layout)) {
    return restart_in_unit(layout, "the pool process", [&] {
      return daemon::load_pool_status({.rack_directory = rack.directory}).has_value();
    });
  }
  RACKPOOL_ASSIGN(settings, daemon::load_settings(layout.get_settings_file()));
  Result<FileDescriptor> lock = lock_rack(rack, LOCK_SH);
  RACKPOOL_TRY(lock);
  RACKPOOL_TRY(kill_processes({&layout, 1}));
  return spawn_pool_process(rack, settings);
}

Status start_pool_process(const RackLayout& rack, Settings settings, StartMode mode) {
  // The end of an interrupted conversion decides how many devices the pool has.
  if (fs::exists(rack.get_conversion_file()))
    RACKPOOL_TRY(change_rack(rack, [](RackChange&) { return Status{}; }));
  RACKPOOL_TRY(resolve_device_settings(rack, settings, /*reads_address_list=*/true));
  if (settings.device_count > 1) {
    return change_rack(rack, [&](RackChange& change) -> Status {
      if (settings.pool_address.find(',') != std::string::npos)
        return launch_device(change, settings, mode);
      if (mode == StartMode::detached && !settings.explicit_keys.contains("pool.device_id"))
        return launch_all_devices(change, settings).map([](const PoolOptions&) {});
      return make_error(ErrorCode::invalid_argument,
                        "one of several devices needs --device and the addresses of all devices in "
                        "--pool-address; --devices with --detach starts all on this machine");
    });
  }
  if (settings.device_id != 0) {
    return make_error(ErrorCode::invalid_argument,
                      "--device needs the addresses of all devices in --pool-address");
  }
  if (settings.listen_address.empty()) settings.listen_address = daemon::kDefaultPoolAddress;
  RACKPOOL_ASSIGN(address, daemon::parse_address(settings.listen_address));
  if (address.port == 0 && mode == StartMode::foreground) {
    return make_error(ErrorCode::invalid_argument, "--listen: port 0 requires --detach");
  }
  RACKPOOL_TRY(check_listen_settings(settings));
  return change_rack(
      rack, [&](RackChange& change) { return launch_pool_process(change, settings, mode); });
}

Status start_node(const RackLayout& rack, const Settings& settings, StartMode mode,
                  const fs::path& id_file) {
  if (!settings.fsdax_device.empty() &&
      read_pool_address(rack).value_or("").append(settings.pool_address).find(',') !=
          std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "zero-copy containers (--fsdax-device) need a native pool of one device");
  }
  Settings node_settings = settings;
  bool has_id = settings.explicit_keys.contains("node.id");
  if (const std::optional<NodeId> node_id = find_automatic_id(rack); node_id && !has_id) {
    node_settings.node_id = static_cast<std::uint32_t>(*node_id);
    has_id = true;
  }
  if (has_id) {
    Status status = start_node_with_id(rack, node_settings, mode, id_file, has_id);
    if (status || has_id) return status;
  }
  for (bool has_warned = false;;) {
    Status status = start_node_with_id(rack, settings, mode, id_file, has_id);
    if (mode == StartMode::detached || !has_error(status, ErrorCode::unavailable)) return status;
    if (!std::exchange(has_warned, true))
      std::cerr << "rackpool: waiting for a node id: " << status.error().describe() << '\n';
    std::this_thread::sleep_for(kRestartInterval);
  }
}

}  // namespace rackpool::rack
