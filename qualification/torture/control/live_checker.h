// Checks a history while it is being written, on a thread of its own.
#pragma once

#include <mutex>
#include <set>
#include <thread>

#include "qualification/torture/checks/history_checker.h"

namespace rackpool::torture {

// How far the nodes have come in the phases that follow the load.
struct PhaseProgress {
  std::size_t drained_client_count = 0;
  std::size_t cold_reader_count = 0;
  std::uint64_t cold_loaded_bytes = 0;
  std::uint64_t violation_count = 0;
};

class LiveChecker {
 public:
  explicit LiveChecker(HistoryMerger merger);

  // Both are thread-safe.
  [[nodiscard]] PhaseProgress get_progress() const;
  // Fails if the history cannot be read, or a client has been in one call for too long.
  [[nodiscard]] Status get_status() const;

  // Nothing may append to the history any more.
  [[nodiscard]] Result<Report> finish();

 private:
  [[nodiscard]] Status check_slice(Timestamp limit);
  void track_phases(const HistorySlice& slice);

  HistoryMerger merger_;
  HistoryChecker checker_;
  std::set<std::pair<std::uint16_t, std::uint8_t>> drained_clients_;
  mutable std::mutex mutex_;
  PhaseProgress progress_;
  Status status_;
  std::jthread thread_;
};

}  // namespace rackpool::torture
