// How many records of a shard's copy may be unacknowledged.
//
// They queue ahead of the nodes' requests on both devices' links and threads. A repair accepts
// that, because the shard has one copy until it ends. A move only fills the idle time of a round
// trip: its window shrinks when the records take longer than the fastest one, as in TCP Vegas.
#pragma once

#include <algorithm>
#include <deque>

#include "core/base/runtime.h"

namespace rackpool::shard {

// One thread uses it at a time.
class CopyWindow {
 public:
  // Every change waits behind these, so they are about a millisecond of a 4 Gbit/s network.
  static constexpr std::size_t kMaxRecordCount = 4;

  explicit CopyWindow(bool is_move = false)
      : is_move_(is_move), record_limit_(is_move ? 1 : kMaxRecordCount) {}

  [[nodiscard]] bool is_empty() const { return records_.empty(); }
  [[nodiscard]] bool is_full() const { return records_.size() >= record_limit_; }

  // `number` is the record's in its stream.
  void add_record(std::uint64_t number, Duration uptime) { records_.push_back({number, uptime}); }
  void remove_records(std::uint64_t acknowledged_count, Duration uptime) {
    for (; !is_empty() && records_.front().number <= acknowledged_count; records_.pop_front()) {
      if (!is_move_) continue;
      const Duration round_trip = uptime - records_.front().uptime;
      min_round_trip_ = std::min(min_round_trip_, round_trip);
      const bool is_queued = round_trip > min_round_trip_ + min_round_trip_ / 2;
      record_limit_ = std::clamp<std::size_t>(is_queued ? record_limit_ - 1 : record_limit_ + 1, 1,
                                              kMaxRecordCount);
    }
  }

 private:
  struct Record {
    std::uint64_t number;
    Duration uptime;
  };

  bool is_move_;
  std::size_t record_limit_;
  Duration min_round_trip_ = Duration::max();
  std::deque<Record> records_;
};

}  // namespace rackpool::shard
