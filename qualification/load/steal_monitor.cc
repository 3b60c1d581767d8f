#include "qualification/load/steal_monitor.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>

namespace rackpool {

std::vector<Duration> parse_steal_times(std::istream& statistics) {
  const Duration tick = Duration(std::chrono::seconds(1)) / ::sysconf(_SC_CLK_TCK);
  std::vector<Duration> steal_times;
  for (std::string line; std::getline(statistics, line) && line.starts_with("cpu");) {
    std::istringstream fields(line);
    std::string name;
    // The steal time is the eighth number.
    std::array<std::int64_t, 8> tick_counts{};
    fields >> name;
    for (std::int64_t& tick_count : tick_counts) fields >> tick_count;
    if (name != "cpu") steal_times.push_back(tick * tick_counts.back());
  }
  return steal_times;
}

std::vector<Duration> read_steal_times() {
  std::ifstream statistics("/proc/stat");
  return parse_steal_times(statistics);
}

std::optional<Duration> StealMonitor::add_sample(Duration time, std::vector<Duration> steal_times) {
  // A core that goes offline shifts the indexes of the others.
  if (!samples_.empty() && samples_.back().steal_times.size() != steal_times.size())
    samples_.clear();
  while (samples_.size() > 1 && samples_.front().time < time - renew_deadline_)
    samples_.pop_front();
  samples_.push_back({time, std::move(steal_times)});

  const Sample& first = samples_.front();
  Duration max_steal_time{};
  for (std::size_t core = 0; core < first.steal_times.size(); ++core) {
    max_steal_time =
        std::max(max_steal_time, samples_.back().steal_times[core] - first.steal_times[core]);
  }
  // The window exceeds `renew_deadline_` only if the caller itself did not run.
  const Duration window = time - first.time;
  if (4 * max_steal_time < 3 * renew_deadline_ || 2 * max_steal_time < window) return std::nullopt;
  // Linux accounts for a stall when the core resumes, so it may have begun before the window.
  return std::max(window, max_steal_time) + kSampleInterval;
}

}  // namespace rackpool
