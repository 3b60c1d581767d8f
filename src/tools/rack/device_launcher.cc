#include "tools/rack/device_launcher.h"

#include <fstream>
#include <iostream>
#include <thread>

#include "core/base/checked_optional.h"
#include "core/base/cores.h"
#include "core/base/errors.h"
#include "core/base/text_list.h"
#include "core/fabric/transport/tcp/endpoint.h"
#include "services/daemon/pool_status.h"
#include "services/device/device_status.h"
#include "services/device/etcd_program.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"
#include "tools/rack/device_identity.h"
#include "tools/rack/device_memory.h"
#include "tools/rack/existing_pool.h"
#include "tools/rack/listen_address.h"
#include "tools/rack/pool_conversion.h"
#include "tools/rack/rack_files.h"
#include "tools/rack/readiness.h"
#include "tools/rack/systemd_unit.h"
#include "tools/rack/teardown.h"

namespace rackpool::rack {
namespace {

using daemon::ProcessLayout;
using daemon::RackLayout;
using daemon::Settings;

std::string describe_device(std::uint32_t device_id) { return concatenate("device ", device_id); }

tl::unexpected<Error> make_settings_error(std::string_view problem) {
  return make_error(ErrorCode::invalid_argument,
                    concatenate("a pool of several devices ", problem));
}

Status check_device_settings(const Settings& settings) {
  if (settings.is_native()) return make_settings_error("needs --transport tcp or file");
  if (settings.transport == daemon::Transport::file &&
      settings.pool.round_trip_latency != Duration::zero())
    return make_settings_error("has no latency profile (--round-trip-latency) on --transport file");
  if (!settings.pool_file.empty())
    return make_settings_error("is held in memory, and does not accept --pool-file (pool.file)");
  if (settings.etcd_endpoints.empty()) RACKPOOL_TRY(device::find_etcd_program());
  if (!settings.etcd_credentials_directory.empty())
    RACKPOOL_TRY(daemon::read_file(settings.etcd_credentials_directory / "ca.pem"));
  return {};
}

Status check_ports_are_free(const Settings& settings, const std::string& listen_address) {
  RACKPOOL_ASSIGN(address, daemon::parse_address(listen_address));
  const std::uint32_t port_count = settings.etcd_endpoints.empty() ? device::kPortsPerDevice : 1;
  for (std::uint32_t port = address.port; port < address.port + port_count; ++port)
    RACKPOOL_TRY(check_can_listen(concatenate(address.host, ":", port)));
  return {};
}

// A restarted device needs its ports again. So by default, each device has a loopback address of
// its own in a random network, and ports below those that the kernel gives to connections.
Result<std::vector<std::string>> select_addresses(const Settings& settings) {
  RACKPOOL_ASSIGN(first,
                  daemon::parse_address(settings.listen_address.empty() ? "127.0.0.1:0"
                                                                        : settings.listen_address));
  const bool has_own_hosts = first.host == "127.0.0.1" && first.port == 0;
  Status status;
  for (int attempt = 0; attempt < (first.port == 0 ? 20 : 1); ++attempt) {
    const std::uint64_t random = get_system_runtime().get_random();
    const std::uint32_t first_port = first.port != 0 ? first.port : 20000 + (random >> 16) % 10000;
    std::vector<std::string> addresses;
    status = {};
    for (std::uint32_t id = 0; status && id < settings.device_count; ++id) {
      addresses.push_back(
          has_own_hosts ? concatenate("127.", 1 + random % 254, ".", random >> 8 & 255, ".", id + 1,
                                      ":", first_port)
                        : concatenate(first.host, ":", first_port + id * device::kPortsPerDevice));
      status = check_ports_are_free(settings, addresses.back());
    }
    if (status) return addresses;
  }
  return tl::unexpected(status.error());
}

// Continues the pattern of `select_addresses`.
Result<std::string> select_next_address(const Settings& settings,
                                        const std::vector<std::string>& addresses) {
  RACKPOOL_ASSIGN(first, daemon::parse_address(addresses.front()));
  RACKPOOL_ASSIGN(last, daemon::parse_address(addresses.back()));
  const std::string host =
      first.host == last.host
          ? last.host
          : concatenate(first.host.substr(0, first.host.rfind('.') + 1), addresses.size() + 1);
  Status status;
  for (std::uint32_t step = host == last.host ? 1 : 0; step < 20; ++step) {
    std::string address = concatenate(host, ":", last.port + step * device::kPortsPerDevice);
    status = check_ports_are_free(settings, address);
    if (status) return address;
  }
  return tl::unexpected(status.error());
}

// Gives `settings` the options of an existing pool, which it converts if that has one device.
// Provides the memory for `local_count` devices.
Status prepare_devices(RackChange& change, Settings& settings, std::uint32_t local_count) {
  const RackLayout& rack = change.get_rack();
  if (has_single_device_pool(rack)) {
    RACKPOOL_ASSIGN(
        options, change.convert_pool(settings, local_count == 1 ? std::optional(settings.device_id)
                                                                : std::nullopt));
    settings.pool = options;
  } else if (const std::optional<device::SavedPool> pool = find_device_pool(rack)) {
    PoolOptions largest = pool->options;
    largest.node_count = std::max(largest.node_count, settings.pool.node_count);
    largest.index_capacity = std::max(largest.index_capacity, settings.pool.index_capacity);
    RACKPOOL_TRY(check_pool_matches(rack, settings, largest));
    settings.pool = pool->options;
  }
  settings.pool.is_remote = true;
  RACKPOOL_ASSIGN(file_bytes, compute_pool_file_bytes(settings.pool));
  const std::uint32_t copy_count =
      settings.device_count >= device::kMinReplicatedDeviceCount ? 2 : 1;
  // The second copy of a segment is allocated when values use it.
  const std::uint64_t total_bytes =
      copy_count * file_bytes - (copy_count - 1) * std::min(settings.pool.pool_bytes, file_bytes);
  return change.provide_device_memory(total_bytes / settings.device_count * local_count);
}

bool is_device_responding(const RackLayout& rack, std::uint32_t device_id) {
  const Result<Settings> settings =
      daemon::load_settings(rack.get_device(device_id).get_settings_file());
  return settings && device::is_device_responding(split_list(settings->pool_address).at(device_id),
                                                  settings->credentials_directory);
}

Result<std::vector<Process>> spawn_devices(const RackLayout& rack,
                                           std::span<const std::uint32_t> device_ids) {
  std::vector<Process> processes;
  for (const std::uint32_t id : device_ids) {
    RACKPOOL_ASSIGN(process,
                    Process::spawn_detached(rack.get_device(id), make_device_arguments(rack, id)));
    processes.push_back(std::move(process));
  }
  for (std::size_t index = 0; index < device_ids.size(); ++index) {
    const std::uint32_t id = device_ids[index];
    RACKPOOL_TRY(wait_until_ready(rack, processes[index], rack.get_device(id), describe_device(id),
                                  [&] { return is_device_responding(rack, id); }));
  }
  return processes;
}

// A device logs the failure of its etcd requests once, so that need not be its log's last line.
std::optional<std::string> find_etcd_error(const RackLayout& rack) {
  std::ifstream log(rack.get_device(0).get_log_file());
  std::optional<std::string> error;
  for (std::string line; std::getline(log, line);) {
    if (const std::size_t position = line.find("etcd at "); position != std::string::npos)
      error = line.substr(position);
  }
  return error;
}

// A pool with a lost shard stays unavailable, but is readable unless that is the root. Copies take
// as long as the pool is large, and an operator's etcd may be down, so only the pool's availability
// has a timeout. `previous_map` is the one that the rack had kept, or null.
Status wait_for_pool(const RackLayout& rack, const Process& first_process,
                     const PoolLocation& location, const ShardMap* previous_map) {
  constexpr Duration kCopyTimeout = std::chrono::seconds(60);
  device::DeviceSetStatus status;
  const auto update_status = [&] { status = get_checked(device::query_devices(location)); };
  Status readiness = wait_until_ready(rack, first_process, rack.get_device(0), "the pool", [&] {
    update_status();
    return status.is_available || (!status.lost_shards.empty() && status.has_running_shard);
  });
  if (has_error(readiness, ErrorCode::unavailable) &&
      std::ranges::none_of(status.devices, &device::DeviceStatus::reaches_etcd)) {
    return make_error(
        ErrorCode::unavailable,
        "no device reaches etcd: " + find_etcd_error(rack).value_or(readiness.error().message));
  }
  RACKPOOL_TRY(readiness);
  const TimePoint deadline = std::chrono::steady_clock::now() + kCopyTimeout;
  while (status.lost_shards.empty() && !status.is_settled &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    update_status();
  }
  if (previous_map != nullptr && status.map &&
      status.map->geometry.pool_id != previous_map->geometry.pool_id) {
    std::cerr << "rackpool: warning: the pool in memory is gone with its values; created an empty "
                 "one\n";
  }
  if (status.lost_shards.empty()) return {};
  const ShardMap& map = get_checked(status.map);
  const std::string message = map.make_loss_error().message;
  if (map.get_chain(kRootShard).is_lost)
    return make_error(ErrorCode::corrupt, message + "; 'rackpool down' gives the pool up");
  std::cerr << "rackpool: warning: " << message << "; 'rackpool export' saves the other values\n";
  return {};
}

std::vector<ProcessLayout> list_layouts(const RackLayout& rack,
                                        std::span<const std::uint32_t> device_ids) {
  std::vector<ProcessLayout> layouts;
  for (const std::uint32_t id : device_ids) layouts.push_back(rack.get_device(id));
  return layouts;
}

// The lock keeps a supervisor or a unit from starting the devices meanwhile.
Status erase_devices(const RackLayout& rack, std::span<const std::uint32_t> device_ids) {
  Result<FileDescriptor> lock = lock_rack(rack);
  RACKPOOL_TRY(lock);
  RACKPOOL_TRY(kill_process_trees(list_layouts(rack, device_ids)));
  for (const std::uint32_t id : device_ids) RACKPOOL_TRY(erase_device_memory(rack, id));
  return {};
}

Status set_cut(const ProcessLayout& layout, std::string_view directions) {
  RACKPOOL_TRY(update_file(layout.get_cut_file(), directions));
  RACKPOOL_ASSIGN(process, Process::find_lock_holder(layout));
  return process ? process->send_signal(daemon::kCutSignal) : Status{};
}

// The next device is the first that the published addresses lack, which an addition extends last.
// Returns its settings.
Result<Settings> start_next_device(const RackLayout& rack) {
  Result<FileDescriptor> lock = lock_rack(rack);
  RACKPOOL_TRY(lock);
  std::string published_addresses = read_pool_address(rack).value_or("");
  std::erase(published_addresses, '\n');
  const std::vector<std::string> addresses = split_list(published_addresses);
  const auto id = static_cast<std::uint32_t>(addresses.size());
  const ProcessLayout layout = rack.get_device(id);
  const bool is_started = ::access(layout.get_lock_file().c_str(), F_OK) == 0;
  RACKPOOL_ASSIGN(status, device::load_changeable_pool({rack.directory}));
  if (id < 2 ||
      list_local_devices(rack).size() < std::max<std::size_t>(id, status.devices.size())) {
    return make_error(ErrorCode::invalid_argument,
                      "the pool has devices on other machines, so start the new one with 'rackpool "
                      "pool', and pass its HOST:PORT");
  }
  if (id == kMaxDeviceCount)
    return make_error(ErrorCode::full, concatenate("the pool already has the most devices, ", id));
  RACKPOOL_ASSIGN(settings,
                  daemon::load_settings(rack.get_device(is_started ? id : 0).get_settings_file()));
  if (!is_started) {
    RACKPOOL_ASSIGN(address, select_next_address(settings, addresses));
    settings.listen_address = address;
    settings.pool_address = concatenate(published_addresses, ",", address);
    settings.device_id = id;
    settings.device_count = id + 1;
    RACKPOOL_TRY(create_process_files(layout, settings));
  }
  if (!find_process_id(layout)) RACKPOOL_TRY(spawn_devices(rack, {&id, 1}));
  return std::move(settings);
}

}  // namespace

Status resolve_device_settings(const RackLayout& rack, Settings& settings,
                               bool reads_address_list) {
  const bool is_explicit = settings.explicit_keys.contains("pool.devices");
  const auto take_count = [&](std::size_t count, std::string_view source) -> Status {
    if ((is_explicit || settings.device_count != 1) && count != settings.device_count) {
      return make_error(ErrorCode::invalid_argument,
                        concatenate("--devices (pool.devices) is ", settings.device_count, ", but ",
                                    source, " has ", count, " devices"));
    }
    settings.device_count = count;
    return {};
  };
  const std::size_t listed_count =
      reads_address_list ? split_list(settings.pool_address).size() : 0;
  const std::optional<device::SavedPool> pool = find_device_pool(rack);
  // The settings may be older or newer than an addition of devices.
  if (listed_count > 1) {
    if (settings.device_count > 1 && settings.device_count < listed_count)
      settings.device_count = listed_count;
    RACKPOOL_TRY(take_count(listed_count, "--pool-address (pool.address)"));
  } else if (pool) {
    if (settings.device_count > 1)
      settings.device_count = std::max(settings.device_count, pool->device_count);
    RACKPOOL_TRY(take_count(pool->device_count, "the existing pool"));
  } else if (settings.device_count > 1) {
    // After a power failure, only the maps on disk are left, and the devices wait for all in them.
    const SavedDeviceMaps saved_maps = load_saved_device_maps(rack);
    if (const ShardMap* const map = find_newest_saved_map(saved_maps))
      settings.device_count = std::max(settings.device_count, map->device_count);
  }
  if (settings.device_count == 1) {
    if (!has_device_memory(rack)) return {};
    return make_error(ErrorCode::conflict,
                      concatenate("the rack in ", rack.directory.native(),
                                  " has several devices; run 'rackpool down' first"));
  }
  if (!settings.explicit_keys.contains("pool.transport") && !settings.is_native())
    settings.transport = daemon::Transport::tcp;
  return check_device_settings(settings);
}

std::vector<std::string> make_device_arguments(const RackLayout& rack, std::uint32_t device_id) {
  return {get_sibling_program("rackpool-device"), rack.directory, std::to_string(device_id)};
}

Result<PoolOptions> launch_all_devices(RackChange& change, Settings settings) {
  const RackLayout& rack = change.get_rack();
  if (!list_local_devices(rack).empty()) {
    return make_error(
        ErrorCode::conflict,
        concatenate("the rack in ", rack.directory.native(),
                    " already has devices; 'rackpool fault restart --pool' restarts them"));
  }
  const SavedDeviceMaps saved_maps = load_saved_device_maps(rack);
  RACKPOOL_TRY(check_all_devices_are_local(rack, saved_maps));
  RACKPOOL_ASSIGN(addresses, select_addresses(settings));
  settings.listen_address = addresses.front();
  RACKPOOL_TRY(check_listen_settings(settings));
  RACKPOOL_TRY(prepare_devices(change, settings, settings.device_count));
  RACKPOOL_TRY(reserve_pool_address(rack));
  settings.pool_address = addresses.front();
  for (std::size_t id = 1; id < addresses.size(); ++id)
    settings.pool_address += "," + addresses[id];
  if (settings.pool_thread_count == 0)
    settings.pool_thread_count = std::max(get_core_count() / settings.device_count, 1U);
  const bool has_own_credentials = settings.credentials_directory.empty();
  if (has_own_credentials)
    settings.credentials_directory = rack.get_pool_process().get_credentials_directory();
  std::vector<std::uint32_t> device_ids;
  for (settings.device_id = 0; settings.device_id < settings.device_count; ++settings.device_id) {
    settings.listen_address = addresses[device_ids.emplace_back(settings.device_id)];
    RACKPOOL_TRY(change.create_process_files(rack.get_device(settings.device_id), settings));
  }
  if (has_own_credentials) RACKPOOL_TRY(provide_credentials(settings.credentials_directory));
  RACKPOOL_ASSIGN(processes, spawn_devices(rack, device_ids));
  const PoolLocation location{.address = settings.pool_address,
                              .credentials_directory = settings.credentials_directory};
  RACKPOOL_TRY(wait_for_pool(rack, processes.front(), location, find_newest_saved_map(saved_maps)));
  RACKPOOL_ASSIGN(status, daemon::load_pool_status(location));
  RACKPOOL_TRY(publish_pool_address(rack, settings.pool_address, settings.credentials_directory));
  return status.options;
}

Status launch_device(RackChange& change, Settings settings, StartMode mode) {
  const RackLayout& rack = change.get_rack();
  const std::vector<std::string> addresses = split_list(settings.pool_address);
  const std::uint32_t id = settings.device_id;
  if (!settings.explicit_keys.contains("pool.device_id") || id >= addresses.size()) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("--device (pool.device_id) must be this device's index in "
                                  "--pool-address (pool.address), from 0 to ",
                                  addresses.size() - 1));
  }
  if (settings.transport == daemon::Transport::file)
    return make_settings_error(
        "with --transport file is on one machine, and accepts no --pool-address (pool.address)");
  const ProcessLayout layout = rack.get_device(id);
  RACKPOOL_TRY(check_not_running(layout, describe_device(id)));
  const SavedDeviceMaps saved_maps = load_saved_device_maps(rack);
  RACKPOOL_TRY(check_device_id(rack, saved_maps, id, addresses));
  if (settings.listen_address.empty()) settings.listen_address = addresses[id];
  // A device is the server of the nodes, and a client of the other devices.
  for (const tcp::TlsRole role : {tcp::TlsRole::pool_process, tcp::TlsRole::node})
    RACKPOOL_TRY(tcp::create_tls_context(settings.credentials_directory, role));
  RACKPOOL_TRY(check_ports_are_free(settings, settings.listen_address));
  if (device::is_device_responding(addresses[id], settings.credentials_directory)) {
    return make_error(
        ErrorCode::conflict,
        concatenate("another process already serves as device ", id, " at ", addresses[id],
                    "; stop it to replace it, or give a new device the "
                    "next --device (pool.device_id)"));
  }
  if (saved_maps.contains(id) && !find_device_pool(rack)) {
    std::cerr << "rackpool: warning: the memory of device " << id
              << " is gone; the pool keeps only the values that other devices have, and starts "
                 "empty if none has any\n";
  }
  RACKPOOL_TRY(prepare_devices(change, settings, 1));
  RACKPOOL_TRY(change.create_process_files(layout, settings));
  RACKPOOL_TRY(publish_pool_address(rack, settings.pool_address, settings.credentials_directory));
  if (mode == StartMode::foreground)
    return replace_this_process(layout, make_device_arguments(rack, id));
  RACKPOOL_TRY(spawn_devices(rack, {&id, 1}));
  return {};
}

