// Decides which nodes fail, how and when.
#pragma once

#include <functional>

#include "qualification/torture/checks/report.h"
#include "qualification/torture/control/fault_injector.h"
#include "qualification/torture/control/observer.h"

namespace rackpool::torture {

struct FaultOptions {
  FaultKindSet kinds;
  // Faults on single nodes of this machine. Zero: 0.6 times the square root of their number.
  double faults_per_s = 0;
  // Selects the sequence of faults. The operating system's scheduling is not reproducible.
  std::uint64_t seed = 0;

  [[nodiscard]] bool has_kind(FaultKind kind) const {
    return kinds[static_cast<std::size_t>(kind)];
  }
};

class FaultSchedule {
 public:
  struct Context {
    Supervisor& supervisor;
    FaultInjector& injector;
    const Observer& observer;
    const HistoryWriter& history;
    std::filesystem::path history_directory;
    std::filesystem::path rack_directory;
    // Returns an error if the run must end early.
    std::function<Status()> check_running;
    // Kills the pool process and starts it again. Required for FaultKind::pool_restart.
    std::function<Status()> restart_pool;
  };
  FaultSchedule(Context context, const FaultOptions& options);

  // Injects faults for `duration`, and returns when all have ended.
  [[nodiscard]] Status run(Duration duration);

 private:
  // Ends due faults and restarts crashed nodes, until `time` or until `is_done`.
  [[nodiscard]] Status wait_until(Timestamp time, const std::function<bool()>& is_done = {});
  [[nodiscard]] Status wait_for_fault_ends();
  [[nodiscard]] Status inject_single_fault();
  // Nodes inject and record wild stores and stuck readers themselves, and a node that is detached
  // or fails first skips the command. Returns the kinds that no node is known to have injected.
  [[nodiscard]] std::vector<FaultKind> list_skipped_kinds();
  // Fails a quarter of the nodes at once, among them the ticking node and one that is recovering.
  [[nodiscard]] Status fail_quarter_rack(bool may_retry = true);
  [[nodiscard]] Status fail_whole_rack();
  [[nodiscard]] Status restart_pool_process();
  // Kills or pauses the executor, in turns.
  void fail_executor();
  [[nodiscard]] Status end_all_faults();
  [[nodiscard]] Status inject_wave(std::uint64_t index);
  [[nodiscard]] Result<std::optional<std::uint32_t>> trigger_recovery();

  // Returns the running nodes without a fault in random order, less enough that stay healthy to
  // fence them. Those in `preferred` come first.
  [[nodiscard]] std::vector<std::uint32_t> list_victims(
      const std::vector<std::uint32_t>& preferred = {});
  [[nodiscard]] Duration draw_fatal_duration();
  [[nodiscard]] Duration draw_duration(FaultKind kind);

  struct FaultCommand {
    FaultKind kind;
    std::filesystem::path history_path;
    // The size of the node's history before the command.
    std::uintmax_t history_bytes;
  };

  Context context_;
  FaultOptions options_;
  PoolOptions pool_;
  Random random_;
  std::vector<std::uint32_t> nodes_;
  // The selected kinds among kill, cut, pause and stall.
  std::vector<FaultKind> fatal_kinds_;
  // The kinds that come next. Each round is a permutation, so a short run uses every kind.
  std::vector<FaultKind> pending_kinds_;
  // The commands since the last call of list_skipped_kinds.
  std::vector<FaultCommand> fault_commands_;
  std::uint64_t round_count_ = 0;
  std::uint64_t outage_count_ = 0;
  std::uint64_t executor_fault_count_ = 0;
  Timestamp next_executor_fault_ = kMaxTimestamp;
  Timestamp next_crash_check_ = 0;
};

}  // namespace rackpool::torture
