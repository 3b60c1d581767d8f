// Tells a signal to this process's group from one to this process alone, which siginfo cannot.
//
// A child in the group blocks every signal, so those of the group stay pending in it. Linux signals
// the newest member of a group first. The child executes `cat`, so that `pkill rackpool` misses it.
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/file_descriptor.h"
#include "tools/rack/process.h"

namespace rackpool::cli {

// The process must have one thread, which blocks every signal.
class GroupSignalDetector {
 public:
  GroupSignalDetector() { start_child(); }
  GroupSignalDetector(const GroupSignalDetector&) = delete;
  ~GroupSignalDetector() { stop_child(); }

  // For each signal that this process receives. Returns whether the group has received it. If that
  // is unknown, as without a child, returns false.
  [[nodiscard]] bool consume_group_signal(int number);

 private:
  void start_child();
  void stop_child();
  [[nodiscard]] std::uint64_t read_pending_signals() const;

  std::optional<rack::Process> child_;
  FileDescriptor input_writer_;
  FileDescriptor status_file_;
  // Bit N - 1 is set if signal N was pending in an earlier child, and has not been consumed.
  std::uint64_t group_signals_ = 0;
};

}  // namespace rackpool::cli
