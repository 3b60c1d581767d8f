// Measures the interval in which no pool process advances the time, for a successor on a host that
// knows no offset from its own uptime.
//
// Every result changes the time line first. So if a process has seen the same line for some
// duration, at least that much real time has passed since the latest result, whichever clock has
// stopped. Each process stores that duration in its host's record.
#pragma once

#include "core/fabric/executor/executor_clock.h"
#include "core/fabric/transport/native/host_table.h"

namespace rackpool::native {

// Thread-safe.
class OutageMeter {
 public:
  OutageMeter(const Host& host, HostTable& table, const NativeLayout& layout)
      : host_(host), table_(table), layout_(layout) {}

  // Loads the time line, and stores a report if that has not changed for a while. It is called at
  // least every kMaxHeartbeatInterval.
  void report_outage(std::span<const HostEntry> hosts);
  // For the process that holds the claim and has not served yet. Passes the longest report to
  // `clock`, and tells all processes where its line is.
  void begin_service(ExecutorClock& clock);

 private:
  [[nodiscard]] std::optional<TimeLine> load_line() const;

  const Host& host_;
  HostTable& table_;
  const NativeLayout& layout_;
  const std::uint64_t boot_id_ = host_.get_runtime().get_host_boot_id();
  // Guards the next two.
  Mutex mutex_;
  // The hash of the latest line, and an uptime at which it was already stored.
  std::uint64_t line_hash_ = 0;
  std::chrono::milliseconds start_time_{};
};

}  // namespace rackpool::native
