// Applies and ends faults on single nodes, and records them.
#pragma once

#include <map>

#include "qualification/load/random.h"
#include "qualification/torture/control/supervisor.h"
#include "rackpool/pool.h"

namespace rackpool::torture {

// A node has at most one fault at a time. The supervisor's thread uses it.
class FaultInjector {
 public:
  FaultInjector(Supervisor& supervisor, Inspector& inspector, const HistoryWriter& history)
      : supervisor_(supervisor), inspector_(inspector), history_(history) {}

  // Applies a fault that is due to end after `duration`. `amount` is for FaultKind::delay.
  [[nodiscard]] Status begin_fault(std::uint32_t node, FaultKind kind, Duration duration,
                                   Duration amount = {});
  // Ends the faults that are due by `time`. A node that was killed or left is started again, as
  // soon as its process has ended.
  [[nodiscard]] Status end_due_faults(Timestamp time);
  // Makes the node leave permanently.
  void remove_node(std::uint32_t node);

  [[nodiscard]] bool has_fault(std::uint32_t node) const { return faults_.contains(node); }
  [[nodiscard]] bool has_any_fault() const { return !faults_.empty(); }
  // Whether the node has had no fault since `time`.
  [[nodiscard]] bool is_healthy_since(std::uint32_t node, Timestamp time) const;

  // Returns a fault_began record that starts now, with a new fault id.
  [[nodiscard]] Record make_fault_record(std::uint32_t node, FaultKind kind);

 private:
  struct ActiveFault {
    Record record;
    Timestamp due_time;
  };
  [[nodiscard]] Status apply_fault(std::uint32_t node, FaultKind kind, Duration amount);
  // Returns false if the node's process has not ended yet.
  [[nodiscard]] Result<bool> try_end_fault(std::uint32_t node, Record record);

  Supervisor& supervisor_;
  Inspector& inspector_;
  const HistoryWriter& history_;
  Random random_;
  std::map<std::uint32_t, ActiveFault> faults_;
  std::map<std::uint32_t, Timestamp> last_fault_ends_;
};

}  // namespace rackpool::torture
