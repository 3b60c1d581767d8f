// The options of one machine's part in a run.
#pragma once

#include <filesystem>
#include <optional>

#include "qualification/torture/control/fault_schedule.h"
#include "qualification/torture/load/workload.h"
#include "services/daemon/settings.h"
#include "services/device/device_status.h"

namespace rackpool::torture {

struct RunOptions {
  std::uint32_t first_node = 0;
  std::uint32_t node_count = 32;
  Duration duration = std::chrono::minutes(1);
  LoadOptions load;
  FaultOptions faults;
  // A directory that is new or empty. If it is not set, only a failed run keeps its history.
  std::filesystem::path history_directory;
  // An existing pool that holds no data. If it is not set, the run creates one from `pool`.
  std::optional<PoolLocation> location;
  // A zero `pool_bytes` selects a pool small enough for constant reuse.
  PoolOptions pool{.cache_mode = CacheMode::adversarial};
  daemon::Transport transport = daemon::Transport::file;
  std::uint32_t device_count = 1;
  // The pool starts with half of the node ids, and grows during the run.
  bool is_resized = false;

  [[nodiscard]] bool has_own_pool_process() const {
    return !location && (transport != daemon::Transport::file || device_count > 1);
  }
  [[nodiscard]] bool has_own_replicas() const {
    return !location && device_count >= device::kMinReplicatedDeviceCount;
  }
  [[nodiscard]] bool has_own_executor() const {
    return !location && transport != daemon::Transport::tcp && device_count == 1;
  }
};

}  // namespace rackpool::torture
