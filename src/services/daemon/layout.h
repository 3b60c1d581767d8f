// Where a rack keeps its files. Everything except a few symbolic links is inside `nodes`, which
// only the rack's owner can enter.
#pragma once

#include <csignal>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "rackpool/types.h"

namespace rackpool::daemon {

// Makes a device read its cut file.
inline constexpr int kCutSignal = SIGUSR1;

// The directory of one node process, of one device, or of the pool process.
struct ProcessLayout {
  std::filesystem::path directory;

  // The process holds a POSIX record lock on this file for its whole life.
  [[nodiscard]] std::filesystem::path get_lock_file() const { return directory / "process.lock"; }
  [[nodiscard]] std::filesystem::path get_log_file() const { return directory / "process.log"; }
  // A symbolic link whose target is the name of the systemd unit that runs the process.
  [[nodiscard]] std::filesystem::path get_unit_link() const { return directory / "process.unit"; }
  // A symbolic link to the --config file whose `node.id` started the node.
  [[nodiscard]] std::filesystem::path get_config_link() const {
    return directory / "process.config";
  }
  // Of node 0, if `rackpool up` has started all nodes on this machine.
  [[nodiscard]] std::filesystem::path get_up_marker_file() const {
    return directory / "process.up";
  }
  [[nodiscard]] std::filesystem::path get_settings_file() const {
    return directory / "settings.toml";
  }
  [[nodiscard]] std::filesystem::path get_control_socket() const {
    return directory / "control.sock";
  }
  [[nodiscard]] std::filesystem::path get_snapshotter_socket() const {
    return directory / "snapshotter.sock";
  }
  [[nodiscard]] std::filesystem::path get_metrics_address_file() const {
    return directory / "metrics.address";
  }
  [[nodiscard]] std::filesystem::path get_gateway_address_file() const {
    return directory / "gateway.address";
  }
  [[nodiscard]] std::filesystem::path get_images_directory() const { return directory / "images"; }
  [[nodiscard]] std::filesystem::path get_mount_directory() const { return directory / "mount"; }
  [[nodiscard]] std::filesystem::path get_containers_directory() const {
    return directory / "containers";
  }
  [[nodiscard]] std::filesystem::path get_snapshots_directory() const {
    return directory / "snapshots";
  }

  // Of a device's etcd member.
  [[nodiscard]] std::filesystem::path get_etcd_directory() const { return directory / "etcd"; }
  // The directions in which an injected fault cuts a device off: "in", "out", "both" or "".
  [[nodiscard]] std::filesystem::path get_cut_file() const { return directory / "cut"; }

  // Of a pool process that was given none.
  [[nodiscard]] std::filesystem::path get_credentials_directory() const {
    return directory / "credentials";
  }
  // Every entry of `directory` that RackPool may create.
  [[nodiscard]] std::vector<std::filesystem::path> list_owned_paths() const {
    return {get_log_file(),
            get_unit_link(),
            get_config_link(),
            get_up_marker_file(),
            get_settings_file(),
            get_control_socket(),
            get_snapshotter_socket(),
            get_metrics_address_file(),
            get_gateway_address_file(),
            get_images_directory(),
            get_mount_directory(),
            get_containers_directory(),
            get_snapshots_directory(),
            get_etcd_directory(),
            get_cut_file(),
            get_credentials_directory(),
            get_lock_file()};
  }
};

// The node without `node.id` keeps the directory of its first id, because containerd's settings,
// the snapshots and the mounts have that path. Every other node's directory is named by its id.
struct AutomaticDirectory {
  NodeId node_id{};
  std::uint32_t directory_number = 0;

  // Converts a node id to the number of its directory, or the reverse.
  [[nodiscard]] std::uint32_t swap_number(std::uint32_t number) const {
    const auto id = static_cast<std::uint32_t>(node_id);
    if (number == id) return directory_number;
    return number == directory_number ? id : number;
  }
};

struct RackLayout {
  std::filesystem::path directory;

  [[nodiscard]] std::filesystem::path get_nodes_directory() const { return directory / "nodes"; }
  // Exists if RackPool created the nodes directory.
  [[nodiscard]] std::filesystem::path get_marker_file() const {
    return get_nodes_directory() / "rackpool.marker";
  }
  // Replaces the marker file when `down` has kept containerd's snapshots.
  [[nodiscard]] std::filesystem::path get_stopped_marker_file() const {
    return get_nodes_directory() / "rackpool.stopped";
  }
  // See HostRecord. A node that stops after its deletion releases its id.
  [[nodiscard]] std::filesystem::path get_host_file() const {
    return get_nodes_directory() / "rackpool.host";
  }
  // See DiskReserve.
  [[nodiscard]] std::filesystem::path get_reserve_file() const {
    return get_nodes_directory() / "rackpool.reserve";
  }
  // A symbolic link whose target is the two fields of an AutomaticDirectory.
  [[nodiscard]] std::filesystem::path get_automatic_directory_link() const {
    return get_nodes_directory() / "rackpool.automatic";
  }
  // Both read that link.
  [[nodiscard]] std::optional<AutomaticDirectory> load_automatic_directory() const;
  [[nodiscard]] ProcessLayout get_node(NodeId node_id) const;
  // It has only a lock file and a log file.
  [[nodiscard]] ProcessLayout get_supervisor() const { return {get_nodes_directory()}; }
  [[nodiscard]] ProcessLayout get_pool_process() const {
    return {get_nodes_directory() / "pool-process"};
  }
  [[nodiscard]] ProcessLayout get_device(std::uint32_t device_id) const {
    return {get_nodes_directory() / ("device-" + std::to_string(device_id))};
  }
  // It exists while the pool is being converted to several devices.
  [[nodiscard]] std::filesystem::path get_conversion_file() const {
    return get_nodes_directory() / "conversion";
  }
  // A symbolic link to a directory on a tmpfs.
  [[nodiscard]] std::filesystem::path get_device_memory_link() const {
    return directory / "device-memory";
  }
  [[nodiscard]] std::filesystem::path get_device_memory(std::uint32_t device_id) const {
    return get_device_memory_link() / std::to_string(device_id);
  }
  [[nodiscard]] std::filesystem::path get_device_snapshot(std::uint32_t device_id) const {
    return get_device(device_id).directory += ".snapshot";
  }
  [[nodiscard]] std::filesystem::path get_device_map_file(std::uint32_t device_id) const {
    return get_device(device_id).directory += ".map";
  }
  // It has the error with which a device of a second pool has stopped, and prevents its start.
  [[nodiscard]] std::filesystem::path get_device_conflict_file(std::uint32_t device_id) const {
    return get_device(device_id).directory += ".conflict";
  }
};

}  // namespace rackpool::daemon
