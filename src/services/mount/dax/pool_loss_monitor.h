// Ends this host's DAX mounts of a pool that its device no longer holds, because they would show
// the bytes of the next pool.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool::mount {

// Thread-safe. It needs no membership in any pool. The mount keeper runs one too, for the time in
// which the node process is paused or dead.
class PoolLossMonitor {
 public:
  struct Options {
    std::filesystem::path pool_device;
    std::function<void(const std::string&)> log_error = [](const std::string&) {};
    // The keeper sets none of the following.
    std::optional<NodeId> node_id;
    // The fsdax device with the same memory. Empty if this node makes no DAX mounts.
    std::filesystem::path alias_device;
    // MountOptions::directory.
    std::filesystem::path mount_directory;
    // Called if a layer of this node is lost. It must kill the node's containers.
    std::function<void()> kill_containers;
  };

  // Returns after a first check, so that the node hands out no mount of a lost pool.
  explicit PoolLossMonitor(Options options);

  // Revokes the lost devices of all nodes of this host, and kills the processes that map their
  // files. It also runs periodically. Call it before the node writes to a pool that it has joined.
  void check_device();

 private:
  [[nodiscard]] Status revoke_lost_devices(const std::filesystem::path& pool_device);
  [[nodiscard]] Result<bool> is_pool_lost(const std::filesystem::path& pool_device,
                                          std::uint64_t pool_id, dev_t underlying_device) const;

  const Options options_;
  std::mutex mutex_;
  // For each target that the link `options_.pool_device` has had: its pool id at the latest
  // complete revocation. Containers can still map a previous target.
  std::map<std::filesystem::path, std::optional<std::uint64_t>> checked_pool_ids_;
  bool has_failed_ = false;
  std::jthread thread_;
};

}  // namespace rackpool::mount
