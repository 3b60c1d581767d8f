#include "qualification/replay/process_group.h"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <iostream>

#include "core/base/errors.h"
#include "qualification/replay/node_process.h"
#include "tools/rack/process.h"

namespace rackpool::replay {

SignalGuard::SignalGuard() {
  sigemptyset(&signals_);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    // A blocked signal is queued even if it is ignored, as SIGHUP is under nohup.
    struct sigaction action{};
    ::sigaction(signal_number, nullptr, &action);
    if (action.sa_handler != SIG_IGN) sigaddset(&signals_, signal_number);
  }
  ::sigprocmask(SIG_BLOCK, &signals_, &previous_mask_);
}

SignalGuard::~SignalGuard() { restore_mask(); }

void SignalGuard::restore_mask() const { ::sigprocmask(SIG_SETMASK, &previous_mask_, nullptr); }

Status SignalGuard::sleep_until(TimePoint deadline) const {
  const auto nanoseconds = std::max(deadline - Clock::now(), Duration::zero()).count();
  const timespec timeout{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
  const int signal_number = ::sigtimedwait(&signals_, nullptr, &timeout);
  if (signal_number < 0) return {};
  return make_error(ErrorCode::io_error,
                    concatenate("the replay was ended by SIG", ::sigabbrev_np(signal_number)));
}

ProcessGroup::ProcessGroup(Context& context, const SignalGuard& signal_guard)
    : context_(context), signal_guard_(signal_guard), processes_(context.workload.node_count) {}

ProcessGroup::~ProcessGroup() { stop_all_nodes(); }

Status ProcessGroup::start_node(std::uint32_t node_index, std::size_t first_start_index) {
  reap_node(node_index);
  auto child = ChildProcess::fork([&] {
    signal_guard_.restore_mask();
    const Status status = run_node_process(context_, node_index, first_start_index);
    std::cerr << concatenate("rackpool: node ", node_index, ": ", status.error().describe(), '\n');
  });
  RACKPOOL_TRY(child);
  processes_[node_index] = {std::move(*child)};
  return {};
}

void ProcessGroup::kill_node(std::uint32_t node_index) {
  signal_node(node_index, SIGKILL);
  processes_[node_index].is_killed = true;
}

void ProcessGroup::signal_node(std::uint32_t node_index, int signal_number) {
  rack::signal_child(processes_[node_index].child, signal_number);
}

bool ProcessGroup::has_process(std::uint32_t node_index) const {
  return processes_[node_index].child && !processes_[node_index].is_killed;
}

void ProcessGroup::reap_node(std::uint32_t node_index) {
  if (processes_[node_index].is_killed) processes_[node_index] = {};
}

void ProcessGroup::stop_all_nodes() {
  for (std::uint32_t index = 0; index < processes_.size(); ++index) kill_node(index);
  for (std::uint32_t index = 0; index < processes_.size(); ++index) reap_node(index);
}

Duration ProcessGroup::get_cpu_time() const {
  using std::chrono::microseconds;
  using std::chrono::seconds;
  rusage usage{};
  ::getrusage(RUSAGE_CHILDREN, &usage);
  Duration total = seconds(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
                   microseconds(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
  for (const Process& process : processes_) {
    clockid_t clock{};
    timespec time{};
    if (process.child && ::clock_getcpuclockid(process.child.get_pid(), &clock) == 0) {
      ::clock_gettime(clock, &time);
    }
    total += seconds(time.tv_sec) + Duration(time.tv_nsec);
  }
  return total;
}

Status ProcessGroup::check_processes() {
  siginfo_t any_exit{};
  ::waitid(P_ALL, 0, &any_exit, WEXITED | WNOHANG | WNOWAIT);
  if (any_exit.si_pid == 0) return {};
  for (std::uint32_t index = 0; index < processes_.size(); ++index) {
    Process& process = processes_[index];
    const auto wait_status = process.child ? process.child.try_reap() : std::nullopt;
    if (!wait_status || process.is_killed) continue;
    const int status = *wait_status;
    const std::string cause = WIFSIGNALED(status) ? ::strsignal(WTERMSIG(status))
                                                  : concatenate("exit code ", WEXITSTATUS(status));
    return make_error(ErrorCode::io_error,
                      concatenate("node ", index, " ended unexpectedly: ", cause));
  }
  return {};
}

}  // namespace rackpool::replay
