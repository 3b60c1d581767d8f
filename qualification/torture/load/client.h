// The threads that call the library in a node process.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "qualification/torture/load/bulk_load.h"
#include "qualification/torture/load/lock_operations.h"
#include "qualification/torture/load/node_process.h"
#include "qualification/torture/load/value_operations.h"

namespace rackpool::torture {

// What a node process asks of its clients. Thread-safe.
class ClientRequests {
 public:
  struct State {
    Timestamp burst_end = 0;
    bool is_drained = false;
    bool is_leaving = false;
    // For the first client only.
    std::deque<NodeCommand> commands;
    std::deque<Incarnation> revoked_incarnations;
  };

  void add_command(NodeCommand command);
  void add_revoked_incarnation(Incarnation incarnation);
  // Returns the state, with the queues if `is_first_client`, which empties them.
  [[nodiscard]] State take_state(bool is_first_client);
  // Sleeps for `duration`, or until a request arrives.
  void wait_for(Duration duration);

  [[nodiscard]] UnrecordedWrites& get_unrecorded_writes() { return unrecorded_writes_; }

 private:
  UnrecordedWrites unrecorded_writes_;
  std::mutex mutex_;
  std::condition_variable changed_;
  State state_;
};

class Client {
 public:
  // The client with the index `threads_per_node` runs the bulk load.
  Client(Node& node, const HistoryWriter& history, const Workload& workload,
         ClientRequests& requests, std::uint8_t index);

  // Returns when the node is to leave.
  void run();

 private:
  [[nodiscard]] bool ensure_session();
  void call_fenced_session();
  [[nodiscard]] Duration run_due_operations(Timestamp burst_end);
  // `percentile` selects the operation.
  void run_operation(std::uint64_t percentile);
  void execute_command(NodeCommand command);
  void issue_wild_stores();
  void block_in_section();

  Node& node_;
  const HistoryWriter& history_;
  const Workload& workload_;
  ClientRequests& requests_;
  bool is_first_;
  RecordingSession session_;
  ValueOperations values_;
  LockOperations locks_;
  std::optional<BulkLoad> bulk_load_;
  Timestamp next_due_time_;
};

}  // namespace rackpool::torture
