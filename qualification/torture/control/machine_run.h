// One machine's part in a run: its node processes, its faults and its observer.
#pragma once

#include "qualification/torture/control/live_checker.h"
#include "qualification/torture/control/run_options.h"

namespace rackpool::torture {

// Kills the node processes that are left when it is destroyed.
class MachineRun {
 public:
  // `options.location` and `options.history_directory` are set.
  [[nodiscard]] static Result<std::unique_ptr<MachineRun>> create(const RunOptions& options,
                                                                  bool is_reference);
  MachineRun(RunOptions options, Inspector inspector, const PoolStatus& status,
             HistoryWriter history, Supervisor supervisor, bool is_reference);

  // Runs all phases on a rack whose nodes are all on this machine. A phase that cannot finish is
  // recorded as a violation.
  [[nodiscard]] Status run_whole_rack(const LiveChecker& checker);
  // Runs the load and the faults on some of a rack's nodes.
  [[nodiscard]] Status run_part_of_rack();

 private:
  [[nodiscard]] Status run_phases();
  [[nodiscard]] Status start_nodes();
  [[nodiscard]] Status inject_faults();
  [[nodiscard]] Status read_cold_source();
  [[nodiscard]] Status remove_nodes();
  void broadcast_command(NodeCommand command);
  // Fails if the user interrupted the run or the checker failed. Prints the progress.
  [[nodiscard]] Status check_running();
  [[nodiscard]] Status wait_until(std::string_view description,
                                  const std::function<bool()>& is_done);
  [[nodiscard]] std::size_t count_live_nodes() const;

  RunOptions options_;
  bool is_reference_;
  Workload workload_;
  Inspector inspector_;
  HistoryWriter history_;
  Supervisor supervisor_;
  // It stops before the supervisor kills the nodes.
  Observer observer_;
  FaultInjector injector_;
  const LiveChecker* checker_ = nullptr;
  Timestamp start_time_ = get_timestamp();
  std::int64_t reported_minute_count_ = 0;
};

// Makes SIGINT, SIGTERM and SIGHUP end a run through its normal cleanup. SIGUSR1 ends the
// duration of `run_part_of_rack` early.
void handle_interruptions();

}  // namespace rackpool::torture
