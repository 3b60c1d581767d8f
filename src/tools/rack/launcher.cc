#include "tools/rack/launcher.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <fstream>
#include <iostream>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/units.h"
#include "core/fabric/tcp/credentials.h"
#include "core/fabric/tcp/endpoint.h"
#include "core/node/access.h"
#include "core/pool/stored_pool.h"
#include "services/daemon/client.h"
#include "services/daemon/pool_status.h"
#include "tools/rack/existing_pool.h"
#include "tools/rack/memory_pool.h"
#include "tools/rack/process.h"
#include "tools/rack/rack_files.h"
#include "tools/rack/teardown.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;
using daemon::describe_node;
using daemon::ProcessLayout;
using daemon::RackLayout;
using daemon::Settings;

// For each process, counted from the moment that the one before it became ready.
constexpr Duration kStartTimeout = std::chrono::seconds(20);
constexpr Duration kPollInterval = std::chrono::milliseconds(2);
constexpr std::string_view kListeningPrefix = "listening on ";

std::string read_last_log_line(const ProcessLayout& layout) {
  std::ifstream log(layout.get_log_file());
  std::string last_line = "its log is empty";
  for (std::string line; std::getline(log, line);) last_line = line;
  return last_line;
}

Status wait_until_ready(const Process& process, const ProcessLayout& layout, std::string_view name,
                        const std::function<bool()>& is_ready) {
  const TimePoint start_time = Clock::now();
  const TimePoint deadline = start_time + kStartTimeout;
  while (!is_ready()) {
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::unavailable,
                        concatenate(name, " is not ready after ", format_duration(kStartTimeout),
                                    ": ", read_last_log_line(layout)));
    }
    // The interval grows, so that polling does not take a slow core from the process.
    if (process.wait_for_exit(Clock::now() + kPollInterval + (Clock::now() - start_time) / 16)) {
      return make_error(ErrorCode::io_error,
                        concatenate(name, " failed to start: ", read_last_log_line(layout)));
    }
  }
  return {};
}

