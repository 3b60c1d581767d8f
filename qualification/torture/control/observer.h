// Samples the pool from outside the nodes, on a thread of its own.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "qualification/load/steal_monitor.h"
#include "qualification/torture/history/history_file.h"
#include "rackpool/pool.h"

namespace rackpool::torture {

class Observer {
 public:
  // The nodes of this machine.
  struct NodeRange {
    std::uint32_t first;
    std::uint32_t count;
  };

  // The observer of the reference machine samples often and records revocations. Any other one
  // records only what aligns its clock. Each records the stalls of its own machine.
  Observer(PoolLocation location, NodeRange nodes, const HistoryWriter& history, bool is_reference,
           PoolStatus first_status);

  // The latest status on the reference machine, and the first on any other. Thread-safe.
  [[nodiscard]] std::shared_ptr<const PoolStatus> get_status() const;

 private:
  void run(const std::stop_token& stop);
  Status sample_epoch(Inspector& inspector);
  Status sample_status(Inspector& inspector);
  void sample_steal_times();
  void record_revocations(const PoolStatus& status, const Record& sample);

  PoolLocation location_;
  NodeRange nodes_;
  const HistoryWriter& history_;
  bool is_reference_;
  StealMonitor steal_monitor_;
  Timestamp next_steal_sample_time_ = kMinTimestamp;
  // For each node, the unrevoked incarnation of the last sample and the start of that sample.
  std::map<NodeId, std::pair<Incarnation, Timestamp>> unrevoked_;
  mutable std::mutex mutex_;
  std::shared_ptr<const PoolStatus> status_;
  std::jthread thread_;
};

}  // namespace rackpool::torture
