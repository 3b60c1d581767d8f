// Samples the pool from outside the nodes, on a thread of its own.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "qualification/torture/history/history_file.h"
#include "rackpool/pool.h"

namespace rackpool::torture {

class Observer {
 public:
  // The observer of the reference machine samples often and records revocations. Any other one
  // records only what aligns its clock.
  Observer(PoolLocation location, const HistoryWriter& history, bool is_reference,
           PoolStatus first_status);

  // The latest status on the reference machine, and the first on any other. Thread-safe.
  [[nodiscard]] std::shared_ptr<const PoolStatus> get_status() const;

 private:
  void run(const std::stop_token& stop);
  Status sample_epoch(Inspector& inspector);
  Status sample_status(Inspector& inspector);
  void record_revocations(const PoolStatus& status, const Record& sample);

  PoolLocation location_;
  const HistoryWriter& history_;
  bool is_reference_;
  // For each node, the unrevoked incarnation of the last sample and the start of that sample.
  std::map<NodeId, std::pair<Incarnation, Timestamp>> unrevoked_;
  mutable std::mutex mutex_;
  std::shared_ptr<const PoolStatus> status_;
  std::jthread thread_;
};

}  // namespace rackpool::torture
