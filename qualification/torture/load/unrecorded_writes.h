// Keeps a node's latest writes of keys that have no history, and records those that its wild stores
// can reach. A `corrupt` result for any other such key is then a violation.
#pragma once

#include <deque>
#include <mutex>

#include "qualification/torture/history/history_file.h"

namespace rackpool::torture {

// Thread-safe. The writes are those of one thread.
class UnrecordedWrites {
 public:
  // Called before the write is issued. The latest `max_count` writes are kept.
  void add_write(Record write, std::size_t max_count, const HistoryWriter& history);
  // Records the kept writes, and each further one until `stop_recording`.
  void start_recording(const HistoryWriter& history);
  void stop_recording();

 private:
  std::mutex mutex_;
  std::deque<Record> writes_;
  bool is_recording_ = false;
};

}  // namespace rackpool::torture