Result<DeviceId> add_local_device(const RackLayout& rack,
                                  const device::ProgressHandler& report_progress) {
  const PoolLocation location{rack.directory};
  RACKPOOL_TRY(device::load_changeable_pool(location));
  RACKPOOL_ASSIGN(settings, start_next_device(rack));
  RACKPOOL_ASSIGN(id, device::add_device(location, settings.listen_address, report_progress));
  Result<FileDescriptor> lock = lock_rack(rack);
  RACKPOOL_TRY(lock);
  if (split_list(read_pool_address(rack).value_or("")).size() == to_integer(id))
    RACKPOOL_TRY(publish_pool_address(rack, settings.pool_address, settings.credentials_directory));
  return id;
}

Status check_device_exists(const RackLayout& rack, std::uint32_t device_id) {
  const std::vector<std::uint32_t> device_ids = list_local_devices(rack);
  if (std::ranges::count(device_ids, device_id) != 0) return {};
  return make_error(
      ErrorCode::invalid_argument,
      concatenate("the rack in ", rack.directory.native(), " has no ",
                  device_ids.empty() ? "pool of several devices" : describe_device(device_id),
                  " on this machine"));
}

Status restart_devices(const RackLayout& rack, std::span<const std::uint32_t> device_ids) {
  std::vector<std::uint32_t> detached_ids;
  for (const std::uint32_t id : device_ids) {
    if (has_unit(rack.get_device(id))) {
      RACKPOOL_TRY(restart_in_unit(rack.get_device(id), describe_device(id),
                                   [&] { return is_device_responding(rack, id); }));
    } else {
      detached_ids.push_back(id);
    }
  }
  Result<FileDescriptor> lock = lock_rack(rack);
  RACKPOOL_TRY(lock);
  RACKPOOL_TRY(stop_devices_with_deleted_memory(rack, detached_ids));
  RACKPOOL_TRY(kill_process_trees(list_layouts(rack, detached_ids)));
  // A reboot has deleted the directory.
  RACKPOOL_TRY(provide_device_memory(rack, 0));
  RACKPOOL_TRY(spawn_devices(rack, detached_ids));
  return {};
}

Status inject_device_fault(const RackLayout& rack, std::string_view kind,
                           std::span<const std::uint32_t> device_ids, std::string_view directions) {
  if (kind == "restart") return restart_devices(rack, device_ids);
  if (kind == "erase") return erase_devices(rack, device_ids);
  const std::vector<ProcessLayout> layouts = list_layouts(rack, device_ids);
  if (kind == "kill") return kill_process_trees(layouts);
  if (kind != "heal") RACKPOOL_TRY(check_any_is_running(layouts, kind));
  if (kind == "resume") return signal_process_trees(layouts, SIGCONT);
  if (kind == "pause") {
    RACKPOOL_TRY(pause_processes(layouts));
    return signal_process_trees(layouts, SIGSTOP);
  }
  for (const ProcessLayout& layout : layouts)
    RACKPOOL_TRY(set_cut(layout, kind == "cut" ? directions : ""));
  return {};
}

}  // namespace rackpool::rack
