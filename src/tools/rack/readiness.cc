#include "tools/rack/readiness.h"

#include <fstream>
#include <thread>

#include "core/base/errors.h"
#include "core/base/units.h"
#include "core/node/access.h"
#include "tools/rack/device_memory.h"
#include "tools/rack/rack_files.h"
#include "tools/rack/systemd_unit.h"
#include "tools/rack/teardown.h"

namespace rackpool::rack {
namespace {

using Clock = std::chrono::steady_clock;
using daemon::ProcessLayout;
using daemon::RackLayout;

// For each process, counted from the moment that the one before it became ready.
constexpr Duration kStartTimeout = std::chrono::seconds(20);
constexpr Duration kProgressInterval = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(2);
constexpr Duration kUnitPollInterval = std::chrono::milliseconds(20);

std::string read_last_log_line(const ProcessLayout& layout) {
  std::ifstream log(layout.get_log_file());
  std::string last_line = "its log is empty";
  for (std::string line; std::getline(log, line);) last_line = line;
  return last_line;
}

// The executor of a stopped pool first reads its whole index, at 80 MB/s or more. A device first
// loads or allocates its memory, which is at most two copies of the pool, at 100 MB/s or more.
Duration get_start_timeout(const RackLayout& rack) {
  if (const std::vector<std::uint32_t> device_ids = list_local_devices(rack); !device_ids.empty()) {
    const auto settings = daemon::load_settings(rack.get_device(device_ids[0]).get_settings_file());
    const std::uint64_t file_bytes =
        settings ? compute_pool_file_bytes(settings->pool).value_or(settings->pool.pool_bytes) : 0;
    return kStartTimeout + std::chrono::seconds(2 * file_bytes / 100'000'000);
  }
  constexpr Duration kTimePerIndexEntry = std::chrono::nanoseconds(200);
  const Result<PoolOptions> options = load_pool_options(rack.directory / "pool");
  return kStartTimeout + std::chrono::floor<std::chrono::seconds>(
                             kTimePerIndexEntry * (options ? options->index_capacity : 0));
}

}  // namespace

Status wait_until_ready(const RackLayout& rack, const Process& process, const ProcessLayout& layout,
                        std::string_view name, const std::function<bool()>& is_ready) {
  const TimePoint start_time = Clock::now();
  // A device that is loading its snapshot from a slow disk has no timeout.
  TimePoint progress_time = start_time;
  std::uint64_t max_memory_bytes = 0;
  while (!is_ready()) {
    if (Clock::now() - progress_time >= kProgressInterval) {
      const std::uint64_t memory_bytes = count_device_memory_bytes(rack);
      if (memory_bytes > max_memory_bytes) progress_time = Clock::now();
      max_memory_bytes = std::max(max_memory_bytes, memory_bytes);
    }
    if (const Duration elapsed = Clock::now() - progress_time;
        elapsed >= kStartTimeout && elapsed >= get_start_timeout(rack)) {
      return make_error(
          ErrorCode::unavailable,
          concatenate(name, " is not ready after ", format_duration(get_start_timeout(rack)), ": ",
                      read_last_log_line(layout)));
    }
    // The interval grows, so that polling does not take a slow core from the process.
    if (process.wait_for_exit(
            Clock::now() + kPollInterval +
            std::min<Duration>((Clock::now() - start_time) / 16, kProgressInterval))) {
      return make_error(ErrorCode::io_error,
                        concatenate(name, " failed to start: ", read_last_log_line(layout)));
    }
  }
  return {};
}

Status restart_in_unit(const ProcessLayout& layout, std::string_view name,
                       const std::function<bool()>& is_ready) {
  RACKPOOL_TRY(kill_processes({&layout, 1}));
  // The unit may have been stopped. Otherwise, systemd restarts the process anyway.
  RACKPOOL_TRY(enqueue_unit_job(layout, "start"));
  const TimePoint deadline = Clock::now() + kStartTimeout;
  while (!find_process_id(layout) || !is_ready()) {
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::unavailable,
                        concatenate(name, " is not ready after ", format_duration(kStartTimeout),
                                    "; see the log of its systemd unit"));
    }
    std::this_thread::sleep_for(kUnitPollInterval);
  }
  return {};
}

}  // namespace rackpool::rack
