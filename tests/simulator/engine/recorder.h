// What a run leaves behind: a trace, counts of the cases that it exercised, and its violation.
#pragma once

#include <map>
#include <optional>
#include <ostream>
#include <string>
#include <string_view>

#include "core/base/errors.h"
#include "simulator/engine/scheduler.h"

namespace rackpool::simulation {

struct Violation {
  std::string checker;
  std::string message;
};

// How often each case occurred in this system process, over all its runs. The names are literals.
using CaseCounts = std::map<std::string_view, std::uint64_t>;
[[nodiscard]] CaseCounts& get_case_counts();

class Recorder {
 public:
  // `trace_stream` may be null.
  Recorder(Scheduler& scheduler, std::ostream* trace_stream)
      : scheduler_(scheduler), trace_stream_(trace_stream) {}

  [[nodiscard]] bool is_tracing() const { return trace_stream_ != nullptr; }
  // Writes `text` after the virtual time and the name of the current task.
  void write_trace(std::string_view text);

  // Ends the run.
  template <typename... Parts>
  [[noreturn]] void report_violation(const char* checker, const Parts&... parts) {
    stop_run({checker, concatenate(parts...)});
  }
  [[nodiscard]] const std::optional<Violation>& get_violation() const { return violation_; }

 private:
  [[noreturn]] void stop_run(Violation violation);

  Scheduler& scheduler_;
  std::ostream* trace_stream_;
  std::optional<Violation> violation_;
};

// For example "12.345678 ms".
[[nodiscard]] std::string format_duration(Duration duration);
// For example "0x1f40".
[[nodiscard]] std::string format_hex(std::uint64_t number);

}  // namespace rackpool::simulation

// Evaluates its parts only if `recorder` is tracing.
#define RACKPOOL_TRACE(recorder, ...) \
  ((recorder).is_tracing() ? (recorder).write_trace(::rackpool::concatenate(__VA_ARGS__)) : void())

// Counts one occurrence of the case `name`, a string literal.
#define RACKPOOL_COUNT_CASE(name)                                                    \
  ([] {                                                                              \
    static std::uint64_t& count = ::rackpool::simulation::get_case_counts()[(name)]; \
    ++count;                                                                         \
  }())
