// Fails one device of the run's own pool after another, beside the faults of the nodes.
#pragma once

#include <mutex>
#include <thread>

#include "qualification/load/random.h"
#include "qualification/torture/history/history_file.h"
#include "services/daemon/layout.h"

namespace rackpool::torture {

// A fault begins only while every shard has two copies, so none may lose a value. A restart of all
// devices may come at any time, also during a failover or a repair.
class DeviceFaults {
 public:
  DeviceFaults(daemon::RackLayout rack, std::uint32_t device_count, const HistoryWriter& history,
               std::uint64_t seed);

  void start();
  // Returns once at least one fault has been injected, and the last one has ended.
  [[nodiscard]] Status stop();
  // Returns once the pool is available again. Thread-safe.
  [[nodiscard]] Status restart_all_devices();

 private:
  [[nodiscard]] Status run_fault(std::string_view kind);
  [[nodiscard]] Status replace_device();
  // The caller of these three holds `mutex_`.
  [[nodiscard]] Status inject_fault(std::string_view kind, std::uint32_t device_id) const;
  [[nodiscard]] Status end_fault(std::string_view kind, std::uint32_t device_id) const;
  [[nodiscard]] Status wait_for_pool(bool needs_all_copies) const;

  const daemon::RackLayout rack_;
  const std::uint32_t device_count_;
  const HistoryWriter& history_;
  Random random_;
  std::mutex mutex_;
  Status status_;
  std::jthread thread_;
};

}  // namespace rackpool::torture
