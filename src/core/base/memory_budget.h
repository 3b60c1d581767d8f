// How much memory a process may allocate in the files of one directory, usually on a tmpfs. A tmpfs
// may be as large as all memory, so the allocation itself would invoke the OOM killer.
//
// A thread measures the available memory, so that a charge makes no system call.
#pragma once

#include "core/base/cgroup_limit.h"
#include "core/base/worker.h"

namespace rackpool {

// Thread-safe.
class MemoryBudget {
 public:
  // Up to `process_count` processes share the machine or the cgroup. Each may charge only its share
  // between two measurements, or `min_share_bytes` if that is more and available.
  MemoryBudget(std::filesystem::path directory, std::uint32_t process_count,
               std::uint64_t min_share_bytes);

  // Charges `bytes`, unless less than `reserved_bytes` would remain. A charge without
  // `reserved_bytes` spends that reserve. It may also use half of the headroom, because other
  // processes may have taken the reserve between two measurements.
  [[nodiscard]] bool try_charge(std::uint64_t bytes, std::uint64_t reserved_bytes);
  // Makes one system call. Unlike the budget, it includes the latest allocations of all processes.
  [[nodiscard]] std::uint64_t read_file_system_bytes() const;
  // Measures the memory that the directory's files can still get.
  [[nodiscard]] std::uint64_t read_available_bytes(MemoryHeadroom headroom) const;

  // Asks the holders of unused memory to release it. They poll `get_shortage_count`.
  void report_shortage() { ++shortage_count_; }
  [[nodiscard]] std::uint64_t get_shortage_count() const { return shortage_count_.load(); }

 private:
  void update_limit();

  const std::filesystem::path directory_;
  const std::uint32_t process_count_;
  const std::uint64_t min_share_bytes_;
  // The sum of all charges so far, and the values that it may reach before the next measurement
  // with a charge that leaves a reserve, and with one that spends it.
  std::atomic<std::uint64_t> charged_bytes_{0};
  std::atomic<std::uint64_t> max_charged_bytes_{0};
  std::atomic<std::uint64_t> max_reserve_charged_bytes_{0};
  std::atomic<std::uint64_t> shortage_count_{0};
  Worker worker_{get_system_runtime()};
};

}  // namespace rackpool