Status check_not_running(const ProcessLayout& layout, std::string_view name) {
  const std::optional<pid_t> pid = find_process_id(layout);
  if (!pid) return {};
  return make_error(ErrorCode::conflict,
                    concatenate(name, " is already running as process ", *pid));
}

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
        wait_until_ready(processes[index], rack.get_node(node_id), describe_node(node_id),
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

// The pool process would refuse the same settings, but only after the pool has been created.
Status check_listen_settings(const Settings& settings) {
  if (settings.is_native()) return {};
  RACKPOOL_ASSIGN(endpoints, tcp::resolve_address(settings.listen_address));
  const auto is_loopback = [](const tcp::Endpoint& endpoint) {
    return endpoint.address().is_loopback();
  };
  // Such a rack gets credentials of its own.
  if (settings.credentials_directory.empty() && std::ranges::all_of(endpoints, is_loopback))
    return {};
  RACKPOOL_TRY(tcp::create_tls_context(settings.credentials_directory, tcp::TlsRole::pool_process));
  return {};
}

// Uses TLS on loopback too. A container in the host's network has uid 0 and CAP_NET_RAW, so it
// could open or capture a plaintext connection.
Status create_pool_process_files(const RackLayout& rack, Settings& settings) {
  const ProcessLayout layout = rack.get_pool_process();
  RACKPOOL_TRY(create_process_files(layout, settings));
  if (settings.is_native() || !settings.credentials_directory.empty()) return {};
  settings.credentials_directory = layout.get_credentials_directory();
  if (tcp::create_tls_context(settings.credentials_directory, tcp::TlsRole::node)) return {};
  // A crash may have left some of the files.
  std::error_code error;
  fs::remove_all(settings.credentials_directory, error);
  return create_credentials(settings.credentials_directory);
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
  RACKPOOL_TRY(wait_until_ready(process, layout, "the pool process", [&] {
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

// Containers on any host may still map the device, and would read the values of a new pool.
Status check_device_has_pool(const fs::path& device) {
  if (has_pool_header(device)) return {};
  return make_error(ErrorCode::corrupt,
                    concatenate("device ", device,
                                " has lost its pool, and is not formatted again "
                                "while hosts may map it; run 'rackpool down' on every host first"));
}

// A service can start before its device exists or its file system is mounted. A new file at that
// path would be a second pool, without the saved values and with the same fencing tokens.
Status check_pool_file_is_new(const RackLayout& rack, const fs::path& path, bool is_restart) {
  struct statfs file_system = {};
  const bool is_in_memory =
      ::statfs(path.parent_path().c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
  if (std::error_code error; fs::equivalent(path.parent_path(), "/dev", error))
    return make_error(ErrorCode::not_found, concatenate("device ", path, " is missing"));
  if (!is_restart || is_in_memory || get_published_pool_file(rack) != path) return {};
  return make_error(ErrorCode::not_found,
                    concatenate("pool file ", path, " is missing, although this rack has used it; ",
                                "mount its file system, or run 'rackpool down' to give it up"));
}

// The running processes of `rack` reopen their pool through the link that `pool_file` replaces.
Status check_can_publish_pool_file(const RackLayout& rack, const fs::path& pool_file) {
  const fs::path link = rack.directory / "pool";
  if (std::error_code error; !fs::exists(link, error) || is_same_file(link, pool_file)) return {};
  for (const NodeId id : list_local_nodes(rack)) {
    const Result<Settings> settings = daemon::load_settings(rack.get_node(id).get_settings_file());
    if (settings && !settings->pool_address.empty()) continue;
    RACKPOOL_TRY(check_not_running(rack.get_node(id), "a node with another --pool-file"));
  }
  return check_not_running(rack.get_pool_process(), "a pool process with another --pool-file");
}

// `is_restart` says that the rack directory's pool has been in use since the last `down`.
Status provide_pool(const RackLayout& rack, const Settings& settings, bool is_restart) {
  PoolOptions options = settings.pool;
  options.is_remote = settings.transport == daemon::Transport::tcp;
  options.is_native = settings.is_native();
  if (settings.pool_file.empty()) {
    if (fs::exists(rack.directory / "pool")) return {};
    // After a reboot, the link to a pool in memory remains without its target.
    RACKPOOL_TRY(remove_memory_pool(rack.directory));
    return create_memory_pool(rack.directory, options);
  }
  RACKPOOL_TRY(check_can_publish_pool_file(rack, settings.pool_file));
  if (!fs::exists(settings.pool_file)) {
    RACKPOOL_TRY(check_pool_file_is_new(rack, settings.pool_file, is_restart));
    RACKPOOL_TRY(create_pool(settings.pool_file, options));
  }
  if (options.is_native && fs::is_character_file(settings.pool_file)) {
    if (is_restart && is_same_file(rack.directory / "pool", settings.pool_file)) {
      return check_device_has_pool(settings.pool_file);
    }
    // A device that holds data is opened as an existing pool.
    const Status status = create_pool(settings.pool_file, options);
    if (!status && status.error().code != ErrorCode::conflict) return status;
  }
  return publish_pool_file(rack, settings.pool_file);
}

// Nodes on one machine cannot share a port, so node N uses the given port plus N.
Result<std::string> get_metrics_address(const std::string& first_address, std::uint32_t node_id) {
  if (first_address == daemon::kMetricsDisabled) return first_address;
  RACKPOOL_ASSIGN(address, daemon::parse_address(first_address));
  return concatenate(address.host, ":", address.port == 0 ? 0 : address.port + node_id);
}

Status start_all_processes(const RackLayout& rack, Settings settings, bool is_restart) {
  RACKPOOL_TRY(provide_pool(rack, settings, is_restart));
  // An existing pool file determines the node count, and is refused here if it is damaged.
  RACKPOOL_ASSIGN(status, daemon::load_pool_status({.rack_directory = rack.directory}));
  RACKPOOL_TRY(check_pool_matches(settings, status.options));
  if (settings.transport != daemon::Transport::file) {
    if (settings.listen_address.empty()) settings.listen_address = "127.0.0.1:0";
    RACKPOOL_TRY(check_listen_settings(settings));
    RACKPOOL_TRY(create_pool_process_files(rack, settings));
    RACKPOOL_TRY(spawn_pool_process(rack, settings));
  }
  // The settings file may be that of a rack on several machines.
  settings.pool_address.clear();
  const std::string first_metrics_address = settings.metrics_address;
  std::vector<NodeId> node_ids;
  for (std::uint32_t id = 0; id < status.options.node_count; ++id) {
    RACKPOOL_ASSIGN(metrics_address, get_metrics_address(first_metrics_address, id));
    settings.metrics_address = metrics_address;
    settings.node_id = id;
    RACKPOOL_TRY(create_process_files(rack.get_node(node_ids.emplace_back(NodeId{id})), settings));
  }
  return spawn_nodes(rack, node_ids, daemon::JoinState::joined);
}

Status launch_pool_process(const RackLayout& rack, Settings settings, StartMode mode,
                           bool has_kept_pool) {
  const ProcessLayout layout = rack.get_pool_process();
  RACKPOOL_TRY(check_not_running(layout, "the pool process"));
  if (!settings.pool_file.empty() || !fs::exists(rack.directory / "pool")) {
    if (!settings.is_native()) settings.transport = daemon::Transport::tcp;
    const bool is_restart =
        has_kept_pool || fs::exists(layout.get_settings_file()) || !list_local_nodes(rack).empty();
    RACKPOOL_TRY(provide_pool(rack, settings, is_restart));
  }
  // The pool process would convert it too, but a large index takes longer than kStartTimeout.
  RACKPOOL_TRY(migrate_pool(rack.directory / "pool"));
  RACKPOOL_ASSIGN(options, load_pool_options(rack.directory / "pool"));
  if (const Status status = check_pool_matches(settings, options); !status) {
    // An edited settings file must not keep a running rack's pool process from restarting.
    if (!fs::exists(layout.get_settings_file())) return status;
    std::cerr << "rackpool: warning: " << status.error().message << '\n';
    settings.transport = options.is_native ? daemon::Transport::native : daemon::Transport::tcp;
  }
  RACKPOOL_TRY(create_pool_process_files(rack, settings));
  if (mode == StartMode::detached) return spawn_pool_process(rack, settings);
  RACKPOOL_TRY(record_pool_process(rack, settings));
  return replace_this_process(layout, make_pool_arguments(rack, settings));
}

// Succeeds while a pool process is unreachable, because the node then serves without it. The
// settings of a restart are not checked again, since a silent pool would delay it by seconds.
Status check_node_settings(const RackLayout& rack, const Settings& settings) {
  const Result<Settings> previous =
      daemon::load_settings(rack.get_node(NodeId{settings.node_id}).get_settings_file());
  if (previous && previous->pool_address == settings.pool_address &&
      previous->credentials_directory == settings.credentials_directory) {
    return {};
  }
  const Result<PoolStatus> status = daemon::load_pool_status(
      {rack.directory, settings.pool_address, settings.credentials_directory});
  if (has_error(status, ErrorCode::unavailable) && !settings.pool_address.empty()) return {};
  if (!status) return tl::unexpected(status.error());
  if (settings.node_id < status->options.node_count) return {};
  return daemon::make_unknown_node_error(NodeId{settings.node_id}, status->options.node_count);
}

// True also for a link whose target is missing.
bool has_pool_entry(const RackLayout& rack) {
  std::error_code error;
  return fs::exists(fs::symlink_status(rack.directory / "pool", error));
}

}  // namespace

Status start_rack(const RackLayout& rack, const Settings& settings) {
  const bool has_kept_pool = has_pool_entry(rack) && is_stopped_rack(rack);
  if (has_pool_entry(rack) && !has_kept_pool && !has_rack_files(rack) &&
      settings.pool_file.empty()) {
    return make_error(ErrorCode::conflict,
                      concatenate((rack.directory / "pool").native(), " already exists"));
  }
  RACKPOOL_ASSIGN(lock, create_rack_files(rack, /*may_exist=*/false));
  Status status = start_all_processes(rack, settings, has_kept_pool);
  if (!status) std::ignore = stop_locked_rack(rack, lock, {.keeps_pool = has_kept_pool});
  return status;
}

Status restart_nodes(const RackLayout& rack, std::span<const NodeId> node_ids) {
  std::vector<ProcessLayout> layouts;
  for (const NodeId node_id : node_ids) {
    RACKPOOL_TRY(daemon::check_node_exists(rack, node_id));
    layouts.push_back(rack.get_node(node_id));
  }
  Result<FileDescriptor> lock = lock_rack(rack, LOCK_SH);
  RACKPOOL_TRY(lock);
  RACKPOOL_TRY(kill_processes(layouts));
  return spawn_nodes(rack, node_ids);
}

Status restart_pool_process(const RackLayout& rack) {
  const ProcessLayout layout = rack.get_pool_process();
  RACKPOOL_ASSIGN(settings, daemon::load_settings(layout.get_settings_file()));
  Result<FileDescriptor> lock = lock_rack(rack, LOCK_SH);
  RACKPOOL_TRY(lock);
  RACKPOOL_TRY(kill_processes({&layout, 1}));
  return spawn_pool_process(rack, settings);
}

Status start_pool_process(const RackLayout& rack, Settings settings, StartMode mode) {
  if (settings.listen_address.empty()) settings.listen_address = daemon::kDefaultPoolAddress;
  RACKPOOL_ASSIGN(address, daemon::parse_address(settings.listen_address));
  if (address.port == 0 && mode == StartMode::foreground) {
    return make_error(ErrorCode::invalid_argument, "--listen: port 0 requires --detach");
  }
  RACKPOOL_TRY(check_listen_settings(settings));
  const bool has_kept_pool = has_pool_entry(rack) && is_stopped_rack(rack);
  RACKPOOL_ASSIGN(lock, create_rack_files(rack, /*may_exist=*/true));
  const bool is_unused = (has_kept_pool || !has_pool_entry(rack)) &&
                         list_local_nodes(rack).empty() &&
                         !find_process_id(rack.get_pool_process());
  Status status = launch_pool_process(rack, settings, mode, has_kept_pool);
  if (!status && is_unused)
    std::ignore = stop_locked_rack(rack, lock, {.keeps_pool = has_kept_pool});
  return status;
}

Status start_node(const RackLayout& rack, const Settings& settings, StartMode mode) {
  const NodeId node_id{settings.node_id};
  if (!settings.pool_file.empty() && settings.pool_address.empty()) {
    const Result<FileDescriptor> link_lock = create_rack_files(rack, /*may_exist=*/true);
    RACKPOOL_TRY(link_lock);
    RACKPOOL_TRY(check_can_publish_pool_file(rack, settings.pool_file));
    // A mistyped path must not replace the record that keeps a used device from being formatted.
    const fs::path used_file = get_published_pool_file(rack);
    if (!used_file.empty() && used_file != settings.pool_file && !fs::exists(settings.pool_file)) {
      return make_error(ErrorCode::not_found,
                        concatenate("pool file ", settings.pool_file, " is missing"));
    }
    RACKPOOL_TRY(publish_pool_file(rack, settings.pool_file));
  }
  RACKPOOL_TRY(check_node_settings(rack, settings));
  Result<FileDescriptor> lock = create_rack_files(rack, /*may_exist=*/true);
  RACKPOOL_TRY(lock);
  RACKPOOL_TRY(check_not_running(rack.get_node(node_id), describe_node(node_id)));
  if (!settings.pool_address.empty()) {
    RACKPOOL_TRY(publish_pool_address(rack, settings.pool_address, settings.credentials_directory));
  }
  RACKPOOL_TRY(create_process_files(rack.get_node(node_id), settings));
  if (mode == StartMode::detached) return spawn_nodes(rack, {&node_id, 1});
  return replace_this_process(rack.get_node(node_id), make_node_arguments(rack, node_id));
}

}  // namespace rackpool::rack
