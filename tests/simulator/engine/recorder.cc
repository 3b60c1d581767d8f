#include "simulator/engine/recorder.h"

#include <iomanip>

namespace rackpool::simulation {

CaseCounts& get_case_counts() {
  static CaseCounts counts;
  return counts;
}

void Recorder::write_trace(std::string_view text) {
  if (trace_stream_ == nullptr) return;
  const Task& task = scheduler_.get_current_task();
  *trace_stream_ << std::right << std::setw(16) << format_duration(scheduler_.get_time()) << "  "
                 << std::left << std::setw(24) << task.process->name + "/" + task.name << ' '
                 << text << '\n';
}

void Recorder::stop_run(Violation violation) {
  RACKPOOL_TRACE(*this, "VIOLATION of ", violation.checker, ": ", violation.message);
  violation.message =
      concatenate("at ", format_duration(scheduler_.get_time()), ": ", violation.message);
  violation_ = std::move(violation);
  scheduler_.stop();
}

std::string format_duration(Duration duration) {
  return concatenate(std::fixed, std::setprecision(6),
                     std::chrono::duration<double, std::milli>(duration).count(), " ms");
}

std::string format_hex(std::uint64_t number) { return concatenate("0x", std::hex, number); }

}  // namespace rackpool::simulation
